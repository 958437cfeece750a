package io.quorumlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.ReadableLog.TimestampSearch;
import io.quorumlog.storage.RetentionSource.Retention;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.TestBatch;
import io.quorumlog.storage.file.FileNames;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Even partition indexes belong to one topic, and odd ones to another. */
class SegmentClassTest {
  private static final Retention WEEK = new Retention(Duration.ofDays(7).toMillis(), false, false);
  private static final Retention HOUR = new Retention(Duration.ofHours(1).toMillis(), false, false);

  private final StoreHarness harness = new StoreHarness(1);
  private Retention evenRetention = WEEK;

  @BeforeEach
  void startStore() {
    harness.setValue(StorageSettings.CACHE_BYTES, 8 << 20);
    harness.setValue(StorageSettings.WAL_FILE_BYTES, 1 << 20);
    harness.setValue(StorageSettings.CHECKPOINT_BYTES, 32 << 20);
    harness.setValue(StorageSettings.INDEX_INTERVAL_BYTES, 32 << 10);
    harness.setValue(StorageSettings.MAX_EXTENTS, 16);
    harness.retentionSource =
        topicId -> topicId.equals(StoreHarness.getPartitionId(0).topicId()) ? evenRetention : WEEK;
    harness.startStore();
    harness.store.raiseFeatureLevel(FeatureLevels.LATEST);
  }

  /** The other 300 kB of each checkpoint belong to one dense log, or to many sparse ones. */
  @ParameterizedTest
  @ValueSource(ints = {1, 25})
  void replaysOneSlowPartitionWithinFourTimesItsSize(int otherCount) {

    int checkpointCount = 400;
    int slowCount = 40;
    for (int round = 0; round < checkpointCount; round++) {
      IntStream.range(0, slowCount).forEach(index -> appendCommitted(index, 400));
      IntStream.range(0, otherCount)
          .forEach(index -> appendCommitted(slowCount + index, 300_000 / otherCount));
      harness.waitForCheckpoint();
    }
    harness.restartAfterPowerLoss();

    long initialReadBytes = harness.disk.getTotalReadBytes();
    ByteBuf replayed = Unpooled.buffer();
    for (long offset = 0; offset < checkpointCount; ) {
      LogSlice slice = harness.readSlice(harness.openLog(7), offset, checkpointCount, 1 << 20);
      slice.writeTo(replayed);
      offset = slice.getEndOffset();
    }

    assertThat(replayed).isEqualTo(TestBatch.encodeAll(createBatches(checkpointCount, 400)));
    assertThat(harness.disk.getTotalReadBytes() - initialReadBytes)
        .isLessThan(4 * harness.openLog(7).getSizeBytes());
  }

  @ParameterizedTest
  @CsvSource({"2, false", "60, true"})
  void mergesSparseSegmentsUnlessTheyExpireWithinMinutes(int retentionMinutes, boolean isMerged) {
    evenRetention = new Retention(Duration.ofMinutes(retentionMinutes).toMillis(), false, false);
    for (int round = 0; round < 30; round++) {
      IntStream.range(0, 20).forEach(index -> appendCommitted(2 * index, 2000));
      harness.waitForCheckpoint();
    }

    assertThat(harness.simulator.getEventCount("storage.segments_rewritten") > 0)
        .isEqualTo(isMerged);
    harness.assertContents(0, createBatches(30, 2000));
  }

  @Test
  void freesShortLivedRecordsWithoutCopyingOthers() {
    evenRetention = HOUR;
    for (int round = 0; round < 10; round++) {
      appendCommitted(0, 200_000);
      appendCommitted(1, 200_000);
      harness.waitForCheckpoint();
    }

    harness.openLog(0).advanceStartOffset(10);
    harness.waitForCheckpoint();
    harness.waitForCheckpoint();

    assertThat(harness.sumFileBytes(FileNames.SEGMENT_PREFIX)).isLessThan(10 * 210_000);
    assertThat(harness.simulator.getEventCount("storage.segments_rewritten")).isZero();
    harness.assertContents(1, createBatches(10, 200_000));
  }

  @Test
  void readsOnlyIndexesNearRaisedStartOffset() {
    harness.setValue(StorageSettings.MAX_EXTENTS, 2);
    harness.setValue(StorageSettings.SEGMENT_BYTES, 128 << 10);
    harness.restartAfterPowerLoss();
    for (int round = 0; round < 100; round++) {
      appendCommitted(0, 100_000);
      harness.waitForCheckpoint();
    }
    // The first extent is short, and the second has all other segments.
    harness.openLog(0).advanceStartOffset(10);
    harness.waitForCheckpoint();
    harness.waitForCheckpoint();
    long initialReadCount = harness.disk.getReadCount();

    harness.openLog(0).advanceStartOffset(12);
    harness.waitForCheckpoint();
    harness.waitForCheckpoint();

    assertThat(harness.listPaths(FileNames.SEGMENT_PREFIX)).hasSize(88);
    assertThat(harness.disk.getReadCount() - initialReadCount).isLessThan(10);
  }

  /** The merged segment holds the offsets on both sides of those in the other class. */
  @Test
  void findsTimestampInExtentBetweenTwoOfOneSegment() {
    PartitionLog log = harness.openLog(0);
    List<TestBatch> batches = new ArrayList<>();
    for (long timestampMillis : List.of(900L, 100L, 100L, 500L, 600L, 600L, 600L)) {
      evenRetention = timestampMillis == 500 ? HOUR : WEEK;
      List<Long> timestamps = List.of(timestampMillis, 100L);
      batches.add(new TestBatch(log.getEndOffset(), 0, -1, (short) -1, -1, timestamps, 10));
      log.appendBatches(batches.getLast().encode());
      log.advanceHighWatermark(log.getEndOffset());
      harness.waitForCheckpoint();
    }
    harness.waitForCheckpoint();
    harness.restartAfterPowerLoss();

    assertThat(harness.listPaths(FileNames.SEGMENT_PREFIX)).hasSizeLessThan(5);
    harness.assertContents(0, batches);
    harness.openLog(0).advanceStartOffset(1);
    assertThat(harness.findOffsetByTimestamp(harness.openLog(0), 400))
        .isEqualTo(new TimestampSearch.Found(6, 500, 0));
  }

  @Test
  void boundsExtentsOfLogWhoseClassKeepsChanging() throws IOException {
    for (int round = 0; round < 40; round++) {
      evenRetention = round % 2 == 0 ? HOUR : WEEK;
      appendCommitted(0, 100);
      harness.waitForCheckpoint();
    }
    harness.restartAfterPowerLoss();

    Checkpoint checkpoint =
        Checkpoint.loadAndRepair(harness.disk.openRoot().openDirectory(FileNames.DIRECTORY));
    assertThat(checkpoint.logs().getFirst().extents()).hasSize(16);
    harness.assertContents(0, createBatches(40, 100));
  }

  private void appendCommitted(int partitionIndex, int valueBytes) {
    PartitionLog log = harness.openLog(partitionIndex);
    log.appendBatches(TestBatch.createPlain(log.getEndOffset(), 0, valueBytes).encode());
    log.advanceHighWatermark(log.getEndOffset());
  }

  private static List<TestBatch> createBatches(int count, int valueBytes) {
    return IntStream.range(0, count)
        .mapToObj(offset -> TestBatch.createPlain(offset, 0, valueBytes))
        .toList();
  }
}
