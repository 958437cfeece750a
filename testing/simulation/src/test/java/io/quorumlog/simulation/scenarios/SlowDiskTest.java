package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.PartitionState;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.client.Acks;
import io.quorumlog.simulation.client.ProducerBatch;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All disks become slow together, as when they share a device. No change of roles would help. */
class SlowDiskTest {
  /** The simulator's default WAL files are replaced every few seconds, with several syncs each. */
  private final Scenario scenario =
      new Scenario(
          Scenario.createBuilder()
              .setting("log.wal.file.bytes", 4 << 20)
              .setting("log.checkpoint.bytes", 4 << 20));

  private final PartitionState initialState = scenario.getState();
  private final ClusterNode active = scenario.waitForActiveController();
  private final long initialActivationCount = scenario.getEventCount("controller.activated");

  @ParameterizedTest
  @CsvSource({"200, 600", "1000, 2000", "50, 3000", "3000, 4000"})
  void changesNoLeaderAndNoIsr(int minSyncMillis, int maxSyncMillis) {
    setSyncLatency(minSyncMillis, maxSyncMillis);

    produceForSeconds(60);

    assertThat(scenario.getEventCount("controller.activated")).isEqualTo(initialActivationCount);
    assertPartitionIsUndisturbed();
  }

  @ParameterizedTest
  @CsvSource({"200, 600", "1000, 2000", "50, 3000"})
  void replacesCrashedControllerWithOneSuccessor(int minSyncMillis, int maxSyncMillis) {
    setSyncLatency(minSyncMillis, maxSyncMillis);
    produceForSeconds(20);

    active.getMachine().crash();
    produceForSeconds(30);

    assertThat(scenario.getEventCount("controller.activated"))
        .isEqualTo(initialActivationCount + 1);
    assertThat(scenario.cluster.getControllers()).anyMatch(ClusterNode::isActiveController);
    assertPartitionIsUndisturbed();
  }

  /** Broker 1 syncs in every heartbeat interval, and each of its peers in about half of them. */
  @Test
  void findsBusiestBrokerNotSlowUnderSparseWrites() {
    var otherPartition = scenario.cluster.createPartition("payments", List.of(1, 4, 5));
    scenario.runForMillis(10_000);
    setSyncLatency(55, 60);

    for (int index = 0; index < 200; index++) {
      var partition = index % 10 < 5 ? scenario.partition : otherPartition;
      var batch = new ProducerBatch(partition, List.of("value-" + index), 0, Acks.ALL, null);
      scenario.startProduce(1, batch, false);
      scenario.runForMillis(100);
    }

    assertThat(scenario.getEventCount("controller.broker_slow")).isZero();
  }

  @Test
  void stillReplacesNodesWhoseDisksStop() {
    setSyncLatency(500, 1000);
    produceForSeconds(10);

    scenario.getDisk(3).setStalled(true);
    active.getMachine().getDisk().setStalled(true);
    produceForSeconds(30);

    assertThat(scenario.getState().isInSync(3)).isFalse();
    assertThat(scenario.waitForActiveController()).isNotEqualTo(active);
  }

  private void setSyncLatency(int minMillis, int maxMillis) {
    for (ClusterNode node : scenario.cluster.getNodes()) {
      node.getMachine()
          .getDisk()
          .setSyncLatency(Duration.ofMillis(minMillis), Duration.ofMillis(maxMillis));
    }
  }

  private void produceForSeconds(int durationSeconds) {
    for (int count = 0; count < 4 * durationSeconds; count++) {
      scenario.startProduce(1, "value-" + scenario.simulator.getNanos());
      scenario.runForMillis(250);
    }
  }

  private void assertPartitionIsUndisturbed() {
    assertThat(scenario.getEventCount("controller.broker_fenced")).as("fencings").isZero();
    assertThat(scenario.getState()).isEqualTo(initialState);
  }
}
