package io.quorumlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.common.StartupException;
import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.OffsetRange;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.TestBatch;
import io.quorumlog.storage.file.FileNames;
import io.quorumlog.storage.wal.WalSector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A fault makes only the batches unreadable that it has hit. */
class DamageIsolationTest {
  private final StoreHarness harness = new StoreHarness(3);

  @BeforeEach
  void startStore() {
    harness.startStore();
  }

  @Test
  void rewriteKeepsNeighborsOfDamagedBlockAndReportsIt() {
    for (int index = 0; index < 3; index++) {
      harness.appendSynced(0, 1, 100);
      harness.openLog(0).advanceHighWatermark(Long.MAX_VALUE);
      harness.appendCheckpointed(1, 5, 2_000);
    }
    List<String> inputPaths = harness.listPaths(FileNames.SEGMENT_PREFIX);
    harness.disk.flipBit(inputPaths.get(1), 100);
    harness.restartAfterPowerLoss();

    harness.store.deleteLog(StoreHarness.getPartitionId(1));
    harness.waitForCheckpoint();
    harness.waitForCheckpoint();

    assertThat(harness.listPaths(FileNames.SEGMENT_PREFIX))
        .filteredOn(inputPaths::contains)
        .containsExactly(inputPaths.get(1));
    assertThat(harness.sumFileBytes(FileNames.SEGMENT_PREFIX))
        .as("the damaged segment, and one page for the live block on each side of it")
        .isEqualTo(harness.disk.getSizeBytes(inputPaths.get(1)) + 2L * WalSector.PAGE_BYTES);
    assertThat(harness.damageReports).containsExactly(StoreHarness.getPartitionId(0));
    assertThat(listUnreadableOffsets(0)).containsExactly(1L);
  }

  @Test
  void rewriteKeepsBlockWhoseReadFailsTemporarily() {
    List<TestBatch> batches = harness.appendSynced(0, 3, 700);
    harness.openLog(0).advanceHighWatermark(3);
    harness.appendCheckpointed(1, 5, 2_000);
    String segmentPath = harness.listPaths(FileNames.SEGMENT_PREFIX).getFirst();
    harness.disk.markBadSector(segmentPath, 1_000);
    harness.restartAfterPowerLoss();
    harness.store.deleteLog(StoreHarness.getPartitionId(1));
    harness.waitForCheckpoint();
    harness.waitForCheckpoint();
    // The first checkpoint after a restart has a random delay.
    harness.waitForCheckpoint();
    assertThat(harness.damageReports).containsExactly(StoreHarness.getPartitionId(0));

    harness.disk.clearBadSectors(segmentPath);

    harness.assertContents(0, batches);
    harness.openLog(0).markReadable(OffsetRange.ALL);
    harness.waitForCheckpoint();
    harness.waitForCheckpoint();
    assertThat(harness.listPaths(FileNames.SEGMENT_PREFIX)).doesNotContain(segmentPath);
    harness.assertContents(0, batches);
  }

  @Test
  void rewriteKeepsUnreadableBlockWhoseLastBatchIsPatched() {
    List<TestBatch> batches = harness.appendSynced(0, 3, 100);
    harness.openLog(0).advanceHighWatermark(3);
    harness.appendCheckpointed(1, 5, 2_000);
    String segmentPath = harness.listPaths(FileNames.SEGMENT_PREFIX).getFirst();
    assertThat(patchBatch(harness.openLog(0), 2, batches.get(2), 0, 0)).isEqualTo(3);
    harness.disk.markBadSector(segmentPath, 0);
    harness.restartAfterPowerLoss();
    harness.store.deleteLog(StoreHarness.getPartitionId(1));
    harness.waitForCheckpoint();
    harness.waitForCheckpoint();

    harness.listPaths(FileNames.SEGMENT_PREFIX).forEach(harness.disk::clearBadSectors);

    harness.assertContents(0, batches);
    assertThat(harness.damageReports).containsExactly(StoreHarness.getPartitionId(0));
    harness.openLog(0).markReadable(OffsetRange.ALL);
    harness.waitForCheckpoint();
    harness.waitForCheckpoint();
    assertThat(harness.listPaths(FileNames.SEGMENT_PREFIX)).doesNotContain(segmentPath);
    harness.assertContents(0, batches);
  }

