package io.quorumlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFile;
import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.PartitionLog.Damage;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.TestBatch;
import io.quorumlog.storage.file.FileNames;
import io.quorumlog.storage.wal.WalSector;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Damage to synced data is reported per partition and never served, and the broker starts so that
 * peers can repair it.
 */
class DamageTest {
  private final StoreHarness harness = new StoreHarness(3);

  @BeforeEach
  void startStore() {
    harness.startStore();
  }

  @Test
  void tellsBitFlipInLastFrameFromTornTail() {
    List<TestBatch> batches = harness.appendSynced(0, 3, 100);
    harness.machine.losePower();
    String path = harness.listPaths(FileNames.WAL_PREFIX).getLast();
    harness.disk.flipBit(path, harness.disk.getWrittenBytes(path) - 1);

    harness.startStore();

    assertLostTail(batches.subList(0, 2));
  }

  @Test
  void detectsWalTruncatedAtFrameBoundary() {
    List<TestBatch> batches = harness.appendSynced(0, 3, 100);
    harness.machine.losePower();
    harness.disk.truncateFile(
        harness.listPaths(FileNames.WAL_PREFIX).getLast(), WalSector.PAGE_BYTES);

    harness.startStore();

    assertLostTail(batches.subList(0, 1));
  }

  @Test
  void detectsMissingLastWalFile() {
    List<TestBatch> batches = harness.appendSynced(0, 9, 100);
    harness.machine.losePower();
    harness.deleteFile(harness.listPaths(FileNames.WAL_PREFIX).getLast());

    harness.startStore();

    assertLostTail(batches.subList(0, 8));
  }

  @Test
  void detectsZeroedFrameBeforeLaterOne() throws IOException {
    List<TestBatch> batches = harness.appendSynced(0, 3, 100);
    harness.machine.losePower();
    Disk directory = harness.disk.openRoot().openDirectory(FileNames.DIRECTORY);
    try (DiskFile file =
        directory.openFile(
            FileNames.getFrameFileName(FileNames.listWalGenerations(directory).getLast()))) {
      file.write(WalSector.PAGE_BYTES, ByteBuffer.allocate(WalSector.PAGE_BYTES));
    }

    harness.startStore();

    assertLostTail(batches.subList(0, 1));
  }

  @Test
  void rollsBackCaughtUpEpochWithLostBatchesAndKeepsMarkUntilCaughtUp() {
    harness.openLog(0).setCaughtUpEpoch(1);
    List<TestBatch> batches = harness.appendSynced(0, 2, 100);
    harness.openLog(0).setCaughtUpEpoch(2);
    harness.appendSynced(1, 1, 100);
    harness.machine.losePower();
    harness.disk.flipBit(
        harness.listPaths(FileNames.WAL_PREFIX).getLast(), WalSector.PAGE_BYTES + 50);
    harness.startStore();

    harness.restartAfterPowerLoss();
    assertLostTail(batches.subList(0, 1));
    assertThat(harness.openLog(0).getCaughtUpEpoch()).isEqualTo(1);
    assertThat(harness.openLog(1).getDamage())
        .as("a log that only the lost entries created")
        .isEqualTo(Damage.LOST_TAIL);

    harness.store.acknowledgeLostSyncedData();
    assertThat(harness.openLog(2).getDamage()).isEqualTo(Damage.NONE);
    harness.openLog(0).setCaughtUpEpoch(3);
    harness.openLog(1).setCaughtUpEpoch(3);
    harness.syncStore();
    harness.restartAfterPowerLoss();
    assertThat(harness.store.hasLostSyncedData()).isFalse();
  }

  @Test
  void confinesBitFlipInLargeWalFrameOfRunningBrokerToItsPartition() {
    harness.appendSynced(0, 1, 3000);
    harness.disk.flipBit(harness.listPaths(FileNames.WAL_PREFIX).getLast(), 1000);
    harness.openLog(0).advanceHighWatermark(1);

    List<TestBatch> intact = harness.appendCheckpointed(1, 2, 100);
    harness.restartAfterPowerLoss();

    assertThat(harness.damageReports).containsExactly(StoreHarness.getPartitionId(0));
    assertThat(harness.openLog(0).getDamage()).isEqualTo(Damage.UNREADABLE_RANGE);
    assertThat(harness.readAll(harness.openLog(0))).isNull();
    assertThat(harness.openLog(1).getDamage()).isEqualTo(Damage.NONE);
    harness.assertContents(1, intact);
  }

