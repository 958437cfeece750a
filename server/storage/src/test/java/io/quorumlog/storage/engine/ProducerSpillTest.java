package io.quorumlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.CompactionPolicy;
import io.quorumlog.storage.OffsetRange;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.PartitionLog.SequenceCheck;
import io.quorumlog.storage.ReadableLog;
import io.quorumlog.storage.StateSnapshot;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.TestBatch;
import io.quorumlog.storage.file.FileNames;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** More producers than fit in a pool of 512 KiB. */
class ProducerSpillTest {
  private static final int CACHE_BYTES = 64 << 10;
  private static final int POOL_BYTES = 8 * CACHE_BYTES;
  private static final int PARTITION_COUNT = 30;
  private static final SequenceCheck ACCEPTED = new SequenceCheck.Accepted();

  private record Append(int partitionIndex, TestBatch batch) {}

  private StoreHarness harness;
  private final List<Append> appends = new ArrayList<>();
  private int producerCount;

  @BeforeEach
  void startStore() {
    harness = new StoreHarness(1);
    harness.setValue(StorageSettings.CACHE_BYTES, CACHE_BYTES);
    harness.setValue(StorageSettings.CHECKPOINT_BYTES, 1 << 20);
    harness.startStore();
    harness.store.raiseFeatureLevel(FeatureLevels.LATEST);
    harness.syncStore();
  }

  @Test
  void boundsMemoryAndCheckpointsAndRecognizesEveryRetry() {
    harness.simulator.addInvariantCheck(
        () -> assertThat(harness.sumFileBytes("checkpoint-a")).isLessThan(16 << 10));
    harness.simulator.addInvariantCheck(
        () -> assertThat(getUsedBytes()).isLessThan(POOL_BYTES * 6 / 10));

    runProducers(1_000);

    assertThat(harness.simulator.getEventCount("storage.producer_lookup"))
        .as("lookups for new producers")
        .isZero();
    harness.waitForCheckpoint();
    assertThat(harness.listPaths(FileNames.PRODUCERS_PREFIX)).hasSizeLessThan(2 * 12);
    assertThat(harness.sumFileBytes(FileNames.PRODUCERS_PREFIX))
        .isLessThan(2L * 16 * appends.size());
    assertRetriesAreDuplicates();
  }

  @Test
  void continuesSequenceAndKeepsFiveBatchesAcrossSpillsAndRestarts() {
    for (int sequence = 0; sequence < 8; sequence++) {
      appendBatch(0, 1, sequence);
      runProducers(100);
      harness.waitForCheckpoint();
      harness.restartAfterPowerLoss();
    }

    assertThat(harness.openLog(0).checkSequence(1, (short) 0, 8, 8))
        .isEqualTo(new SequenceCheck.NotInMemory());
    assertThat(checkSequence(0, 1, 8)).isEqualTo(ACCEPTED);
    assertThat(checkSequence(0, 1, 9)).isEqualTo(new SequenceCheck.OutOfOrder());
    assertThat(checkSequence(0, 1, 3)).isInstanceOf(SequenceCheck.Duplicate.class);
    assertThat(checkSequence(0, 1, 0))
        .isInstanceOfAny(SequenceCheck.Duplicate.class, SequenceCheck.OldDuplicate.class);
  }

  /** The newest batches of 660 histories fit in the cache, but five batches of each do not. */
  @Test
  void readsDiskOnlyForRetriesWhileNewestBatchesFitInMemory() {
    for (int sequence = 0; sequence < 12; sequence++) {
      for (int producerId = 1; producerId <= 22; producerId++) {
        harness.simulator.waitUntil("appends are accepted", harness.store::isAcceptingAppends);
        for (int partitionIndex = 0; partitionIndex < PARTITION_COUNT; partitionIndex++) {
          assertThat(checkSequence(partitionIndex, producerId, sequence)).isEqualTo(ACCEPTED);
          appendBatch(partitionIndex, producerId, sequence);
        }
        harness.syncStore();
      }
    }

    assertThat(harness.simulator.getEventCount("storage.producer_lookup")).isZero();
    appends.removeIf(append -> append.batch().baseSequence() < 7);
    assertRetriesAreDuplicates();
    assertThat(harness.simulator.getEventCount("storage.producer_lookup")).isPositive();
  }

