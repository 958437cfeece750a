package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.launcher.ClusterProcesses;
import io.quorumlog.launcher.TemporaryCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Stock clients on a cluster that offloads to a real S3-compatible server. */
class TieredStorageTest {
  private static final String TOPIC = "orders";
  private static final TopicPartition PARTITION = new TopicPartition(TOPIC, 0);
  private static final int TRANSACTION_RECORD_COUNT = 1000;
  private static final Map<String, String> TOPIC_CONFIG =
      Map.of(
          "remote.storage.enable", "true",
          "local.retention.ms", "0",
          "segment.bytes", "700000",
          "segment.ms", "500");

  private final long firstTimestampMillis =
      System.currentTimeMillis() - Duration.ofHours(1).toMillis();
  private final List<String> committedValues = new ArrayList<>();
  private long endOffset;

  @Test
  void servesBothTiersThroughOutageMoveAndFailover(@TempDir Path directory) throws Exception {
    try (var server = SeaweedServer.start(directory);
        var cluster = TemporaryCluster.start(1, 4, createSettings(server.getBrokerSettings()));
        Admin admin = Clients.createAdmin(cluster)) {
      admin
          .createTopics(
              List.of(new NewTopic(TOPIC, Map.of(0, List.of(1, 2, 3))).configs(TOPIC_CONFIG)))
          .all()
          .get();
      writeTransactions(cluster, 6);
      waitForOffset(admin, OffsetSpec.earliestLocal(), endOffset);
      assertThat(listOffset(admin, OffsetSpec.latestTiered())).isEqualTo(endOffset - 1);
      assertThat(listOffset(admin, OffsetSpec.earliestPendingUpload())).isEqualTo(endOffset);

      assertThat(findTierMetrics(NodeHttp.fetchText(cluster, 1, "/metrics")))
          .isEqualTo(findTierMetrics(Files.readString(Path.of("../../docs/tiered-storage.md"))));

      server.setPaused(true);
      long localStartOffset = endOffset;
      writeTransactions(cluster, 2);
      admin
          .alterPartitionReassignments(
              Map.of(PARTITION, Optional.of(new NewPartitionReassignment(List.of(1, 4, 2)))))
          .all()
          .get();
      Clients.waitUntil(
          "the move ends",
          () -> admin.listPartitionReassignments().reassignments().get().isEmpty());
      Clients.waitUntil(
          "a request has timed out",
          () ->
              NodeHttp.fetchText(cluster, 1, "/metrics")
                  .lines()
                  .anyMatch(
                      line -> line.matches("quorumlog_tier_request_failures_total.* [1-9].*")));
      cluster.killNode(1);
      Clients.waitUntil("the new replica leads", () -> Clients.fetchLeaderId(admin, TOPIC) > 1);
      assertThat(listOffset(admin, OffsetSpec.earliest())).isZero();
      assertThat(listOffset(admin, OffsetSpec.earliestLocal())).isEqualTo(localStartOffset);
      server.setPaused(false);

      assertThat(Clients.readValues(cluster, TOPIC, IsolationLevel.READ_COMMITTED))
          .isEqualTo(committedValues);
      waitForOffset(admin, OffsetSpec.earliestLocal(), endOffset);
      assertThat(Clients.readValues(cluster, TOPIC)).hasSize(8 * TRANSACTION_RECORD_COUNT);
      assertThat(listOffset(admin, OffsetSpec.forTimestamp(firstTimestampMillis + 500)))
          .isEqualTo(500);

      int keyCount = server.listKeys().size();
      admin.deleteRecords(Map.of(PARTITION, RecordsToDelete.beforeOffset(4004))).all().get();
      Clients.waitUntil("objects are deleted", () -> server.listKeys().size() < keyCount - 2);
      assertThat(Clients.readValues(cluster, TOPIC, IsolationLevel.READ_COMMITTED))
          .isEqualTo(committedValues.subList(2 * TRANSACTION_RECORD_COUNT, committedValues.size()));

      admin
          .incrementalAlterConfigs(
              Map.of(
                  new ConfigResource(ConfigResource.Type.TOPIC, TOPIC),
                  List.of(
                      new AlterConfigOp(
                          new ConfigEntry("retention.bytes", "1000000"),
                          AlterConfigOp.OpType.SET))))
          .all()
          .get();
      Clients.waitUntil("retention applies", () -> listOffset(admin, OffsetSpec.earliest()) > 5000);

      admin.deleteTopics(List.of(TOPIC)).all().get();
      Clients.waitUntil(
          "the topic's objects are deleted",
          () ->
              server.listKeys().stream()
                  .allMatch(key -> key.contains("/owner/") || key.endsWith("/location")));
    }
  }

