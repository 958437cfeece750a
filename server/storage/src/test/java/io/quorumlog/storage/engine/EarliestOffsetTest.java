package io.quorumlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.ReadableLog;
import io.quorumlog.storage.TestBatch;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EarliestOffsetTest {
  private final StoreHarness harness = new StoreHarness(1);
  private PartitionLog log;

  /** The batch at each offset has that offset as its leader epoch. */
  @BeforeEach
  void appendBatches() {
    harness.startStore();
    log = harness.openLog(0);
    for (int offset = 0; offset < 10; offset++) {
      log.appendBatches(TestBatch.createPlain(offset, offset, 10).encode());
    }
    log.advanceHighWatermark(10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsOffsetAndEpochsOfRemoteRecordsAcrossPowerLoss(boolean isCheckpointed) {
    log.advanceOffsets(0, 8);
    log.advanceStartOffset(3);
    harness.syncStore();
    if (isCheckpointed) {
      harness.waitForCheckpoint();
    }
    harness.restartAfterPowerLoss();

    PartitionLog recovered = harness.openLog(0);
    assertThat(recovered.getEarliestOffset()).isEqualTo(3);
    assertThat(recovered.getStartOffset()).isEqualTo(8);
    assertThat(recovered.findEpochOfOffset(2)).isEqualTo(ReadableLog.NO_EPOCH);
    assertThat(recovered.findEpochOfOffset(3)).isEqualTo(3);
  }

  @Test
  void deletesFromBothTiersAndLowersNeitherOffset() {
    log.advanceOffsets(2, 5);
    log.advanceOffsets(1, 4);
    assertThat(log.getEarliestOffset()).isEqualTo(2);
    assertThat(log.getStartOffset()).isEqualTo(5);

    log.advanceStartOffset(7);
    assertThat(log.getEarliestOffset()).isEqualTo(7);
    assertThat(log.getStartOffset()).isEqualTo(7);
  }

  @Test
  void givesCopyEpochsOfRemoteRecords() {
    log.advanceOffsets(2, 8);
    PartitionLog copy = harness.openLog(1);
    copy.resetTo(2, 8);
    harness.installSnapshot(log.openSnapshot(0), copy);

    assertThat(copy.getEarliestOffset()).isEqualTo(2);
    assertThat(copy.findEpochOfOffset(2)).isEqualTo(2);
    assertThat(copy.findEpochOfOffset(7)).isEqualTo(7);
  }

  @Test
  void dropsRemoteRecordsInResetWithoutThem() {
    log.advanceOffsets(2, 8);
    log.resetTo(20);

    assertThat(log.getEarliestOffset()).isEqualTo(20);
  }
}