  @Test
  void readsNoDiskForFirstBatchInAnotherPartitionUntilAProducerIsEvicted() {
    runProducers(20);
    harness.waitForCheckpoint();
    appendBatch(PARTITION_COUNT, 1, 0);
    runProducers(20);
    harness.waitForCheckpoint();
    long spilledProducerId = appends.getFirst().batch().producerId();

    assertThat(harness.listPaths(FileNames.PRODUCERS_PREFIX)).isNotEmpty();
    assertThat(checkSequence(PARTITION_COUNT, spilledProducerId, 0)).isEqualTo(ACCEPTED);
    assertThat(harness.simulator.getEventCount("storage.producer_lookup")).isZero();
    assertRetriesAreDuplicates();
  }

  @Test
  void evictsProducersOfFollowedLogsFirst() {
    int ledPartitionCount = 3;
    for (long producerId = 1; producerId <= 200; producerId++) {
      harness.simulator.waitUntil("appends are accepted", harness.store::isAcceptingAppends);
      for (int partitionIndex = 0; partitionIndex < PARTITION_COUNT; partitionIndex++) {
        if (partitionIndex < ledPartitionCount) {
          assertThat(checkSequence(partitionIndex, producerId, 0)).isEqualTo(ACCEPTED);
        }
        appendBatch(partitionIndex, producerId, 0);
      }
      harness.syncStore();
    }

    for (int partitionIndex = 0; partitionIndex < ledPartitionCount; partitionIndex++) {
      assertThat(checkSequence(partitionIndex, 1, 1)).isEqualTo(ACCEPTED);
    }
    assertThat(harness.simulator.getEventCount("storage.producer_lookup")).isZero();
    assertRetriesAreDuplicates();
    assertThat(harness.simulator.getEventCount("storage.producer_lookup")).isPositive();
  }

  @Test
  void forgetsSpilledProducersOfResetAndDeletedLogs() {
    appendBatch(0, 1, 0);
    appendBatch(1, 1, 0);
    runProducers(100);

    harness.openLog(0).resetTo(0);
    harness.store.deleteLog(StoreHarness.getPartitionId(1));

    for (int round = 0; round < 10; round++) {
      assertThat(checkSequence(0, 1, 0)).isEqualTo(ACCEPTED);
      assertThat(checkSequence(1, 1, 0)).isEqualTo(ACCEPTED);
      runProducers(100);
    }
  }

  @Test
  void installsSnapshotLargerThanMemory() {
    appendFirstBatches(12_000);
    harness.openLog(0).advanceStartOffset(11_990);
    harness.simulator.addInvariantCheck(() -> assertThat(getUsedBytes()).isLessThan(POOL_BYTES));

    assertThat(harness.readChunks(harness.openLog(0).openSnapshot(0)))
        .allMatch(chunk -> chunk.length < 32 << 10);
    harness.copyLog(0, 1);

    assertCopyRecognizesRetries(1);
    harness.restartAfterPowerLoss();
    assertCopyRecognizesRetries(1);
  }

