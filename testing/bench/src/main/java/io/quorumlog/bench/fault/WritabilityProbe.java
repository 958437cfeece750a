package io.quorumlog.bench.fault;

import io.quorumlog.bench.cluster.ClusterClient;
import io.quorumlog.bench.cluster.ClusterView;
import io.quorumlog.bench.cluster.ProduceRequests;
import io.quorumlog.common.Endpoint;
import io.quorumlog.launcher.BrokerConnection;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * Times when every given partition has acknowledged one record. The records have no value, and
 * consumers skip them.
 *
 * <p>A partition whose leader survives gets its record at once. For the others, every surviving
 * replica is offered the record until one accepts it, so the time includes no Metadata request and
 * no connection setup. If a surviving leader has been replaced meanwhile, as by a failback, the
 * other survivors are offered the record too.
 *
 * <p>No result depends on one request or on the initial view: at each refresh, a new client looks
 * up the leaders of the remaining partitions and writes to them on new connections.
 */
final class WritabilityProbe extends Probe {
  private static final Duration FAULT_REFRESH_INTERVAL = Duration.ofSeconds(1);

  /** The initial view misses a replica that a reassignment has added since. */
  private static final Duration FIRST_REFRESH_DELAY = Duration.ofMillis(100);

  private final Set<TopicPartition> pending = ConcurrentHashMap.newKeySet();
  private final Set<TopicPartition> moved = ConcurrentHashMap.newKeySet();
  private final ClusterView view;
  private final Set<Integer> failedBrokerIds;
  private final MemoryRecords batch =
      MemoryRecords.withRecords(
          Compression.NONE, new SimpleRecord(System.currentTimeMillis(), (byte[]) null));

  WritabilityProbe(ClusterView view, Set<Integer> failedBrokerIds) {
    this(view, failedBrokerIds, FAULT_REFRESH_INTERVAL);
  }

  WritabilityProbe(ClusterView view, Set<Integer> failedBrokerIds, Duration refreshInterval) {
    this.view = view;
    this.failedBrokerIds = failedBrokerIds;
    pending.addAll(view.partitions().keySet());
    // Separate connections, so that the commit of one kind does not delay a retry of the other.
    groupByBroker(
        view,
        partition -> isLeaderLost(partition) ? List.of() : List.of(partition.leaderId()),
        this::addWriter);
    groupByBroker(
        view,
        partition -> isLeaderLost(partition) ? listSurvivingFollowers(partition) : List.of(),
        this::addWriter);
    addTask(() -> refreshLeaders(refreshInterval));
    completeIfWritable();
  }

  @Override
  String describeFailure() {
    return "%d partitions are not writable, such as %s,"
        .formatted(pending.size(), pending.stream().limit(3).toList());
  }

  private boolean isLeaderLost(MetadataResponsePartition partition) {
    return partition.leaderId() < 0 || failedBrokerIds.contains(partition.leaderId());
  }

  private List<Integer> listSurvivingFollowers(MetadataResponsePartition partition) {
    return partition.replicaNodes().stream()
        .filter(id -> id != partition.leaderId() && !failedBrokerIds.contains(id))
        .toList();
  }

  /** Passes each live broker of {@code view} the partitions for which it is selected. */
  private static void groupByBroker(
      ClusterView view,
      Function<MetadataResponsePartition, List<Integer>> selector,
      BiConsumer<Endpoint, List<TopicPartition>> action) {
    Map<Endpoint, List<TopicPartition>> partitionsByBroker = new HashMap<>();
    view.partitions()
        .forEach(
            (name, partition) ->
                selector.apply(partition).stream()
                    .map(view.brokers()::get)
                    .filter(Objects::nonNull)
                    .forEach(
                        endpoint ->
                            partitionsByBroker
                                .computeIfAbsent(endpoint, _ -> new ArrayList<>())
                                .add(name)));
    partitionsByBroker.forEach(action);
  }

  private void addWriter(Endpoint endpoint, List<TopicPartition> partitions) {
    addConnectedTask(
        endpoint,
        connection -> {
          while (writePendingPartitions(connection, partitions)) {
            sleepUntilNextAttempt();
          }
        });
  }

  private void refreshLeaders(Duration interval) throws IOException, InterruptedException {
    List<Endpoint> survivors = view.listBrokersExcept(failedBrokerIds);
    for (Duration delay = FIRST_REFRESH_DELAY; ; delay = delay.multipliedBy(2)) {
      delay = delay.compareTo(interval) < 0 ? delay : interval;
      Thread.sleep(delay);
      if (recoveryNanos.isDone()) {
        return;
      }
      List<String> topicNames = pending.stream().map(TopicPartition::topic).distinct().toList();
      try (ClusterClient client = new ClusterClient(survivors)) {
        groupByBroker(
            ClusterView.fromMetadata(client.fetchMetadata(topicNames))
                .selectPartitions((name, _) -> pending.contains(name)),
            partition -> List.of(partition.leaderId()),
            (endpoint, partitions) ->
                addConnectedTask(
                    endpoint, connection -> writePendingPartitions(connection, partitions)));
      } catch (IOException e) {
        // No broker answers yet, so the next refresh asks again.
      }
    }
  }

  /** Returns false if none of {@code partitions} was pending. */
  private boolean writePendingPartitions(
      BrokerConnection connection, List<TopicPartition> partitions) throws IOException {
    ProduceRequestData request = ProduceRequests.createRequest();
    partitions.stream()
        .filter(pending::contains)
        .forEach(name -> ProduceRequests.addBatch(request, name.topic(), name.partition(), batch));
    if (request.topicData().isEmpty()) {
      return false;
    }
    for (var topic :
        connection
            .sendRequest(request, ProduceRequests.VERSION, ProduceResponseData.class)
            .responses()) {
      for (var result : topic.partitionResponses()) {
        TopicPartition name = new TopicPartition(topic.name(), result.index());
        if (result.errorCode() == Errors.NONE.code()) {
          pending.remove(name);
        } else if (result.errorCode() == Errors.NOT_LEADER_OR_FOLLOWER.code()) {
          followMovedLeader(name);
        }
      }
    }
    completeIfWritable();
    return true;
  }

  private void followMovedLeader(TopicPartition name) {
    var partition = Objects.requireNonNull(view.partitions().get(name));
    if (!isLeaderLost(partition) && moved.add(name)) {
      groupByBroker(
          new ClusterView(view.brokers(), Map.of(name, partition)),
          this::listSurvivingFollowers,
          this::addWriter);
    }
  }

  private void completeIfWritable() {
    if (pending.isEmpty()) {
      recoveryNanos.complete(System.nanoTime());
    }
  }
}
