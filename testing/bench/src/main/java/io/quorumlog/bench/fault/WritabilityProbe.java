package io.quorumlog.bench.fault;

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
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * Times when every given partition has acknowledged one record. The records have no value, and
 * consumers skip them.
 *
 * <p>A partition whose leader survives gets its record at once. For the others, each surviving
 * replica is asked for one topic's metadata every millisecond, and receives their records when it
 * reports a new leader. So the probe has no client back-off, and adds about one record per
 * partition to the load. If a surviving leader has been replaced meanwhile, as by a failback, the
 * other survivors get the record too.
 */
final class WritabilityProbe extends Probe {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(1);
  private static final Duration RETRY_BACKOFF = Duration.ofMillis(2);

  private final Set<TopicPartition> pending = ConcurrentHashMap.newKeySet();
  private final Set<TopicPartition> moved = ConcurrentHashMap.newKeySet();
  private final ClusterView view;
  private final Set<Integer> failedBrokerIds;
  private final MemoryRecords batch =
      MemoryRecords.withRecords(
          Compression.NONE, new SimpleRecord(System.currentTimeMillis(), (byte[]) null));

  WritabilityProbe(ClusterView view, Set<Integer> failedBrokerIds) {
    this.view = view;
    this.failedBrokerIds = failedBrokerIds;
    pending.addAll(view.partitions().keySet());
    Map<Integer, List<TopicPartition>> partitionsByLeader = new HashMap<>();
    Map<Integer, List<TopicPartition>> partitionsByCandidate = new HashMap<>();
    view.partitions()
        .forEach(
            (name, partition) -> {
              boolean isLeaderLost = failedBrokerIds.contains(partition.leaderId());
              for (int brokerId :
                  isLeaderLost ? partition.replicaNodes() : List.of(partition.leaderId())) {
                (isLeaderLost ? partitionsByCandidate : partitionsByLeader)
                    .computeIfAbsent(brokerId, _ -> new ArrayList<>())
                    .add(name);
              }
            });
    view.brokers()
        .forEach(
            (brokerId, endpoint) -> {
              if (!failedBrokerIds.contains(brokerId)) {
                addWriter(endpoint, partitionsByLeader.getOrDefault(brokerId, List.of()), false);
                addWriter(endpoint, partitionsByCandidate.getOrDefault(brokerId, List.of()), true);
              }
            });
    completeIfWritable();
  }

  @Override
  String describeFailure() {
    return "%d partitions are not writable, such as %s,"
        .formatted(pending.size(), pending.stream().limit(3).toList());
  }

  boolean isPending(TopicPartition name) {
    return pending.contains(name);
  }

  private void addWriter(Endpoint endpoint, List<TopicPartition> partitions, boolean isLeaderLost) {
    if (partitions.isEmpty()) {
      return;
    }
    addTask(
        () -> {
          try (BrokerConnection connection = new BrokerConnection(endpoint, TIMEOUT)) {
            while (isLeaderLost && !hasNewLeader(connection, partitions.getFirst())) {
              Thread.sleep(POLL_INTERVAL);
            }
            for (int attemptCount = 1;
                writePendingPartitions(connection, partitions);
                attemptCount++) {
              // Grows with the time spent, so that a slow broker is not flooded.
              Thread.sleep(RETRY_BACKOFF.plusMillis(attemptCount / 10));
            }
          }
        });
  }

  private boolean hasNewLeader(BrokerConnection connection, TopicPartition name)
      throws IOException {
    var partition =
        ClusterView.fromMetadata(connection.fetchMetadata(List.of(name.topic())))
            .partitions()
            .get(name);
    return partition != null
        && partition.leaderId() >= 0
        && !failedBrokerIds.contains(partition.leaderId());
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
    if (failedBrokerIds.contains(partition.leaderId()) || !moved.add(name)) {
      return;
    }
    for (int brokerId : partition.replicaNodes()) {
      Endpoint endpoint = view.brokers().get(brokerId);
      if (endpoint != null
          && brokerId != partition.leaderId()
          && !failedBrokerIds.contains(brokerId)) {
        addWriter(endpoint, List.of(name), false);
      }
    }
  }

  private void completeIfWritable() {
    if (pending.isEmpty()) {
      recoveryNanos.complete(System.nanoTime());
    }
  }
}