  @Test
  void snapshotIsUnaffectedByLaterAppendsAndMerges() {
    appendBatch(0, 1, 0);
    runProducers(100);
    harness.waitForCheckpoint();
    harness.restartAfterPowerLoss();
    List<String> paths = harness.listPaths(FileNames.PRODUCERS_PREFIX);
    StateSnapshot snapshot = harness.openLog(0).openSnapshot(0);

    for (int sequence = 1; sequence < 10; sequence++) {
      appendBatch(0, 1, sequence);
    }
    runProducers(600);
    harness.waitForCheckpoint();
    harness.installSnapshot(snapshot, harness.openLog(PARTITION_COUNT));

    assertThat(checkSequence(PARTITION_COUNT, 1, 0))
        .isEqualTo(new SequenceCheck.Duplicate(0, 1, 5));
    assertThat(checkSequence(PARTITION_COUNT, 1, 1)).isEqualTo(ACCEPTED);
    harness.waitForCheckpoint();
    assertThat(harness.listPaths(FileNames.PRODUCERS_PREFIX)).doesNotContainAnyElementsOf(paths);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void needsSnapshotAcrossRestartsUntilLogReachesIt(boolean writesCheckpoints) {
    appendSequences(0, 3);
    List<byte[]> chunks = harness.readChunks(harness.openLog(0).openSnapshot(0));
    List<Consumer<PartitionLog>> steps = new ArrayList<>();
    chunks.forEach(chunk -> steps.add(copy -> copy.addSnapshotChunk(chunk)));
    steps.add(copy -> copy.appendBatches(harness.readAll(harness.openLog(0))));
    harness.openLog(1).startSnapshot(3);

    for (Consumer<PartitionLog> step : steps) {
      assertThat(harness.openLog(1).needsSnapshot()).isTrue();
      step.accept(harness.openLog(1));
      harness.syncStore();
      if (writesCheckpoints) {
        harness.waitForCheckpoint();
      }
      harness.restartAfterPowerLoss();
    }

    assertThat(harness.openLog(1).needsSnapshot()).isFalse();
    assertThat(checkSequence(1, 1, 3)).isEqualTo(ACCEPTED);
    harness.openLog(1).truncateTo(2);
    assertThat(harness.openLog(1).needsSnapshot()).isTrue();
  }

  @Test
  void abandonedSnapshotReportsNoDuplicateOfBatchThatLogLacks() {
    appendFirstBatches(3_000);
    harness.openLog(0).advanceStartOffset(1_000);
    PartitionLog copy = harness.openLog(1);
    copy.resetTo(1_000);
    harness.installSnapshot(harness.openLog(0).openSnapshot(0), copy);
    appends.subList(1_000, 1_010).forEach(append -> copy.appendBatches(append.batch().encode()));
    List<Append> missing = List.copyOf(appends.subList(1_010, 3_000));

    copy.abandonSnapshot();

    assertThat(missing)
        .map(append -> harness.checkSequence(copy, append.batch()))
        .containsOnly(new SequenceCheck.NotInMemory());
    for (int attempt = 0; attempt < 2; attempt++) {
      copy.requestProducerRebuild(false);
      harness.waitForCheckpoint();
    }
    assertThat(missing)
        .map(append -> harness.checkSequence(copy, append.batch()))
        .containsOnly(ACCEPTED);
    appends.subList(1_010, 3_000).clear();
    assertCopyRecognizesRetries(1);
  }

  @Test
  void emptyCopyKnowsTheLeaderEpochOfDeletedBatches() {
    appendSequences(0, 3);
    harness.openLog(0).advanceStartOffset(3);

    harness.copyLog(0, 1);

    assertThat(harness.openLog(1).findEpochEnd(0)).isEqualTo(new ReadableLog.EpochEnd(0, 3));
  }

  @Test
  void encodesNoPartialProducerStateIfAFileCannotBeOpened() {
    appendBatch(0, 1, 0);
    runProducers(100);
    harness.waitForCheckpoint();
    harness.restartAfterPowerLoss();
    PartitionLog log = harness.openLog(0);
    harness.disk.failNext(SimulatedDisk.Operation.READ, 1);

    assertThat(harness.readChunks(log.openSnapshot(0))).isNull();

    assertThat(log.hasLostProducers()).isFalse();
    assertThat(harness.readChunks(log.openSnapshot(0))).isNotEmpty();
  }

  @Test
  void passesSpilledProducersToReplicaThatLacksTheirBatches() {
    appendBatch(0, 1, 0);
    appendBatch(0, 1, 1);
    runProducers(100);
    harness.waitForCheckpoint();
    harness.restartAfterPowerLoss();
    appendBatch(0, 1, 2);
    PartitionLog copy = copyWithoutBatches(0, PARTITION_COUNT);

    assertThat(appends)
        .filteredOn(append -> append.partitionIndex() == 0)
        .allMatch(
            append ->
                harness.checkSequence(copy, append.batch()) instanceof SequenceCheck.Duplicate);
  }

  @Test
  void showsSpilledProducersToOfflineTools() throws IOException {
    runProducers(100);
    harness.waitForCheckpoint();
    harness.machine.losePower();

    try (StoredLogs logs = new StoredLogs(harness.disk.openRoot(), Assertions::fail)) {
      assertThat(logs.readProducerBatches(StoreHarness.getPartitionId(0)).readableBytes())
          .isEqualTo(100 * BatchHeader.SIZE_BYTES);
    }
  }

  @Test
  void readsSecondCopyOfDamagedFile() {
    runProducers(300);
    harness.waitForCheckpoint();
    harness.machine.losePower();
    List<String> paths = harness.listPaths(FileNames.PRODUCERS_PREFIX);
    for (int index = 0; index < paths.size(); index += 2) {
      harness.disk.flipBit(paths.get(index), 10);
    }
    harness.startStore();

    assertRetriesAreDuplicates();
    assertThat(harness.simulator.getEventCount("storage.producer_file_damage_found")).isPositive();
  }

  @Test
  void scrubReplacesDamagedCopyBeforeTheOtherFails() {
    runProducers(100);
    harness.waitForCheckpoint();
    List<String> paths = harness.listPaths(FileNames.PRODUCERS_PREFIX);
    harness.disk.flipBit(paths.getLast(), 10);

    harness.simulator.runFor(harness.settings.get(StorageSettings.SCRUB_INTERVAL).plusMinutes(1));

    assertThat(harness.listPaths(FileNames.PRODUCERS_PREFIX))
        .hasSize(2)
        .doesNotContainAnyElementsOf(paths);
    harness.restartAfterPowerLoss();
    assertRetriesAreDuplicates();
  }

  @Test
  void keepsLossOfProducersUntilTheyAreRebuilt() {
    runProducers(100);
    loseProducerFiles();
    harness.openLog(0).markReadable(OffsetRange.ALL);
    harness.syncStore();
    harness.restartAfterPowerLoss();
    assertThat(harness.openLog(0).hasLostProducers()).isTrue();
    harness.waitForCheckpoint();
    harness.restartAfterPowerLoss();
    assertThat(harness.openLog(0).hasLostProducers()).isTrue();
    assertThat(harness.openLog(0).hasUnreadableRange()).isFalse();

    rebuildProducers(false);
    harness.restartAfterPowerLoss();

    assertThat(harness.openLog(0).getDamage()).isEqualTo(PartitionLog.Damage.NONE);
    appends.removeIf(append -> append.partitionIndex() != 0);
    assertRetriesAreDuplicates();
  }

  @Test
  void compactionThatFindsLostProducersSucceedsAfterTheirRebuild() {
    PartitionLog log = harness.openLog(0);
    SimpleRecord record = new SimpleRecord(5, new byte[1], new byte[1]);
    for (long producerId = 1; producerId <= 3; producerId++) {
      log.appendBatches(
          Unpooled.wrappedBuffer(
              MemoryRecords.withIdempotentRecords(
                      log.getEndOffset(), Compression.NONE, producerId, (short) 0, 0, 0, record)
                  .buffer()));
    }
    runProducers(100);
    harness.waitForCheckpoint();
    harness
        .listPaths(FileNames.PRODUCERS_PREFIX)
        .forEach(path -> harness.disk.truncateFile(path, 0));
    var policy = new CompactionPolicy(1, Long.MAX_VALUE, Long.MIN_VALUE, Long.MIN_VALUE, 0);
    log.requestCompaction(policy);
    harness.waitForCheckpoint();
    assertThat(log.hasLostProducers()).isTrue();

    rebuildProducers(false);
    log.requestCompaction(policy);
    harness.waitForCheckpoint();

    assertThat(harness.simulator.getEventCount("storage.log_compacted")).isOne();
    harness.restartAfterPowerLoss();
    assertThat(checkSequence(0, 1, 0)).isEqualTo(new SequenceCheck.Duplicate(0, 1, 5));
  }

  @Test
  void reportsAndRepairsEveryLossOfProducers() {
    for (int round = 0; round < 2; round++) {
      for (int index = 0; index < 3_000; index++) {
        harness.simulator.waitUntil("appends are accepted", harness.store::isAcceptingAppends);
        appendBatch(0, ++producerCount, 0);
      }
      loseProducerFiles();
      rebuildProducers(false);
      assertRetriesAreDuplicates();
    }

    assertThat(harness.damageReports).hasSize(2);
  }

  @Test
  void rebuildsProducersAroundUnreadableBatchesOnlyOnRequest() {
    runProducers(100);
    harness.waitForCheckpoint();
    harness.deleteFile(harness.listPaths(FileNames.SEGMENT_PREFIX).getFirst());
    loseProducerFiles();
    PartitionLog log = harness.openLog(0);

    log.requestProducerRebuild(false);
    harness.waitForCheckpoint();
    assertThat(log.hasLostProducers()).isTrue();
    rebuildProducers(true);

    assertThat(log.hasUnreadableRange()).isTrue();
    assertThat(checkSequence(0, 1, 0)).isEqualTo(ACCEPTED);
    appends.removeIf(
        append ->
            append.partitionIndex() != 0
                || harness.readSlice(log, append.batch().baseOffset(), log.getEndOffset(), 1)
                    == null);
    assertThat(appends).hasSizeBetween(1, 99);
    assertRetriesAreDuplicates();
  }

  @Test
  void rebuildSkipsNoBatchesBehindReadError() {
    runProducers(100);
    loseProducerFiles();
    String path = harness.listPaths(FileNames.SEGMENT_PREFIX).getFirst();
    markAllSectorsBad(path);

    for (int attempt = 0; attempt < 2; attempt++) {
      harness.openLog(0).requestProducerRebuild(true);
      harness.waitForCheckpoint();
    }
    harness.disk.clearBadSectors(path);
    rebuildProducers(true);

    appends.removeIf(append -> append.partitionIndex() != 0);
    assertRetriesAreDuplicates();
  }

  @Test
  void rebuildsProducersAgainAfterSkippedBatchIsRestored() {
    TestBatch skippedBatch = skipBatchAndLoseProducerFiles();
    rebuildProducers(true);

    restoreSkippedBatch();

    assertThat(harness.checkSequence(harness.openLog(0), skippedBatch)).isNotEqualTo(ACCEPTED);
    rebuildProducers(true);
    appends.removeIf(append -> append.partitionIndex() != 0);
    assertRetriesAreDuplicates();
  }

  @Test
  void acceptsNoRetryOfSkippedBatchBeforeItIsRestored() {
    TestBatch skippedBatch = skipBatchAndLoseProducerFiles();

    harness.openLog(0).requestProducerRebuild(true);
    harness.waitForCheckpoint();

    assertThat(harness.checkSequence(harness.openLog(0), skippedBatch))
        .isEqualTo(
            new SequenceCheck.Duplicate(skippedBatch.baseOffset(), skippedBatch.getEndOffset(), 5));
    assertThat(harness.openLog(0).hasLostProducers()).isFalse();
  }

  @Test
  void restoreKeepsProducersThatWereRebuiltBeforeBatchWasSkipped() {
    runProducers(100);
    loseProducerFiles();
    rebuildProducers(true);
    skipBatchAtCheckpoint();

    restoreSkippedBatch();

    assertThat(harness.openLog(0).hasLostProducers()).isFalse();
    appends.removeIf(append -> append.partitionIndex() != 0);
    assertRetriesAreDuplicates();
  }

  @Test
  void rebuildsProducersOnceBatchesWithBadSectorsAreDeleted() {
    runProducers(100);
    loseProducerFiles();
    markAllSectorsBad(harness.listPaths(FileNames.SEGMENT_PREFIX).getFirst());
    PartitionLog log = harness.openLog(0);
    log.requestProducerRebuild(true);
    harness.waitForCheckpoint();
    assertThat(log.hasLostProducers()).isTrue();

    log.advanceStartOffset(log.getEndOffset());
    harness.waitForCheckpoint();

    rebuildProducers(true);
  }

  @Test
  void rebuildThatCannotOpenSegmentFailsTheCleanerOnce() {
    runProducers(100);
    loseProducerFiles();
    harness.waitForCheckpoint();
    List<String> paths = harness.listPaths(FileNames.SEGMENT_PREFIX);
    paths.forEach(path -> harness.disk.setLookupError(path, "Permission denied"));
    harness.openLog(0).requestProducerRebuild(true);
    harness.simulator.runFor(StoreHarness.CHECKPOINT_INTERVAL.multipliedBy(6));
    long failureCount = harness.simulator.getEventCount("storage.cleaner_failed");

    harness.openLog(0).requestProducerRebuild(true);
    harness.waitForCheckpoint();

    assertThat(harness.simulator.getEventCount("storage.cleaner_failed")).isEqualTo(failureCount);
    assertThat(harness.openLog(0).hasLostProducers()).isTrue();
    paths.forEach(path -> harness.disk.setLookupError(path, null));
    rebuildProducers(true);
    appends.removeIf(append -> append.partitionIndex() != 0);
    assertRetriesAreDuplicates();
  }

  @Test
  void badSectorsInProducerFilesAreDamageAndBlockSnapshotsUntilTheRebuild() {
    runProducers(100);
    harness.waitForCheckpoint();
    harness.restartAfterPowerLoss();
    harness.listPaths(FileNames.PRODUCERS_PREFIX).forEach(this::markAllSectorsBad);
    PartitionLog log = harness.openLog(0);

    assertThat(harness.readChunks(log.openSnapshot(0))).isNull();
    assertThat(log.hasLostProducers()).isTrue();
    log.requestProducerRebuild(false);
    // Only the first read of each file backs off, for 3.1 s. A checkpoint publishes the result.
    int fileCount = harness.listPaths(FileNames.PRODUCERS_PREFIX).size();
    harness.simulator.runFor(
        Duration.ofMillis(3_200).multipliedBy(fileCount).plus(StoreHarness.CHECKPOINT_INTERVAL));
    assertThat(log.hasLostProducers()).isFalse();
    harness.copyLog(0, PARTITION_COUNT);
    assertCopyRecognizesRetries(PARTITION_COUNT);
  }

  @Test
  void passesThousandBusyProducersToReplicaThatLacksTheirBatches() {
    harness.setValue(StorageSettings.CACHE_BYTES, 8 << 20);
    harness.setValue(StorageSettings.CHECKPOINT_BYTES, 32 << 20);
    harness.restartAfterPowerLoss();
    for (int sequence = 0; sequence < 7; sequence++) {
      for (int producerId = 1; producerId <= 1_000; producerId++) {
        appendBatch(0, producerId, sequence);
      }
    }
    copyWithoutBatches(0, 1);

    appends.removeIf(append -> append.batch().baseSequence() < 2);
    assertCopyRecognizesRetries(1);
  }

  @Test
  void storesProducersOfDeletedBatches() {
    appendSequences(2, 10);
    producerCount = 1;
    appendFirstBatches(6_000);

    copyWithoutBatches(0, 1);
    harness.syncStore();
    harness.restartAfterPowerLoss();

    assertFirstStoredSequence(2);
    assertCopyRecognizesRetries(1);
  }

  @Test
  void deletesFilesOfExpiredProducers() {
    appendBatch(0, 1, 0);
    runProducers(300);

    harness.simulator.runFor(Duration.ofHours(25));
    harness.appendCheckpointed(0, 1, 10);

    assertThat(harness.listPaths(FileNames.PRODUCERS_PREFIX)).isEmpty();
  }

  /** A rebuild, or a copy without a snapshot, learns its producers from the batches' headers. */
  @Test
  void keepsHeaderOfSpilledProducerInCompactedLog() {
    PartitionLog log = harness.openLog(0);
    for (long producerId = 1; producerId <= 3; producerId++) {
      SimpleRecord record = new SimpleRecord(5, new byte[1], new byte[1]);
      log.appendBatches(
          Unpooled.wrappedBuffer(
              MemoryRecords.withIdempotentRecords(
                      log.getEndOffset(), Compression.NONE, producerId, (short) 0, 0, 0, record)
                  .buffer()));
    }
    runProducers(100);
    harness.waitForCheckpoint();
    log.requestCompaction(
        new CompactionPolicy(1, Long.MAX_VALUE, Long.MIN_VALUE, Long.MIN_VALUE, 0));
    harness.waitForCheckpoint();

    harness.openLog(PARTITION_COUNT).appendBatches(harness.readAll(log));

    assertThat(harness.simulator.getEventCount("storage.log_compacted")).isOne();
    assertThat(checkSequence(PARTITION_COUNT, 1, 0))
        .isEqualTo(new SequenceCheck.Duplicate(0, 1, 5));
  }

  @Test
  void copyOfCompactedLogRecognizesRetryBeforeTheLastFiveBatches() {
    appendSequences(0, 8);
    compactFirstLog();

    harness.copyLog(0, 1);

    assertThat(checkSequence(1, 1, 1)).isEqualTo(new SequenceCheck.OldDuplicate());
  }

  @Test
  void copyOfCompactedLogReportsNoDuplicateBeforeTheFirstStoredSequence() {
    appendSequences(2, 10);
    compactFirstLog();

    harness.copyLog(0, 1);

    assertFirstStoredSequence(2);
  }

  @Test
  void copyOfTrimmedLogRecognizesRetryBeforeTheLastFiveBatches() {
    appendSequences(2, 10);
    copyWithoutBatches(0, 1);

    assertFirstStoredSequence(2);
    harness.syncStore();
    harness.restartAfterPowerLoss();
    assertFirstStoredSequence(2);
  }

  @Test
  void copyOfCompactedLogRecognizesOldRetryIfTheLastFiveBatchesKeepTheirRecords() {
    appendSequences(0, 3);
    appendKeyedBatch(2, 0, new byte[1]);
    for (int sequence = 3; sequence < 8; sequence++) {
      appendKeyedBatch(1, sequence, new byte[sequence]);
    }
    compactFirstLog();

    harness.copyLog(0, 1);

    assertThat(checkSequence(1, 1, 1)).isEqualTo(new SequenceCheck.OldDuplicate());
  }

  @Test
  void copyOfCompactedLogLetsExpiredProducerContinue() {
    copyCompactedLogOfExpiredProducer();

    for (int restartCount = 0; restartCount < 2; restartCount++) {
      assertThat(checkSequence(1, 1, 3)).isEqualTo(new SequenceCheck.UnknownProducer());
      assertThat(checkSequence(1, 1, 0)).isEqualTo(new SequenceCheck.Duplicate(0, 1, 5));
      assertThat(checkSequence(1, 2, 3))
          .as("a gap of a producer whose last batch follows all removed offsets")
          .isEqualTo(new SequenceCheck.OutOfOrder());
      harness.waitForCheckpoint();
      harness.restartAfterPowerLoss();
    }
  }

  @Test
  void secondCopyLetsExpiredProducerContinueAfterItsBatchIsDeleted() {
    copyCompactedLogOfExpiredProducer();
    copyWithoutBatches(1, 2);

    assertThat(checkSequence(2, 1, 3)).isEqualTo(new SequenceCheck.UnknownProducer());
    harness.syncStore();
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      harness.restartAfterPowerLoss();
      assertThat(checkSequence(2, 1, 3)).isEqualTo(new SequenceCheck.UnknownProducer());
      assertThat(checkSequence(2, 1, 0)).isEqualTo(new SequenceCheck.Duplicate(0, 1, 5));
      assertThat(checkSequence(2, 2, 3))
          .as("a gap of a producer whose last batch ends at the start offset")
          .isEqualTo(new SequenceCheck.OutOfOrder());
      harness.waitForCheckpoint();
    }
  }