  @Test
  void readsSegmentWhoseIndexHasSeveralPages() {
    harness.setValue(StorageSettings.CHECKPOINT_BYTES, 1 << 24);
    harness.setValue(StorageSettings.WAL_FILE_BYTES, 1 << 20);
    harness.restartAfterPowerLoss();
    List<TestBatch> first = harness.appendSynced(0, 300, 600);
    harness.openLog(0).advanceHighWatermark(300);
    List<TestBatch> second = harness.appendCheckpointed(1, 300, 600);

    assertThat(harness.listPaths(FileNames.SEGMENT_PREFIX)).hasSize(1);
    harness.assertContents(1, second);
    harness.assertContents(0, first);
  }

  @Test
  void confinesBitFlipInSegmentToItsPartition() {
    List<TestBatch> intact = harness.appendSynced(1, 2, 100);
    harness.openLog(1).advanceHighWatermark(2);
    harness.appendCheckpointed(0, 2, 100);
    harness.restartAfterPowerLoss();
    harness.disk.flipBit(
        harness.listPaths(FileNames.SEGMENT_PREFIX).getFirst(), BatchHeader.LEADER_EPOCH);

    assertThat(harness.readAll(harness.openLog(0))).isNull();
    harness.assertContents(1, intact);
    harness.syncStore();
    assertThat(harness.damageReports).containsExactly(StoreHarness.getPartitionId(0));

    harness.restartAfterPowerLoss();
    assertThat(harness.openLog(0).getDamage()).isEqualTo(Damage.UNREADABLE_RANGE);
    assertThat(harness.openLog(1).getDamage()).isEqualTo(Damage.NONE);
    harness.openLog(0).resetTo(0);
    assertThat(harness.openLog(0).getDamage()).isEqualTo(Damage.LOST_TAIL);
  }

  @Test
  void treatsOnlyPersistentReadErrorAsDamage() {
    // Smaller batches would be read from the cache.
    List<TestBatch> batches = harness.appendCheckpointed(0, 2, 20_000);
    harness.restartAfterPowerLoss();

    // This opens the segment, so that the errors hit reads.
    harness.assertContents(0, batches);

    harness.disk.failNext(SimulatedDisk.Operation.READ, 2);
    harness.assertContents(0, batches);
    assertThat(harness.openLog(0).getDamage()).isEqualTo(Damage.NONE);

    harness.disk.failNext(SimulatedDisk.Operation.READ, 100);
    assertThat(harness.readAll(harness.openLog(0))).isNull();
    assertThat(harness.openLog(0).getDamage()).isEqualTo(Damage.UNREADABLE_RANGE);
  }

  @Test
  void findsDamageThatNoClientReads() {
    harness.appendCheckpointed(1, 2, 100);
    harness.appendCheckpointed(0, 3, 600_000);
    harness.restartAfterPowerLoss();
    harness.disk.flipBit(harness.listPaths(FileNames.SEGMENT_PREFIX).getLast(), 1_500_000);

    harness.simulator.runFor(harness.settings.get(StorageSettings.SCRUB_INTERVAL).plusMinutes(10));

    assertThat(harness.damageReports).containsExactly(StoreHarness.getPartitionId(0));
  }

  @Test
  void marksOnlyPartitionsOfMissingSegmentAtStartup() {
    harness.appendCheckpointed(0, 2, 100);
    List<TestBatch> intact = harness.appendCheckpointed(1, 2, 100);
    harness.machine.losePower();
    harness.deleteFile(harness.listPaths(FileNames.SEGMENT_PREFIX).getFirst());

    harness.startStore();

    assertThat(harness.store.hasLostSyncedData()).isTrue();
    assertThat(harness.openLog(0).getDamage()).isEqualTo(Damage.UNREADABLE_RANGE);
    assertThat(harness.openLog(1).getDamage()).isEqualTo(Damage.NONE);
    harness.assertContents(1, intact);
  }

  @Test
  void neverSkipsBatchThatWasDamagedBeforeItReachedSegment() {
    harness.appendSynced(0, 2, 100);
    harness.waitForCheckpoint();
    harness.disk.flipBit(harness.listPaths(FileNames.TAIL_PREFIX).getFirst(), 100);

    harness.appendCheckpointed(0, 1, 100);
    assertThat(harness.damageReports).containsExactly(StoreHarness.getPartitionId(0));

    harness.restartAfterPowerLoss();
    assertThat(harness.readSlice(harness.openLog(0), 0, 3, 1_000)).isNull();
  }

