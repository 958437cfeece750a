package io.quorumlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.common.StartupException;
import io.quorumlog.simulated.ProcessKilledError;
import io.quorumlog.storage.OffsetRange;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.PartitionLog.SequenceCheck;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.TestBatch;
import io.quorumlog.storage.file.FileNames;
import io.quorumlog.storage.file.UnreadableFiles;
import io.quorumlog.storage.state.WalEntry;
import io.quorumlog.storage.wal.WalSector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A device that fails all reads and then recovers loses nothing. */
class ReadOutageTest {
  private final StoreHarness harness = new StoreHarness(1);

  @BeforeEach
  void startStore() {
    harness.startStore();
  }

  @Test
  void checkpointKeepsCommittedBatches() {
    harness.disk.startReadOutageAt(harness.listPaths(FileNames.WAL_PREFIX).getLast());
    List<TestBatch> batches = harness.appendSynced(0, 1, 100);
    harness.openLog(0).advanceHighWatermark(1);

    endOutageAfterCheckpointAttempts();

    assertIntactAfterRestart(batches);
  }

  @Test
  void checkpointKeepsBatchesOfTailFile() {
    List<TestBatch> batches = harness.appendSynced(0, 3, 100);
    harness.waitForCheckpoint();
    harness.disk.startReadOutageAt(harness.listPaths(FileNames.TAIL_PREFIX).getLast());
    harness.appendSynced(1, 1, 100);

    endOutageAfterCheckpointAttempts();

    assertIntactAfterRestart(batches);
  }

  @Test
  void refusesToStartDuringOutageAndKeepsWal() {
    List<TestBatch> batches = harness.appendSynced(0, 3, 100);
    harness.disk.startReadOutageAt(harness.listPaths(FileNames.WAL_PREFIX).getFirst());

    assertThatThrownBy(harness::restartAfterPowerLoss).isInstanceOf(StartupException.class);
    harness.disk.endReadOutage();

    assertIntactAfterRestart(batches);
  }

  @Test
  void mergeKeepsSpilledProducers() {
    harness.setValue(StorageSettings.SCRUB_INTERVAL, 60_000);
    harness.restartAfterPowerLoss();
    int producerCount = 2_000;
    for (int producerId = 0; producerId < producerCount; producerId++) {
      harness.openLog(0).appendBatches(createFirstBatch(producerId).encode());
    }
    harness.openLog(0).advanceHighWatermark(producerCount);
    harness.waitForCheckpoint();
    harness.disk.startReadOutageAt(harness.listPaths(FileNames.PRODUCERS_PREFIX).getFirst());

    harness.simulator.runFor(harness.settings.get(StorageSettings.SCRUB_INTERVAL));
    assertThat(harness.disk.endReadOutage()).as("whether a read has failed").isTrue();
    harness.waitForCheckpoint();
    harness.restartAfterPowerLoss();

    assertThat(harness.checkSequence(harness.openLog(0), createFirstBatch(0)))
        .isInstanceOf(SequenceCheck.Duplicate.class);
  }