  /** Partition 1 gets the first of producer 1's three batches, and then a batch of producer 2. */
  private void copyCompactedLogOfExpiredProducer() {
    harness.setValue(StorageSettings.PRODUCER_EXPIRATION, 60_000);
    harness.restartAfterPowerLoss();
    appendKeyedBatch(1, 0, new byte[2]);
    appendSequences(1, 3);
    harness.waitForCheckpoint();
    harness.simulator.runFor(Duration.ofMinutes(3));
    appendKeyedBatch(2, 0, new byte[1]);
    compactFirstLog();
    assertThat(checkSequence(0, 1, 3)).isEqualTo(new SequenceCheck.UnknownProducer());
    harness.openLog(1).appendBatches(harness.readAll(harness.openLog(0)));
  }

  private void assertFirstStoredSequence(int sequence) {
    assertThat(checkSequence(1, 1, sequence - 1)).isEqualTo(new SequenceCheck.OutOfOrder());
    assertThat(checkSequence(1, 1, sequence)).isEqualTo(new SequenceCheck.OldDuplicate());
  }

  /** Commits batches of producer 1 to partition 0, all with the same key. */
  private void appendSequences(int firstSequence, int endSequence) {
    for (int sequence = firstSequence; sequence < endSequence; sequence++) {
      appendKeyedBatch(1, sequence, new byte[1]);
    }
  }

