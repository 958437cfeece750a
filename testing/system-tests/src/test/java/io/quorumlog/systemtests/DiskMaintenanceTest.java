package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.launcher.TemporaryCluster;
import java.io.File;
import java.io.RandomAccessFile;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;

/** The cleaner and the scrubber on the files of real brokers. */
class DiskMaintenanceTest {
  private static final Map<String, String> SETTINGS =
      Map.of(
          "log.retention.check.interval.ms",
          "200",
          "log.checkpoint.interval.ms",
          "200",
          "log.scrub.interval.ms",
          "200",
          "log.cleaner.min.dead.percent",
          "15");
  private static final int RECORD_COUNT = 40;
  private static final String VALUE = "x".repeat(50_000);
  private static final long TOPIC_BYTES = (long) RECORD_COUNT * VALUE.length();

  @Test
  void returnsSpaceOfTopicsThatShareSegmentsWithOneThatStays() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 3, SETTINGS);
        Admin admin = Clients.createAdmin(cluster)) {
      fillTopics(cluster, "kept", "deleted", "truncated", "expired");

      admin.deleteTopics(List.of("deleted")).all().get();
      waitForSegmentSize(cluster, 3);
      admin
          .deleteRecords(
              Map.of(
                  new TopicPartition("truncated", 0), RecordsToDelete.beforeOffset(RECORD_COUNT)))
          .all()
          .get();
      waitForSegmentSize(cluster, 2);
      admin
          .incrementalAlterConfigs(
              Map.of(
                  new ConfigResource(ConfigResource.Type.TOPIC, "expired"),
                  List.of(
                      new AlterConfigOp(
                          new ConfigEntry("retention.ms", "1"), AlterConfigOp.OpType.SET))))
          .all()
          .get();
      waitForSegmentSize(cluster, 1);

      assertThat(Clients.readValues(cluster, "kept")).hasSize(RECORD_COUNT).containsOnly(VALUE);
    }
  }

  @Test
  void repairsDamageThatNoClientHasRead() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 3, SETTINGS)) {
      fillTopics(cluster, "kept");

      for (int brokerId = 1; brokerId <= 3; brokerId++) {
        File segment =
            listSegments(cluster, brokerId)
                .max(Comparator.comparingLong(File::length))
                .orElseThrow();
        try (var file = new RandomAccessFile(segment, "rw")) {
          file.seek(1000);
          file.write('y');
        }
        Clients.waitUntil(segment + " is replaced", () -> !segment.exists());
        waitForSegmentSize(cluster, 1);
      }

      assertThat(Clients.readValues(cluster, "kept")).hasSize(RECORD_COUNT).containsOnly(VALUE);
    }
  }

  private static void fillTopics(TemporaryCluster cluster, String... topics) throws Exception {
    for (String topic : topics) {
      Clients.createTopic(cluster, topic, 1);
    }
    try (var producer = Clients.createProducer(cluster, Map.of())) {
      for (int index = 0; index < RECORD_COUNT * topics.length; index++) {
        producer.send(new ProducerRecord<>(topics[index % topics.length], VALUE)).get();
      }
    }
    waitForSegmentSize(cluster, topics.length);
  }

  private static void waitForSegmentSize(TemporaryCluster cluster, int topicCount)
      throws Exception {
    Clients.waitUntil(
        "each broker's segments have the size of %d topics".formatted(topicCount),
        () ->
            IntStream.rangeClosed(1, 3)
                .allMatch(
                    brokerId ->
                        Math.round(
                                (double)
                                        listSegments(cluster, brokerId)
                                            .mapToLong(File::length)
                                            .sum()
                                    / TOPIC_BYTES)
                            == topicCount));
  }

  private static Stream<File> listSegments(TemporaryCluster cluster, int brokerId) {
    File directory = cluster.getDirectory().getDataDirectory(brokerId).resolve("records").toFile();
    return Arrays.stream(
        Objects.requireNonNull(directory.listFiles((_, name) -> name.startsWith("segment-"))));
  }
}
