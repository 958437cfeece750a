package io.quorumlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.TestBatch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SparseReplayTest {
  private static final int PARTITION_COUNT = 1_500;
  private static final int CHECKPOINT_COUNT = 20;

  /** Every twentieth partition has bulk data, which lies between the others in partition order. */
  private static final int DENSE_PARTITION_PERIOD = 20;

  private final StoreHarness harness = new StoreHarness(1);

  @Test
  void readsAtMostThreeTimesTheSizeOfSparsePartitions() {
    harness.setValue(StorageSettings.CACHE_BYTES, 8 << 20);
    harness.setValue(StorageSettings.WAL_FILE_BYTES, 1 << 20);
    harness.setValue(StorageSettings.CHECKPOINT_BYTES, 32 << 20);
    harness.setValue(StorageSettings.INDEX_INTERVAL_BYTES, 32 << 10);
    harness.setValue(StorageSettings.MAX_EXTENTS, 8);
    harness.startStore();
    for (int round = 0; round < CHECKPOINT_COUNT; round++) {
      for (int partitionIndex = 0; partitionIndex < PARTITION_COUNT; partitionIndex++) {
        PartitionLog log = harness.openLog(partitionIndex);
        log.appendBatches(createBatch(partitionIndex, round).encode());
        log.advanceHighWatermark(log.getEndOffset());
      }
      harness.waitForCheckpoint();
    }
    harness.restartAfterPowerLoss();
    List<Integer> sparseIndexes =
        new ArrayList<>(
            IntStream.range(0, PARTITION_COUNT).filter(index -> !isDense(index)).boxed().toList());
    Collections.shuffle(sparseIndexes, new Random(1));
    long initialReadBytes = harness.disk.getTotalReadBytes();

    long replayedBytes = 0;
    for (int partitionIndex : sparseIndexes) {
      harness.assertContents(
          partitionIndex,
          IntStream.range(0, CHECKPOINT_COUNT)
              .mapToObj(offset -> createBatch(partitionIndex, offset))
              .toList());
      replayedBytes += harness.openLog(partitionIndex).getSizeBytes();
    }

    assertThat((double) (harness.disk.getTotalReadBytes() - initialReadBytes) / replayedBytes)
        .isLessThan(3);
  }

  @Test
  void readsAdjacentSparsePartitionsInFewDeviceReads() {
    harness.setValue(StorageSettings.CACHE_BYTES, 8 << 20);
    harness.setValue(StorageSettings.WAL_FILE_BYTES, 1 << 20);
    harness.setValue(StorageSettings.CHECKPOINT_BYTES, 32 << 20);
    harness.startStore();
    int partitionCount = 200;
    TestBatch batch = TestBatch.createPlain(0, 0, 4_000);
    for (int partitionIndex = 0; partitionIndex < partitionCount; partitionIndex++) {
      PartitionLog log = harness.openLog(partitionIndex);
      log.appendBatches(batch.encode());
      log.advanceHighWatermark(log.getEndOffset());
    }
    harness.waitForCheckpoint();
    harness.restartAfterPowerLoss();

    long initialReadCount = harness.disk.getReadCount();
    for (int partitionIndex = 0; partitionIndex < partitionCount; partitionIndex++) {
      harness.assertContents(partitionIndex, List.of(batch));
    }
    assertThat(harness.disk.getReadCount() - initialReadCount).isLessThan(partitionCount / 8);
  }

  private static TestBatch createBatch(int partitionIndex, long offset) {
    return TestBatch.createPlain(offset, 0, isDense(partitionIndex) ? 20_000 : 50);
  }

  private static boolean isDense(int partitionIndex) {
    return partitionIndex % DENSE_PARTITION_PERIOD < 1;
  }
}
