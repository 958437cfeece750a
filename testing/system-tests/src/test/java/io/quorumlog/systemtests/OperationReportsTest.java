package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.launcher.ClusterDirectory;
import io.quorumlog.launcher.ClusterProcesses;
import io.quorumlog.launcher.PropertiesFiles;
import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.node.config.PropertiesReader;
import io.quorumlog.operations.ClusterState;
import io.quorumlog.operations.ConnectionOptions;
import io.quorumlog.operations.Decommission;
import io.quorumlog.operations.MoveExecutor;
import io.quorumlog.operations.MovePlan;
import io.quorumlog.operations.Progress;
import io.quorumlog.operations.RebalanceCommand;
import io.quorumlog.operations.RollingRestartCommand;
import io.quorumlog.operations.StopCheck;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator acts on "safe", "cordoned" and "complete", so each must be true. */
class OperationReportsTest {
  private static final Map<String, String> SETTINGS =
      Map.of("offsets.topic.num.partitions", "1", "min.insync.replicas", "1");

  @Test
  void refusesStopThatLeavesBareMajorityWithoutWitnesses() throws Exception {
    try (var cluster = TemporaryCluster.start(3, 3, SETTINGS);
        Admin admin = ConnectionOptions.connectTo(cluster.getBootstrapServers())) {
      var check = new StopCheck(admin, false);
      Clients.waitUntil(
          "one broker may stop with a controller",
          () ->
              check.findUnsafeReasons(Set.of(1, 9003)).isEmpty()
                  && check.findUnsafeReasons(Set.of(2, 9003)).isEmpty());

      assertThat(check.findUnsafeReasons(Set.of(1, 2))).isEmpty();
      assertThat(check.findUnsafeReasons(Set.of(1, 2, 9003)))
          .singleElement()
          .asString()
          .contains("witness");
    }
  }

