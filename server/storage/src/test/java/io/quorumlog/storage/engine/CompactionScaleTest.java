package io.quorumlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.quorumlog.storage.CompactionPolicy;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.file.FileNames;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One compacted partition, with all sizes and rates at about a hundredth of the defaults. */
class CompactionScaleTest {
  private static final int RECORDS_PER_BATCH = 100;
  private static final int VALUE_BYTES = 100;
  private static final int SEGMENT_BYTES = 2 << 20;
  private static final CompactionPolicy DEFAULT_POLICY =
      new CompactionPolicy(1, Long.MAX_VALUE, Long.MIN_VALUE, Long.MIN_VALUE, 0.5);

  private final StoreHarness harness = new StoreHarness(1);
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<Integer, Long> latestOffsetsByKey = new HashMap<>();
  private long maxSegmentBytes;

  @BeforeEach
  void configureStore() {
    harness.setValue(StorageSettings.CACHE_BYTES, 640 << 10);
    harness.setValue(StorageSettings.CHECKPOINT_BYTES, 320 << 10);
    harness.setValue(StorageSettings.SEGMENT_BYTES, SEGMENT_BYTES);
    harness.setValue(StorageSettings.INDEX_INTERVAL_BYTES, 32 << 10);
    harness.setValue(StorageSettings.MAX_EXTENTS, 64);
    harness.setValue(StorageSettings.CLEANER_BYTES_PER_SECOND, 640 << 10);
    harness.setValue(StorageSettings.MIN_FREE_BYTES, 5 << 20);
  }

  @Test
  void needsExtraSpaceForLessThanOneSegment() {
    harness.startStore();
    int keyCount = 120_000;
    for (int second = 0; second < 60; second++) {
      appendForOneSecond(keyCount / 60, latestOffsetsByKey::size);
    }
    harness.waitForCheckpoint();
    long initialBytes = harness.sumFileBytes(FileNames.SEGMENT_PREFIX);
    harness.simulator.addInvariantCheck(this::measureSegments);

    harness.openLog(0).requestCompaction(DEFAULT_POLICY);
    harness.simulator.runFor(Duration.ofMinutes(2));

    assertThat(harness.simulator.getEventCount("storage.log_compacted")).isOne();
    assertThat(initialBytes).isGreaterThan(6L * SEGMENT_BYTES);
    assertThat(maxSegmentBytes - initialBytes).isLessThan(SEGMENT_BYTES);
    assertLatestRecordsAreStored();
  }

  /**
   * Each compaction frees a sixteenth of every segment, and no record is superseded. With the
   * larger checkpoints, the space above the reserve holds the copy of one segment, but not of two.
   */
  @ParameterizedTest
  @CsvSource({"320, 4096, 10", "1024, 3072, 10", "1024, 2560, 40"})
  void keepsReserveWhilePartitionsThatShareSegmentsAreCompacted(
      int checkpointKibibytes, int headroomKibibytes, int timeoutMinutes) {
    long initialBytes =
        compactSharedSegments(checkpointKibibytes, headroomKibibytes, timeoutMinutes);

    assertThat(maxSegmentBytes - initialBytes)
        .as("extra space")
        .isLessThan(headroomKibibytes << 10);
  }

  /** The copy of one segment does not fit above the reserve. */
  @ParameterizedTest
  @ValueSource(ints = {1024, 1536})
  void acceptsProducersWhileRewriteUsesReserve(int headroomKibibytes) {
    long initialBytes = compactSharedSegments(SEGMENT_BYTES >> 10, headroomKibibytes, 40);

    assertThat(maxSegmentBytes - initialBytes).isGreaterThan(headroomKibibytes << 10);
    assertThat(harness.simulator.getEventCount("storage.disk_nearly_full")).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "a rewrite then takes more than the half of the reserve that counts as free",
      withExceptions = AssertionError.class)
  void acceptsProducersDuringCompactionWithLittleSpaceAboveReserve() {
    compactSharedSegments(SEGMENT_BYTES >> 10, 128, 40);

    assertThat(harness.simulator.getEventCount("storage.disk_nearly_full")).isZero();
  }

