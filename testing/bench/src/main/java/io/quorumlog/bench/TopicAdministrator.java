package io.quorumlog.bench;

import io.quorumlog.bench.cluster.ClusterClient;
import io.quorumlog.bench.cluster.ClusterView;
import io.quorumlog.bench.fault.RecoveryWaiter;
import io.quorumlog.bench.load.Traffic;
import io.quorumlog.bench.workload.TopicSet;
import io.quorumlog.bench.workload.Workload;
import io.quorumlog.common.StartupException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicExistsException;

/** Creates, inspects and deletes the topics of one shard. */
final class TopicAdministrator implements AutoCloseable {
  /** Kafka refuses a request that writes more than 10,000 metadata records. */
  private static final int MAX_PARTITIONS_PER_REQUEST = 5000;

  private static final int MIN_ISR = 2;

  /** The admin client itself needs minutes to prepare one call for 200,000 partitions. */
  private static final int OFFSETS_PER_CALL = 5_000;

  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration COMMIT_POLL_INTERVAL = Duration.ofMillis(200);

  private record Group(String topicName, int index) {}

  private final Admin admin;
  private final Workload workload;
  private final List<String> createdNames = new ArrayList<>();

  TopicAdministrator(String bootstrapServers, Workload workload) {
    this.workload = workload;
    admin = Admin.create(Map.<String, Object>of("bootstrap.servers", bootstrapServers));
  }

  /** Creates {@code topics}, each in a request of its own if their names are random. */
  void createTopics(List<TopicSet.Topic> topics) throws InterruptedException {
    createTopics(topics, false);
  }

  /** On a new cluster, a topic exists if Kafka's controller has timed out and created it anyway. */
  void createTopics(List<TopicSet.Topic> topics, boolean mayExist) throws InterruptedException {
    Map<String, String> config =
        new HashMap<>(
            Map.of(
                "min.insync.replicas",
                Integer.toString(Math.min(MIN_ISR, workload.replicationFactor()))));
    config.putAll(workload.topicConfig());
    int topicsPerRequest =
        workload.randomTopicNames()
            ? 1
            : Math.max(1, MAX_PARTITIONS_PER_REQUEST / workload.getMaxPartitionCount());
    for (List<TopicSet.Topic> requested :
        topics.stream().gather(Gatherers.windowFixed(topicsPerRequest)).toList()) {
      awaitResult(
          "create topics",
          admin
              .createTopics(
                  requested.stream()
                      .map(
                          topic ->
                              new NewTopic(
                                      topic.name(),
                                      topic.partitionCount(),
                                      workload.replicationFactor())
                                  .configs(config))
                      .toList())
              .all()
              .toCompletionStage()
              .exceptionallyCompose(
                  failure ->
                      mayExist
                              && (failure instanceof TopicExistsException
                                  || failure.getCause() instanceof TopicExistsException)
                          ? CompletableFuture.completedFuture(null)
                          : CompletableFuture.failedFuture(failure))
              .toCompletableFuture());
      requested.forEach(topic -> createdNames.add(topic.name()));
    }
  }

  /** Returns when every partition has acknowledged a record. */
  static void waitUntilWritable(TopicSet topics, ClusterClient client)
      throws InterruptedException, TimeoutException {
    AtomicReference<ClusterView> view = new AtomicReference<>();
    RecoveryWaiter.waitUntil(
        "every partition had a leader",
        () -> {
          ClusterView led =
              ClusterView.fromMetadata(client.fetchMetadata(topics.getNames()))
                  .selectPartitions((_, partition) -> partition.leaderId() >= 0);
          view.set(led);
          return led.partitions().size() == topics.getPartitionCount();
        });
    RecoveryWaiter.waitUntilWritable(Objects.requireNonNull(view.get()));
  }

