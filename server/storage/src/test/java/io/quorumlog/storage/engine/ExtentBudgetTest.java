package io.quorumlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.TestBatch;
import io.quorumlog.storage.file.FileNames;
import io.quorumlog.storage.state.LogState;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExtentBudgetTest {
  private static final int LOG_COUNT = 6_000;
  private static final int CHECKPOINT_COUNT = 12;

  private final StoreHarness harness = new StoreHarness(1);

  @Test
  void boundsExtentsOfAllLogsAndGivesMoreToLargeLog() throws IOException {
    harness.setValue(StorageSettings.CACHE_BYTES, 16 << 20);
    harness.setValue(StorageSettings.WAL_FILE_BYTES, 4 << 20);
    harness.setValue(StorageSettings.CHECKPOINT_BYTES, 32 << 20);
    harness.setValue(StorageSettings.MAX_EXTENTS, 64);
    // Segments of this size are never merged, which would take most of the time.
    harness.setValue(StorageSettings.SEGMENT_BYTES, 16 << 10);
    harness.startStore();
    for (int round = 0; round < CHECKPOINT_COUNT; round++) {
      for (int partitionIndex = 0; partitionIndex < LOG_COUNT; partitionIndex++) {
        PartitionLog log = harness.openLog(partitionIndex);
        log.appendBatches(createBatch(partitionIndex, round).encode());
        log.advanceHighWatermark(log.getEndOffset());
      }
      harness.waitForCheckpoint();
    }
    harness.restartAfterPowerLoss();

    List<LogState.Stored> logs =
        Checkpoint.loadAndRepair(harness.disk.openRoot().openDirectory(FileNames.DIRECTORY)).logs();
    assertThat(logs.stream().mapToInt(log -> log.extents().size()).sum())
        .isLessThanOrEqualTo(6 * LOG_COUNT + 32_768);
    assertThat(logs.getFirst().extents()).hasSize(CHECKPOINT_COUNT);
    for (int partitionIndex : List.of(0, 1, LOG_COUNT - 1)) {
      harness.assertContents(
          partitionIndex,
          IntStream.range(0, CHECKPOINT_COUNT)
              .mapToObj(offset -> createBatch(partitionIndex, offset))
              .toList());
    }
  }

  private static TestBatch createBatch(int partitionIndex, long offset) {
    return TestBatch.createPlain(offset, 0, partitionIndex == 0 ? 20_000 : 1);
  }
}