  /** Returns the size of the segments before the compaction. */
  private long compactSharedSegments(
      int checkpointKibibytes, int headroomKibibytes, int timeoutMinutes) {
    harness.setValue(StorageSettings.CHECKPOINT_BYTES, checkpointKibibytes << 10);
    harness.startStore();
    int partitionCount = 16;
    for (int second = 0; second < 100; second++) {
      for (int partitionIndex = 0; partitionIndex < partitionCount; partitionIndex++) {
        PartitionLog log = harness.openLog(partitionIndex);
        appendBatch(log, new AtomicInteger((int) log.getEndOffset())::getAndIncrement);
      }
      harness.store.requestSync();
      harness.simulator.runFor(Duration.ofSeconds(1));
    }
    harness.waitForCheckpoint();
    harness.disk.setCapacityBytes(harness.sumFileBytes("") + (5 << 20) + (headroomKibibytes << 10));
    harness.simulator.addInvariantCheck(this::measureSegments);
    long initialBytes = harness.sumFileBytes(FileNames.SEGMENT_PREFIX);

    for (int partitionIndex = 0; partitionIndex < partitionCount; partitionIndex++) {
      harness.openLog(partitionIndex).requestCompaction(DEFAULT_POLICY);
    }
    harness.simulator.runFor(Duration.ofMinutes(timeoutMinutes));

    assertThat(harness.simulator.getEventCount("storage.log_compacted")).isEqualTo(partitionCount);
    return initialBytes;
  }

  /** Checkpoints of large batches grow to this size while the disk is slow. */
  @Test
  void keepsReserveWhileSegmentsOfTheFullSizeAreCompacted() {
    keepsReserveWhilePartitionsThatShareSegmentsAreCompacted(SEGMENT_BYTES >> 10, 2560, 40);
  }

  /** A small segment becomes obsolete, which alone is no reason for an early checkpoint. */
  @Test
  void doesNotWaitForCheckpointIntervalWhileSpaceIsShort() {
    harness.setValue(StorageSettings.CHECKPOINT_BYTES, 1 << 20);
    harness.startStore();
    int partitionCount = 16;
    for (int round = 0; round < 12; round++) {
      int batchCount = round % 2 == 0 ? 1 : 8;
      for (int index = 0; index < batchCount * partitionCount; index++) {
        PartitionLog log = harness.openLog(index % partitionCount);
        appendBatch(log, new AtomicInteger((int) log.getEndOffset())::getAndIncrement);
      }
      harness.waitForCheckpoint();
    }
    harness.setValue(StorageSettings.CHECKPOINT_INTERVAL, Duration.ofHours(1).toMillis());
    harness.restartAfterPowerLoss();
    harness.disk.setCapacityBytes(harness.sumFileBytes("") + (5 << 20) + (3 << 20));

    for (int partitionIndex = 0; partitionIndex < partitionCount; partitionIndex++) {
      harness.openLog(partitionIndex).requestCompaction(DEFAULT_POLICY);
    }
    harness.simulator.runFor(Duration.ofMinutes(10));

    assertThat(harness.simulator.getEventCount("storage.log_compacted")).isEqualTo(partitionCount);
  }

  /** The free space holds the live half of a segment, and no record is superseded. */
  @ParameterizedTest
  @ValueSource(ints = {1600, 1800})
  void leavesSpaceForRewriteAfterDeletionOnFullDisk(int freeKibibytes) {
    harness.setValue(StorageSettings.CHECKPOINT_BYTES, SEGMENT_BYTES);
    harness.startStore();
    for (int round = 0; round < 12; round++) {
      for (int index = 0; index < 110; index++) {
        PartitionLog log = harness.openLog(index % 2 == 1 ? 1 : index % 16);
        appendBatch(log, new AtomicInteger((int) log.getEndOffset())::getAndIncrement);
        harness.syncStore();
      }
      harness.waitForCheckpoint();
    }
    for (int round = 0; round < 2; round++) {
      // The first round frees the spare WAL files.
      harness.disk.setCapacityBytes(harness.sumFileBytes("") + (freeKibibytes << 10));
      harness.appendCheckpointed(3, 1, 10);
    }
    for (int second = 0; second < 120; second++) {
      for (int partitionIndex = 0; partitionIndex < 16; partitionIndex += 2) {
        harness.openLog(partitionIndex).requestCompaction(DEFAULT_POLICY);
      }
      harness.simulator.runFor(Duration.ofSeconds(1));
    }

    harness.store.deleteLog(StoreHarness.getPartitionId(1));
    harness.simulator.runFor(Duration.ofMinutes(2));

    assertThat(harness.store.isDiskNearlyFull()).isFalse();
  }