  private void appendKeyedBatch(long producerId, int sequence, byte[] key) {
    PartitionLog log = harness.openLog(0);
    SimpleRecord record = new SimpleRecord(5, key, new byte[1]);
    log.appendBatches(
        Unpooled.wrappedBuffer(
            MemoryRecords.withIdempotentRecords(
                    log.getEndOffset(),
                    Compression.NONE,
                    producerId,
                    (short) 0,
                    sequence,
                    0,
                    record)
                .buffer()));
    log.advanceHighWatermark(log.getEndOffset());
  }

  private void compactFirstLog() {
    harness.waitForCheckpoint();
    harness
        .openLog(0)
        .requestCompaction(
            new CompactionPolicy(1, Long.MAX_VALUE, Long.MIN_VALUE, Long.MIN_VALUE, 0));
    harness.waitForCheckpoint();
    assertThat(harness.simulator.getEventCount("storage.log_compacted")).isOne();
  }

  private void skipBatchAtCheckpoint() {
    harness.waitForCheckpoint();
    harness.restartAfterPowerLoss();
    appendBatch(0, appends.getFirst().batch().producerId(), 1);
    harness.syncStore();
    harness.disk.markBadSector(harness.listPaths(FileNames.WAL_PREFIX).getLast(), 0);
    harness.waitForCheckpoint();
    harness.waitForCheckpoint();
    assertThat(harness.openLog(0).hasUnreadableRange()).isTrue();
  }

