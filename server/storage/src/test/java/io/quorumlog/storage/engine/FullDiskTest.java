package io.quorumlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.TestBatch;
import io.quorumlog.storage.file.FileNames;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Another writer takes the free space, or a background write fails. The harness allows no halt. */
class FullDiskTest {
  private static final int RESERVE_BYTES = 1 << 20;

  private final StoreHarness harness = new StoreHarness(1);
  private final List<TestBatch> retainedBatches = new ArrayList<>();

  @BeforeEach
  void startStore() {
    harness.setValue(StorageSettings.MIN_FREE_BYTES, RESERVE_BYTES);
    harness.startStore();
  }

  @Test
  void syncWaitsForSpace() {
    retainedBatches.addAll(harness.appendSynced(0, 1, 100));
    harness.disk.setFull(true);
    retainedBatches.add(TestBatch.createPlain(1, 0, 50_000));
    harness.openLog(0).appendBatches(retainedBatches.getLast().encode());
    harness.store.requestSync();

    harness.simulator.runFor(Duration.ofMinutes(1));
    assertThat(harness.store.getSyncedPosition()).isLessThan(harness.store.getAppendedPosition());
    assertThat(harness.store.isDiskFull()).isTrue();
    harness.disk.setFull(false);
    harness.syncStore();

    assertRecovery();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 40_000})
  void overwriteOnCopyOnWriteDiskWaitsForSpace(int previousBatchBytes) {
    harness.disk.enableCopyOnWrite();
    retainedBatches.addAll(harness.appendCheckpointed(0, 3, 40_000));
    retainedBatches.addAll(harness.appendSynced(0, 1, previousBatchBytes));
    harness.disk.setCapacityBytes(harness.sumFileBytes("") + 1);
    retainedBatches.add(TestBatch.createPlain(4, 0, 100));
    harness.openLog(0).appendBatches(retainedBatches.getLast().encode());
    harness.store.requestSync();

    harness.simulator.runFor(Duration.ofSeconds(40));
    assertThat(harness.simulator.getEventCount("storage.wal_awaits_disk_space")).isPositive();
    harness.disk.setFull(false);
    harness.syncStore();

    assertRecovery();
  }

  @Test
  void keepsLastMeasurementWhileFreeSpaceIsUnknown() {
    retainedBatches.addAll(harness.appendCheckpointed(0, 3, 100));
    harness.disk.setSpaceMeasurable(false);
    harness.simulator.runFor(Duration.ofSeconds(5));
    assertThat(harness.store.isDiskNearlyFull()).isFalse();
    retainedBatches.addAll(harness.appendSynced(0, 1, 100));

    harness.disk.setSpaceMeasurable(true);
    harness.disk.setFull(true);
    harness.simulator.runFor(Duration.ofSeconds(5));
    assertThat(harness.store.isDiskNearlyFull()).isTrue();
  }

  @Test
  void renameOfSpareWalFileWaitsForSpaceAndFreesThatFile() {
    retainedBatches.addAll(harness.appendCheckpointed(0, 3, 40_000));
    retainedBatches.addAll(harness.appendSynced(0, 1, 40_000));
    assertThat(harness.listPaths(FileNames.WAL_PREFIX)).hasSizeGreaterThan(1);
    harness.disk.setFull(true);
    retainedBatches.add(TestBatch.createPlain(4, 0, 100));
    harness.openLog(0).appendBatches(retainedBatches.getLast().encode());
    harness.store.requestSync();

    harness.simulator.runFor(Duration.ofSeconds(5));
    assertThat(harness.listPaths(FileNames.WAL_PREFIX))
        .filteredOn(path -> harness.disk.getSizeBytes(path) > 0)
        .hasSize(1);
    harness.disk.setFull(false);
    harness.syncStore();

    assertRecovery();
  }

  /** The sizes fail the segment, the tail file and each checkpoint copy in turn. */
  @ParameterizedTest
  @ValueSource(ints = {0, 4_096, 12_288, 16_384, 20_480, 20_600})
  void checkpointWaitsForSpaceAndLeavesNoFile(int freeBytes) {
    harness.setValue(StorageSettings.MIN_FREE_BYTES, 0);
    harness.restartAfterPowerLoss();
    retainedBatches.addAll(harness.appendSynced(0, 5, 3_000));
    harness.openLog(0).advanceHighWatermark(4);
    retainedBatches.addAll(harness.appendSynced(0, 1, 100));
    List<String> paths = harness.listPaths("");
    harness.disk.setCapacityBytes(harness.sumFileBytes("") + freeBytes);

    harness.simulator.runFor(Duration.ofSeconds(40));
    assertThat(harness.simulator.getEventCount("storage.checkpoint_failed")).isGreaterThan(5);
    assertThat(harness.listPaths("")).isEqualTo(paths);
    harness.disk.setFull(false);
    retainedBatches.addAll(harness.appendCheckpointed(0, 1, 100));

    assertThat(harness.listPaths(FileNames.SEGMENT_PREFIX)).isNotEmpty();
    assertRecovery();
  }

  @Test
  void keepsFeatureLevelThatWasRaisedWhileCheckpointsFailed() {
    harness.setValue(StorageSettings.MIN_FREE_BYTES, 0);
    harness.restartAfterPowerLoss();
    retainedBatches.addAll(harness.appendSynced(0, 5, 3_000));
    harness.disk.setCapacityBytes(harness.sumFileBytes("") + 4_096);
    harness.simulator.runFor(Duration.ofSeconds(20));
    assertThat(harness.simulator.getEventCount("storage.checkpoint_failed")).isPositive();

    harness.store.raiseFeatureLevel(FeatureLevels.LATEST);
    harness.disk.setFull(false);
    retainedBatches.addAll(harness.appendCheckpointed(0, 1, 100));
    harness.restartAfterPowerLoss();

    assertThat(harness.store.getFeatureLevel()).isEqualTo(FeatureLevels.LATEST);
  }

  @Test
  void deletionFreesSpaceFarBelowTheReserve() {
    appendToBothLogs();
    harness.disk.setCapacityBytes(harness.sumFileBytes("") + RESERVE_BYTES / 32);

    harness.store.deleteLog(StoreHarness.getPartitionId(1));
    harness.waitForCheckpoint();
    harness.waitForCheckpoint();

    assertThat(harness.simulator.getEventCount("storage.disk_nearly_full")).isPositive();
    assertRecovery();
  }

  @Test
  void deletionFreesSpaceAfterAnotherWriterHasTakenAll() {
    for (int index = 0; index < 20; index++) {
      harness.appendCheckpointed(1, 1, 100_000);
    }
    retainedBatches.addAll(harness.appendCheckpointed(0, 1, 100));
    harness.disk.setCapacityBytes(harness.sumFileBytes("") + RESERVE_BYTES / 32);
    retainedBatches.addAll(harness.appendCheckpointed(0, 1, 100));
    harness.disk.setCapacityBytes(harness.sumFileBytes(""));

    harness.store.deleteLog(StoreHarness.getPartitionId(1));
    harness.waitForCheckpoint();

    assertThat(harness.simulator.getEventCount("storage.checkpoint_failed")).isPositive();
    assertRecovery();
  }

  @ParameterizedTest
  @ValueSource(strings = {"WRITE", "SYNC"})
  void repeatsRewriteAfterIoError(SimulatedDisk.Operation operation) {
    appendToBothLogs();
    harness.store.deleteLog(StoreHarness.getPartitionId(1));
    long checkpointCount = harness.simulator.getEventCount("storage.checkpoint_written");
    harness.simulator.waitUntil(
        "the deletion is in a checkpoint",
        () -> harness.simulator.getEventCount("storage.checkpoint_written") > checkpointCount);
    // After a start, the cleaner is the first to write.
    harness.restartAfterPowerLoss();
    harness.disk.failNext(operation, 1);

    harness.waitForCheckpoint();
    harness.waitForCheckpoint();

    assertThat(harness.simulator.getEventCount("storage.cleaner_failed")).isOne();
    assertThat(harness.sumFileBytes(FileNames.SEGMENT_PREFIX)).isLessThan(RESERVE_BYTES / 4);
    assertRecovery();
  }

  @Test
  void haltsIfCheckpointsKeepFailingOnDiskWithSpace() {
    harness.simulator.allowHalts(_ -> true);
    harness.appendSynced(0, 1, 100);
    harness.disk.failNext(SimulatedDisk.Operation.SYNC, 100);

    harness.simulator.runFor(Duration.ofSeconds(30));

    assertThat(harness.machine.isRunning()).isFalse();
  }

  private void appendToBothLogs() {
    // Each round is too small to start a checkpoint early, so the logs share every segment.
    for (int index = 0; index < 50; index++) {
      retainedBatches.addAll(harness.appendSynced(0, 1, 100));
      harness.openLog(0).advanceHighWatermark(Long.MAX_VALUE);
      harness.appendCheckpointed(1, 1, 40_000);
    }
    // No WAL file is left for reuse, so only the cleaner can free space.
    harness.machine.losePower();
    List<String> walPaths = harness.listPaths(FileNames.WAL_PREFIX);
    walPaths.subList(0, walPaths.size() - 1).forEach(harness::deleteFile);
    harness.startStore();
    harness.appendCheckpointed(2, 1, 100);
  }

  private void assertRecovery() {
    harness.simulator.waitUntil("appends are accepted", () -> !harness.store.isDiskNearlyFull());
    harness.assertContents(0, retainedBatches);
    harness.restartAfterPowerLoss();
    assertThat(harness.store.hasLostSyncedData()).isFalse();
    harness.assertContents(0, retainedBatches);
  }
}