  /** The disk has no room for the log to become half uncompacted. */
  @Test
  void refusesNoWriteWhileLogFillsHalfOfTheDisk() {
    harness.disk.setCapacityBytes(26 << 20);
    harness.startStore();
    int keyCount = 120_000;

    for (int second = 0; second < 600; second++) {
      appendForOneSecond(
          500,
          () ->
              latestOffsetsByKey.size() < keyCount
                  ? latestOffsetsByKey.size()
                  : random.nextInt(keyCount));
      harness.openLog(0).requestCompaction(DEFAULT_POLICY);
    }

    assertThat(harness.simulator.getEventCount("storage.disk_nearly_full")).isZero();
    assertLatestRecordsAreStored();
  }

  /** The log grows faster than the cleaner's rate allows it to read each byte twice. */
  @Test
  void keepsUpWithUpdates() {
    harness.startStore();
    int keyCount = 20_000;

    for (int second = 0; second < 200; second++) {
      appendForOneSecond(4_000, () -> random.nextInt(keyCount));
      harness.openLog(0).requestCompaction(DEFAULT_POLICY);
      measureSegments();
    }

    assertThat(maxSegmentBytes).isLessThan(5L * keyCount * VALUE_BYTES);
    assertLatestRecordsAreStored();
  }

  /** The deletion leaves segments that take the cleaner a minute to rewrite. */
  @Test
  void keepsUpWithUpdatesWhileOtherSegmentsAreRewritten() {
    harness.startStore();
    for (int round = 0; round < 300; round++) {
      harness.appendSynced(1, 20, 10_000);
      harness.appendSynced(2, 12, 10_000);
      for (int partitionIndex = 1; partitionIndex <= 2; partitionIndex++) {
        PartitionLog log = harness.openLog(partitionIndex);
        log.advanceHighWatermark(log.getEndOffset());
      }
    }
    harness.waitForCheckpoint();
    harness.store.deleteLog(StoreHarness.getPartitionId(1));
    int keyCount = 20_000;
    long maxLogBytes = 0;
    for (int second = 0; second < 60; second++) {
      appendForOneSecond(4_000, () -> random.nextInt(keyCount));
      harness.openLog(0).requestCompaction(DEFAULT_POLICY);
      maxLogBytes = Math.max(maxLogBytes, harness.openLog(0).getSizeBytes());
    }

    assertThat(harness.simulator.getEventCount("storage.segments_rewritten")).isPositive();
    assertThat(maxLogBytes).isLessThan(4L * keyCount * VALUE_BYTES);
    assertLatestRecordsAreStored();
  }

  private void measureSegments() {
    maxSegmentBytes = Math.max(maxSegmentBytes, harness.sumFileBytes(FileNames.SEGMENT_PREFIX));
  }

  private void appendForOneSecond(int recordCount, IntSupplier keys) {
    PartitionLog log = harness.openLog(0);
    for (int count = 0; count < recordCount; count += RECORDS_PER_BATCH) {
      appendBatch(log, keys);
    }
    harness.store.requestSync();
    harness.simulator.runFor(Duration.ofSeconds(1));
  }

  private void appendBatch(PartitionLog log, IntSupplier keys) {
    SimpleRecord[] records = new SimpleRecord[RECORDS_PER_BATCH];
    for (int index = 0; index < records.length; index++) {
      int key = keys.getAsInt();
      latestOffsetsByKey.put(key, log.getEndOffset() + index);
      records[index] =
          new SimpleRecord(
              1, ByteBuffer.allocate(Integer.BYTES).putInt(key).array(), new byte[VALUE_BYTES]);
    }
    log.appendBatches(
        Unpooled.wrappedBuffer(
            MemoryRecords.withRecords(log.getEndOffset(), Compression.NONE, 0, records).buffer()));
    log.advanceHighWatermark(log.getEndOffset());
  }

  private void assertLatestRecordsAreStored() {
    harness.restartAfterPowerLoss();
    Map<Integer, Long> storedOffsetsByKey = new HashMap<>();
    MemoryRecords.readableRecords(harness.readAll(harness.openLog(0)).nioBuffer())
        .records()
        .forEach(record -> storedOffsetsByKey.put(record.key().getInt(), record.offset()));
    assertThat(storedOffsetsByKey.equals(latestOffsetsByKey)).isTrue();
  }
}
