package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.Release;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.launcher.ClusterProcesses;
import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.operations.ClusterState;
import io.quorumlog.operations.MoveExecutor;
import io.quorumlog.operations.MovePlan;
import io.quorumlog.operations.Progress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The procedures of docs/operations.md, each under a producer that must lose no record. */
class OperationCommandsTest {
  private static final String TOPIC = "orders";

  private final List<Future<RecordMetadata>> sends = new ArrayList<>();
  private final ScheduledExecutorService sender = Executors.newSingleThreadScheduledExecutor();
  private TemporaryCluster cluster;
  private Admin admin;
  private KafkaProducer<String, String> producer;

  /** Brokers 1 and 4 share a rack. */
  @BeforeEach
  void startClusterAndProducer() throws Exception {
    cluster = TemporaryCluster.start(3, 4, Map.of("offsets.topic.num.partitions", "12"));
    admin = Clients.createAdmin(cluster);
    admin.createTopics(List.of(new NewTopic(TOPIC, Map.of(0, List.of(4, 2, 3))))).all().get();
    producer = Clients.createProducer(cluster, Map.of());
    var _ =
        sender.scheduleWithFixedDelay(
            () ->
                sends.add(
                    producer.send(new ProducerRecord<>(TOPIC, Integer.toString(sends.size())))),
            0,
            5,
            TimeUnit.MILLISECONDS);
  }

  @AfterEach
  void checkRecordsAndStopCluster() throws Exception {
    try (var _ = cluster;
        var _ = admin;
        var _ = producer) {
      sender.close();
      for (Future<RecordMetadata> send : sends) {
        send.get();
      }
      assertThat(Clients.readValues(cluster, TOPIC))
          .isNotEmpty()
          .isEqualTo(IntStream.range(0, sends.size()).mapToObj(Integer::toString).toList());
    }
  }

  @Test
  void restartsEveryNodeButNoneThatIsUnsafeToStop() throws Exception {
    assertThat(runCommand("safe-to-stop", 1, 4, 9001).getSuccessfulOutput()).contains("It is safe");
    runCommand("safe-to-stop", 77).assertFailsWith("node 77 is neither");
    Commands.Result stopCheck = runCommand("safe-to-stop", "--json", 2, 3, 9001, 9002);
    assertThat(stopCheck.exitStatus()).isOne();
    assertThat(stopCheck.output())
        .contains("\"safe\" : false", "too many of their replicas", "lose their majority");

    cluster.killNode(3);
    waitForState(
        "broker 3 has left the ISRs",
        state ->
            state.partitions().stream().noneMatch(partition -> partition.isrIds().contains(3)));
    List<Long> pids = listPids();
    runCommand("rolling-restart", "--timeout", 1, 2)
        .assertFailsWith("not safe to stop [2]", "brokers [3] are not in sync");
    assertThat(listPids()).isEqualTo(pids);

    assertThat(runCommand("safe-to-stop", "--wait", 1, 2).exitStatus()).isOne();
    cluster.getProcesses().spawnNodes(List.of(cluster.getNode(3)));
    runCommand("safe-to-stop", "--wait", 120, 2).getSuccessfulOutput();

    cluster.startStoppedNodes();
    pids = listPids();
    assertThat(runCommand("rolling-restart", "--parallelism", 2).getSuccessfulOutput())
        .contains("Restarting [1, 4]");
    assertThat(listPids()).doesNotContainAnyElementsOf(pids);
  }

  @Test
  void returnsLeadershipsBeforeTheNextBrokerStops() throws Exception {
    String requireFailback =
        "(test $NODE_ID = 4 || grep -q event=failback_appended '%s'/node-*/node.log)"
            .formatted(cluster.getDirectory().path());

    Commands.Result result =
        runCommand(
            "rolling-restart",
            "--restart-command",
            requireFailback + " && " + formatRestartCommand("$NODE_ID", Release.NUMBER),
            4,
            2);

    assertThat(result.getSuccessfulOutput())
        .containsSubsequence("Restarting [4]", "Restarting [2]");
  }