  @Test
  void patchRaisesTombstoneHorizonOnlyAfterPrefixWithThatHorizon() {
    List<TestBatch> batches = harness.appendCheckpointed(0, 4, 700);
    PartitionLog log = harness.openLog(0);

    assertThat(patchBatch(log, 1, batches.get(1), 3, 1)).as("prefix with horizon 1").isEqualTo(1);
    assertThat(patchBatch(log, 1, batches.get(1), 3, 3)).isEqualTo(2);
    assertThat(patchBatch(log, 0, batches.get(0), 1, 3)).as("source with horizon 1").isZero();

    harness.restartAfterPowerLoss();
    assertThat(harness.openLog(0).getTombstoneHorizon()).isEqualTo(2);
    harness.assertContents(0, batches);
  }

  /** The caller would go on to remove the tombstones of records that the log still holds. */
  @Test
  void reportsPatchAsRefusedIfItsCheckpointFails() {
    List<TestBatch> batches = harness.appendCheckpointed(0, 3, 700);
    List<Long> endOffsets = new ArrayList<>();
    harness.openLog(0).patchRange(0, batches.get(1).encode(), 3, 3, endOffsets::add);
    harness.simulator.waitUntil(
        "the worker has the patch",
        () -> harness.simulator.getEventCount("storage.range_patched") > 0);
    harness.disk.failNext(SimulatedDisk.Operation.WRITE, 1);

    harness.waitForCheckpoint();

    assertThat(harness.simulator.getEventCount("storage.checkpoint_failed")).isOne();
    harness.assertContents(0, batches);
    assertThat(endOffsets).containsExactly(0L);
  }

  @Test
  void refusedPatchesDoNotAbortRewrite() {
    harness.setValue(StorageSettings.SEGMENT_BYTES, 65_536);
    harness.setValue(StorageSettings.CLEANER_BYTES_PER_SECOND, 2_048);
    harness.restartAfterPowerLoss();
    List<TestBatch> batches = harness.appendCheckpointed(0, 2, 700);
    harness.appendSynced(1, 5, 3_000);
    harness.openLog(1).advanceHighWatermark(Long.MAX_VALUE);
    harness.appendCheckpointed(2, 5, 3_000);
    harness.store.deleteLog(StoreHarness.getPartitionId(2));

    for (int second = 0; second < 60; second++) {
      assertThat(patchBatch(harness.openLog(0), 1, batches.get(1), 2, 0)).isOne();
      harness.simulator.runFor(Duration.ofSeconds(1));
    }

    assertThat(harness.simulator.getEventCount("storage.segments_rewritten")).isPositive();
  }

  @Test
  void freesBatchesThatPatchesHaveReplaced() {
    List<TestBatch> batches = harness.appendCheckpointed(0, 3, 15_000);
    long initialBytes = harness.sumFileBytes(FileNames.SEGMENT_PREFIX);

    assertThat(patchBatch(harness.openLog(0), 0, batches.get(0), 0, 0)).isEqualTo(1);
    assertThat(patchBatch(harness.openLog(0), 1, batches.get(1), 0, 0)).isEqualTo(2);
    harness.waitForCheckpoint();
    harness.waitForCheckpoint();

    assertThat(harness.sumFileBytes(FileNames.SEGMENT_PREFIX) - initialBytes).isLessThan(15_000);
    harness.assertContents(0, batches);
  }

  private long patchBatch(
      PartitionLog log, long offset, TestBatch batch, long sourceHorizon, long prefixHorizon) {
    return harness.<Long>waitForResult(
        callback ->
            log.patchRange(offset, batch.encode(), sourceHorizon, prefixHorizon, callback::accept));
  }

