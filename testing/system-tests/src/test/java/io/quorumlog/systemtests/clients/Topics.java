package io.quorumlog.systemtests.clients;

import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.systemtests.Clients;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;

/** Reads whole topics, and fails brokers over beneath them. */
final class Topics {
  static final int PARTITION_COUNT = 6;

  private Topics() {}

  /** Returns every committed record of {@code topic}, in offset order within each partition. */
  static List<Delivery> readLog(TemporaryCluster cluster, String topic) throws Exception {
    List<Delivery> log = new ArrayList<>();
    try (var consumer =
        Clients.createConsumer(
            cluster,
            Map.of(
                "auto.offset.reset",
                "earliest",
                "fetch.max.wait.ms",
                10,
                "isolation.level",
                "read_committed"))) {
      List<TopicPartition> partitions =
          IntStream.range(0, PARTITION_COUNT)
              .mapToObj(index -> new TopicPartition(topic, index))
              .toList();
      consumer.assign(partitions);
      Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions);
      Clients.waitUntil(
          "the end of " + topic + " is reached",
          () -> {
            consumer
                .poll(Duration.ofMillis(50))
                .forEach(
                    record ->
                        log.add(new Delivery(record.partition(), record.offset(), record.value())));
            return partitions.stream()
                .allMatch(partition -> consumer.position(partition) >= endOffsets.get(partition));
          });
    }
    return log;
  }

  /**
   * Starts the stopped brokers, and waits until every partition has all its replicas in the ISR.
   */
  static void restoreCluster(TemporaryCluster cluster) throws Exception {
    cluster.startStoppedNodes();
    waitForAllPartitions(
        cluster,
        "every ISR is full",
        partition -> partition.isr().size() == partition.replicas().size());
  }

  /**
   * Must precede the last records of a test. A Java consumer that closes while it validates a
   * position with a new leader does not commit that position.
   */
  static void waitForFailback(TemporaryCluster cluster) throws Exception {
    waitForAllPartitions(
        cluster,
        "every preferred replica leads",
        partition -> partition.replicas().getFirst().equals(partition.leader()));
  }

  /** Makes each partition's second replica the preferred one, and waits until that leads. */
  static void rotateLeaders(TemporaryCluster cluster) throws Exception {
    try (Admin admin = Clients.createAdmin(cluster)) {
      Set<String> topics =
          admin.listTopics(new ListTopicsOptions().listInternal(true)).names().get();
      Map<TopicPartition, Optional<NewPartitionReassignment>> orders = new HashMap<>();
      for (TopicDescription topic : admin.describeTopics(topics).allTopicNames().get().values()) {
        for (TopicPartitionInfo partition : topic.partitions()) {
          List<Integer> replicaIds =
              new ArrayList<>(partition.replicas().stream().map(Node::id).toList());
          Collections.rotate(replicaIds, -1);
          orders.put(
              new TopicPartition(topic.name(), partition.partition()),
              Optional.of(new NewPartitionReassignment(replicaIds)));
        }
      }
      admin.alterPartitionReassignments(orders).all().get();
      admin.electLeaders(ElectionType.PREFERRED, orders.keySet()).partitions().get();
    }
    waitForFailback(cluster);
  }

  private static void waitForAllPartitions(
      TemporaryCluster cluster, String description, Predicate<TopicPartitionInfo> condition)
      throws Exception {
    try (Admin admin = Clients.createAdmin(cluster)) {
      Set<String> topics =
          admin.listTopics(new ListTopicsOptions().listInternal(true)).names().get();
      Clients.waitUntil(
          description,
          () ->
              admin.describeTopics(topics).allTopicNames().get().values().stream()
                  .flatMap(topic -> topic.partitions().stream())
                  .allMatch(condition));
    }
  }
}
