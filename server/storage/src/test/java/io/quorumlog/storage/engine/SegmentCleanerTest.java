package io.quorumlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.TestBatch;
import io.quorumlog.storage.file.FileNames;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SegmentCleanerTest {
  private static final int VALUE_BYTES = 2_000;

  private final StoreHarness harness = new StoreHarness(1);
  private final List<TestBatch> retainedBatches = new ArrayList<>();

  @Test
  void freesDeletedLogThatSharesSegmentsWithRetainedLog() {
    harness.startStore();
    appendToBothLogs(20);
    long initialBytes = sumSegmentBytes();

    harness.store.deleteLog(StoreHarness.getPartitionId(1));
    harness.waitForCheckpoint();
    harness.waitForCheckpoint();

    assertThat(sumSegmentBytes()).isLessThan(initialBytes / 3);
    harness.restartAfterPowerLoss();
    harness.assertContents(0, retainedBatches);
  }

  @Test
  void copiesNothingWhileRetentionFollowsFastWritesAndCleansUpAfterThem() {
    harness.setValue(StorageSettings.CLEANER_BYTES_PER_SECOND, 100_000);
    harness.startStore();
    for (int round = 0; round < 100; round++) {
      for (int partitionIndex = 0; partitionIndex < 2; partitionIndex++) {
        harness.appendSynced(partitionIndex, 1, 140_000);
        harness.openLog(partitionIndex).advanceHighWatermark(Long.MAX_VALUE);
        harness.openLog(partitionIndex).advanceStartOffset(round - 10 * (1 + partitionIndex));
      }
      harness.simulator.runFor(Duration.ofMillis(200));
    }
    assertThat(harness.simulator.getEventCount("storage.segments_rewritten")).isZero();

    harness.store.deleteLog(StoreHarness.getPartitionId(0));
    harness.simulator.runFor(Duration.ofMinutes(2));

    assertThat(sumSegmentBytes()).isLessThan(22 * 150_000);
  }

  @Test
  void mergesSegmentsWithinWriteAmplificationOfThree() {
    harness.setValue(StorageSettings.SEGMENT_MERGE_THRESHOLD, 16);
    harness.setValue(StorageSettings.CHECKPOINT_BYTES, 256 << 10);
    harness.setValue(StorageSettings.WAL_FILE_BYTES, 256 << 10);
    harness.setValue(StorageSettings.SEGMENT_BYTES, 4 << 20);
    harness.startStore();
    int checkpointCount = 200;

    for (int index = 0; index < checkpointCount; index++) {
      retainedBatches.addAll(harness.appendCheckpointed(0, 2, 100_000));
    }
    harness.waitForCheckpoint();

    assertThat((double) harness.disk.getTotalWrittenBytes() / sumSegmentBytes()).isLessThan(3);
    assertThat(harness.listPaths(FileNames.SEGMENT_PREFIX))
        .hasSizeLessThan(checkpointCount * 2 / 3);
    harness.assertContents(0, retainedBatches);
  }

  @Test
  void mergesTinySegmentsOfNearlyIdleStore() {
    harness.setValue(StorageSettings.SEGMENT_MERGE_THRESHOLD, 16);
    harness.setValue(StorageSettings.CHECKPOINT_BYTES, 32 << 20);
    harness.startStore();

    appendToBothLogs(200);
    harness.waitForCheckpoint();

    assertThat(harness.listPaths(FileNames.SEGMENT_PREFIX)).hasSizeLessThanOrEqualTo(16);
    harness.assertContents(0, retainedBatches);
  }

  @Test
  void mergesSmallRemaindersBelowTheMergeThreshold() {
    harness.startStore();
    for (int index = 0; index < 10; index++) {
      harness.appendCheckpointed(2, 1, 1 << 20);
    }

    for (int round = 0; round < 100; round++) {
      appendToBothLogs(1);
      harness.store.deleteLog(StoreHarness.getPartitionId(1));
    }
    harness.waitForCheckpoint();
    harness.waitForCheckpoint();

    assertThat(harness.listPaths(FileNames.SEGMENT_PREFIX)).hasSizeLessThanOrEqualTo(10 + 8);
    harness.restartAfterPowerLoss();
    harness.assertContents(0, retainedBatches);
  }

  @Test
  void mergesRemaindersWhileRewritesUseAllCredit() {
    // The hourly allowance covers one remainder per round, but never two.
    harness.setValue(StorageSettings.CHECKPOINT_BYTES, 2 << 20);
    harness.startStore();
    harness.appendCheckpointed(2, 1, 1 << 20);
    harness.restartAfterPowerLoss();
    int roundCount = 60;

    for (int round = 0; round < roundCount; round++) {
      retainedBatches.addAll(harness.appendSynced(0, 1, VALUE_BYTES));
      harness.openLog(0).advanceHighWatermark(Long.MAX_VALUE);
      // Each sync is padded, so these batches exceed the limit on write amplification.
      harness.appendCheckpointed(1, 150, 1_000);
      harness.store.deleteLog(StoreHarness.getPartitionId(1));
    }
    harness.waitForCheckpoint();
    harness.waitForCheckpoint();

    assertThat(harness.listPaths(FileNames.SEGMENT_PREFIX)).hasSizeLessThan(roundCount / 3);
    harness.assertContents(0, retainedBatches);
  }

  @Test
  void keepsDamagedBlockUnreadableAfterRewrite() {
    harness.startStore();
    appendToBothLogs(1);
    String damagedPath = harness.listPaths(FileNames.SEGMENT_PREFIX).getFirst();
    harness.disk.flipBit(damagedPath, 100);
    harness.restartAfterPowerLoss();

    harness.store.deleteLog(StoreHarness.getPartitionId(1));
    harness.waitForCheckpoint();
    harness.waitForCheckpoint();

    assertThat(harness.openLog(0).getDamage()).isEqualTo(PartitionLog.Damage.UNREADABLE_RANGE);
    assertThat(harness.readAll(harness.openLog(0))).isNull();
    assertThat(harness.listPaths(FileNames.SEGMENT_PREFIX)).containsExactly(damagedPath);

    harness.store.deleteLog(StoreHarness.getPartitionId(0));
    harness.waitForCheckpoint();
    harness.waitForCheckpoint();
    assertThat(sumSegmentBytes()).isZero();
  }

  private void appendToBothLogs(int checkpointCount) {
    for (int index = 0; index < checkpointCount; index++) {
      retainedBatches.addAll(harness.appendSynced(0, 1, VALUE_BYTES));
      harness.openLog(0).advanceHighWatermark(Long.MAX_VALUE);
      harness.appendCheckpointed(1, 5, VALUE_BYTES);
    }
  }

  private long sumSegmentBytes() {
    return harness.sumFileBytes(FileNames.SEGMENT_PREFIX);
  }
}