  @Test
  void cordonsBrokerThatReturnsDuringItsDecommission() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 4, SETTINGS);
        Admin admin = Clients.createAdmin(cluster)) {
      admin.createTopics(List.of(new NewTopic("orders", Map.of(0, List.of(1, 4))))).all().get();
      cluster.killNode(4);
      Clients.waitUntil("broker 4 is fenced", () -> !ClusterState.readState(admin).isRunning(4));
      var decommission = new Decommission(admin, Set.of(4), 0.1, true);
      InvocationHandler startBeforeMoves =
          (_, method, arguments) -> {
            if (method.getName().equals("alterPartitionReassignments")) {
              cluster.startStoppedNodes();
            }
            return method.invoke(admin, arguments);
          };
      var mover =
          (Admin)
              Proxy.newProxyInstance(
                  Admin.class.getClassLoader(), new Class<?>[] {Admin.class}, startBeforeMoves);
      var progress = new Progress(_ -> {}, Duration.ofMinutes(2));

      decommission.drainBrokers(decommission.planMoves(), new MoveExecutor(mover, 1, progress));

      var broker = new ConfigResource(ConfigResource.Type.BROKER, "4");
      assertThat(
              admin
                  .describeConfigs(List.of(broker))
                  .all()
                  .get()
                  .get(broker)
                  .get("cordoned.log.dirs")
                  .value())
          .isEqualTo("*");
    }
  }

  @Test
  void replansMoveOffDecommissionedBrokerWhoseReceiverIsDown() throws Exception {
    try (var cluster =
            TemporaryCluster.start(
                1,
                4,
                Map.of(
                    "offsets.topic.num.partitions",
                    "1",
                    "offsets.topic.replication.factor",
                    "1",
                    "min.insync.replicas",
                    "1"));
        Admin admin = Clients.createAdmin(cluster)) {
      admin.createTopics(List.of(new NewTopic("orders", Map.of(0, List.of(1))))).all().get();
      cluster.killNode(4);
      Clients.waitUntil("broker 4 is fenced", () -> !ClusterState.readState(admin).isRunning(4));
      admin
          .alterPartitionReassignments(
              Map.of(
                  new TopicPartition("orders", 0),
                  Optional.of(new NewPartitionReassignment(List.of(4)))))
          .all()
          .get();

      Commands.runQuorumlog(
              "decommission",
              "--dir",
              cluster.getDirectory().path(),
              "--timeout=60",
              "--allow-fewer-racks",
              1)
          .getSuccessfulOutput();

      assertThat(ClusterState.readState(admin).partitions().getLast().replicaIds())
          .singleElement()
          .isIn(2, 3);
    }
  }

  @Test
  void refusesBrokerWithIdOfControllerThatItsFileOmits(@TempDir Path directory) throws Exception {
    try (var cluster = TemporaryCluster.start(3, 1, SETTINGS)) {
      cluster.killNode(1);
      Path file = cluster.getDirectory().getConfigFile(1);
      Map<String, String> values = new TreeMap<>(PropertiesReader.readValues(file));
      values.put("node.id", "9003");
      values.put("log.dirs", directory.toString());
      values.compute("controller.quorum.voters", (_, voters) -> voters.replaceAll(",9003@.*", ""));
      PropertiesFiles.writeValues(file, values);

      Commands.runProgram(
              "",
              List.of("timeout", "120", System.getProperty("quorumlog.launcher")),
              "broker",
              "--config",
              file)
          .assertFailsWith("node.id=9003: it is the id of a controller");
    }
  }

  @Test
  void completesInterruptedRestartWhenRepeated() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 3, Map.of("offsets.topic.num.partitions", "1"))) {
      var interruptedProcesses = new ClusterProcesses(cluster.getDirectory());
      interruptedProcesses.abortSpawnedNodes();
      assertThatThrownBy(
              () ->
                  RollingRestartCommand.createLocalRestarter(
                          cluster.getDirectory(), interruptedProcesses)
                      .restartNodes(Set.of(1)))
          .hasMessageContaining("aborted");

      Commands.runQuorumlog(
              "rolling-restart", "--dir", cluster.getDirectory().path(), "--timeout=60", 2)
          .getSuccessfulOutput();

      assertThat(cluster.getProcesses().isRunning(cluster.getNode(1))).isTrue();
    }
  }

  @Test
  void doesNotResumeRefusedRestart() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 3, SETTINGS)) {
      var directory = cluster.getDirectory();
      var node = cluster.getNode(1);
      Path manifestFile = directory.path().resolve("cluster.json");
      String manifestJson = Files.readString(manifestFile);
      // The launcher refuses to restart a process that its manifest does not list.
      Files.writeString(
          manifestFile,
          manifestJson.replaceFirst("\"pid\" *: *" + node.pid() + "\\b", "\"pid\": 0"));
      try {
        assertThatThrownBy(
                () ->
                    RollingRestartCommand.createLocalRestarter(directory, cluster.getProcesses())
                        .restartNodes(Set.of(1)))
            .hasMessageContaining("is not stopped");
      } finally {
        Files.writeString(manifestFile, manifestJson);
      }

      Commands.runQuorumlog("rolling-restart", "--dir", directory.path(), "--timeout=60", 2)
          .getSuccessfulOutput();

      assertThat(cluster.getProcesses().isRunning(node)).isTrue();
    }
  }

  /** Ctrl-C signals the whole process group, as {@code kill 0} does. */
  @Test
  void completesRunningRestartCommandAfterInterrupt(@TempDir Path directory) throws Exception {
    try (var cluster = TemporaryCluster.start(1, 3, SETTINGS)) {
      Path startedFile = directory.resolve("started");

      Commands.Result result =
          Commands.runProgram(
              "",
              List.of(
                  "setsid",
                  "--wait",
                  "env",
                  "--default-signal",
                  System.getProperty("quorumlog.launcher")),
              "rolling-restart",
              "--bootstrap-server",
              cluster.getBootstrapServers(),
              "--restart-command",
              "kill -INT 0 && sleep 1 && touch " + startedFile,
              1);

      assertThat(result.exitStatus()).isNotZero();
      Clients.waitUntil("the restart command has ended", () -> Files.exists(startedFile));
    }
  }

  @Test
  void waitsForNoBrokerWhoseDiskIsFull() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 5, SETTINGS);
        Admin admin = Clients.createAdmin(cluster)) {
      Map<Integer, List<Integer>> assignments =
          IntStream.range(0, 12)
              .boxed()
              .collect(Collectors.toMap(index -> index, index -> List.of(index == 0 ? 4 : 1, 2)));
      admin.createTopics(List.of(new NewTopic("orders", assignments))).all().get();
      configureFullDisk(cluster, 4);

      assertThat(
              Commands.runQuorumlog(
                      "rolling-restart", "--dir", cluster.getDirectory().path(), "--timeout=60", 4)
                  .getSuccessfulOutput())
          .contains("[4] lack disk space");
      assertThat(new Decommission(admin, Set.of(1), 0.1, true).planMoves().partitions())
          .isNotEmpty()
          .allSatisfy(move -> assertThat(move.replicas()).doesNotContain(4));
    }
  }

  @Test
  void countsNoFullIsrMemberInStopCheck() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 3, SETTINGS);
        Admin admin = Clients.createAdmin(cluster)) {
      configureFullDisk(cluster, 3);
      cluster.getProcesses().stopNodes(List.of(cluster.getNode(3)));
      cluster.startStoppedNodes();
      Clients.waitUntil("broker 3 runs", () -> ClusterState.readState(admin).isRunning(3));
      var topic = new NewTopic("orders", Map.of(0, List.of(1, 2, 3)));
      admin.createTopics(List.of(topic.configs(Map.of("min.insync.replicas", "2")))).all().get();
      var check = new StopCheck(admin, false);

      Clients.waitUntil(
          "the stop of broker 1 is refused",
          () ->
              check
                  .findUnsafeReasons(Set.of(1))
                  .contains(
                      "partitions [orders-0] would be below min.insync.replicas, because brokers [3] lack disk space"));
      assertThat(check.findUnsafeReasons(Set.of(3))).isEmpty();
    }
  }

  @Test
  void continuesRollingRestartAfterFullBrokerThatCannotCatchUp() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 3, SETTINGS);
        Admin admin = Clients.createAdmin(cluster);
        var producer = Clients.createProducer(cluster, Map.of())) {
      admin.createTopics(List.of(new NewTopic("orders", Map.of(0, List.of(2, 3, 1))))).all().get();
      configureFullDisk(cluster, 1);
      cluster.getProcesses().stopNodes(List.of(cluster.getNode(1)));
      producer.send(new ProducerRecord<>("orders", "value")).get();

      assertThat(
              Commands.runQuorumlog(
                      "rolling-restart",
                      "--dir",
                      cluster.getDirectory().path(),
                      "--timeout=60",
                      1,
                      2)
                  .getSuccessfulOutput())
          .contains("Brokers [1] lack disk space to catch up.", "Restarting [2]");
    }
  }

  @Test
  void refusesStopOfLastIsrMemberThatAcceptsProducers() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 3, SETTINGS);
        Admin admin = Clients.createAdmin(cluster)) {
      long usableBytes = Files.getFileStore(cluster.getDirectory().path()).getUsableSpace();
      configureMinFreeBytes(cluster, 3, usableBytes / 10 * 13);
      cluster.getProcesses().stopNodes(List.of(cluster.getNode(3)));
      cluster.startStoppedNodes();
      Clients.waitUntil("broker 3 runs", () -> ClusterState.readState(admin).isRunning(3));
      var topic = new NewTopic("orders", Map.of(0, List.of(1, 3)));
      admin.createTopics(List.of(topic.configs(Map.of("min.insync.replicas", "1")))).all().get();

      assertThat(new StopCheck(admin, false).findUnsafeReasons(Set.of(1)))
          .anySatisfy(reason -> assertThat(reason).contains("orders-0", "[3] lack disk space"));
    }
  }

  @Test
  void rebalancesAwayFromFullBroker() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 3, SETTINGS);
        Admin admin = Clients.createAdmin(cluster)) {
      Map<Integer, List<Integer>> assignments =
          IntStream.range(0, 12).boxed().collect(Collectors.toMap(index -> index, _ -> List.of(1)));
      admin.createTopics(List.of(new NewTopic("orders", assignments))).all().get();
      configureFullDisk(cluster, 1);
      cluster.getProcesses().stopNodes(List.of(cluster.getNode(1)));
      cluster.startStoppedNodes();
      Clients.waitUntil("broker 1 runs", () -> ClusterState.readState(admin).isRunning(1));

      assertThat(RebalanceCommand.planMoves(admin, 0.1).partitions())
          .hasSizeGreaterThanOrEqualTo(7);
    }
  }

  /** Brokers 1 and 2 are on one machine, and 3 and 4 on another. Clients reach all at one host. */
  @Test
  void keepsReplicasOnSeparateMachinesBehindOneClientHost() throws Exception {
    try (var cluster =
        TemporaryCluster.start(
            1,
            4,
            Map.of("offsets.topic.num.partitions", "1", "offsets.topic.replication.factor", "1"))) {
      ClusterDirectory directory = cluster.getDirectory();
      cluster.getProcesses().stopCluster();
      for (int brokerId = 1; brokerId <= 4; brokerId++) {
        Map<String, String> values =
            new TreeMap<>(PropertiesReader.readValues(directory.getConfigFile(brokerId)));
        values.remove("broker.rack");
        values.put(
            "listeners",
            values
                .get("listeners")
                .replace(
                    "INTERNAL://127.0.0.1", "INTERNAL://127.0.0." + getMachineNumber(brokerId)));
        PropertiesFiles.writeValues(directory.getConfigFile(brokerId), values);
      }
      cluster.startStoppedNodes();
      try (Admin admin = Clients.createAdmin(cluster)) {
        Map<Integer, List<Integer>> assignments =
            IntStream.range(0, 24)
                .boxed()
                .collect(Collectors.toMap(index -> index, _ -> List.of(1, 3)));
        admin.createTopics(List.of(new NewTopic("orders", assignments))).all().get();

        MovePlan plan = RebalanceCommand.planMoves(admin, 0.1);

        assertThat(plan.partitions())
            .filteredOn(move -> move.topic().equals("orders"))
            .isNotEmpty()
            .allSatisfy(
                move ->
                    assertThat(move.replicas())
                        .map(OperationReportsTest::getMachineNumber)
                        .doesNotHaveDuplicates());
      }
    }
  }

  @Test
  void startsSecuredClusterWhoseFullBrokerStaysOutsideIsr() throws Exception {
    Map<String, String> settings = new TreeMap<>(SETTINGS);
    settings.put(
        "authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer");
    settings.put("super.users", "User:ANONYMOUS");
    try (var cluster = TemporaryCluster.start(1, 3, settings);
        Admin admin = Clients.createAdmin(cluster)) {
      admin.createTopics(List.of(new NewTopic("orders", Map.of(0, List.of(1, 2, 3))))).all().get();
      cluster.killNode(3);
      try (var producer =
          new KafkaProducer<>(
              Map.<String, Object>of("bootstrap.servers", cluster.getBootstrapServers()),
              new StringSerializer(),
              new StringSerializer())) {
        producer.send(new ProducerRecord<>("orders", "value")).get();
      }
      configureFullDisk(cluster, 3);

      cluster.getProcesses().startCluster(Duration.ofMinutes(1));

      ClusterState state = ClusterState.readState(admin);
      assertThat(cluster.getProcesses().isRunning(cluster.getNode(3))).isTrue();
      assertThat(state.partitions().getLast().isrIds()).containsExactlyInAnyOrder(1, 2);
    }
  }

  @Test
  void startsSecuredClusterWhoseBrokerCannotCreateUrlFile() throws Exception {
    Map<String, String> settings = new TreeMap<>(SETTINGS);
    settings.put(
        "authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer");
    try (var cluster = TemporaryCluster.start(1, 3, settings)) {
      cluster.killNode(3);
      // The write of this file then fails, as it does on a full disk.
      Files.createDirectory(cluster.getDirectory().getDataDirectory(3).resolve("http-url.tmp"));

      cluster.getProcesses().startCluster(Duration.ofMinutes(1));

      assertThat(cluster.getProcesses().isRunning(cluster.getNode(3))).isTrue();
    }
  }

  /** Takes effect at the broker's next start. */
  private static void configureFullDisk(TemporaryCluster cluster, int brokerId) throws IOException {
    configureMinFreeBytes(cluster, brokerId, 1L << 60);
  }

  private static void configureMinFreeBytes(
      TemporaryCluster cluster, int brokerId, long minFreeBytes) throws IOException {
    Path configFile = cluster.getDirectory().getConfigFile(brokerId);
    Map<String, String> values = new TreeMap<>(PropertiesReader.readValues(configFile));
    values.put("log.disk.min.free.bytes", Long.toString(minFreeBytes));
    PropertiesFiles.writeValues(configFile, values);
  }

  private static int getMachineNumber(int brokerId) {
    return (brokerId + 1) / 2;
  }
}
