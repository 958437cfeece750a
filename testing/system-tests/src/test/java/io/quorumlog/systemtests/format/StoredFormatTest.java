package io.quorumlog.systemtests.format;

import static io.quorumlog.systemtests.Clients.readValues;
import static io.quorumlog.systemtests.Clients.waitUntil;
import static io.quorumlog.systemtests.format.FormatSample.ORDERS;
import static io.quorumlog.systemtests.format.FormatSample.TRANSFERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.launcher.ClusterConfigurator;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.launcher.NodeProbe;
import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.systemtests.Clients;
import io.quorumlog.systemtests.Commands;
import io.quorumlog.systemtests.NodeHttp;
import io.quorumlog.systemtests.SeaweedServer;
import io.quorumlog.systemtests.security.SecuredCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipFile;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.FeatureUpdate;
import org.apache.kafka.clients.admin.UpdateFeaturesOptions;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.quota.ClientQuotaFilter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Starts nodes on data directories that earlier builds wrote, and checks their contents. */
class StoredFormatTest {
  private static final List<String> FIRST_FILE_KINDS =
      List.of(
          ".lock",
          "identity",
          "cluster-id",
          "meta.properties",
          "quorum-state",
          "entries.log",
          "entries.synced",
          "snapshot",
          "checkpoint-a",
          "checkpoint-b",
          "wal",
          "segment",
          "tail");

  /** Up to 0.4, the names count samples. From 0.5 on, they state the feature level. */
  static List<Arguments> listSamples() {
    return IntStream.rangeClosed(2, FeatureLevels.LATEST)
        .mapToObj(number -> Arguments.of("format-0.%d.zip".formatted(number), number))
        .toList();
  }

  static IntStream listTieredLevels() {
    return IntStream.rangeClosed(FeatureLevels.REMOTE_SUMMARIES, FeatureLevels.LATEST);
  }

  @ParameterizedTest
  @MethodSource("listTieredLevels")
  void readsRemoteRecords(int sampleLevel, @TempDir Path storeDirectory) throws Exception {
    try (var store = SeaweedServer.start(storeDirectory);
        var cluster =
            TemporaryCluster.start(
                1, FormatSample.BROKER_COUNT, FormatSample.createSettings(store))) {
      restoreData(cluster, "format-0.%d.zip".formatted(sampleLevel));
      startAndConfirmBrokersStopped(cluster);
      try (var consumer = Clients.createConsumer(cluster, Map.of())) {
        // The bucket is still empty, so this needs the stored summary.
        assertThat(consumer.offsetsForTimes(Map.of(FormatSample.TIERED, Long.MAX_VALUE)))
            .containsEntry(FormatSample.TIERED, null);
      }

      // A process that has claimed the empty bucket would ignore the addresses of other claims.
      cluster.getProcesses().killNodes(cluster.getDirectory().readManifest().nodes());
      store.uploadObjects(cluster.getDirectory().path().resolve(FormatSample.BUCKET_DIRECTORY));
      cluster.startStoppedNodes();

      assertThat(store.listKeys()).anyMatch(key -> key.endsWith(".deleted"));
      assertThat(readValues(cluster, FormatSample.TIERED.topic()))
          .containsExactly("remote-1", "remote-2");
      waitUntil(
          "the claim of the sample's addresses is found",
          () ->
              NodeHttp.fetchText(cluster, 1, "/metrics")
                  .lines()
                  .anyMatch(line -> line.matches("quorumlog_tier_foreign_claims.* [1-9].*")));
    }
  }

  @Test
  void samplesHaveEveryKindOfFile() throws Exception {
    assertThat(listFileKinds("format-0.1.zip")).hasSameElementsAs(FIRST_FILE_KINDS);
    assertThat(listFileKinds("format-0.2.zip"))
        .containsAll(FIRST_FILE_KINDS)
        .filteredOn(kind -> !FIRST_FILE_KINDS.contains(kind))
        .containsOnly("incarnations", "producers", "diverged");
    for (int number = 4; number <= FeatureLevels.LATEST; number++) {
      assertThat(listFileKinds("format-0.%d.zip".formatted(number)))
          .containsAll(listFileKinds("format-0.2.zip"))
          .contains("witness-addresses");
    }
  }

