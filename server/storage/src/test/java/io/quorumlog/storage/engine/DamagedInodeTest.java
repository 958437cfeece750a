package io.quorumlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.common.StartupException;
import io.quorumlog.runtime.Disk;
import io.quorumlog.storage.OffsetRange;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.PartitionLog.SequenceCheck;
import io.quorumlog.storage.TestBatch;
import io.quorumlog.storage.file.FileNames;
import io.quorumlog.storage.wal.WalSector;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A file that cannot be opened is damaged only if its inode fails while the device works. */
class DamagedInodeTest {
  private static final String IO_ERROR = "Input/output error";

  private final StoreHarness harness = new StoreHarness(1);
  private List<TestBatch> batches;
  private String segmentPath;

  @BeforeEach
  void writeSharedSegment() {
    harness.startStore();
    batches = harness.appendSynced(0, 3, 700);
    harness.openLog(0).advanceHighWatermark(3);
    harness.appendCheckpointed(1, 5, 2_000);
    segmentPath = harness.listPaths(FileNames.SEGMENT_PREFIX).getFirst();
    harness.restartAfterPowerLoss();
  }

  @ParameterizedTest
  @ValueSource(strings = {IO_ERROR, "Bad message", "Structure needs cleaning"})
  void readMarksLogAndBacksOffOnce(String reason) {
    harness.disk.setLookupError(segmentPath, reason);

    assertThat(measureFailedRead()).isBetween(Duration.ofSeconds(3), Duration.ofSeconds(4));
    harness.syncStore();

    assertThat(harness.damageReports).containsExactly(StoreHarness.getPartitionId(0));
    // A simulated worker delays a task by most of the duration of the previous one.
    measureFailedRead();
    assertThat(measureFailedRead()).isLessThan(Duration.ofMillis(100));
  }

  @Test
  void startsBeforeAndAfterRepairOfUndeletableSegment() {
    harness.appendCheckpointed(1, 1, 100);
    String laterPath = harness.listPaths(FileNames.SEGMENT_PREFIX).getLast();
    harness.disk.setLookupError(segmentPath, IO_ERROR);

    harness.restartAfterPowerLoss();

    PartitionLog log = harness.openLog(0);
    assertThat(log.hasUnreadableRange()).isTrue();
    harness.<Long>waitForResult(
        callback -> log.patchRange(0, TestBatch.encodeAll(batches), 0, 0, callback::accept));
    log.markReadable(OffsetRange.ALL);
    deleteOtherLog();
    assertThat(harness.disk.listPaths()).contains(segmentPath).doesNotContain(laterPath);
    harness.restartAfterPowerLoss();
    assertIntact();
    harness.disk.setLookupError(segmentPath, null);
    harness.restartAfterPowerLoss();
    assertThat(harness.disk.listPaths()).doesNotContain(segmentPath);
  }