  @Test
  void repairsOneDamagedCheckpointCopyFromTheOther() {
    List<TestBatch> batches = harness.appendCheckpointed(0, 2, 100);
    for (String name : Checkpoint.FILE_NAMES) {
      harness.disk.flipBit(harness.listPaths(name).getFirst(), 10);
      harness.restartAfterPowerLoss();

      assertThat(harness.store.hasLostSyncedData()).isFalse();
      harness.assertContents(0, batches);
    }
  }

  @Test
  void startsEmptyAndReportsLossWithoutAnyCheckpoint() {
    harness.appendSynced(0, 2, 100);
    harness.machine.losePower();
    harness.listPaths("checkpoint").forEach(harness::deleteFile);

    harness.startStore();

    assertLostTail(List.of());
  }

  @Test
  void confinesBitFlipInSmallWalFrameOfRunningBrokerToItsPartition() {
    harness.appendSynced(0, 3, 100);
    harness.disk.flipBit(
        harness.listPaths(FileNames.WAL_PREFIX).getLast(), WalSector.PAGE_BYTES + 50);
    harness.openLog(0).advanceHighWatermark(3);

    List<TestBatch> intact = harness.appendCheckpointed(1, 2, 100);
    harness.waitForCheckpoint();
    harness.restartAfterPowerLoss();

    assertThat(harness.damageReports).containsExactly(StoreHarness.getPartitionId(0));
    PartitionLog damaged = harness.openLog(0);
    assertThat(damaged.hasUnreadableRange()).isTrue();
    assertThat(damaged.hasLostTail()).isFalse();
    assertThat(harness.readSlice(damaged, 0, 3, 1_000).getEndOffset()).isEqualTo(1);
    assertThat(harness.readSlice(damaged, 1, 3, 1_000)).isNull();
    assertThat(harness.readSlice(damaged, 2, 3, 1_000).getEndOffset()).isEqualTo(3);
    assertThat(harness.openLog(1).getDamage()).isEqualTo(Damage.NONE);
    harness.assertContents(1, intact);
  }

  @Test
  void keepsLostTailAndUnreadableRangeApart() {
    harness.appendCheckpointed(0, 2, 100);
    harness.appendSynced(0, 1, 100);
    harness.machine.losePower();
    harness.deleteFile(harness.listPaths(FileNames.SEGMENT_PREFIX).getFirst());
    String walPath = harness.listPaths(FileNames.WAL_PREFIX).getLast();
    harness.disk.flipBit(walPath, harness.disk.getWrittenBytes(walPath) - 1);
    harness.startStore();
    harness.restartAfterPowerLoss();
    PartitionLog log = harness.openLog(0);
    assertThat(log.hasLostTail()).isTrue();
    assertThat(log.hasUnreadableRange()).isTrue();

    log.setCaughtUpEpoch(log.getCaughtUpEpoch());

    assertThat(log.hasLostTail()).isFalse();
    assertThat(log.hasUnreadableRange()).isTrue();
  }

  /** A pass takes 30 s after a pause of 2 minutes, and no process runs for more than 80 s. */
  @Test
  void scrubberContinuesAfterRestarts() {
    harness.setValue(StorageSettings.SCRUB_INTERVAL, 120_000);
    harness.setValue(StorageSettings.SCRUB_BYTES_PER_SECOND, 120_000);
    harness.appendCheckpointed(0, 7, 600_000);
    harness.restartAfterPowerLoss();
    String path = harness.listPaths(FileNames.SEGMENT_PREFIX).getLast();
    harness.disk.flipBit(path, harness.disk.getSizeBytes(path) - 10_000);

    for (int index = 0; index < 6; index++) {
      harness.simulator.runFor(Duration.ofSeconds(80));
      harness.closeStore();
      harness.startStore();
    }

    assertThat(harness.damageReports).containsExactly(StoreHarness.getPartitionId(0));
  }

  private void assertLostTail(List<TestBatch> expectedPrefix) {
    assertThat(harness.store.hasLostSyncedData()).isTrue();
    assertThat(harness.openLog(0).getDamage()).isEqualTo(Damage.LOST_TAIL);
    harness.assertContents(0, expectedPrefix);
  }
}