  private TestBatch skipBatchAndLoseProducerFiles() {
    runProducers(100);
    skipBatchAtCheckpoint();
    TestBatch skippedBatch = appends.getLast().batch();
    runProducers(100);
    loseProducerFiles();
    return skippedBatch;
  }

  private void restoreSkippedBatch() {
    harness.listPaths("").forEach(harness.disk::clearBadSectors);
    harness.restartAfterPowerLoss();
    assertThat(harness.simulator.getEventCount("storage.skipped_data_restored")).isOne();
  }

  private void markAllSectorsBad(String path) {
    for (long position = 0; position < harness.disk.getSizeBytes(path); position += 512) {
      harness.disk.markBadSector(path, position);
    }
  }

  /** Truncates all producer files, and lets a retry to partition 0 find that. */
  private void loseProducerFiles() {
    harness.waitForCheckpoint();
    harness.machine.losePower();
    harness
        .listPaths(FileNames.PRODUCERS_PREFIX)
        .forEach(path -> harness.disk.truncateFile(path, 0));
    harness.startStore();
    assertThat(harness.checkSequence(harness.openLog(0), appends.getFirst().batch()))
        .isEqualTo(new SequenceCheck.NotInMemory());
    assertThat(harness.openLog(0).hasLostProducers()).isTrue();
  }