  @Test
  void cleanerKeepsSegmentUntilItsInodeRecovers() {
    harness.disk.setLookupError(segmentPath, IO_ERROR);

    deleteOtherLog();

    assertThat(harness.simulator.getEventCount("storage.cleaner_failed")).isZero();
    harness.restartAfterPowerLoss();
    harness.waitForCheckpoint();
    harness.waitForCheckpoint();
    harness.disk.setLookupError(segmentPath, null);
    harness.assertContents(0, batches);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "-1, false", "1, true"})
  void reusesNoNumberOfUndeletableFileThatNoCheckpointLists(int numberSign, boolean hasWalDamage)
      throws IOException {
    harness.appendSynced(1, 1, 100);
    harness.openLog(1).advanceHighWatermark(6);
    harness.appendSynced(1, 1, 100);
    harness.appendSynced(1, 1, 100);
    if (hasWalDamage) {
      harness.disk.markBadSector(
          harness.listPaths(FileNames.WAL_PREFIX).getLast(), 2 * WalSector.PAGE_BYTES);
    }
    Disk directory = harness.disk.openRoot().openDirectory(FileNames.DIRECTORY);
    int checkpointNumber = Objects.requireNonNull(Checkpoint.loadAndRepair(directory)).number();
    for (int number = checkpointNumber + 1; number <= checkpointNumber + 3; number++) {
      String name = FileNames.getSegmentFileName(numberSign * number);
      directory.openFile(name).close();
      directory.syncDirectory();
      harness.disk.setLookupError(FileNames.DIRECTORY + "/" + name, IO_ERROR);
    }

    harness.restartAfterPowerLoss();
    spillProducers();

    assertThat(harness.simulator.getEventCount("storage.checkpoint_failed")).isZero();
    assertThat(harness.listPaths(FileNames.PRODUCERS_PREFIX))
        .hasSizeGreaterThan(numberSign < 0 ? 3 : 0);
    harness.restartAfterPowerLoss();
    assertThat(harness.openLog(0).hasLostTail()).isEqualTo(hasWalDamage);
    harness.assertContents(0, batches);
  }

  @Test
  void cleanerContinuesBesideSegmentWithPersistentError() {
    long segmentBytes = harness.disk.getSizeBytes(segmentPath);
    harness.disk.setLookupError(segmentPath, "Permission denied");
    deleteOtherLog();
    List<TestBatch> laterBatches = harness.appendSynced(2, 1, 100);
    harness.openLog(2).advanceHighWatermark(1);
    harness.appendCheckpointed(3, 1, 40_000);

    harness.store.deleteLog(StoreHarness.getPartitionId(3));
    harness.simulator.runFor(StoreHarness.CHECKPOINT_INTERVAL.multipliedBy(6));

    assertThat(harness.sumFileBytes(FileNames.SEGMENT_PREFIX)).isLessThan(segmentBytes + 10_000);
    assertThat(harness.simulator.getEventCount("storage.cleaner_failed")).isOne();
    harness.disk.setLookupError(segmentPath, null);
    harness.simulator.runFor(StoreHarness.CHECKPOINT_INTERVAL.multipliedBy(4));
    assertThat(harness.disk.listPaths()).doesNotContain(segmentPath);
    assertIntact();
    harness.assertContents(2, laterBatches);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void readsOtherCopyOfProducerFile(int copyIndex) {
    spillProducers();
    harness.disk.setLookupError(
        harness.listPaths(FileNames.PRODUCERS_PREFIX).get(copyIndex), IO_ERROR);

    harness.restartAfterPowerLoss();

    assertThat(harness.checkSequence(harness.openLog(2), createFirstBatch(0)))
        .isInstanceOf(SequenceCheck.Duplicate.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Too many open files",
        "Too many open files in system",
        "Cannot allocate memory",
        "Permission denied",
        "Read-only file system",
        "Stale file handle"
      })
  void temporaryErrorIsNoDamage(String reason) {
    harness.disk.setLookupError(segmentPath, reason);

    assertFaultLeavesNoDamage();
  }

  @Test
  void deviceOutageIsNoDamage() throws IOException {
    harness.disk.startReadOutageAt(segmentPath);
    try (var file =
        harness
            .disk
            .openRoot()
            .openDirectory(FileNames.DIRECTORY)
            .openFile(segmentPath.substring(segmentPath.indexOf('/') + 1))) {
      assertThatThrownBy(() -> file.read(0, ByteBuffer.allocate(1)))
          .isInstanceOf(IOException.class);
    }
    harness.disk.setLookupError(segmentPath, IO_ERROR);

    assertFaultLeavesNoDamage();
  }

  @ParameterizedTest
  @ValueSource(strings = {"checkpoint-a", "checkpoint-b"})
  void startsWithDamagedInodeOfCheckpointCopy(String name) {
    String path = harness.listPaths(name).getFirst();
    harness.disk.setLookupError(path, IO_ERROR);

    harness.restartAfterPowerLoss();

    assertIntact();
    List<TestBatch> laterBatches = harness.appendCheckpointed(2, 3, 700);
    harness.restartAfterPowerLoss();
    harness.assertContents(2, laterBatches);
    harness.disk.setLookupError(path, null);
    harness.restartAfterPowerLoss();
    assertIntact();
    harness.assertContents(2, laterBatches);
    assertThat(harness.simulator.getEventCount("storage.checkpoint_failed")).isZero();
  }

  @Test
  void refusesStartWithDamagedInodesOfBothCheckpointCopies() {
    List<String> paths = harness.listPaths("checkpoint-");
    paths.forEach(path -> harness.disk.setLookupError(path, IO_ERROR));

    assertThatThrownBy(harness::restartAfterPowerLoss).isInstanceOf(StartupException.class);

    paths.forEach(path -> harness.disk.setLookupError(path, null));
    harness.restartAfterPowerLoss();
    assertIntact();
  }

  @Test
  void refusesStartFromOutdatedCheckpointCopyWhileTheOtherIsUnreadable() {
    String firstPath = harness.listPaths("checkpoint-a").getFirst();
    String secondPath = harness.listPaths("checkpoint-b").getFirst();
    harness.disk.setLookupError(firstPath, IO_ERROR);
    harness.restartAfterPowerLoss();
    List<TestBatch> laterBatches = harness.appendCheckpointed(2, 3, 700);
    harness.disk.setLookupError(firstPath, null);
    harness.disk.setLookupError(secondPath, IO_ERROR);

    assertThatThrownBy(harness::restartAfterPowerLoss).isInstanceOf(StartupException.class);

    harness.disk.setLookupError(secondPath, null);
    harness.restartAfterPowerLoss();
    harness.assertContents(2, laterBatches);
  }

  /** The first start cannot see the newer copy, and deletes the segment that only it lists. */
  @Test
  void ignoresRecoveredCopyOfInterruptedCheckpoint() throws IOException {
    List<TestBatch> laterBatches = harness.appendSynced(2, 3, 700);
    harness.openLog(2).advanceHighWatermark(3);
    String path = harness.listPaths("checkpoint-a").getFirst();
    byte[] oldContents = harness.disk.readDurableBytes(path);
    harness.simulator.waitUntil(
        "the first copy is replaced",
        () -> !Arrays.equals(harness.disk.readDurableBytes(path), oldContents));
    harness.disk.setLookupError(path, IO_ERROR);
    harness.restartAfterPowerLoss();

    harness.disk.setLookupError(path, null);
    harness.restartAfterPowerLoss();

    assertThat(harness.openLog(2).getDamage()).isEqualTo(PartitionLog.Damage.NONE);
    harness.assertContents(2, laterBatches);
  }

  @Test
  void startsWithDamagedInodeOfWalFile() {
    List<TestBatch> expected = new ArrayList<>(batches);
    expected.addAll(harness.appendSynced(0, 1, 100));
    String path = harness.listPaths(FileNames.WAL_PREFIX).getLast();
    harness.disk.setLookupError(path, IO_ERROR);

    harness.restartAfterPowerLoss();

    assertThat(harness.openLog(0).hasLostTail()).isTrue();
    harness.assertContents(0, batches);
    harness.restartAfterPowerLoss();
    harness.disk.setLookupError(path, null);
    for (int count = 0; count < 5; count++) {
      harness.appendCheckpointed(2, 20, 5_000);
    }
    harness.restartAfterPowerLoss();
    harness.assertContents(0, expected);
  }

  @Test
  void skipsSpareWalFileWithDamagedInode() {
    harness.appendCheckpointed(2, 1, 100);
    List<String> paths = harness.listPaths(FileNames.WAL_PREFIX);
    assertThat(paths).hasSizeGreaterThan(1);
    harness.disk.setLookupError(paths.getFirst(), IO_ERROR);

    harness.restartAfterPowerLoss();
    harness.appendCheckpointed(2, 1, 100);

    assertIntact();
  }

  @Test
  void restoresBatchesOfTailFileOnceItsInodeRecovers() {
    List<TestBatch> uncommitted = harness.appendSynced(2, 3, 100);
    harness.waitForCheckpoint();
    String path = harness.listPaths(FileNames.TAIL_PREFIX).getLast();
    harness.disk.setLookupError(path, IO_ERROR);

    harness.restartAfterPowerLoss();

    assertThat(harness.openLog(2).hasUnreadableRange()).isTrue();
    assertIntact();
    harness.disk.setLookupError(path, null);
    harness.restartAfterPowerLoss();
    harness.assertContents(2, uncommitted);
  }

  private void assertFaultLeavesNoDamage() {
    assertThat(harness.readAll(harness.openLog(0))).isNull();
    // The cleaner measures all segments one interval after the start.
    harness.simulator.runFor(StoreHarness.CHECKPOINT_INTERVAL.multipliedBy(2));
    assertThat(harness.simulator.getEventCount("storage.cleaner_failed")).isPositive();
    assertThat(harness.damageReports).isEmpty();
    assertThatThrownBy(harness::restartAfterPowerLoss).isInstanceOf(StartupException.class);

    harness.disk.setLookupError(segmentPath, null);
    harness.disk.endReadOutage();
    harness.restartAfterPowerLoss();

    assertIntact();
  }

  private void spillProducers() {
    int producerCount = 2_000;
    for (int producerId = 0; producerId < producerCount; producerId++) {
      harness.openLog(2).appendBatches(createFirstBatch(producerId).encode());
    }
    harness.openLog(2).advanceHighWatermark(producerCount);
    harness.waitForCheckpoint();
  }

  private void assertIntact() {
    assertThat(harness.openLog(0).getDamage()).isEqualTo(PartitionLog.Damage.NONE);
    harness.assertContents(0, batches);
  }

  private void deleteOtherLog() {
    harness.store.deleteLog(StoreHarness.getPartitionId(1));
    harness.waitForCheckpoint();
    harness.waitForCheckpoint();
  }

  private Duration measureFailedRead() {
    long startNanos = harness.simulator.getNanos();
    assertThat(harness.readAll(harness.openLog(0))).isNull();
    return Duration.ofNanos(harness.simulator.getNanos() - startNanos);
  }

  private static TestBatch createFirstBatch(int producerId) {
    return new TestBatch(producerId, 0, producerId, (short) 0, 0, List.of(1L), 1);
  }
}