  @Test
  void readsDataOfFirstRelease() throws Exception {
    try (var cluster =
        TemporaryCluster.start(1, FormatSample.BROKER_COUNT, FormatSample.SETTINGS)) {
      restoreData(cluster, "format-0.1.zip");

      checkSample(cluster, List.of("orders", "prices", "moving", "pending"), FeatureLevels.INITIAL);
      checkLogin(cluster);
    }
  }

  @ParameterizedTest
  @MethodSource("listSamples")
  void readsDataOfLaterRelease(String archiveName, int sampleLevel) throws Exception {
    try (var cluster =
        TemporaryCluster.start(1, FormatSample.BROKER_COUNT, FormatSample.SETTINGS)) {
      restoreData(cluster, archiveName);
      assertThat(runDump(cluster, 2, "diverged"))
          .contains("topic=\"recovered\"", "value=\"diverged\"");
      assertThat(runDump(cluster, 9001, "metadata-log"))
          .contains("SetRecoveryStates", "SetWalPositions", "PinTopic");

      boolean hasTransactions = sampleLevel >= 6;
      var topicNames =
          new ArrayList<>(List.of("orders", "prices", "moving", "pending", "recovered"));
      if (hasTransactions) {
        topicNames.add(TRANSFERS.topic());
      }
      if (sampleLevel >= FeatureLevels.OPEN_SEGMENTS) {
        topicNames.add(FormatSample.IMAGES_TOPIC);
        assertThat(
                runDump(
                    cluster,
                    1,
                    "records",
                    "--topic",
                    FormatSample.IMAGES_TOPIC,
                    "--partition",
                    "0"))
            .contains(FormatSample.IMAGES.stream().map(image -> image.substring(0, 20)).toList());
      }
      if (sampleLevel >= FeatureLevels.BLOCK_ENTRIES) {
        topicNames.add(FormatSample.COPIED.topic());
      }
      if (sampleLevel >= FeatureLevels.REMOTE_SUMMARIES) {
        topicNames.add(FormatSample.TIERED.topic());
      }
      checkSample(cluster, topicNames, sampleLevel);
      if (sampleLevel >= FeatureLevels.BLOCK_ENTRIES) {
        assertThat(readValues(cluster, FormatSample.COPIED.topic()))
            .isEqualTo(FormatSample.COPIED_VALUES);
        assertThat(listFileKinds(archiveName)).anyMatch(kind -> kind.startsWith("manifest"));
      }
      assertThat(readValues(cluster, FormatSample.RECOVERED.topic()))
          .containsExactly("shared", "elected");
      if (hasTransactions) {
        checkTransactions(cluster);
      }
      if (topicNames.contains(FormatSample.IMAGES_TOPIC)) {
        assertThat(readValues(cluster, FormatSample.IMAGES_TOPIC)).isEqualTo(FormatSample.IMAGES);
      }
      checkLogin(cluster);
    }
  }

