package io.quorumlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.TestBatch;
import io.quorumlog.storage.file.FileNames;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CheckpointTest {
  private final StoreHarness harness = new StoreHarness(2);

  @Test
  void keepsUncommittedTailWithoutPinningWal() {
    harness.startStore();
    List<TestBatch> uncommitted = harness.appendSynced(0, 3, 100);

    for (int round = 0; round < 30; round++) {
      harness.appendCheckpointed(1, 10, 100);
    }
    assertThat(harness.listPaths(FileNames.WAL_PREFIX)).hasSizeLessThan(5);
    assertThat(harness.listPaths(FileNames.TAIL_PREFIX)).hasSize(1);
    harness.assertContents(0, uncommitted);

    harness.restartAfterPowerLoss();
    harness.openLog(0).truncateTo(2);
    harness.assertContents(0, uncommitted.subList(0, 2));
  }

  @Test
  void servesCheckpointedBatchesFromCacheUntilEvicted() {
    harness.startStore();
    List<TestBatch> batches = harness.appendCheckpointed(0, 3, 100);
    assertThat(harness.openLog(0).readFromMemory(0, 3, 1_000)).isNotNull();

    harness.appendCheckpointed(1, 20, 1_000);

    assertThat(harness.openLog(0).readFromMemory(0, 3, 1_000)).isNull();
    harness.assertContents(0, batches);
    assertThat(harness.openLog(0).getSizeBytes())
        .isEqualTo(TestBatch.encodeAll(batches).readableBytes());
  }

  @Test
  void storesBatchLargerThanEveryBuffer() {
    harness.startStore();
    List<TestBatch> batches = harness.appendSynced(0, 2, 3_000_000);
    harness.openLog(0).advanceHighWatermark(1);
    harness.waitForCheckpoint();

    harness.restartAfterPowerLoss();

    harness.assertContents(0, batches);
  }

  @Test
  void findsEveryOffsetOfSparsePartitionWithBoundedIndex() throws IOException {
    harness.startStore();
    List<TestBatch> sparse = new ArrayList<>();
    for (int round = 0; round < 60; round++) {
      harness.appendCheckpointed(1, 1, 100);
      if (round % 3 == 0) {
        sparse.addAll(harness.appendCheckpointed(0, 1, 100));
      }
    }
    harness.restartAfterPowerLoss();

    for (TestBatch batch : sparse) {
      assertThat(
              harness
                  .readSlice(harness.openLog(0), batch.baseOffset(), sparse.size(), 1)
                  .getEndOffset())
          .isEqualTo(batch.getEndOffset());
    }
    Checkpoint checkpoint =
        Checkpoint.loadAndRepair(harness.disk.openRoot().openDirectory(FileNames.DIRECTORY));
    assertThat(checkpoint.segments()).hasSize(80);
    assertThat(checkpoint.logs()).allSatisfy(log -> assertThat(log.extents()).hasSize(3));
  }

  @Test
  void readsAcrossOffsetGaps() {
    harness.startStore();
    List<TestBatch> batches =
        List.of(TestBatch.createPlain(5, 0, 10), TestBatch.createPlain(9, 1, 10));
    harness.openLog(0).appendBatches(TestBatch.encodeAll(batches));
    harness.assertContents(0, batches);
    harness.openLog(0).advanceHighWatermark(10);
    harness.waitForCheckpoint();

    harness.restartAfterPowerLoss();

    harness.assertContents(0, batches);
    assertThat(harness.readSlice(harness.openLog(0), 7, 10, 1).getEndOffset()).isEqualTo(10);
  }

  @Test
  void deletesSegmentWhenItsLastPartitionReleasesIt() {
    harness.startStore();
    harness.appendSynced(0, 2, 100);
    harness.openLog(0).advanceHighWatermark(2);
    harness.appendCheckpointed(1, 2, 100);

    harness.store.deleteLog(StoreHarness.getPartitionId(0));
    harness.waitForCheckpoint();
    // The second checkpoint replaces the segment with its rewritten half.
    harness.waitForCheckpoint();
    assertThat(harness.listPaths(FileNames.SEGMENT_PREFIX)).hasSize(1);

    harness.openLog(1).advanceStartOffset(2);
    harness.waitForCheckpoint();
    assertThat(harness.listPaths(FileNames.SEGMENT_PREFIX)).isEmpty();
    assertThat(harness.openLog(1).getSizeBytes()).isZero();
    assertThat(harness.store.listPartitions()).containsExactly(StoreHarness.getPartitionId(1));
  }

  @Test
  void refusesAppendsOnNearlyFullDiskUntilDeletionFreesSpace() {
    harness.setValue(StorageSettings.MIN_FREE_BYTES, 1_000_000);
    harness.disk.setCapacityBytes(3_000_000);
    harness.startStore();
    while (!harness.store.isDiskNearlyFull()) {
      harness.appendCheckpointed(0, 5, 5_000);
    }
    assertThat(harness.simulator.getEventCount("storage.disk_nearly_full")).isPositive();

    harness.store.deleteLog(StoreHarness.getPartitionId(0));
    harness.simulator.waitUntil(
        "the disk has space again", Duration.ofSeconds(5), () -> !harness.store.isDiskNearlyFull());
  }

  @Test
  void boundsUncheckpointedBatchesByTheHeap() {
    MemoryBudget budget = new MemoryBudget(8 << 20, 1L << 30);
    harness.machine.setMemoryBudget(budget);
    harness.setValue(StorageSettings.CACHE_BYTES, 64 << 20);
    harness.setValue(StorageSettings.CHECKPOINT_BYTES, 32 << 20);
    harness.startStore();
    PartitionLog log = harness.openLog(0);
    long maxBatchCount = budget.getLimitBytes(MemoryBudget.Pool.STORAGE_INDEXES) / 64;

    while (harness.store.isAcceptingAppends() && log.getEndOffset() <= maxBatchCount) {
      log.appendBatches(TestBatch.createPlain(log.getEndOffset(), 0, 1).encode());
      log.advanceHighWatermark(log.getEndOffset());
    }

    assertThat(log.getEndOffset()).isEqualTo(maxBatchCount);
    harness.simulator.waitUntil(
        "appends resume", Duration.ofSeconds(1), harness.store::isAcceptingAppends);
  }

  @Test
  void boundsIndexOfCachedBatchesByTheHeap() {
    MemoryBudget budget = new MemoryBudget(8 << 20, 1L << 30);
    harness.machine.setMemoryBudget(budget);
    harness.setValue(StorageSettings.CACHE_BYTES, 64 << 20);
    harness.setValue(StorageSettings.CHECKPOINT_BYTES, 32 << 20);
    harness.startStore();
    PartitionLog log = harness.openLog(0);
    long maxBatchCount = budget.getLimitBytes(MemoryBudget.Pool.STORAGE_INDEXES) / 64;
    for (int round = 0; round < 4; round++) {
      for (int index = 0; index < maxBatchCount / 2; index++) {
        log.appendBatches(TestBatch.createPlain(log.getEndOffset(), 0, 1).encode());
      }
      log.advanceHighWatermark(log.getEndOffset());
      harness.waitForCheckpoint();
    }

    long endOffset = log.getEndOffset();
    assertThat(log.readFromMemory(endOffset - maxBatchCount - 1, endOffset, 100)).isNull();
    assertThat(log.readFromMemory(endOffset - maxBatchCount / 2, endOffset, 100)).isNotNull();
    assertThat(harness.readSlice(log, 0, endOffset, 1).getEndOffset()).isEqualTo(1);
  }

  @Test
  void refusesCatchUpBeforeAppendsAndReportsWhenItResumes() {
    harness.setValue(StorageSettings.CACHE_BYTES, 1 << 24);
    harness.restartAfterPowerLoss();
    List<List<Boolean>> reports = new ArrayList<>();
    harness.store.addSyncListener(
        () ->
            reports.add(
                List.of(harness.store.isAcceptingAppends(), harness.store.isAcceptingCatchUp())));

    harness.appendSynced(0, 1, 12 * 65_536);
    harness.waitForCheckpoint();

    assertThat(reports).containsExactly(List.of(true, false), List.of(true, true));
  }
}