  private void rebuildProducers(boolean skipsUnreadableBatches) {
    harness.openLog(0).requestProducerRebuild(skipsUnreadableBatches);
    harness.waitForCheckpoint();
    assertThat(harness.openLog(0).hasLostProducers()).isFalse();
  }

  /** Each producer has its id from one of three broker epochs, and writes to every partition. */
  private void runProducers(int count) {
    for (int index = 0; index < count; index++, producerCount++) {
      long producerId = ((long) (1 + producerCount % 3) << Integer.SIZE) + producerCount;
      harness.simulator.waitUntil("appends are accepted", harness.store::isAcceptingAppends);
      for (int partitionIndex = 0; partitionIndex < PARTITION_COUNT; partitionIndex++) {
        assertThat(checkSequence(partitionIndex, producerId, 0)).isEqualTo(ACCEPTED);
      }
      for (int partitionIndex = 0; partitionIndex < PARTITION_COUNT; partitionIndex++) {
        appendBatch(partitionIndex, producerId, 0);
      }
      harness.syncStore();
    }
  }

  private void appendBatch(int partitionIndex, long producerId, int sequence) {
    PartitionLog log = harness.openLog(partitionIndex);
    TestBatch batch =
        new TestBatch(log.getEndOffset(), 0, producerId, (short) 0, sequence, List.of(5L), 1);
    log.appendBatches(batch.encode());
    log.advanceHighWatermark(log.getEndOffset());
    appends.add(new Append(partitionIndex, batch));
  }

