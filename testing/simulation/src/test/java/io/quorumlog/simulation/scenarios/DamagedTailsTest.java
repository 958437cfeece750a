package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** All replicas crash, and each has another damaged batch in its open segment. */
class DamagedTailsTest {
  private static final List<String> VALUES = List.of("first", "second", "third", "fourth");

  private final Scenario scenario =
      new Scenario(
          RecoveryScenario.createBuilder()
              .setting("log.wal.bypass.bytes", 128)
              .setting("log.index.interval.bytes", 512));
  private final RecoveryScenario recovery = new RecoveryScenario(scenario);

  @Test
  void mergesBatchesBelowStoredHighWatermarks() {
    restartWithDamagedBatches(/* idleMillis= */ 3000);

    scenario.assertReplicasHold(VALUES);
  }

  @Test
  void mergesBatchesAboveStoredHighWatermarks() {
    restartWithDamagedBatches(/* idleMillis= */ 0);

    scenario.assertReplicasHold(VALUES);
  }

  private void restartWithDamagedBatches(long idleMillis) {
    int leaderId = scenario.waitForLeader();
    // Concurrent requests, because a later write would store the high watermark.
    VALUES.stream()
        .map(value -> scenario.startProduce(leaderId, value))
        .toList()
        .forEach(write -> assertThat(write.waitForResult().isSuccess()).isTrue());
    scenario.runForMillis(idleMillis);
    List.of(1, 2, 3).forEach(brokerId -> scenario.getMachine(brokerId).crash());
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      recovery.corruptValue(brokerId, "segment-", VALUES.get(brokerId - 1));
    }
    scenario.startStoppedNodes();
    scenario.runForMillis(30_000);
  }
}