  @Test
  void stopsUpgradeAtEachFailureAndResumesIt() throws Exception {
    runCommand(
            "rolling-restart",
            "--restart-command",
            formatRestartCommand("$NODE_ID", "0.5.0"),
            9001,
            2,
            3,
            4)
        .getSuccessfulOutput();
    assertThat(runCommand("upgrade", "--dry-run").getSuccessfulOutput())
        .contains("nodes [2, 3, 4, 9001]", "4 nodes can be restarted");

    admin.createTopics(List.of(new NewTopic("single", Map.of(0, List.of(3))))).all().get();
    List<Long> pids = listPids();
    runCommand("upgrade").assertFailsWith("nodes [3] cannot stop without an outage");
    admin.deleteTopics(List.of("single")).all().get();
    runCommand(
            "upgrade",
            "--restart-command",
            "test $NODE_ROLE@$NODE_HOST = controller@" + cluster.getNode(9001).getEndpoint().host(),
            "--node-timeout",
            1)
        .assertFailsWith("nodes [9001] are not active with release " + Release.NUMBER);
    assertThat(listPids()).isEqualTo(pids);

    runCommand("upgrade", "--restart-command", formatRestartCommand("$NODE_ID", "99.0.0"))
        .assertFailsWith("node 9001 has started with release 99.0.0");
    runCommand("upgrade").assertFailsWith("nodes [9001] run a later release");

    runCommand(
            "upgrade",
            "--restart-command",
            formatRestartCommand("$NODE_ID", Release.NUMBER)
                + " && "
                + formatRestartCommand("1", Release.NUMBER),
            "--rollback")
        .assertFailsWith("node 1 has restarted again");
    cluster.startStoppedNodes();

    runCommand(
            "upgrade",
            "--restart-command",
            formatClusterCommand("stop-node $NODE_ID"),
            "--node-timeout",
            1)
        .assertFailsWith("nodes [4] are not active with release");
    runCommand("upgrade", "--node-timeout", 1)
        .assertFailsWith("nodes [4] are not active: start or remove them");

    assertThat(runCommand("upgrade", "--rollback").getSuccessfulOutput().lines())
        .contains("7 of 7 nodes run release %s.".formatted(Release.NUMBER))
        .filteredOn(line -> line.startsWith("Restarting"))
        .containsExactly("Restarting [4]", "Restarting [2]", "Restarting [3]");
    runCommand("raise-feature-level", FeatureLevels.LATEST + 1)
        .assertFailsWith("blocked by 7 of the nodes");
    assertThat(runCommand("raise-feature-level").getSuccessfulOutput())
        .contains("is at feature level " + FeatureLevels.LATEST);
  }

  @Test
  void pausesAndResumesTheBalancer() throws Exception {
    runCommand("balancer pause").getSuccessfulOutput();
    Clients.waitUntil(
        "the balancer is paused",
        () -> runCommand("balancer status").getSuccessfulOutput().contains("PAUSED"));
    assertThat(runCommand("balancer status").getSuccessfulOutput())
        .contains("Cell 0: brokers [1, 2, 3, 4]", "Nothing has moved");

    runCommand("balancer resume").getSuccessfulOutput();
    Clients.waitUntil(
        "the balancer is running",
        () ->
            runCommand("balancer status", "--json").getSuccessfulOutput().contains("\"BALANCED\""));
    runCommand("balancer status", "--controller-url", "not a URL")
        .assertFailsWith("found no active controller");
  }

  @Test
  void decommissionsDespiteUnrelatedStuckReassignment() throws Exception {
    runCommand("decommission", 4).getSuccessfulOutput();
    admin.createTopics(List.of(new NewTopic("stuck", Map.of(0, List.of(2))))).all().get();
    cluster.killNode(2);
    // Without a leader there is nothing to copy from.
    admin
        .alterPartitionReassignments(
            Map.of(
                new TopicPartition("stuck", 0),
                Optional.of(new NewPartitionReassignment(List.of(3)))))
        .all()
        .get();

    Commands.Result result = runCommand("decommission", "--timeout", 30, 4);
    assertThat(result.exitStatus()).isZero();
    assertThat(result.errorOutput()).contains("empty and cordoned");
    assertThat(admin.listPartitionReassignments().reassignments().get()).hasSize(1);
  }

  @Test
  void drainsRefillsAndUnregistersBroker() throws Exception {
    runCommand("decommission", 2).assertFailsWith("fewer racks");
    runCommand("decommission", 1, 4).assertFailsWith("more replicas than there are other brokers");
    assertThat(runCommand("decommission", "--dry-run", "--json", 4).getSuccessfulOutput())
        .contains("\"replicas\" : [ 1, 2, 3 ]");
    assertThat(countReplicas(4)).isPositive();

    runCommand("decommission", 4).getSuccessfulOutput();
    Clients.createTopic(cluster, "later", 11);
    runCommand("rebalance").getSuccessfulOutput();
    assertThat(countReplicas(4)).isZero();

    runCommand("decommission", "--cancel", 4).getSuccessfulOutput();
    runCommand("rebalance", "--tolerance", 0).getSuccessfulOutput();
    assertThat(countReplicas(4)).isEqualTo(12);

    cluster.killNode(4);
    runCommand("decommission", 4).getSuccessfulOutput();
    assertThat(countReplicas(4)).isZero();
    assertThat(ClusterState.readState(admin).brokersById()).containsOnlyKeys(1, 2, 3);
  }

