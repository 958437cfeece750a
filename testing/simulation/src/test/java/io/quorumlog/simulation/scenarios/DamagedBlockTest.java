package io.quorumlog.simulation.scenarios;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** All batches share one block, which is corrupt on every replica. */
class DamagedBlockTest {
  private static final List<String> VALUES = List.of("first", "second", "third", "fourth", "fifth");

  private final Scenario scenario =
      new Scenario(
          Scenario.createBuilder()
              .voterCount(3)
              .setting("log.scrub.interval.ms", 3000)
              .setting("log.checkpoint.interval.ms", 5000)
              .setting("log.index.interval.bytes", 32 << 10));
  private final RecoveryScenario recovery = new RecoveryScenario(scenario);

  @BeforeEach
  void stopBrokersAfterCheckpoint() {
    scenario.produceValues(VALUES);
    scenario.runForMillis(11_000);
    List.of(1, 2, 3).forEach(brokerId -> scenario.getMachine(brokerId).losePower());
  }

  @Test
  void mergesBatchesOfThreeReplicas() {
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      recovery.corruptValue(brokerId, "segment-", VALUES.get(brokerId));
    }

    assertRepairAfterRestart();
  }

  @Test
  void mergesBatchesOfTwoReplicas() {
    recovery.corruptValue(1, "segment-", "first");
    recovery.corruptValue(1, "segment-", "third");
    recovery.corruptValue(2, "segment-", "second");
    recovery.corruptValue(2, "segment-", "fifth");
    scenario.getDisk(3).wipe();

    assertRepairAfterRestart();
  }

  private void assertRepairAfterRestart() {
    scenario.startStoppedNodes();
    scenario.runForMillis(30_000);
    scenario.assertReplicasHold(VALUES);
  }
}
