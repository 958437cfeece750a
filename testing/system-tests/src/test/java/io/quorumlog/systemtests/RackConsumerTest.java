package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.harness.load.RecordStream;
import io.quorumlog.launcher.TemporaryCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A Java consumer and kcat with a {@code client.rack} read through the crashes of their follower
 * and of a leader. An offset reset fails either of them.
 */
class RackConsumerTest {
  private static final String TOPIC = "orders";
  private static final int PARTITION_COUNT = 6;
  private static final int LOCAL_BROKER_ID = 1;

  /** Each one has a partition index and an offset. */
  private final List<String> javaPositions = new ArrayList<>();

  @Test
  void readEveryRecordOnceThroughCrashes(@TempDir Path directory) throws Exception {
    Path kcatProgram = Commands.requireProgram("kcat");
    try (var cluster = TemporaryCluster.start(1, 3, Map.of());
        Admin admin = Clients.createAdmin(cluster)) {
      Clients.createTopic(cluster, TOPIC, PARTITION_COUNT);
      Node localBroker =
          admin.describeCluster().nodes().get().stream()
              .filter(node -> node.id() == LOCAL_BROKER_ID)
              .findFirst()
              .orElseThrow();
      Path kcatOutput = directory.resolve("output");
      Path kcatLog = directory.resolve("log");
      Process kcat =
          new ProcessBuilder(
                  kcatProgram.toString(),
                  "-CuE",
                  "-b" + cluster.getBootstrapServers(),
                  "-t" + TOPIC,
                  "-obeginning",
                  "-f%p %o\n",
                  "-dtopic",
                  "-Xauto.offset.reset=error",
                  "-Xclient.rack=" + localBroker.rack())
              .redirectOutput(kcatOutput.toFile())
              .redirectError(kcatLog.toFile())
              .start();
      try (var consumer =
          Clients.createConsumer(
              cluster, Map.of("client.rack", localBroker.rack(), "auto.offset.reset", "none"))) {
        consumer.assign(
            IntStream.range(0, PARTITION_COUNT)
                .mapToObj(index -> new TopicPartition(TOPIC, index))
                .toList());
        consumer.assignment().forEach(partition -> consumer.seek(partition, 0));
        var stream = new RecordStream(cluster.getBootstrapServers(), TOPIC, 1000);
        Clients.waitUntil(
            "both consumers read from a follower",
            () -> {
              pollRecords(consumer, javaPositions.size() + 100);
              return hasSelectedLocalBroker(consumer)
                  && Files.readString(kcatLog).contains("preferred replica updated");
            });

        for (int brokerId : List.of(LOCAL_BROKER_ID, 2)) {
          cluster.killNode(brokerId);
          pollRecords(consumer, stream.getAcknowledgedCount() + 1000);
          cluster.startStoppedNodes();
          Clients.waitUntil("every ISR is full", () -> hasFullIsrs(admin));
          pollRecords(consumer, stream.getAcknowledgedCount() + 1000);
        }

        long recordCount = stream.finishStream();
        pollRecords(consumer, recordCount);
        assertConsecutive(javaPositions, recordCount);
        Clients.waitUntil(
            "kcat has read " + recordCount + " records",
            () -> Files.readAllLines(kcatOutput).size() >= recordCount);
        assertConsecutive(Files.readAllLines(kcatOutput), recordCount);
      } finally {
        kcat.destroyForcibly();
      }
    }
  }

  private void pollRecords(KafkaConsumer<String, String> consumer, long totalCount)
      throws Exception {
    Clients.waitUntil(
        "the Java consumer has read " + totalCount + " records",
        () -> {
          consumer
              .poll(Duration.ofMillis(100))
              .forEach(record -> javaPositions.add(record.partition() + " " + record.offset()));
          return javaPositions.size() >= totalCount;
        });
  }

  private static boolean hasSelectedLocalBroker(KafkaConsumer<String, String> consumer) {
    return consumer.metrics().values().stream()
        .anyMatch(
            metric ->
                metric.metricName().name().equals("preferred-read-replica")
                    && metric.metricValue().equals(LOCAL_BROKER_ID));
  }

  private static boolean hasFullIsrs(Admin admin) throws Exception {
    return admin.describeTopics(List.of(TOPIC)).allTopicNames().get().values().stream()
        .flatMap(topic -> topic.partitions().stream())
        .allMatch(partition -> partition.isr().size() == 3);
  }

  private static void assertConsecutive(List<String> positions, long expectedCount) {
    long[] nextOffsets = new long[PARTITION_COUNT];
    for (String position : positions) {
      int partitionIndex = Integer.parseInt(position.substring(0, position.indexOf(' ')));
      assertThat(position).isEqualTo(partitionIndex + " " + nextOffsets[partitionIndex]++);
    }
    assertThat(positions).hasSize((int) expectedCount);
  }
}
