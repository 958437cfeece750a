package io.quorumlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.TestBatch;
import io.quorumlog.storage.file.FileNames;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
  void boundsSegmentCountAndWriteAmplification() {
    harness.setValue(StorageSettings.SEGMENT_MERGE_THRESHOLD, 16);
    harness.startStore();
    Map<String, Long> sizesByPath = new HashMap<>();
    harness.simulator.addInvariantCheck(
        () ->
            harness
                .listPaths(FileNames.SEGMENT_PREFIX)
                .forEach(path -> sizesByPath.put(path, harness.disk.getSizeBytes(path))));

    appendToBothLogs(200);
    harness.waitForCheckpoint();

    double amplification =
        (double) sizesByPath.values().stream().mapToLong(Long::longValue).sum() / sumSegmentBytes();

    assertThat(amplification).isLessThan(4);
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
  void keepsDamagedBlockUnreadableAfterRewrite() {
    harness.startStore();
    appendToBothLogs(1);
    harness.disk.flipBit(harness.listPaths(FileNames.SEGMENT_PREFIX).getFirst(), 100);
    harness.restartAfterPowerLoss();

    harness.store.deleteLog(StoreHarness.getPartitionId(1));
    harness.waitForCheckpoint();
    harness.waitForCheckpoint();

    assertThat(harness.simulator.getEventCount("storage.segments_rewritten")).isPositive();
    assertThat(harness.readAll(harness.openLog(0))).isNull();
    assertThat(harness.openLog(0).getDamage()).isEqualTo(PartitionLog.Damage.UNREADABLE_RANGE);
  }

  private void appendToBothLogs(int checkpointCount) {
    for (int index = 0; index < checkpointCount; index++) {
      retainedBatches.addAll(harness.appendSynced(0, 1, VALUE_BYTES));
      harness.openLog(0).advanceHighWatermark(Long.MAX_VALUE);
      harness.appendCheckpointed(1, 5, VALUE_BYTES);
    }
  }

  private long sumSegmentBytes() {
    return harness.listPaths(FileNames.SEGMENT_PREFIX).stream()
        .mapToLong(harness.disk::getSizeBytes)
        .sum();
  }
}
