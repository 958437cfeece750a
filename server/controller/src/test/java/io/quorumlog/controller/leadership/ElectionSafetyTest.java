package io.quorumlog.controller.leadership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.controller.leadership.PartitionModel.DiskFaults;
import org.junit.jupiter.api.Test;

/**
 * Random histories with one to five replicas and every min ISR. Each test states one class of
 * faults that loses nothing.
 */
class ElectionSafetyTest {
  private static final int SEED_COUNT = Integer.getInteger("quorumlog.seed.count", 2000);
  private static final int EVENT_COUNT = 300;

  @Test
  void losesNothingAndRecoversWithIntactDisks() {
    assertThat(countRecoveredHistories(DiskFaults.NONE, /* electsWithMissingReplicas= */ false))
        .isEqualTo(SEED_COUNT);
  }

  @Test
  void keepsRecordsOfAnyIntactReplicaUnderAnyRollbacksWhateverIsDown() {
    assertThat(countRecoveredHistories(DiskFaults.ANY, /* electsWithMissingReplicas= */ false))
        .isPositive();
  }

  @Test
  void losesNothingAndRecoversWithIntactDisksDespiteTimeout() {
    assertThat(countRecoveredHistories(DiskFaults.NONE, /* electsWithMissingReplicas= */ true))
        .isEqualTo(SEED_COUNT);
  }

  @Test
  void keepsRecordsOfAnyIntactReplicaUnderDetectableFaultsDespiteTimeout() {
    assertThat(
            countRecoveredHistories(DiskFaults.DETECTABLE, /* electsWithMissingReplicas= */ true))
        .isPositive();
  }

  @Test
  void keepsRecordsOfAnyIntactReplicaUnderOneUndetectableRollbackDespiteTimeout() {
    assertThat(
            countRecoveredHistories(
                DiskFaults.SINGLE_UNDETECTABLE, /* electsWithMissingReplicas= */ true))
        .isPositive();
  }

  /** This is why the timeout is off by default. It also shows that the model's check can fail. */
  @Test
  void canLoseRecordsWhenTimeoutEndsTheWaitForMissingReplicas() {
    assertThatThrownBy(
            () -> countRecoveredHistories(DiskFaults.ANY, /* electsWithMissingReplicas= */ true))
        .cause()
        .hasMessageContaining("acknowledged");
  }

  private static int countRecoveredHistories(
      DiskFaults diskFaults, boolean electsWithMissingReplicas) {
    int recoveredCount = 0;
    int electionCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try {
        var model = new PartitionModel(seed, diskFaults, electsWithMissingReplicas);
        model.runRandomEvents(EVENT_COUNT);
        recoveredCount += model.restoreAllBrokers() ? 1 : 0;
        electionCount += model.getRecoveryCount();
      } catch (AssertionError e) {
        throw new AssertionError("seed=" + seed, e);
      }
    }
    assertThat(electionCount).isGreaterThan(SEED_COUNT / 10);
    return recoveredCount;
  }
}
