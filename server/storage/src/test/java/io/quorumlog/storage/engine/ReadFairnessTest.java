package io.quorumlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.storage.ReadableLog.TimestampSearch;
import io.quorumlog.storage.StorageSettings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Many segments lie between the batches of partition 0. One thread reads. */
class ReadFairnessTest {
  private static final int GAP_SEGMENT_COUNT = 120;
  private static final int MAX_DEVICE_READS_AHEAD = 100;

  private final StoreHarness harness = new StoreHarness(1);
  private final List<Object> sparseResults = new ArrayList<>();

  @Test
  void sparseReadAndTimestampSearchDelayNoOtherRead() {
    harness.settings = harness.settings.withValue("log.read.threads", "1");
    harness.setValue(StorageSettings.SEGMENT_BYTES, 16 << 10);
    harness.setValue(StorageSettings.MAX_EXTENTS, 2);
    harness.startStore();
    for (int gapIndex = 0; gapIndex < 2; gapIndex++) {
      harness.appendCheckpointed(0, 1, 50);
      for (int count = 0; count < GAP_SEGMENT_COUNT + gapIndex; count++) {
        harness.appendCheckpointed(1, 1, 9000);
      }
    }
    harness.appendCheckpointed(0, 1, 50);

    harness.restartAfterPowerLoss();
    harness
        .openLog(0)
        .readFromDisk(1, 2, 1 << 20, slice -> sparseResults.add(slice.getEndOffset()));
    assertOtherReadIsPrompt();
    assertThat(sparseResults).containsExactly(2L);

    sparseResults.clear();
    harness.restartAfterPowerLoss();
    harness
        .openLog(0)
        .findOffsetByTimestamp(
            1, result -> sparseResults.add(((TimestampSearch.Found) result).offset()));
    assertOtherReadIsPrompt();
    assertThat(sparseResults).containsExactly(1L);
  }

  private void assertOtherReadIsPrompt() {
    long initialReadCount = harness.disk.getReadCount();

    assertThat(harness.readSlice(harness.openLog(1), 0, 1, 1).getEndOffset()).isOne();

    assertThat(harness.disk.getReadCount() - initialReadCount).isLessThan(MAX_DEVICE_READS_AHEAD);
    harness.simulator.waitUntil("the sparse read has ended", () -> !sparseResults.isEmpty());
    assertThat(harness.disk.getReadCount() - initialReadCount).isGreaterThan(GAP_SEGMENT_COUNT);
  }
}