  @Test
  void backsOffAgainAfterBadSectorHasRecovered() {
    List<TestBatch> batches = harness.appendCheckpointed(0, 1, 40_000);
    harness.restartAfterPowerLoss();
    String path = harness.listPaths(FileNames.SEGMENT_PREFIX).getFirst();

    for (int outageCount = 0; outageCount < 2; outageCount++) {
      harness.disk.markBadSector(path, 0);
      long startNanos = harness.simulator.getNanos();
      assertThat(harness.readAll(harness.openLog(0))).isNull();
      assertThat(Duration.ofNanos(harness.simulator.getNanos() - startNanos))
          .isGreaterThan(Duration.ofSeconds(3));
      harness.disk.clearBadSectors(path);
      harness.assertContents(0, batches);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void freesSpaceOfLogThatWasDeletedDuringOutage(boolean failsWholeDevice) {
    List<TestBatch> batches = harness.appendSynced(1, 1, 100);
    harness.appendSynced(0, 1, 40_000);
    harness.openLog(0).advanceHighWatermark(1);
    harness.openLog(1).advanceHighWatermark(1);
    harness.waitForCheckpoint();
    String path = harness.listPaths(FileNames.SEGMENT_PREFIX).getFirst();
    if (failsWholeDevice) {
      harness.disk.startReadOutageAt(path);
    } else {
      harness.disk.markBadSector(path, harness.disk.getSizeBytes(path) - 1);
    }
    harness.store.deleteLog(StoreHarness.getPartitionId(0));
    harness.waitForCheckpoint();
    harness.waitForCheckpoint();
    assertThat(harness.sumFileBytes(FileNames.SEGMENT_PREFIX)).isGreaterThan(40_000);

    harness.disk.endReadOutage();
    clearBadSectors();
    harness.appendCheckpointed(2, 1, 100);
    harness.waitForCheckpoint();
    harness.waitForCheckpoint();

    assertThat(harness.sumFileBytes(FileNames.SEGMENT_PREFIX)).isLessThan(10_000);
    harness.assertContents(1, batches);
  }

  @Test
  void checkpointRetainsWalFileWithBadSector() {
    harness.appendSynced(0, 1, 100);
    String path = markBadWalSector();

    harness.appendCheckpointed(0, 20, 100);
    harness.waitForCheckpoint();
    assertIsRetained(path);
    harness.restartAfterPowerLoss();

    assertIsRetained(path);
  }

  @Test
  void keepsSizeOfLogWhoseSkippedBatchesAreRestoredOneByOne() {
    List<TestBatch> batches = harness.appendSynced(0, 6, 100);
    long expectedBytes = harness.openLog(0).getSizeBytes();
    String path = markBadWalSector();
    harness.disk.markBadSector(path, WalSector.PAGE_BYTES);
    harness.openLog(0).advanceHighWatermark(6);
    // Each read of a bad sector is retried for seconds.
    harness.simulator.runFor(Duration.ofMinutes(2));

    clearBadSectors();
    harness.disk.markBadSector(path, WalSector.PAGE_BYTES);
    harness.restartAfterPowerLoss();

    assertThat(harness.simulator.getEventCount("storage.skipped_data_restored")).isOne();
    assertThat(harness.readAll(harness.openLog(0))).isNull();
    assertThat(harness.openLog(0).getSizeBytes()).isEqualTo(expectedBytes);
    clearBadSectors();
    harness.restartAfterPowerLoss();
    harness.assertContents(0, batches);
    assertThat(harness.openLog(0).getSizeBytes()).isEqualTo(expectedBytes);
  }

  @Test
  void startUpRetainsWalFileWithBadSector() {
    harness.appendSynced(0, 3, 100);
    String path = markBadWalSector();

    harness.restartAfterPowerLoss();
    harness.restartAfterPowerLoss();

    assertIsRetained(path);
  }

  @Test
  void servesBatchesOfWalSectorThatRecoversAfterAllRetries() {
    List<TestBatch> batches = harness.appendSynced(0, 3, 100);
    markBadWalSector();
    harness.restartAfterPowerLoss();

    clearBadSectors();

    assertIntactAfterRestart(batches);
  }

  @ParameterizedTest
  @CsvSource({"0, 100", "1, 100", "3, 100", "0, 600000", "3, 600000"})
  void restoresBatchesThatCheckpointHasSkipped(int highWatermark, int valueBytes) {
    harness.setValue(StorageSettings.CHECKPOINT_BYTES, 8 << 20);
    harness.restartAfterPowerLoss();
    List<TestBatch> batches = skipBatchAtCheckpoint(highWatermark, valueBytes);
    harness.restartAfterPowerLoss();
    assertThat(harness.readAll(harness.openLog(0))).isNull();
    List<TestBatch> otherBatches = harness.appendCheckpointed(1, 40, 100);

    clearBadSectors();
    harness.restartAfterPowerLoss();

    harness.assertContents(0, batches);
    harness.assertContents(1, otherBatches);
    assertThat(harness.listPaths(FileNames.SKIPPED_DATA_PREFIX)).isEmpty();
  }

  @Test
  void restoresCopiedBatchesBelowInheritedTombstoneHorizon() {
    harness.openLog(0).inheritTombstoneHorizon(3);
    List<TestBatch> batches = skipBatchAtCheckpoint(3, 100);

    clearBadSectors();
    harness.restartAfterPowerLoss();

    harness.assertContents(0, batches);
    assertThat(harness.openLog(0).getTombstoneHorizon()).isEqualTo(3);
  }

  @Test
  void doesNotRestoreBatchesWhoseTombstonesMayHaveBeenRemoved() {
    skipBatchAtCheckpoint(3, 100);
    harness.openLog(0).inheritTombstoneHorizon(3);
    harness.appendCheckpointed(1, 40, 100);

    clearBadSectors();
    harness.restartAfterPowerLoss();

    assertThat(harness.readAll(harness.openLog(0))).isNull();
    assertThat(harness.listPaths(UnreadableFiles.PREFIX)).isNotEmpty();
  }

  @Test
  void retainsWalFileWhileSkippedDataFileIsUnreadable() {
    List<TestBatch> batches = skipBatchAtCheckpoint(3, 100);
    assertThat(harness.listPaths(UnreadableFiles.PREFIX)).isEmpty();
    clearBadSectors();
    harness.disk.markBadSector(harness.listPaths(FileNames.SKIPPED_DATA_PREFIX).getFirst(), 0);
    harness.restartAfterPowerLoss();
    harness.appendCheckpointed(1, 40, 100);
    harness.appendCheckpointed(1, 40, 100);

    clearBadSectors();
    harness.restartAfterPowerLoss();

    harness.assertContents(0, batches);
  }

  @Test
  void checkpointThatSkipsBatchesMarksLogThatWasVerifiedMeanwhile() {
    harness.appendSynced(0, 3, 100);
    markBadWalSector();
    harness.openLog(0).advanceHighWatermark(3);
    ((WalPartitionLog) harness.openLog(0)).applyMutation(WalEntry.Type.UNREADABLE_RANGE, 0);
    harness.syncStore();
    harness.simulator.waitUntil(
        "the checkpoint writes its segment",
        () -> !harness.listPaths(FileNames.SEGMENT_PREFIX).isEmpty());

    harness.openLog(0).markReadable(OffsetRange.ALL);
    harness.waitForCheckpoint();

    assertThat(harness.openLog(0).hasUnreadableRange()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresSkippedBatchesOfLogWithoutMark(boolean restartsDuringFault) {
    List<TestBatch> batches = skipBatchAtCheckpoint(3, 100);
    harness.openLog(0).markReadable(OffsetRange.ALL);
    harness.syncStore();
    if (restartsDuringFault) {
      harness.restartAfterPowerLoss();
      assertThat(harness.openLog(0).hasUnreadableRange()).isTrue();
    }

    clearBadSectors();
    harness.restartAfterPowerLoss();

    harness.assertContents(0, batches);
  }

  @Test
  void doesNotReplaceRepairedBatchesOfLogThatIsStillMarked() {
    List<TestBatch> batches = skipBatchAtCheckpoint(3, 100);
    harness.<Long>waitForResult(
        callback ->
            harness.openLog(0).patchRange(0, TestBatch.encodeAll(batches), 0, 0, callback::accept));

    clearBadSectors();
    harness.restartAfterPowerLoss();

    harness.assertContents(0, batches);
    assertThat(harness.simulator.getEventCount("storage.range_patched")).isEqualTo(1);
  }

  @Test
  void restoresBatchesOfTailFileThatWereCommittedAfterTheyWereSkipped() {
    List<TestBatch> batches = new ArrayList<>(harness.appendSynced(0, 3, 100));
    harness.waitForCheckpoint();
    harness.disk.markBadSector(harness.listPaths(FileNames.TAIL_PREFIX).getLast(), 0);
    harness.restartAfterPowerLoss();
    batches.addAll(harness.appendCheckpointed(0, 3, 100));
    assertThat(harness.readAll(harness.openLog(0))).isNull();

    clearBadSectors();
    harness.restartAfterPowerLoss();

    harness.assertContents(0, batches);
  }

  @Test
  void restoresWalSuffixOnlyInUnchangedLogs() {
    List<TestBatch> batches = new ArrayList<>(harness.appendCheckpointed(0, 2, 100));
    batches.addAll(harness.appendSynced(0, 1, 100));
    harness.restartAfterPowerLoss();
    batches.add(createFirstBatch(3));
    harness.openLog(0).appendBatches(batches.getLast().encode());
    for (int partitionIndex = 1; partitionIndex <= 3; partitionIndex++) {
      harness.appendSynced(partitionIndex, 2, 100);
    }
    markBadWalSector();
    batches.addAll(harness.appendSynced(0, 5, 100));
    harness.restartAfterPowerLoss();
    assertThat(harness.openLog(0).getEndOffset()).isEqualTo(3);
    List<TestBatch> copiedBatches = harness.appendSynced(1, 1, 50);
    harness.openLog(2).setCaughtUpEpoch(7);
    harness.store.acknowledgeLostSyncedData();
    harness.syncStore();
    long walPosition = harness.store.getSyncedPosition();

    clearBadSectors();

    assertIntactAfterRestart(batches);
    assertThat(harness.store.getRecoveredPosition()).isEqualTo(walPosition);
    assertThat(harness.checkSequence(harness.openLog(0), createFirstBatch(3)))
        .isInstanceOf(SequenceCheck.Duplicate.class);
    harness.assertContents(1, copiedBatches);
    assertThat(harness.openLog(1).hasLostTail()).isTrue();
    assertThat(harness.openLog(2).getEndOffset()).isZero();
    assertThat(harness.store.listPartitions()).doesNotContain(StoreHarness.getPartitionId(3));
  }

  @Test
  void doesNotRestoreAbandonedSuffixIfLaterWalEntriesAreLost() {
    replaceSkippedSuffix();
    harness.disk.flipBit(harness.listPaths(FileNames.WAL_PREFIX).getLast(), 30);
    List<String> retainedPaths = harness.listPaths(UnreadableFiles.PREFIX);
    harness.restartAfterPowerLoss();

    clearBadSectors();
    harness.restartAfterPowerLoss();
    harness.restartAfterPowerLoss();

    assertThat(harness.openLog(0).getEndOffset()).isZero();
    assertThat(harness.openLog(0).hasLostTail()).isTrue();
    assertThat(harness.listPaths(UnreadableFiles.PREFIX)).isNotEmpty().isEqualTo(retainedPaths);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void olderSuffixWaitsForUnreadableLaterSuffix(boolean failsSkippedDataFile) {
    List<TestBatch> batches = replaceSkippedSuffix();
    if (failsSkippedDataFile) {
      markBadSectorInSecondFrame();
      harness.restartAfterPowerLoss();
      clearBadSectors();
      harness.disk.markBadSector(harness.listPaths(FileNames.SKIPPED_DATA_PREFIX).getLast(), 0);
    } else {
      clearBadSectors();
      markBadSectorInSecondFrame();
    }
    harness.restartAfterPowerLoss();
    assertThat(harness.openLog(0).getEndOffset()).isZero();

    clearBadSectors();

    assertIntactAfterRestart(batches);
    assertThat(harness.listPaths(FileNames.SKIPPED_DATA_PREFIX)).isEmpty();
  }

  @Test
  void restoresOlderSuffixWhoseFileWasUnreadableDuringLaterLoss() {
    List<TestBatch> batches = harness.appendSynced(1, 3, 100);
    List<TestBatch> laterBatches = replaceSkippedSuffix();
    String path = harness.listPaths(FileNames.SKIPPED_DATA_PREFIX).getFirst();
    markBadSectorInSecondFrame();
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      harness.disk.markBadSector(path, 0);
      harness.restartAfterPowerLoss();
      clearBadSectors();
    }

    assertIntactAfterRestart(laterBatches);
    harness.assertContents(1, batches);
    assertThat(harness.openLog(1).hasLostTail()).isTrue();
  }

  @Test
  void restoreKeepsLostTailOfLogThatWasResetToItsSkippedPosition() {
    replaceSkippedSuffix();
    ((WalPartitionLog) harness.openLog(0)).applyMutation(WalEntry.Type.UNREADABLE_RANGE, 0);
    harness.openLog(0).resetTo(0);
    harness.syncStore();

    clearBadSectors();
    harness.restartAfterPowerLoss();

    assertThat(harness.openLog(0).hasLostTail()).isTrue();
  }

  @Test
  void restoredRepairEntryKeepsMarkOfLaterDamage() {
    harness.appendCheckpointed(0, 1, 100);
    String walPath = harness.listPaths(FileNames.WAL_PREFIX).getLast();
    harness.appendSynced(0, 1, 40_000);
    ((WalPartitionLog) harness.openLog(0)).applyMutation(WalEntry.Type.UNREADABLE_RANGE, 0);
    harness.openLog(0).markReadable(OffsetRange.ALL);
    harness.syncStore();
    harness.disk.markBadSector(walPath, 20_000);
    harness.listPaths(FileNames.SEGMENT_PREFIX).forEach(harness::deleteFile);
    harness.restartAfterPowerLoss();
    assertThat(harness.openLog(0).getEndOffset()).isEqualTo(1);

    clearBadSectors();
    harness.restartAfterPowerLoss();

    assertThat(harness.openLog(0).getEndOffset()).isEqualTo(2);
    assertThat(harness.openLog(0).hasUnreadableRange()).isTrue();
    assertThat(harness.simulator.getEventCount("storage.unreadable_range_found")).isEqualTo(1);
  }

  @Test
  void startsWithoutSpaceForRestoreAndRepeatsIt() {
    List<TestBatch> batches = harness.appendSynced(0, 3, 100);
    markBadWalSector();
    harness.restartAfterPowerLoss();
    clearBadSectors();

    harness.disk.setFull(true);
    harness.restartAfterPowerLoss();
    assertThat(harness.openLog(0).hasLostTail()).isTrue();
    harness.disk.setFull(false);

    assertIntactAfterRestart(batches);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startsWithoutUsableSkippedData(boolean deletesRetainedFile) {
    harness.appendSynced(0, 3, 100);
    markBadWalSector();
    harness.restartAfterPowerLoss();
    clearBadSectors();
    if (deletesRetainedFile) {
      harness.listPaths(UnreadableFiles.PREFIX).forEach(harness::deleteFile);
    } else {
      harness.disk.flipBit(harness.listPaths(FileNames.SKIPPED_DATA_PREFIX).getFirst(), 9);
    }

    harness.restartAfterPowerLoss();

    assertThat(harness.openLog(0).hasLostTail()).isTrue();
  }

  /** Interrupts each disk operation in turn, from the read error to the end of the restore. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresSkippedDataDespitePowerLossAtAnyOperation(boolean skipsAtCheckpoint) {
    int operationCount = 0;
    while (new ReadOutageTest().restoreWithPowerLoss(skipsAtCheckpoint, operationCount)) {
      operationCount++;
    }
    assertThat(operationCount).isGreaterThan(40);
  }

  /** Returns whether the power loss happened. */
  private boolean restoreWithPowerLoss(boolean skipsAtCheckpoint, int operationCount) {
    harness.startStore();
    List<TestBatch> batches = harness.appendSynced(0, 3, 100);
    markBadWalSector();
    List<TestBatch> laterBatches = harness.appendSynced(1, 9, 100);
    harness.openLog(0).advanceHighWatermark(2);
    var hasLostPower = new AtomicBoolean();
    harness.disk.interruptOperation(
        operationCount,
        () -> {
          hasLostPower.set(true);
          harness.machine.losePower();
        });
    if (skipsAtCheckpoint) {
      harness.simulator.runFor(StoreHarness.CHECKPOINT_INTERVAL.multipliedBy(2));
    }
    restartUnlessInterrupted();
    clearBadSectors();
    restartUnlessInterrupted();
    harness.disk.cancelInterruption();

    clearBadSectors();
    harness.restartAfterPowerLoss();

    harness.assertContents(0, batches);
    harness.assertContents(1, laterBatches);
    assertThat(harness.openLog(1).getDamage()).isEqualTo(PartitionLog.Damage.NONE);
    return hasLostPower.get();
  }

  private void restartUnlessInterrupted() {
    try {
      harness.restartAfterPowerLoss();
    } catch (ProcessKilledError _) {
      // The next start continues from the interrupted one.
    }
  }

  private List<TestBatch> skipBatchAtCheckpoint(int highWatermark, int valueBytes) {
    List<TestBatch> batches = harness.appendSynced(0, 3, valueBytes);
    markBadWalSector();
    harness.openLog(0).advanceHighWatermark(highWatermark);
    harness.waitForCheckpoint();
    harness.waitForCheckpoint();
    assertThat(harness.openLog(0).hasUnreadableRange()).isTrue();
    return batches;
  }

  /** Skips a suffix of log 0, and returns the batches that then reuse its offsets. */
  private List<TestBatch> replaceSkippedSuffix() {
    harness.appendSynced(0, 3, 100);
    markBadWalSector();
    harness.restartAfterPowerLoss();
    harness.openLog(0);
    harness.store.acknowledgeLostSyncedData();
    harness.syncStore();
    harness.openLog(0).setCaughtUpEpoch(1);
    return harness.appendSynced(0, 5, 50);
  }

  /** Fails the frame that {@link #replaceSkippedSuffix} writes after the acknowledgement. */
  private void markBadSectorInSecondFrame() {
    harness.disk.markBadSector(
        harness.listPaths(FileNames.WAL_PREFIX).getLast(), WalSector.PAGE_BYTES);
  }

  private void clearBadSectors() {
    harness.listPaths("").forEach(harness.disk::clearBadSectors);
  }

  private static TestBatch createFirstBatch(int producerId) {
    return new TestBatch(producerId, 0, producerId, (short) 0, 0, List.of(1L), 1);
  }

  private String markBadWalSector() {
    String path = harness.listPaths(FileNames.WAL_PREFIX).getLast();
    harness.disk.markBadSector(path, 0);
    return path;
  }

  private void assertIsRetained(String path) {
    assertThat(harness.listPaths(UnreadableFiles.PREFIX))
        .containsExactly(path.replace("/", "/" + UnreadableFiles.PREFIX));
  }

  /** The first attempt fails in the WAL replay. The second skips that, and copies the batches. */
  private void endOutageAfterCheckpointAttempts() {
    long writtenCount = harness.simulator.getEventCount("storage.checkpoint_written");
    harness.simulator.waitUntil(
        "one checkpoint is written or two have failed",
        () ->
            harness.simulator.getEventCount("storage.checkpoint_written") > writtenCount
                || harness.simulator.getEventCount("storage.checkpoint_failed") == 2);
    assertThat(harness.disk.endReadOutage()).as("whether a read has failed").isTrue();
    harness.waitForCheckpoint();
    assertThat(harness.simulator.getEventCount("storage.checkpoint_written"))
        .isGreaterThan(writtenCount);
  }

  private void assertIntactAfterRestart(List<TestBatch> batches) {
    harness.restartAfterPowerLoss();
    harness.assertContents(0, batches);
    assertThat(harness.openLog(0).getDamage()).isEqualTo(PartitionLog.Damage.NONE);
  }
}
