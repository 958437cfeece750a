package io.quorumlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.common.StartupException;
import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulated.UnsyncedSurvival;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.PartitionLog.Damage;
import io.quorumlog.storage.TestBatch;
import io.quorumlog.storage.file.FileNames;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DurabilityTest {
  private final StoreHarness harness = new StoreHarness(1);

  /** No follower accepts a gap above its leader's high watermark. */
  @Test
  void recoversHighWatermarkAboveCompactedGaps() {
    harness.startStore();
    List<TestBatch> batches =
        List.of(TestBatch.createPlain(80, 0, 10), TestBatch.createPlain(95, 0, 10));
    harness.openLog(0).appendBatches(TestBatch.encodeAll(batches));
    harness.syncStore();

    harness.restartAfterPowerLoss();

    assertThat(harness.openLog(0).getHighWatermark()).isEqualTo(95);
  }

  @Test
  void opensAbsentLogWithoutIo() {
    harness.startStore();
    List<String> paths = harness.disk.listPaths();
    long syncCount = harness.disk.getSyncCount();

    IntStream.range(0, 1_000).forEach(harness::openLog);
    harness.waitForCheckpoint();

    assertThat(harness.store.listPartitions()).isEmpty();
    assertThat(harness.store.getAppendedPosition()).isZero();
    assertThat(harness.disk.listPaths()).isEqualTo(paths);
    assertThat(harness.disk.getSyncCount()).isEqualTo(syncCount);
  }

  @Test
  void commitsManyPartitionsWithOneSync() {
    harness.startStore();
    harness.appendSynced(0, 1, 10);
    long syncCount = harness.disk.getSyncCount();

    for (int partitionIndex = 1; partitionIndex <= 50; partitionIndex++) {
      harness.openLog(partitionIndex).appendBatches(TestBatch.createPlain(0, 0, 10).encode());
    }
    harness.syncStore();

    assertThat(harness.disk.getSyncCount()).isEqualTo(syncCount + 1);
  }

  /**
   * Every synced batch survives a power loss that drops all unsynced data and directory entries,
   * also the first batch of a new file.
   */
  @Test
  void keepsSyncedBatchesInNewFilesAfterPowerLoss() {
    harness.startStore();
    List<TestBatch> batches = new ArrayList<>();
    for (int count = 1; count <= 10; count++) {
      batches.addAll(harness.appendSynced(0, count, 100));
      long syncedPosition = harness.store.getSyncedPosition();
      harness.openLog(0).appendBatches(TestBatch.createPlain(batches.size(), 0, 100).encode());

      harness.machine.losePower(UnsyncedSurvival.NONE);
      harness.startStore();

      assertThat(harness.store.getSyncedPosition()).isEqualTo(syncedPosition);
      harness.assertContents(0, batches);
    }
  }

  /**
   * A checkpoint never becomes durable before the directory entries of the files that it refers to.
   */
  @Test
  void survivesPowerLossAtEveryOperationOfCheckpoint() {
    for (int seed = 0; seed < 30; seed++) {
      for (int operationCount = 0; ; operationCount++) {
        StoreHarness interrupted = new StoreHarness(seed);
        interrupted.startStore();
        List<TestBatch> batches = interrupted.appendSynced(0, 3, 100);
        interrupted.openLog(0).advanceHighWatermark(2);
        interrupted.disk.interruptOperation(
            operationCount, () -> interrupted.machine.losePower(UnsyncedSurvival.RANDOM));
        interrupted.waitForCheckpoint();
        if (interrupted.machine.isRunning()) {
          assertThat(interrupted.listPaths(FileNames.SEGMENT_PREFIX)).hasSize(1);
          break;
        }
        interrupted.startStore();
        assertThat(interrupted.store.hasLostSyncedData())
            .as("seed=%d, operationCount=%d", seed, operationCount)
            .isFalse();
        interrupted.assertContents(0, batches);
      }
    }
  }

  /**
   * Recovery deletes the previous checkpoint's files, so it must first make durable the rename of a
   * checkpoint copy that a crashed process left unsynced.
   */
  @Test
  void keepsBothCheckpointCopiesUsableAfterCrashThenPowerLoss() {
    for (int seed = 0; seed < 20; seed++) {
      for (int operationCount = 0; ; operationCount++) {
        StoreHarness crashed = new StoreHarness(seed);
        crashed.startStore();
        List<TestBatch> batches = crashed.appendSynced(0, 3, 100);
        crashed.waitForCheckpoint();
        crashed.openLog(0).advanceHighWatermark(3);
        crashed.disk.interruptOperation(operationCount, crashed.machine::crash);
        crashed.waitForCheckpoint();
        if (crashed.machine.isRunning()) {
          break;
        }
        crashed.startStore();
        crashed.machine.losePower(UnsyncedSurvival.RANDOM);
        crashed.disk.flipBit(crashed.listPaths("checkpoint-a").getFirst(), 10);
        crashed.startStore();
        assertThat(crashed.store.hasLostSyncedData())
            .as("seed=%d, operationCount=%d", seed, operationCount)
            .isFalse();
        crashed.assertContents(0, batches);
      }
    }
  }

  /** A false damage mark on all replicas of a partition would leave it without a leader. */
  @Test
  void neverReportsTornWriteInRecycledFileAsDamage() {
    for (int seed = 0; seed < 10; seed++) {
      StoreHarness torn = new StoreHarness(seed);
      torn.startStore();
      torn.appendCheckpointed(1, 40, 3_000);
      for (int operationCount = 0; operationCount < 16; operationCount++) {
        List<TestBatch> batches =
            torn.appendCheckpointed(2 + operationCount, 1 + (seed + operationCount) % 5, 5_000);
        torn.disk.interruptOperation(
            operationCount, () -> torn.machine.losePower(UnsyncedSurvival.RANDOM));
        while (torn.machine.isRunning()) {
          PartitionLog log = torn.openLog(0);
          log.appendBatches(TestBatch.createPlain(log.getEndOffset(), 0, 6_000).encode());
          torn.store.requestSync();
          torn.simulator.runFor(Duration.ofMillis(100));
        }
        torn.startStore();
        assertThat(torn.store.hasLostSyncedData())
            .as("seed=%d, operationCount=%d", seed, operationCount)
            .isFalse();
        torn.assertContents(2 + operationCount, batches);
      }
    }
  }

  @Test
  void ignoresSurvivingSectorsOfTornWriteAfterLaterAppends() {
    int tornCount = 0;
    for (int seed = 0; seed < 20; seed++) {
      StoreHarness torn = new StoreHarness(seed);
      torn.startStore();
      List<TestBatch> batches = torn.appendSynced(0, 1, 100);
      torn.openLog(0).appendBatches(TestBatch.createPlain(1, 0, 1_000).encode());
      torn.disk.interruptOperation(1, () -> torn.machine.losePower(UnsyncedSurvival.RANDOM));
      torn.store.requestSync();
      torn.simulator.waitUntil("the power is lost", () -> !torn.machine.isRunning());
      torn.startStore();
      if (torn.openLog(0).getEndOffset() == 1) {
        tornCount++;
        batches.addAll(torn.appendSynced(0, 1, 100));
        torn.restartAfterPowerLoss();
        torn.assertContents(0, batches);
        assertThat(torn.store.hasLostSyncedData()).isFalse();
      }
    }
    assertThat(tornCount).isPositive();
  }

  /**
   * The first failed sync stops the node before the position advances, so nothing after it is
   * acknowledged.
   */
  @Test
  void haltsOnFirstSyncError() {
    harness.simulator.allowHalts(_ -> true);
    harness.startStore();
    harness.appendSynced(0, 1, 100);
    long syncedPosition = harness.store.getSyncedPosition();

    harness.disk.failNext(SimulatedDisk.Operation.SYNC, 1);
    harness.openLog(0).appendBatches(TestBatch.createPlain(1, 0, 100).encode());
    harness.store.requestSync();
    harness.simulator.waitUntil("the node halts", () -> !harness.machine.isRunning());

    assertThat(harness.store.getSyncedPosition()).isEqualTo(syncedPosition);
    assertThat(harness.simulator.getHalts().getFirst().cause()).isInstanceOf(IOException.class);
  }

  /** A start-up that fails on a full disk changes nothing, so the next one recovers everything. */
  @Test
  void recoversFullyAfterFailedStartOnFullDisk() {
    harness.startStore();
    List<TestBatch> batches = harness.appendSynced(0, 5, 100);
    harness.machine.losePower();
    harness.deleteFile(harness.listPaths("checkpoint-a").getFirst());

    harness.disk.setFull(true);
    assertThatThrownBy(harness::startStore)
        .isInstanceOf(StartupException.class)
        .hasMessageContaining("No space left");
    harness.disk.setFull(false);
    harness.startStore();

    harness.assertContents(0, batches);
    assertThat(harness.openLog(0).getDamage()).isEqualTo(Damage.NONE);
  }

  /** An append whose second batch is invalid leaves no trace of its first. */
  @Test
  void rejectsInvalidAppendAsWhole() {
    harness.startStore();
    PartitionLog log = harness.openLog(0);
    ByteBuf batches =
        TestBatch.encodeAll(
            List.of(TestBatch.createPlain(0, 3, 10), TestBatch.createPlain(1, 2, 10)));

    assertThatThrownBy(() -> log.appendBatches(batches))
        .isInstanceOf(InvariantViolationException.class)
        .hasMessageContaining("leaderEpoch=2");

    assertThat(log.getEndOffset()).isZero();
    assertThat(harness.store.getAppendedPosition()).isZero();
  }

  @Test
  void refusesTruncationBelowHighWatermark() {
    harness.startStore();
    harness.appendSynced(0, 3, 10);
    harness.openLog(0).advanceHighWatermark(2);

    assertThatThrownBy(() -> harness.openLog(0).truncateTo(1))
        .isInstanceOf(InvariantViolationException.class)
        .hasMessageContaining("endOffset=1");
  }

  @Test
  void recordsHighWatermarkWithNextBatchOrOnClose() {
    harness.startStore();
    harness.appendSynced(0, 2, 10);
    long position = harness.store.getAppendedPosition();
    harness.openLog(0).advanceHighWatermark(2);
    assertThat(harness.store.getAppendedPosition()).isEqualTo(position);
    harness.appendSynced(0, 1, 10);

    harness.restartAfterPowerLoss();
    assertThat(harness.openLog(0).getHighWatermark()).isEqualTo(2);

    harness.openLog(0).advanceHighWatermark(3);
    harness.closeStore();
    harness.restartAfterPowerLoss();
    assertThat(harness.openLog(0).getHighWatermark()).isEqualTo(3);
  }

  @Test
  void reportsStalledSyncAndPausesAppends() {
    harness.startStore();
    harness.appendSynced(0, 1, 10);
    harness.disk.setStalled(true);

    harness.openLog(0).appendBatches(TestBatch.createPlain(1, 0, 10_000).encode());
    harness.simulator.runFor(Duration.ofSeconds(2));
    assertThat(harness.store.isAcceptingAppends()).isFalse();
    assertThat(harness.store.getSyncStallNanos()).isGreaterThan(1_000_000_000L);

    harness.disk.setStalled(false);
    harness.simulator.waitUntil("appends resume", harness.store::isAcceptingAppends);
    assertThat(harness.store.getSyncStallNanos()).isZero();
  }
}
