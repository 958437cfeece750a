package io.quorumlog.systemtests.format;

import static io.quorumlog.systemtests.Clients.readValues;
import static io.quorumlog.systemtests.Clients.waitUntil;
import static io.quorumlog.systemtests.format.FormatSample.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.launcher.ClusterConfigurator;
import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.systemtests.Clients;
import io.quorumlog.systemtests.Commands;
import io.quorumlog.systemtests.security.SecuredCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipFile;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.quota.ClientQuotaFilter;
import org.junit.jupiter.api.Test;

/** Starts nodes on data directories that earlier builds wrote, and checks their contents. */
class StoredFormatTest {
  private static final Path FIRST_ARCHIVE_FILE = Path.of("src/test/resources/format-0.1.zip");
  private static final Path SECOND_ARCHIVE_FILE = Path.of("src/test/resources/format-0.2.zip");
  private static final Path THIRD_ARCHIVE_FILE = Path.of("src/test/resources/format-0.3.zip");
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

  @Test
  void samplesHaveEveryKindOfFile() throws Exception {
    assertThat(listFileKinds(FIRST_ARCHIVE_FILE)).hasSameElementsAs(FIRST_FILE_KINDS);
    assertThat(listFileKinds(SECOND_ARCHIVE_FILE))
        .containsAll(FIRST_FILE_KINDS)
        .filteredOn(kind -> !FIRST_FILE_KINDS.contains(kind))
        .containsOnly("incarnations", "producers", "diverged");
    assertThat(listFileKinds(FormatSample.ARCHIVE_FILE))
        .containsAll(listFileKinds(SECOND_ARCHIVE_FILE))
        .contains("witness-addresses");
  }

  @Test
  void readsDataOfFirstRelease() throws Exception {
    try (var cluster =
        TemporaryCluster.start(1, FormatSample.BROKER_COUNT, FormatSample.SETTINGS)) {
      restoreData(cluster, FIRST_ARCHIVE_FILE);

      checkSample(cluster, List.of("orders", "prices", "moving", "pending"), 5);
      checkLogin(cluster);
    }
  }

  @Test
  void readsDataOfSecondRelease() throws Exception {
    checkArchive(SECOND_ARCHIVE_FILE);
  }

  @Test
  void readsDataOfThirdRelease() throws Exception {
    checkArchive(THIRD_ARCHIVE_FILE);
  }

  @Test
  void readsDataOfFourthRelease() throws Exception {
    checkArchive(FormatSample.ARCHIVE_FILE);
  }

  /** Reads the output of {@link FormatSampleGenerator}. */
@Test void readsDataOfLevelSix() throws Exception { checkArchive(Path.of("src/test/resources/format-0.6.zip"), 6); }

private static void checkArchive(Path archiveFile) throws Exception { checkArchive(archiveFile, 5); }

private static void checkArchive(Path archiveFile, int expectedLevel) throws Exception {
    try (var cluster =
        TemporaryCluster.start(1, FormatSample.BROKER_COUNT, FormatSample.SETTINGS)) {
      restoreData(cluster, archiveFile);
      assertThat(runDump(cluster, 2, "diverged"))
          .contains("topic=\"recovered\"", "value=\"diverged\"");
      assertThat(runDump(cluster, 9001, "metadata-log"))
          .contains("SetRecoveryStates", "SetWalPositions", "PinTopic");

      checkSample(cluster, List.of("orders", "prices", "moving", "pending", "recovered"), expectedLevel);
      assertThat(readValues(cluster, FormatSample.RECOVERED.topic()))
          .containsExactly("shared", "elected");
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
      restoreData(cluster, Path.of("src/test/resources/previous-format.zip"));
      cluster.startStoppedNodes();

      try (Admin admin = Clients.createAdmin(cluster)) {
        assertThat(fetchFeatureLevel(admin)).isEqualTo(5);
        assertThat(readValues(cluster, "parcels")).containsExactly("alpha", "beta");
        assertThat(fetchOffset(admin, "readers").offset()).isEqualTo(1);
      }
    }
  }

  /** Returns the file names without their numbers, and the directory's name for a diverged file. */
  private static List<String> listFileKinds(Path archiveFile) throws Exception {
    try (var archive = new ZipFile(archiveFile.toFile())) {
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
  private static void checkSample(TemporaryCluster cluster, List<String> topicNames, int expectedLevel)
      throws Exception {
    // Before the start, because a node would repair what it cannot read from the others.
    checkFiles(cluster);
    long producerId = readProducerId(cluster);
    cluster.startStoppedNodes();

    try (Admin admin = Clients.createAdmin(cluster)) {
      checkRecords(cluster, admin, producerId);
      checkMetadata(admin, topicNames, expectedLevel);
      checkGroups(admin);
    }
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

  private static void checkMetadata(Admin admin, List<String> topicNames, int expectedLevel) throws Exception {
    assertThat(fetchFeatureLevel(admin)).isEqualTo(expectedLevel); assertThat(admin.listTopics().names().get()).hasSameElementsAs(topicNames);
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

  private static void restoreData(TemporaryCluster cluster, Path archiveFile) throws Exception {
    cluster.getProcesses().killNodes(cluster.getDirectory().readManifest().nodes());
    DataArchives.restoreArchive(cluster.getDirectory(), archiveFile);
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
