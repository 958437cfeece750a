package io.quorumlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.TestBatch;
import io.quorumlog.storage.file.FileNames;
import io.quorumlog.storage.file.UnreadableFiles;
import io.quorumlog.storage.wal.WalSector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Large batches that bypass the WAL. {@link WalLogStoreModelTest} adds random faults. */
class OpenSegmentTest {
  private static final int LARGE_BYTES = 200_000;

  private final StoreHarness harness = new StoreHarness(5);

  @BeforeEach
  void startStore() {
    harness.setValue(StorageSettings.WAL_FILE_BYTES, 1 << 20);
    harness.setValue(StorageSettings.CHECKPOINT_BYTES, 1 << 20);
    harness.startStore();
    harness.store.raiseFeatureLevel(FeatureLevels.OPEN_SEGMENTS);
    harness.syncStore();
  }

  @Test
  void writesLargeBatchesOnceAlthoughTheyAreCommittedAfterTheCheckpointStarts() {
    long startBytes = harness.disk.getTotalWrittenBytes();
    List<TestBatch> batches = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      batches.addAll(harness.appendSynced(0, 1, LARGE_BYTES));
      harness.openLog(0).advanceHighWatermark(index - 1);
    }
    harness.openLog(0).advanceHighWatermark(Long.MAX_VALUE);
    harness.waitForCheckpoint();

