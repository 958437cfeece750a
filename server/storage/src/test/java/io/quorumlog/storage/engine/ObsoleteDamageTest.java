package io.quorumlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.storage.OffsetRange;
import io.quorumlog.storage.TestBatch;
import io.quorumlog.storage.file.FileNames;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Damage has no effect once no log needs the damaged bytes. */
class ObsoleteDamageTest {
  private final StoreHarness harness = new StoreHarness(3);

  @Test
  void restartReportsNoDamageAfterMissingSegmentIsPatched() {
    harness.startStore();
    List<TestBatch> batches = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      batches.addAll(harness.appendCheckpointed(0, 1, 100));
    }
    harness.machine.losePower();
    harness.deleteFile(harness.listPaths(FileNames.SEGMENT_PREFIX).get(1));
    harness.startStore();
    harness.<Long>waitForResult(
        callback ->
            harness.openLog(0).patchRange(1, batches.get(1).encode(), 0, 0, callback::accept));
    harness.openLog(0).markReadable(OffsetRange.ALL);
    harness.waitForCheckpoint();

    harness.restartAfterPowerLoss();

    assertThat(harness.openLog(0).hasUnreadableRange()).isFalse();
    harness.assertContents(0, batches);
  }

  @Test
  void rewritesSegmentWithDamagedIndexEntryOfDeletedLog() {
    harness.startStore();
    List<TestBatch> batches = harness.appendSynced(0, 1, 100);
    harness.openLog(0).advanceHighWatermark(1);
    harness.appendCheckpointed(1, 1, 15_000);
    long indexFileOffset = harness.openLog(0).getSizeBytes() + harness.openLog(1).getSizeBytes();
    harness.disk.flipBit(
        harness.listPaths(FileNames.SEGMENT_PREFIX).getFirst(), indexFileOffset + 56);
    harness.restartAfterPowerLoss();

    harness.store.deleteLog(StoreHarness.getPartitionId(1));
    harness.waitForCheckpoint();
    harness.waitForCheckpoint();

    assertThat(harness.sumFileBytes(FileNames.SEGMENT_PREFIX)).isLessThan(15_000);
    harness.assertContents(0, batches);
  }
}