  @Test
  void rewriteAfterPatchReportsNoDamage() {
    List<TestBatch> batches = harness.appendSynced(0, 3, 700);
    harness.openLog(0).advanceHighWatermark(3);
    harness.appendCheckpointed(1, 5, 2_000);
    harness.disk.flipBit(harness.listPaths(FileNames.SEGMENT_PREFIX).getFirst(), 1_000);
    harness.restartAfterPowerLoss();
    assertThat(listUnreadableOffsets(0)).containsExactly(1L);
    PartitionLog log = harness.openLog(0);
    harness.<Long>waitForResult(
        callback -> log.patchRange(1, batches.get(1).encode(), 0, 0, callback::accept));
    log.markReadable(OffsetRange.ALL);

    harness.store.deleteLog(StoreHarness.getPartitionId(1));
    harness.waitForCheckpoint();
    harness.waitForCheckpoint();

    assertThat(harness.simulator.getEventCount("storage.segments_rewritten")).isPositive();
    harness.assertContents(0, batches);
    assertThat(log.hasUnreadableRange()).isFalse();
  }

  @Test
  void readOfTailFileReturnsBatchesBeforeDamagedOne() {
    harness.appendSynced(0, 3, 100);
    harness.waitForCheckpoint();
    harness.disk.flipBit(harness.listPaths(FileNames.TAIL_PREFIX).getFirst(), 600);
    harness.restartAfterPowerLoss();

    LogSlice slice = harness.readSlice(harness.openLog(0), 0, 3, 1 << 20);

    assertThat(slice).extracting(LogSlice::getEndOffset).isEqualTo(1L);
    assertThat(listUnreadableOffsets(0)).containsExactly(1L);
  }

  @Test
  void patchesUncommittedBatchDurablyWithoutCommittingIt() {
    List<TestBatch> batches = harness.appendSynced(0, 3, 100);
    harness.waitForCheckpoint();
    harness.disk.flipBit(harness.listPaths(FileNames.TAIL_PREFIX).getFirst(), 600);
    harness.restartAfterPowerLoss();
    PartitionLog log = harness.openLog(0);

    assertThat(patchBatch(log, 1, TestBatch.createPlain(1, 1, 100), 0, 0)).as("epoch").isOne();
    assertThat(patchBatch(log, 1, TestBatch.createPlain(1, 0, 99), 0, 0)).as("size").isOne();
    assertThat(patchBatch(log, 1, batches.get(2), 0, 0)).as("offset").isOne();
    assertThat(patchBatch(log, 1, batches.get(1), 2, 0)).as("sourceHorizon").isOne();
    assertThat(patchBatch(log, 1, batches.get(1), 0, 0)).isEqualTo(2);

    harness.restartAfterPowerLoss();
    assertThat(harness.openLog(0).getHighWatermark()).isZero();
    harness.assertContents(0, batches);
  }

  @Test
  void ignoresPatchOfTruncatedBatch() {
    List<TestBatch> batches = new ArrayList<>(harness.appendSynced(0, 2, 100));
    PartitionLog log = harness.openLog(0);

    log.patchRange(1, batches.get(1).encode(), 0, 0, _ -> {});
    log.truncateTo(1);
    batches.set(1, TestBatch.createPlain(1, 1, 100));
    log.appendBatches(batches.get(1).encode());
    harness.waitForCheckpoint();

    harness.restartAfterPowerLoss();
    harness.assertContents(0, batches);
  }

  @Test
  void checkpointKeepsNeighborsOfDamagedBatch() {
    harness.appendSynced(0, 3, 100);
    harness.waitForCheckpoint();
    harness.disk.flipBit(harness.listPaths(FileNames.TAIL_PREFIX).getFirst(), 600);

    harness.appendCheckpointed(0, 1, 100);
    harness.restartAfterPowerLoss();

    assertThat(listUnreadableOffsets(0)).containsExactly(1L);
  }

  @Test
  void checkpointKeepsBatchesThatShareAReadWithABadSector() {
    PartitionLog log = harness.openLog(0);
    for (int offset = 0; offset < 3; offset++) {
      log.appendBatches(TestBatch.createPlain(offset, 0, 3_000).encode());
    }
    log.advanceHighWatermark(3);
    harness.syncStore();
    harness.disk.markBadSector(harness.listPaths(FileNames.WAL_PREFIX).getLast(), 5_000);

    harness.waitForCheckpoint();
    harness.restartAfterPowerLoss();

    assertThat(listUnreadableOffsets(0)).containsExactly(1L);
  }