  void checkEndOffsets(Traffic traffic) throws InterruptedException {
    int partitionCount = traffic.topics.getPartitionCount();
    for (int startIndex = 0; startIndex < partitionCount; startIndex += OFFSETS_PER_CALL) {
      checkEndOffsets(traffic, startIndex, Math.min(partitionCount, startIndex + OFFSETS_PER_CALL));
    }
  }

  private void checkEndOffsets(Traffic traffic, int startIndex, int endIndex)
      throws InterruptedException {
    Map<TopicPartition, LongConsumer> checks =
        IntStream.range(startIndex, endIndex)
            .boxed()
            .collect(
                Collectors.toMap(
                    traffic.topics::getTopicPartition, traffic.checker::createEndOffsetCheck));
    Map<TopicPartition, OffsetSpec> request =
        checks.keySet().stream().collect(Collectors.toMap(name -> name, _ -> OffsetSpec.latest()));
    awaitResult("list end offsets", admin.listOffsets(request).all())
        .forEach(
            (name, result) -> Objects.requireNonNull(checks.get(name)).accept(result.offset()));
  }

  /** Waits until every group has committed exactly the offsets up to which it has read. */
  void waitForCommittedOffsets(Traffic traffic) throws InterruptedException, TimeoutException {
    long deadlineNanos =
        System.nanoTime() + COMMIT_TIMEOUT.plusMillis(workload.commitIntervalMs()).toNanos();
    Map<String, Group> unfinished = new LinkedHashMap<>();
    for (int index = 0; index < workload.groupsPerTopic(); index++) {
      for (TopicSet.Topic topic : traffic.plan.listOwnTopics()) {
        unfinished.put(traffic.getGroupId(topic.name(), index), new Group(topic.name(), index));
      }
    }
    while (!unfinished.isEmpty()) {
      var commitsByGroup =
          awaitResult(
              "list committed offsets",
              admin
                  .listConsumerGroupOffsets(
                      unfinished.keySet().stream()
                          .collect(
                              Collectors.toMap(id -> id, _ -> new ListConsumerGroupOffsetsSpec())))
                  .all());
      Optional<String> mismatch = Optional.empty();
      for (var entry : List.copyOf(unfinished.entrySet())) {
        Optional<String> wrongCommit =
            findWrongCommit(
                traffic, entry.getValue(), commitsByGroup.getOrDefault(entry.getKey(), Map.of()));
        if (wrongCommit.isEmpty()) {
          unfinished.remove(entry.getKey());
        } else {
          mismatch = wrongCommit;
        }
      }
      if (mismatch.isPresent()) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new TimeoutException(mismatch.get());
        }
        Thread.sleep(COMMIT_POLL_INTERVAL);
      }
    }
  }

  private static Optional<String> findWrongCommit(
      Traffic traffic, Group group, Map<TopicPartition, OffsetAndMetadata> commits) {
    String topicName = group.topicName;
    for (int partition = 0; partition < traffic.topics.getPartitionCount(topicName); partition++) {
      TopicPartition name = new TopicPartition(topicName, partition);
      var commit = commits.get(name);
      long expectedOffset =
          traffic.checker.getNextOffset(
              group.index, traffic.topics.getPartitionIndex(topicName, partition));
      if (commit == null || commit.offset() != expectedOffset) {
        return Optional.of(
            "group %s committed %s for %s, expected offset=%d"
                .formatted(
                    traffic.getGroupId(topicName, group.index), commit, name, expectedOffset));
      }
    }
    return Optional.empty();
  }

  List<String> getCreatedTopicNames() {
    return List.copyOf(createdNames);
  }

  void deleteTopics(List<String> topicNames) throws InterruptedException {
    awaitResult("delete topics", admin.deleteTopics(topicNames).all());
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }

  static <T> T awaitResult(String action, Future<T> result) throws InterruptedException {
    try {
      return result.get();
    } catch (ExecutionException e) {
      throw new StartupException(
          "cannot %s: %s%s"
              .formatted(
                  action,
                  e.getCause(),
                  e.getCause() instanceof TopicExistsException ? " Use another --seed." : ""),
          e);
    }
  }
}
