package io.quorumlog.simulation.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.List;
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