  @Test
  void badSectorInUnusedWalSpaceLosesNothing() {
    harness.setValue(StorageSettings.WAL_FILE_BYTES, 1 << 20);
    harness.restartAfterPowerLoss();
    List<TestBatch> batches = harness.appendSynced(0, 3, 100);
    harness.machine.losePower();
    harness.disk.markBadSector(
        harness.listPaths(FileNames.WAL_PREFIX).getLast(), 6 * WalSector.PAGE_BYTES);

    harness.startStore();

    harness.assertContents(0, batches);
    assertThat(harness.store.hasLostSyncedData()).isFalse();
  }

  @Test
  void badSectorInWalFrameKeepsEarlierFrames() {
    List<TestBatch> batches = harness.appendSynced(0, 4, 100);
    harness.machine.losePower();
    harness.disk.markBadSector(
        harness.listPaths(FileNames.WAL_PREFIX).getLast(), 2 * WalSector.PAGE_BYTES);

    harness.startStore();

    harness.assertContents(0, batches.subList(0, 2));
    assertThat(harness.openLog(0).hasLostTail()).isTrue();
  }

  @Test
  void missingSegmentHidesNoOtherSegmentOfItsExtent() {
    int segmentCount = 12;
    for (int index = 0; index < segmentCount; index++) {
      harness.appendCheckpointed(0, 1, 100);
    }
    harness.machine.losePower();
    assertThat(harness.listPaths(FileNames.SEGMENT_PREFIX)).hasSize(segmentCount);
    harness.deleteFile(harness.listPaths(FileNames.SEGMENT_PREFIX).get(1));

    harness.startStore();

    assertThat(listUnreadableOffsets(0)).containsExactly(1L);
  }

  @Test
  void damagedIndexEntryHidesNoOtherBlock() {
    List<TestBatch> batches = harness.appendCheckpointed(0, 4, 700);
    harness.machine.losePower();
    int indexFileOffset = TestBatch.encodeAll(batches).readableBytes();
    int secondEntryFileOffset = indexFileOffset + 56;
    harness.disk.flipBit(
        harness.listPaths(FileNames.SEGMENT_PREFIX).getFirst(), secondEntryFileOffset);

    harness.startStore();

    assertThat(listUnreadableOffsets(0)).containsExactly(1L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"checkpoint-a", "checkpoint-b"})
  void repairsCheckpointCopyWithBadSector(String name) {
    List<TestBatch> batches = harness.appendCheckpointed(0, 2, 100);
    harness.disk.markBadSector(harness.listPaths(name).getFirst(), 0);

    harness.restartAfterPowerLoss();

    assertThat(harness.store.hasLostSyncedData()).isFalse();
    harness.assertContents(0, batches);
  }

  /** The device may recover, and a start without a checkpoint would delete every segment. */
  @Test
  void refusesToStartWhileNoCheckpointCopyCanBeRead() {
    harness.appendCheckpointed(0, 2, 100);
    harness.listPaths("checkpoint").forEach(path -> harness.disk.markBadSector(path, 0));

    assertThatThrownBy(harness::restartAfterPowerLoss)
        .isInstanceOf(StartupException.class)
        .hasMessageContaining("checkpoint-b");

    assertThat(harness.listPaths(FileNames.SEGMENT_PREFIX)).isNotEmpty();
  }

  private List<Long> listUnreadableOffsets(int partitionIndex) {
    PartitionLog log = harness.openLog(partitionIndex);
    List<Long> offsets = new ArrayList<>();
    for (long offset : LongStream.range(0, log.getEndOffset()).toArray()) {
      LogSlice slice = harness.readSlice(log, offset, log.getEndOffset(), 1);
      if (slice == null) {
        offsets.add(offset);
      } else {
        assertThat(slice.getEndOffset()).isEqualTo(offset + 1);
      }
    }
    return offsets;
  }
}
