package io.quorumlog.simulation.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.client.AdminRequests;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class AvailabilityMonitorTest {
  @Test
  void acceptsFailoverAfterPowerLoss() {
    assertThat(checkAfterPowerLoss(350, 1)).isOne();
  }

  @Test
  void rejectsClusterThatKeepsSilentLeader() {
    assertThatThrownBy(() -> checkAfterPowerLoss(60_000, 1))
        .hasMessageContaining("orders-0 is not writable 8 s after the faults began");
  }

  @Test
  void requiresNothingOfPartitionWithOneReplicaLeft() {
    assertThat(checkAfterPowerLoss(350, 1, 2)).isZero();
  }

  @Test
  void rejectsDisconnectedLeaderWhileElrMemberReachesAddedReplica() {
    assertThatThrownBy(() -> checkAfterReassignment(List.of(1, 2, 4)))
        .hasMessageContaining("orders-0 is not writable 8 s after the faults began");
  }

  @Test
  void requiresNothingOfTwoEmptyReplicas() {
    assertThat(checkAfterReassignment(List.of(2, 4, 5), 1)).isZero();
  }

  /**
   * Makes broker 2 the only ISR member, cuts it off from the other brokers, and starts a move to
   * {@code targetIds}. The controller replaces no disconnected leader in this time.
   */
  private static long checkAfterReassignment(List<Integer> targetIds, int... crashedIds) {
    SimulatedCluster cluster =
        SimulatedCluster.builder()
            .brokerCount(5)
            .setting("broker.position.checkpoint.interval.ms", 3_600_000)
            .build();
    TopicPartition partition = cluster.createPartition("orders", List.of(1, 2, 3));
    cluster.getBroker(3).getMachine().crash();
    cluster.waitUntil("broker 3 is fenced", () -> cluster.isFenced(3));
    cluster
        .getSimulator()
        .getNetwork()
        .partition(
            List.of(cluster.getBroker(2).getMachine()),
            Stream.of(1, 4, 5).map(brokerId -> cluster.getBroker(brokerId).getMachine()).toList());
    cluster.waitUntil("broker 2 leads", () -> cluster.getLeaderId(partition) == 2);
    new AdminRequests(cluster.createClient(Duration.ofSeconds(3)), 4)
        .reassignPartition(partition, targetIds, _ -> {});
    cluster.waitUntil(
        "broker 4 has a replica", () -> cluster.getState(partition).getReplicaBit(4) != 0);
    for (int brokerId : crashedIds) {
      cluster.getBroker(brokerId).getMachine().crash();
    }
    new AvailabilityMonitor(cluster, List.of(partition)).checkAvailability(Duration.ZERO);
    return cluster.getSimulator().getEventCount("availability.confirmed_under_faults");
  }

  /** Returns how often the monitor has confirmed that the partition is writable. */
  private static long checkAfterPowerLoss(int sessionTimeoutMillis, int... brokerIds) {
    SimulatedCluster cluster =
        SimulatedCluster.builder()
            .brokerCount(5)
            .setting("broker.session.timeout.ms", sessionTimeoutMillis)
            .build();
    var monitor =
        new AvailabilityMonitor(
            cluster, List.of(cluster.createPartition("orders", List.of(1, 2, 3))));
    for (int brokerId : brokerIds) {
      cluster.getBroker(brokerId).getMachine().losePower();
    }
    monitor.checkAvailability(Duration.ZERO);
    return cluster.getSimulator().getEventCount("availability.confirmed_under_faults");
  }
}
