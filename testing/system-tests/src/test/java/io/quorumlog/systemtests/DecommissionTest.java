package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.launcher.Directories;
import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.operations.ClusterState;
import io.quorumlog.operations.Decommission;
import io.quorumlog.operations.MoveExecutor;
import io.quorumlog.operations.MovePlan;
import io.quorumlog.operations.Progress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;

/** A decommission ends, and its result outlasts a restart of the cluster. */
class DecommissionTest {
  private static final Map<String, String> SETTINGS =
      Map.of(
          "offsets.topic.num.partitions", "1",
          "offsets.topic.replication.factor", "3",
          "min.insync.replicas", "1");

  @Test
  void startsClusterWithoutDecommissionedNode() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 4, SETTINGS);
        Admin admin = Clients.createAdmin(cluster)) {
      cluster.getProcesses().stopNodes(List.of(cluster.getNode(4)));
      Commands.runQuorumlog(
              "decommission",
              "--bootstrap-server",
              cluster.getBootstrapServers(),
              "--allow-fewer-racks",
              4)
          .getSuccessfulOutput();
      cluster.getProcesses().stopCluster();

      Commands.Result result =
          Commands.runQuorumlog("cluster", "start", "--dir", cluster.getDirectory().path());

      assertThat(result.getSuccessfulOutput()).contains("3 brokers serve");
      assertThat(result.errorOutput()).contains("Node 4 is decommissioned");
      assertThat(cluster.getProcesses().isRunning(cluster.getNode(4))).isFalse();
      assertThat(ClusterState.readState(admin).brokersById()).containsOnlyKeys(1, 2, 3);
      Object[] statusCommand = {"cluster", "status", "--dir", cluster.getDirectory().path()};
      assertThat(Commands.runQuorumlog(statusCommand).getSuccessfulOutput())
          .containsPattern("(?m)^4 +broker +decommissioned ");

      // With an empty data directory, it is a new broker.
      Directories.deleteRecursively(cluster.getDirectory().getDataDirectory(4));
      Commands.Result statusResult = Commands.runQuorumlog(statusCommand);
      assertThat(statusResult.exitStatus()).isOne();
      assertThat(statusResult.output()).containsPattern("(?m)^4 +broker +stopped ");
      cluster.startStoppedNodes();
      assertThat(cluster.getProcesses().isRunning(cluster.getNode(4))).isTrue();
    }
  }

  @Test
  void startsUnregisteredBrokerThatHasReplica() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 4, SETTINGS);
        Admin admin = Clients.createAdmin(cluster)) {
      admin.createTopics(List.of(new NewTopic("orders", Map.of(0, List.of(1, 4))))).all().get();
      cluster.killNode(4);
      Clients.waitUntil("broker 4 is fenced", () -> !ClusterState.readState(admin).isRunning(4));
      admin.unregisterBroker(4).all().get();

      cluster.startStoppedNodes();

      assertThat(cluster.getProcesses().isRunning(cluster.getNode(4))).isTrue();
    }
  }

  @Test
  void failsOnceReceiverStaysDownAndCompletesWhenRepeated() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 5, SETTINGS);
        Admin admin = Clients.createAdmin(cluster)) {
      admin.createTopics(List.of(new NewTopic("orders", Map.of(0, List.of(1))))).all().get();
      var decommission = new Decommission(admin, Set.of(1), 0.1, true);
      MovePlan plan = decommission.planMoves();
      int receiverId = plan.partitions().getLast().replicas().getFirst();
      cluster.killNode(receiverId);
      Clients.waitUntil(
          "the receiver is fenced", () -> !ClusterState.readState(admin).isRunning(receiverId));
      var progress = new Progress(_ -> {}, Duration.ofMinutes(1));
      var executor = new MoveExecutor(admin, 10, progress, Duration.ofMillis(200));

      assertThatThrownBy(() -> decommission.drainBrokers(plan, executor))
          .hasMessageContainingAll("orders-0", "brokers [%d] are down".formatted(receiverId));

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
          .isNotIn(1, receiverId);
    }
  }
}
