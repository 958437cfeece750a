package io.quorumlog.bench;

import io.quorumlog.bench.fleet.SimulatedPlacement;
import io.quorumlog.bench.workload.Workload;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;

/** Changes metadata in bulk through stock admin clients. */
record MetadataLoad(String bootstrapServers, Workload workload) {
  private static final int CREATING_CLIENT_COUNT = 16;
  private static final int ASSIGNING_CLIENT_COUNT = 3;
  private static final int CHANGING_CLIENT_COUNT = 64;
  private static final int TOPICS_PER_CREATION = 20;
  private static final int PARTITIONS_PER_REQUEST = 20_000;
  private static final int TOPICS_PER_CHANGE = 500;

  private interface Client {
    void sendRequests(Admin admin) throws InterruptedException, ExecutionException;
  }

  /**
   * Reassigns one partition to its own replicas, so that the balancer leaves {@code name} alone.
   */
  void pinTopic(String name) throws InterruptedException {
    try (Admin admin = createAdmin()) {
      TopicPartitionInfo partition =
          TopicAdministrator.awaitResult(
                  "describe topic " + name, admin.describeTopics(List.of(name)).allTopicNames())
              .values()
              .iterator()
              .next()
              .partitions()
              .getFirst();
      List<Integer> replicas = partition.replicas().stream().map(Node::id).toList();
      TopicAdministrator.awaitResult(
          "pin topic " + name,
          admin
              .alterPartitionReassignments(
                  Map.of(
                      new TopicPartition(name, partition.partition()),
                      Optional.of(new NewPartitionReassignment(replicas))))
              .all());
    }
  }

  /** Creates {@code names} on the simulated brokers. */
  void createAssignedTopics(List<String> names, SimulatedPlacement placement)
      throws InterruptedException {
    var batches =
        new ArrayDeque<>(
            splitNames(names, Math.max(1, PARTITIONS_PER_REQUEST / workload.partitionsPerTopic())));
    runClients(
        ASSIGNING_CLIENT_COUNT,
        admin -> {
          for (List<NewTopic> topics = placeNextBatch(batches, placement);
              !topics.isEmpty();
              topics = placeNextBatch(batches, placement)) {
            admin.createTopics(topics).all().get();
          }
        });
  }

  /** Returns no topics once {@code batches} is empty. */
  private synchronized List<NewTopic> placeNextBatch(
      Queue<List<String>> batches, SimulatedPlacement placement) {
    List<NewTopic> topics = new ArrayList<>();
    for (String name : batches.isEmpty() ? List.<String>of() : batches.remove()) {
      Map<Integer, List<Integer>> assignments = new HashMap<>();
      for (int[] replicas :
          placement.placeTopic(name, workload.partitionsPerTopic(), workload.replicationFactor())) {
        assignments.put(assignments.size(), Arrays.stream(replicas).boxed().toList());
      }
      topics.add(new NewTopic(name, assignments));
    }
    return topics;
  }

  /**
   * Creates and deletes topics from concurrent clients for {@code duration}, and returns the number
   * of created partitions.
   */
  long createAndDeleteTopics(String prefix, Duration duration) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + duration.toNanos();
    AtomicLong topicCount = new AtomicLong();
    runClients(
        CREATING_CLIENT_COUNT,
        admin -> {
          while (System.nanoTime() - deadlineNanos < 0) {
            List<NewTopic> topics =
                IntStream.range(0, TOPICS_PER_CREATION)
                    .mapToObj(
                        _ ->
                            new NewTopic(
                                prefix + topicCount.getAndIncrement(),
                                workload.partitionsPerTopic(),
                                workload.replicationFactor()))
                    .toList();
            admin.createTopics(topics).all().get();
            admin.deleteTopics(topics.stream().map(NewTopic::name).toList()).all().get();
          }
        });
    return topicCount.get() * workload.partitionsPerTopic();
  }

  /**
   * Changes the configuration of {@code names} until it has written at least {@code minRecordCount}
   * metadata records, and returns their number.
   */
  long writeRecords(List<String> names, long minRecordCount) throws InterruptedException {
    List<List<String>> batches = splitNames(names, TOPICS_PER_CHANGE);
    AtomicLong requestCount = new AtomicLong();
    AtomicLong recordCount = new AtomicLong();
    runClients(
        CHANGING_CLIENT_COUNT,
        admin -> {
          while (recordCount.get() < minRecordCount) {
            long requestNumber = requestCount.getAndIncrement();
            var change =
                new AlterConfigOp(
                    new ConfigEntry("delete.retention.ms", Long.toString(requestNumber)),
                    AlterConfigOp.OpType.SET);
            Map<ConfigResource, Collection<AlterConfigOp>> changes = new HashMap<>();
            for (String name : batches.get(Math.floorMod(requestNumber, batches.size()))) {
              changes.put(new ConfigResource(ConfigResource.Type.TOPIC, name), List.of(change));
            }
            admin.incrementalAlterConfigs(changes).all().get();
            recordCount.addAndGet(changes.size());
          }
        });
    return recordCount.get();
  }

  private void runClients(int clientCount, Client client) throws InterruptedException {
    Callable<Boolean> task =
        () -> {
          try (Admin admin = createAdmin()) {
            client.sendRequests(admin);
            return true;
          }
        };
    try (ExecutorService executor = Executors.newFixedThreadPool(clientCount)) {
      for (Future<Boolean> result : executor.invokeAll(Collections.nCopies(clientCount, task))) {
        TopicAdministrator.awaitResult("change topics", result);
      }
    }
  }

  private static List<List<String>> splitNames(List<String> names, int batchSize) {
    return names.stream().gather(Gatherers.windowFixed(batchSize)).toList();
  }

  private Admin createAdmin() {
    return Admin.create(Map.<String, Object>of("bootstrap.servers", bootstrapServers));
  }
}
