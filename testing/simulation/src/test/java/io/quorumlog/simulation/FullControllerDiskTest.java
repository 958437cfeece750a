package io.quorumlog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulated.Simulator;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FullControllerDiskTest {
  /**
   * The voter with the longest log is preferred, but this one halts whenever it raises its epoch.
   * With the last three seeds, the controllers crash just after a change of witnesses.
   */
  @ParameterizedTest
  @ValueSource(longs = {7, 18, 24, 37})
  void electsALeaderWhileAControllerWithAFullDiskKeepsRestarting(long seed) {
    SimulatedCluster cluster = SimulatedCluster.builder().seed(seed).build();
    Simulator simulator = cluster.getSimulator();
    ClusterNode oldLeader =
        cluster.getControllers().stream()
            .filter(ClusterNode::isActiveController)
            .findFirst()
            .orElseThrow();
    List<ClusterNode> standbys =
        cluster.getControllers().stream().filter(node -> !node.equals(oldLeader)).toList();
    standbys.forEach(standby -> standby.getMachine().crash());
    // The fencing record reaches only the old leader's log.
    cluster.getBroker(3).getMachine().crash();
    simulator.runFor(Duration.ofMillis(100));
    oldLeader.getMachine().crash();
    oldLeader.getMachine().getDisk().setFull(true);
    simulator.allowHalts(halt -> halt.machine().equals(oldLeader.getMachine()));

    standbys.forEach(ClusterNode::start);
    for (int elapsedMillis = 0; elapsedMillis < 1000; elapsedMillis += 10) {
      if (!oldLeader.getMachine().isRunning()) {
        oldLeader.start();
      }
      simulator.runFor(Duration.ofMillis(10));
    }

    assertThat(standbys).anyMatch(ClusterNode::isActiveController);
  }
}