  @Test
  void skipsMoveWhosePartitionHasChangedSinceThePlan() throws Exception {
    var outdatedMove = new MovePlan.Move(TOPIC, 0, List.of(4), List.of(1));
    var reorderedMove = new MovePlan.Move(TOPIC, 0, List.of(4, 3, 2), List.of(1, 3, 2));
    var executor = new MoveExecutor(admin, 1, new Progress(_ -> {}, Duration.ofMinutes(1)));

    for (MovePlan.Move move : List.of(outdatedMove, reorderedMove)) {
      executor.executePlan(new MovePlan(1, 1, List.of(), List.of(move)));

      assertThat(ClusterState.readState(admin).partitions().getLast().replicaIds())
          .containsExactly(4, 2, 3);
    }
  }

  @Test
  void cancelsMoveAndChangesReplicationFactorWithKafkasTool(@TempDir Path directory)
      throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("move.json"),
            """
        {"version": 1, "partitions": [{"topic": "orders", "partition": 0, "replicas": [1, 2, 3, 4]}]}""");
    cluster.killNode(1);
    admin
        .alterPartitionReassignments(
            Map.of(
                new TopicPartition(TOPIC, 0),
                Optional.of(new NewPartitionReassignment(List.of(1, 2, 3)))))
        .all()
        .get();
    assertThat(runReassignmentTool("--list")).contains("orders-0", "adding: 1", "removing: 4");
    assertThat(
            runReassignmentTool(
                "--reassignment-json-file", file, "--cancel", "--preserve-throttles"))
        .contains("Successfully cancelled");
    assertThat(ClusterState.readState(admin).partitions().getLast().replicaIds())
        .containsExactly(4, 2, 3);

    cluster.startStoppedNodes();
    String output =
        runReassignmentTool("--reassignment-json-file", file, "--execute", "--throttle", 1_000_000);
    waitForState(
        "broker 1 leads four replicas",
        state ->
            state.partitions().getLast().leaderId() == 1
                && state.partitions().getLast().isrIds().size() == 4);
    assertThat(runReassignmentTool("--reassignment-json-file", file, "--verify"))
        .contains("is completed", "Clearing broker-level throttles");

    String rollbackPlan =
        output.lines().filter(line -> line.startsWith("{")).findFirst().orElseThrow();
    assertThat(rollbackPlan).contains(cluster.getDirectory().path().getFileName().toString());
    Files.writeString(file, rollbackPlan);
    runReassignmentTool("--reassignment-json-file", file, "--execute");
    waitForState(
        "the move is reverted",
        state -> state.partitions().getLast().replicaIds().equals(List.of(4, 2, 3)));
    assertThat(runReassignmentTool("--reassignment-json-file", file, "--verify"))
        .contains("is completed");
  }

  private Commands.Result runCommand(String name, Object... arguments) throws Exception {
    return Commands.runQuorumlog(
        Stream.<Object[]>of(
                name.split(" "), new Object[] {"--dir", cluster.getDirectory().path()}, arguments)
            .flatMap(Arrays::stream)
            .toArray());
  }

  private String formatRestartCommand(String nodeId, String release) {
    return "%s && QUORUMLOG_JAVA_OPTS=-Dquorumlog.simulated.release=%s %s"
        .formatted(
            formatClusterCommand("stop-node " + nodeId),
            release,
            formatClusterCommand("start-node " + nodeId));
  }

  private String formatClusterCommand(String arguments) {
    return "%s cluster %s --dir %s"
        .formatted(ClusterProcesses.getLauncherPath(), arguments, cluster.getDirectory().path());
  }

  private String runReassignmentTool(Object... arguments) throws Exception {
    return Commands.runKafkaTool(
            "",
            "reassign.ReassignPartitionsCommand",
            Stream.concat(
                    Stream.of("--bootstrap-server", cluster.getBootstrapServers()),
                    Arrays.stream(arguments))
                .toArray())
        .getSuccessfulOutput();
  }

  private void waitForState(String description, Predicate<ClusterState> condition)
      throws Exception {
    Clients.waitUntil(description, () -> condition.test(ClusterState.readState(admin)));
  }

  private long countReplicas(int brokerId) throws InterruptedException {
    return ClusterState.readState(admin).partitions().stream()
        .filter(partition -> partition.replicaIds().contains(brokerId))
        .count();
  }

  private List<Long> listPids() {
    return cluster.getDirectory().readManifest().nodes().stream().map(NodeEntry::pid).toList();
  }
}