  @Test
  void namesRefusedCredentialsAndKeepsRecords(@TempDir Path directory) throws Exception {
    try (var server = SeaweedServer.start(directory)) {
      Map<String, String> settings = createSettings(server.getBrokerSettings());
      settings.put("remote.log.s3.secret.access.key", "another-secret");
      try (var cluster = TemporaryCluster.start(1, 3, settings);
          Admin admin = Clients.createAdmin(cluster)) {
        admin
            .createTopics(
                List.of(new NewTopic(TOPIC, Map.of(0, List.of(1, 2, 3))).configs(TOPIC_CONFIG)))
            .all()
            .get();
        writeTransactions(cluster, 1);
        Path logFile = cluster.getDirectory().getLogFile(1);
        Clients.waitUntil(
            "the refusal is logged", () -> Files.readString(logFile).contains("Status Code: 403"));

        assertThat(Files.readString(logFile)).doesNotContain("another-secret");
        assertThat(listOffset(admin, OffsetSpec.earliestLocal())).isZero();
        assertThat(Clients.readValues(cluster, TOPIC)).isEqualTo(committedValues);
      }
    }
  }

  @Test
  void usesHttpsOnlyWithTrustedCertificate(@TempDir Path directory) throws Exception {
    try (var server = SeaweedServer.start(directory)) {
      Map<String, String> settings = createSettings(server.getBrokerSettings());
      settings.put("remote.log.s3.endpoint", server.getSecureEndpoint().toString());
      try (var cluster = TemporaryCluster.start(1, 1, settings);
          Admin admin = Clients.createAdmin(cluster)) {
        admin
            .createTopics(List.of(new NewTopic(TOPIC, 1, (short) 1).configs(TOPIC_CONFIG)))
            .all()
            .get();
        writeTransactions(cluster, 1);
        Path logFile = cluster.getDirectory().getLogFile(1);
        Clients.waitUntil(
            "the refusal is logged",
            () -> Files.readString(logFile).contains("unable to find valid certification path"));
        assertThat(server.listKeys()).isEmpty();

        cluster.getProcesses().stopNodes(List.of(cluster.getNode(1)));
        new ClusterProcesses(
                cluster.getDirectory(),
                _ -> List.of("env", "QUORUMLOG_JAVA_OPTS=" + server.getTrustOptions()))
            .startCluster(Duration.ofMinutes(3));

        waitForOffset(admin, OffsetSpec.earliestLocal(), endOffset);
        assertThat(Clients.readValues(cluster, TOPIC)).isEqualTo(committedValues);
      }
    }
  }

  @Test
  void loadsNoS3ClientAndRefusesTierWithoutStore() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 3, Map.of());
        Admin admin = Clients.createAdmin(cluster)) {
      assertThatThrownBy(
              () ->
                  admin
                      .createTopics(
                          List.of(new NewTopic(TOPIC, 1, (short) 3).configs(TOPIC_CONFIG)))
                      .all()
                      .get())
          .hasMessageContaining("has no remote.log.s3.endpoint");
      assertThat(NodeHttp.fetchText(cluster, 1, "/metrics")).doesNotContain("quorumlog_tier");
      assertThat(
              Commands.runProgram(
                      "",
                      List.of(Path.of(System.getProperty("java.home"), "bin", "jcmd").toString()),
                      cluster.getNode(1).pid(),
                      "VM.class_hierarchy")
                  .getSuccessfulOutput())
          .contains("io.quorumlog.tier.AbsentTier")
          .doesNotContain("software.amazon");
    }
  }

  private static Set<String> findTierMetrics(String text) {
    return Pattern.compile("quorumlog_tier_\\w+")
        .matcher(text)
        .results()
        .map(MatchResult::group)
        .collect(Collectors.toSet());
  }

  private static Map<String, String> createSettings(Map<String, String> storeSettings) {
    Map<String, String> settings = new HashMap<>(storeSettings);
    settings.put("remote.log.manager.task.interval.ms", "200");
    settings.put("remote.log.request.timeout.ms", "5000");
    settings.put("leader.failback.delay.ms", "3600000");
    return settings;
  }

  /** Every other transaction is aborted. A record's timestamp grows with its offset. */
  private void writeTransactions(TemporaryCluster cluster, int count) {
    try (var producer = Clients.createProducer(cluster, Map.of("transactional.id", "writer"))) {
      producer.initTransactions();
      for (int index = 0; index < count; index++) {
        producer.beginTransaction();
        List<String> values = new ArrayList<>();
        while (values.size() < TRANSACTION_RECORD_COUNT) {
          values.add(endOffset + "-".repeat(1000));
          var _ =
              producer.send(
                  new ProducerRecord<>(
                      TOPIC, 0, firstTimestampMillis + endOffset++, null, values.getLast()));
        }
        producer.flush();
        endOffset++;
        if (index % 2 == 0) {
          producer.commitTransaction();
          committedValues.addAll(values);
        } else {
          producer.abortTransaction();
        }
      }
    }
  }

  private static void waitForOffset(Admin admin, OffsetSpec spec, long expectedOffset)
      throws Exception {
    Clients.waitUntil(
        "the offset is " + expectedOffset, () -> listOffset(admin, spec) == expectedOffset);
  }

  private static long listOffset(Admin admin, OffsetSpec spec) throws Exception {
    return admin.listOffsets(Map.of(PARTITION, spec)).partitionResult(PARTITION).get().offset();
  }
}
