package io.quorumlog.simulation.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.client.AdminRequests;
import java.time.Duration;
import java.util.List;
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

  /** Broker 1 hands over to broker 2, which the replacement for broker 3 cannot copy from. */
  @Test
  void requiresNothingOfAddedReplicaThatCannotReachLeader() {
    SimulatedCluster cluster = SimulatedCluster.builder().brokerCount(4).build();
    TopicPartition partition = cluster.createPartition("orders", List.of(1, 2, 3));
    cluster.getBroker(3).getMachine().crash();
    cluster.waitUntil("broker 3 is fenced", () -> cluster.isFenced(3));
    cluster
        .getSimulator()
        .getNetwork()
        .partition(
            List.of(cluster.getBroker(2).getMachine()),
            List.of(cluster.getBroker(1).getMachine(), cluster.getBroker(4).getMachine()));
    cluster.waitUntil("broker 2 leads", () -> cluster.getLeaderId(partition) == 2);
    new AdminRequests(cluster.createClient(Duration.ofSeconds(3)), 1)
        .reassignPartition(partition, List.of(1, 2, 4), _ -> {});
    cluster.waitUntil(
        "broker 4 has a replica", () -> cluster.getState(partition).getReplicaBit(4) != 0);
    assertThat(new AvailabilityRule(cluster).mustBeWritable(cluster.getState(partition))).isFalse();

    cluster.getSimulator().getNetwork().heal();
    cluster
        .getSimulator()
        .getNetwork()
        .partition(
            List.of(cluster.getBroker(2).getMachine()), List.of(cluster.getBroker(1).getMachine()));
    assertThat(new AvailabilityRule(cluster).mustBeWritable(cluster.getState(partition))).isTrue();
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