  /**
   * Commit 8fd1561 wrote the archive: the records alpha and beta, and a group that has read the
   * first.
   */
  @Test
  void readsDataOfPreviousFormat() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 1, Map.of())) {
      restoreData(cluster, "previous-format.zip");
      cluster.startStoppedNodes();

      try (Admin admin = Clients.createAdmin(cluster)) {
        assertThat(fetchFeatureLevel(admin)).isEqualTo(FeatureLevels.MIN_SUPPORTED);
        assertThat(readValues(cluster, "parcels")).containsExactly("alpha", "beta");
        assertThat(fetchOffset(admin, "readers").offset()).isEqualTo(1);
      }
    }
  }

  /** Returns the file names without their numbers, and the directory's name for a diverged file. */
  private static List<String> listFileKinds(String archiveName) throws Exception {
    try (var archive = new ZipFile(FormatSample.ARCHIVE_DIRECTORY.resolve(archiveName).toFile())) {
      return archive.stream()
          .map(
              entry ->
                  entry
                      .getName()
                      .replaceFirst("(?<=/diverged)/.*", "")
                      .replaceAll(".*/|-\\d+$", ""))
          .toList();
    }
  }

  /** Starts the stopped {@code cluster}, and checks what the samples of all releases hold. */
  private static void checkSample(
      TemporaryCluster cluster, List<String> topicNames, int sampleLevel) throws Exception {
    // Before the start, because a node would repair what it cannot read from the others.
    checkFiles(cluster);
    long producerId = readProducerId(cluster);
    if (sampleLevel >= FeatureLevels.RECORDS_HANDOVERS) {
      startAndConfirmBrokersStopped(cluster);
    } else {
      cluster.startStoppedNodes();
    }

    try (Admin admin = Clients.createAdmin(cluster)) {
      checkRecords(cluster, admin, producerId);
      checkMetadata(admin, topicNames, Math.max(sampleLevel, FeatureLevels.MIN_SUPPORTED));
      checkGroups(admin);
      if (sampleLevel < FeatureLevels.LATEST) {
        raiseLevelAndRestart(cluster, admin);
        checkRecords(cluster, admin, producerId);
        checkMetadata(admin, topicNames, FeatureLevels.LATEST);
        checkGroups(admin);
      }
    }
  }

  /** The sample's brokers were killed, and now start at other addresses. */
  private static void startAndConfirmBrokersStopped(TemporaryCluster cluster) throws Exception {
    List<NodeEntry> nodes = cluster.getDirectory().readManifest().nodes();
    cluster.getProcesses().spawnNodes(nodes);
    Clients.waitUntil(
        "all nodes answer",
        () -> nodes.stream().allMatch(node -> NodeProbe.isAnswering(cluster.getDirectory(), node)));
    Commands.runQuorumlog(
            "confirm-stopped", "--bootstrap-server", cluster.getBootstrapServers(), 1, 2)
        .getSuccessfulOutput();
    cluster.startStoppedNodes();
  }

  private static void raiseLevelAndRestart(TemporaryCluster cluster, Admin admin) throws Exception {
    var update = new FeatureUpdate((short) FeatureLevels.LATEST, FeatureUpdate.UpgradeType.UPGRADE);
    admin
        .updateFeatures(Map.of(FeatureLevels.FEATURE_NAME, update), new UpdateFeaturesOptions())
        .all()
        .get();
    cluster.getProcesses().killNodes(cluster.getDirectory().readManifest().nodes());
    cluster.startStoppedNodes();
  }

  private static void checkFiles(TemporaryCluster cluster) throws Exception {
    assertThat(runDump(cluster, 1, "snapshot"))
        .contains("orders", FormatSample.USER_NAME, "targetReplicas");
    assertThat(runDump(cluster, 9001, "metadata-log"))
        .contains(
            "CreateTopic",
            "DeleteTopic",
            "SetTopicConfig",
            "ChangeReplicas",
            "ChangeSecurity",
            "9002");
    assertThat(runDump(cluster, 1, "records", "--topic", "pending", "--partition", "0"))
        .contains("\"uncommitted\"");
  }

  private static void checkRecords(TemporaryCluster cluster, Admin admin, long producerId)
      throws Exception {
    // The first retry is of a batch in the checkpoint or a producer file, and the second of one in
    // the WAL.
    for (int sequence : List.of(2, 3, 4)) {
      waitUntil(
          "sequence " + sequence + " has that offset",
          () -> FormatSample.produceOrder(cluster, producerId, sequence) == sequence);
    }
    assertThat(readValues(cluster, ORDERS.topic()))
        .containsExactly("order-1", "order-2", "order-3", "order-4");
    assertThat(readValues(cluster, "prices")).containsExactly("tea-2");
    assertThat(readValues(cluster, "pending")).containsExactly("committed", "uncommitted");
    waitUntil("the reassignment has completed", () -> Clients.fetchLeaderId(admin, "moving") == 2);
    assertThat(readValues(cluster, "moving")).containsExactly("moved");
  }

  private static void checkMetadata(Admin admin, List<String> topicNames, int expectedLevel)
      throws Exception {
    assertThat(fetchFeatureLevel(admin)).isEqualTo(expectedLevel);
    assertThat(admin.listTopics().names().get()).hasSameElementsAs(topicNames);
    assertThat(admin.describeAcls(AclBindingFilter.ANY).values().get())
        .containsExactly(FormatSample.READ_ACL);
    assertThat(admin.describeClientQuotas(ClientQuotaFilter.all()).entities().get())
        .isEqualTo(Map.of(FormatSample.QUOTA_ENTITY, Map.of("producer_byte_rate", 1e6)));
    assertThat(admin.describeConfigs(List.of(FormatSample.FIRST_BROKER)).all().get().values())
        .extracting(config -> config.get("replica.reassignment.rate").value())
        .containsExactly("1234567");
  }

  private static void checkGroups(Admin admin) throws Exception {
    assertThat(fetchOffset(admin, "classic")).isEqualTo(new OffsetAndMetadata(2, "classic"));
    assertThat(fetchOffset(admin, "consumer")).isEqualTo(new OffsetAndMetadata(2, "consumer"));
    assertThat(fetchOffset(admin, "manual")).isEqualTo(new OffsetAndMetadata(3));
    assertThat(admin.describeConsumerGroups(List.of("classic", "consumer")).all().get())
        .allSatisfy(
            (groupId, group) -> assertThat(group.type().name()).isEqualToIgnoringCase(groupId));
  }

  /** The sample has a committed, an aborted and an open transaction, each with an offset. */
  private static void checkTransactions(TemporaryCluster cluster) throws Exception {
    try (var producer =
            Clients.createProducer(cluster, Map.of("transactional.id", TRANSFERS.topic()));
        Admin admin = Clients.createAdmin(cluster)) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>(TRANSFERS.topic(), "later")).get();
      producer.commitTransaction();

      assertThat(readValues(cluster, TRANSFERS.topic()))
          .containsExactly("committed", "aborted", "open", "later");
      waitUntil(
          "only the committed transfers are read",
          () ->
              readValues(cluster, TRANSFERS.topic(), IsolationLevel.READ_COMMITTED)
                  .equals(List.of("committed", "later")));
      assertThat(fetchOffset(admin, TRANSFERS.topic()).offset()).isEqualTo(1);
    }
  }

  private static void checkLogin(TemporaryCluster cluster) throws Exception {
    cluster.getProcesses().killNodes(cluster.getDirectory().readManifest().nodes());
    new ClusterConfigurator(cluster.getDirectory())
        .reconfigureCluster(Map.of("listener.security.protocol.map", "PLAINTEXT:SASL_PLAINTEXT"));
    cluster.startStoppedNodes();
    String mechanism = "SCRAM-SHA-512";
    try (var consumer =
        Clients.createConsumer(
            cluster,
            Map.of(
                "security.protocol",
                "SASL_PLAINTEXT",
                "sasl.mechanism",
                mechanism,
                "sasl.jaas.config",
                SecuredCluster.formatJaasConfig(
                    mechanism, FormatSample.USER_NAME, FormatSample.PASSWORD)))) {
      assertThat(consumer.listTopics()).containsOnlyKeys(ORDERS.topic());
    }
  }

  /** Follows the upgrade steps of the changelog, up to the start. */
  private static void restoreData(TemporaryCluster cluster, String archiveName) throws Exception {
    List<NodeEntry> nodes = cluster.getDirectory().readManifest().nodes();
    cluster.getProcesses().killNodes(nodes);
    DataArchives.restoreArchive(
        cluster.getDirectory(), FormatSample.ARCHIVE_DIRECTORY.resolve(archiveName));
    Commands.runQuorumlog(
            Stream.concat(
                    Stream.of("convert", "--confirm-stopped"),
                    nodes.stream().map(NodeEntry::dataDir))
                .toArray())
        .getSuccessfulOutput();
  }

  private static long readProducerId(TemporaryCluster cluster) throws Exception {
    Matcher key =
        Pattern.compile("key=\"(\\d+)\" value=\"order-3\"")
            .matcher(runDump(cluster, 1, "records", "--topic", ORDERS.topic(), "--partition", "0"));
    assertThat(key.find()).as("the WAL holds order-3").isTrue();
    return Long.parseLong(key.group(1));
  }

  private static String runDump(
      TemporaryCluster cluster, int nodeId, String command, String... options) throws Exception {
    return Commands.runQuorumlog(
            Stream.concat(
                    Stream.of("dump", command, cluster.getNode(nodeId).dataDir()),
                    Stream.of(options))
                .toArray())
        .getSuccessfulOutput();
  }

  private static int fetchFeatureLevel(Admin admin) throws Exception {
    return admin
        .describeFeatures()
        .featureMetadata()
        .get()
        .finalizedFeatures()
        .get("quorumlog.version")
        .maxVersionLevel();
  }

  private static OffsetAndMetadata fetchOffset(Admin admin, String groupId) throws Exception {
    var offsets =
        admin.listConsumerGroupOffsets(groupId).partitionsToOffsetAndMetadata().get().values();
    assertThat(offsets).as("offsets of group %s", groupId).hasSize(1);
    return offsets.iterator().next();
  }
}