  private void appendFirstBatches(int count) {
    for (int index = 0; index < count; index++) {
      harness.simulator.waitUntil("appends are accepted", harness.store::isAcceptingAppends);
      appendBatch(0, ++producerCount, 0);
    }
  }

  private PartitionLog copyWithoutBatches(int sourceIndex, int targetIndex) {
    PartitionLog source = harness.openLog(sourceIndex);
    source.advanceHighWatermark(source.getEndOffset());
    source.advanceStartOffset(source.getEndOffset());
    harness.copyLog(sourceIndex, targetIndex);
    return harness.openLog(targetIndex);
  }

  private void assertCopyRecognizesRetries(int copyIndex) {
    for (Append append : appends) {
      TestBatch batch = append.batch();
      if (append.partitionIndex() == 0) {
        assertThat(harness.checkSequence(harness.openLog(copyIndex), batch))
            .isEqualTo(new SequenceCheck.Duplicate(batch.baseOffset(), batch.getEndOffset(), 5));
      }
    }
  }

  private void assertRetriesAreDuplicates() {
    for (Append append : appends) {
      TestBatch batch = append.batch();
      assertThat(harness.checkSequence(harness.openLog(append.partitionIndex()), batch))
          .isEqualTo(new SequenceCheck.Duplicate(batch.baseOffset(), batch.getEndOffset(), 5));
    }
  }

  private SequenceCheck checkSequence(int partitionIndex, long producerId, int sequence) {
    return harness.checkSequence(
        harness.openLog(partitionIndex), producerId, (short) 0, sequence, sequence);
  }

  private long getUsedBytes() {
    return ((WalLogStore) harness.store).getProducerMemory().getUsedBytes();
  }
}
