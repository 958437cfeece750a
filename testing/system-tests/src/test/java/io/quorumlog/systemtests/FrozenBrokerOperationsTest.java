package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.launcher.Signal;
import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.operations.ClusterState;
import io.quorumlog.operations.ConnectionOptions;
import io.quorumlog.operations.Progress;
import io.quorumlog.operations.RollingRestart;
import io.quorumlog.operations.StopCheck;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Test;

/** The operator's commands neither omit a frozen broker silently nor depend on its response. */
class FrozenBrokerOperationsTest {
  private static final Map<String, String> SETTINGS =
      Map.of("offsets.topic.num.partitions", "1", "min.insync.replicas", "1");

  private final List<String> outputLines = new ArrayList<>();
  private final List<Integer> restartedIds = new ArrayList<>();
  private final Progress progress = new Progress(outputLines::add, Duration.ofMinutes(3));

  @Test
  void restartsBrokerThatWasFencedWhenControllerRestartsEnded() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 3, SETTINGS);
        Admin admin = ConnectionOptions.connectTo(cluster.getBootstrapServers())) {
      RollingRestart.Restarter restarter =
          nodeIds -> {
            restartedIds.addAll(nodeIds);
            boolean isController = nodeIds.contains(9001);
            signalBroker(cluster, 3, isController ? Signal.STOP : Signal.CONT);
            while (isController && ClusterState.readState(admin).isRunning(3)) {
              progress.waitForNextPoll("broker 3 is not fenced");
            }
          };

      new RollingRestart(new StopCheck(admin, true), restarter, 1, progress).restartNodes(Set.of());

      assertThat(restartedIds).containsExactlyInAnyOrder(9001, 1, 2, 3);
    }
  }

  @Test
  void namesBrokerThatWasFencedDuringWholeRollingRestart() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 3, SETTINGS);
        Admin admin = ConnectionOptions.connectTo(cluster.getBootstrapServers())) {
      cluster.killNode(2);
      Clients.waitUntil("broker 2 is fenced", () -> !ClusterState.readState(admin).isRunning(2));

      new RollingRestart(new StopCheck(admin, true), restartedIds::addAll, 1, progress)
          .restartNodes(Set.of());

      assertThat(restartedIds).containsExactlyInAnyOrder(9001, 1, 3);
      assertThat(outputLines).contains("Brokers [2] are fenced, and have not been restarted.");
    }
  }

  /** The client's connection is to a random broker, so each is frozen in turn. */
  @Test
  void repeatsRequestThatFrozenBrokerHasReceived() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 2, SETTINGS);
        Admin admin = ConnectionOptions.forServers(cluster.getBootstrapServers()).createAdmin()) {
      for (int brokerId = 1; brokerId <= 2; brokerId++) {
        signalBroker(cluster, brokerId, Signal.STOP);
        try {
          assertThat(admin.describeMetadataQuorum().quorumInfo().get().leaderId()).isEqualTo(9001);
        } finally {
          signalBroker(cluster, brokerId, Signal.CONT);
        }
      }
    }
  }

  private static void signalBroker(TemporaryCluster cluster, int brokerId, Signal signal) {
    cluster.getProcesses().signalNodes(List.of(cluster.getNode(brokerId)), signal);
  }
}