    assertThat(harness.simulator.getEventCount("storage.checkpoint_written")).isGreaterThan(3);
    assertThat(harness.disk.getTotalWrittenBytes() - startBytes)
        .isLessThan(200L * LARGE_BYTES * 11 / 10);
    harness.restartAfterPowerLoss();
    harness.assertContents(0, batches);
  }

  @Test
  void keepsLargeBatchesInTheWalUntilTheLevelIsStored() {
    StoreHarness older = new StoreHarness(6);
    older.startStore();
    older.appendSynced(0, 1, LARGE_BYTES);
    older.openLog(0).appendBatches(TestBatch.createPlain(1, 0, LARGE_BYTES).encode());
    older.store.requestSync();
    older.store.raiseFeatureLevel(FeatureLevels.OPEN_SEGMENTS);
    older.appendSynced(0, 1, LARGE_BYTES);

    assertThat(older.listPaths(FileNames.SEGMENT_PREFIX)).noneMatch(OpenSegmentTest::isOpen);
  }

  @Test
  void readsOnlyItsOwnBlocksOfAnInterleavedSegment() {
    List<TestBatch> batches = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      batches.addAll(harness.appendSynced(0, 2, 100));
      batches.addAll(harness.appendSynced(0, 1, LARGE_BYTES));
      harness.appendSynced(1, 2, LARGE_BYTES);
    }
    harness.openLog(1).advanceHighWatermark(Long.MAX_VALUE);
    batches.addAll(harness.appendCheckpointed(0, 1, 100));
    harness.restartAfterPowerLoss();
    assertThat(harness.listPaths(FileNames.SEGMENT_PREFIX))
        .singleElement()
        .matches(OpenSegmentTest::isOpen);
    long startBytes = harness.disk.getTotalReadBytes();

    PartitionLog log = harness.openLog(0);
    assertThat(harness.readSlice(log, 0, log.getEndOffset(), 1 << 20).getEndOffset())
        .isEqualTo(log.getEndOffset());

    assertThat(harness.disk.getTotalReadBytes() - startBytes).isLessThan(4L * LARGE_BYTES);
    harness.assertContents(0, batches);
  }

  @Test
  void copiesBatchesThatStayUncommitted() {
    List<TestBatch> batches = harness.appendSynced(0, 2, LARGE_BYTES);
    harness.waitForCheckpoint();

    assertThat(harness.listPaths(FileNames.TAIL_PREFIX)).hasSize(1);
    harness.restartAfterPowerLoss();
    assertThat(harness.listPaths(FileNames.SEGMENT_PREFIX)).isEmpty();
    harness.assertContents(0, batches);
  }

  @Test
  void startUpReportsBitFlipInTheLastBatchForItsLogOnly() {
    List<TestBatch> intactBatches = harness.appendSynced(0, 1, LARGE_BYTES);
    harness.appendSynced(1, 1, LARGE_BYTES);
    harness.machine.losePower();
    harness.disk.flipBit(getOpenPath(), LARGE_BYTES * 3 / 2);

    harness.startStore();

    assertThat(harness.openLog(1).hasUnreadableRange()).isTrue();
    assertThat(harness.openLog(1).getEndOffset()).isEqualTo(1);
    assertThat(harness.openLog(0).getDamage()).isEqualTo(PartitionLog.Damage.NONE);
    harness.assertContents(0, intactBatches);
  }

  @Test
  void restoresBatchWhoseBadSectorHasRecovered() {
    List<TestBatch> batches = harness.appendSynced(0, 2, LARGE_BYTES);
    harness.machine.losePower();
    harness.disk.markBadSector(getOpenPath(), 1_000);
    harness.startStore();
    assertThat(harness.readAll(harness.openLog(0))).isNull();

    harness.listPaths(UnreadableFiles.PREFIX).forEach(harness.disk::clearBadSectors);
    harness.restartAfterPowerLoss();

    harness.assertContents(0, batches);
  }

  @Test
  void restoresReferencesAfterBadWalSectorThatHasRecovered() {
    List<TestBatch> batches = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      batches.addAll(harness.appendSynced(0, 1, LARGE_BYTES));
      batches.addAll(harness.appendSynced(0, 1, 100));
      harness.openLog(0).advanceHighWatermark(Long.MAX_VALUE);
    }
    harness.machine.losePower();
    harness.disk.markBadSector(
        harness.listPaths(FileNames.WAL_PREFIX).getLast(), 3 * WalSector.PAGE_BYTES);
    harness.startStore();
    harness.assertContents(0, batches.subList(0, 2));

    harness.listPaths(UnreadableFiles.PREFIX).forEach(harness.disk::clearBadSectors);
    harness.restartAfterPowerLoss();

    harness.assertContents(0, batches);
    assertThat(harness.openLog(0).hasLostTail()).isFalse();
  }

  @Test
  void overwritesAnObsoleteSegmentAndCutsOffItsRest() {
    harness.appendCheckpointed(0, 6, LARGE_BYTES);
    harness.store.deleteLog(StoreHarness.getPartitionId(0));
    harness.waitForCheckpoint();

    List<TestBatch> batches = harness.appendSynced(1, 1, LARGE_BYTES);
    assertThat(harness.disk.getSizeBytes(getOpenPath())).isGreaterThan(6L * LARGE_BYTES);
    harness.openLog(1).advanceHighWatermark(1);
    harness.waitForCheckpoint();

    assertThat(harness.sumFileBytes(FileNames.SEGMENT_PREFIX)).isLessThan(2L * LARGE_BYTES);
    harness.restartAfterPowerLoss();
    harness.assertContents(1, batches);
  }

  @Test
  void deletesAnObsoleteSegmentThatIsNotReused() {
    harness.appendCheckpointed(0, 6, LARGE_BYTES);
    harness.store.deleteLog(StoreHarness.getPartitionId(0));
    harness.waitForCheckpoint();

    harness.simulator.runFor(Duration.ofSeconds(31));

    assertThat(harness.listPaths(FileNames.SEGMENT_PREFIX)).isEmpty();
  }

  @Test
  void limitsOpenSegmentsLikeCopiedOnes() {
    for (int index = 0; index < 100; index++) {
      harness.appendSynced(0, 1, LARGE_BYTES);
      harness.openLog(0).advanceHighWatermark(Long.MAX_VALUE);
      harness.simulator.runFor(Duration.ofMillis(20));
    }

    assertThat(harness.listPaths(FileNames.SEGMENT_PREFIX))
        .allMatch(path -> harness.disk.getSizeBytes(path) < 5 << 20, "4 checkpoints and a batch");
  }

  @Test
  void keepsNoObsoleteSegmentOnATightDisk() {
    harness.disk.setCapacityBytes(
        harness.settings.get(StorageSettings.MIN_FREE_BYTES) + (20 << 20));
    harness.appendCheckpointed(0, 6, LARGE_BYTES);
    harness.store.deleteLog(StoreHarness.getPartitionId(0));
    harness.waitForCheckpoint();

    assertThat(harness.listPaths(FileNames.SEGMENT_PREFIX)).isEmpty();
  }

  private String getOpenPath() {
    List<String> paths = harness.listPaths(FileNames.SEGMENT_PREFIX);
    assertThat(paths).singleElement().matches(OpenSegmentTest::isOpen);
    return paths.getFirst();
  }

  private static boolean isOpen(String path) {
    return FileNames.isOpenSegmentName(path.substring(path.indexOf('/') + 1));
  }
}
