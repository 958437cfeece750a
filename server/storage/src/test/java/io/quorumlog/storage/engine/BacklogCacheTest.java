package io.quorumlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.OversizedBatch;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.TestBatch;
import io.quorumlog.storage.segment.SharedSlice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Consumers' reads of batches that are only on disk, in blocks that bypass the page cache. */
class BacklogCacheTest {
  private static final int BATCH_COUNT = 12;
  private static final int VALUE_BYTES = 20_000;
  private static final int THREE_BATCH_BYTES = 3 * VALUE_BYTES + 1000;

  private final StoreHarness harness = new StoreHarness(1);
  private List<TestBatch> batches = List.of();

  @Test
  void concurrentAndLaterConsumersShareOneRead() {
    PartitionLog log = writeBacklog(1 << 20);
    long initialBytes = harness.disk.getTotalReadBytes();
    List<LogSlice> slices = new ArrayList<>();

    for (int count = 0; count < 4; count++) {
      log.readShared(0, BATCH_COUNT, THREE_BATCH_BYTES, slices::add);
    }
    harness.simulator.waitUntil("all reads have ended", () -> slices.size() == 4);

    slices.forEach(slice -> assertBatches(slice, 0, 3));
    assertBatches(readShared(log, 1, BATCH_COUNT, THREE_BATCH_BYTES), 1, 3);
    assertThat(harness.disk.getTotalReadBytes() - initialBytes).isLessThan(2 * THREE_BATCH_BYTES);
  }

  @Test
  void readAfterReadAheadNeedsNoDevice() {
    PartitionLog log = writeBacklog(1 << 20);
    log.readAhead(3, THREE_BATCH_BYTES);
    harness.simulator.runFor(Duration.ofSeconds(1));
    harness.disk.setStalled(true);

    assertBatches(readShared(log, 3, BATCH_COUNT, THREE_BATCH_BYTES), 3, 6);
  }

  @Test
  void respectsEachReadersLimitsWhileEntriesAreEvicted() {
    PartitionLog log = writeBacklog(150_000);
    var random = new SplittableRandom(1);

    for (int round = 0; round < 300; round++) {
      int fromOffset = random.nextInt(BATCH_COUNT - 1);
      int toOffset = random.nextInt(fromOffset + 1, BATCH_COUNT + 1);
      int maxBytes = random.nextInt(1, 5 * VALUE_BYTES);
      log.readAhead(random.nextInt(BATCH_COUNT), random.nextInt(1, 3 * VALUE_BYTES));
      LogSlice slice = readShared(log, fromOffset, toOffset, maxBytes);

      if (slice instanceof OversizedBatch batch) {
        assertThat(batch.batchBytes()).isBetween(VALUE_BYTES, VALUE_BYTES + 100);
        // A read-ahead with a smaller limit may have been running.
        maxBytes = Math.max(maxBytes, batch.batchBytes());
        slice = readShared(log, fromOffset, toOffset, maxBytes);
      }

      assertThat(slice.getEndOffset()).isBetween(fromOffset + 1L, (long) toOffset);
      assertThat(slice.getSizeBytes()).isLessThanOrEqualTo(maxBytes);
      assertThat(slice.getRetainedBytes()).isLessThanOrEqualTo(2 * slice.getSizeBytes());
      assertBatches(slice, fromOffset, (int) slice.getEndOffset());
    }
  }

  @Test
  void readsOversizedBatchOnceToReportItsSize() {
    PartitionLog log = writeBacklog(1 << 20);
    LogSlice first = readShared(log, 1, BATCH_COUNT, VALUE_BYTES);
    harness.disk.setStalled(true);

    assertThat(readShared(log, 1, BATCH_COUNT, 1)).isEqualTo(first);

    harness.disk.setStalled(false);
    assertBatches(readShared(log, 1, BATCH_COUNT, ((OversizedBatch) first).batchBytes()), 1, 2);
  }

  @Test
  void releasesBufferOnceItIsUnusedOrEvicted() {
    PartitionLog log = writeBacklog(100_000);
    ByteBuf evicted = readBuffer(log, 0);
    assertThat(evicted.refCnt()).isOne();

    ByteBuf unused = readBuffer(log, 3);
    assertThat(evicted.refCnt()).isZero();
    assertThat(unused.refCnt()).isOne();

    harness.simulator.runFor(Duration.ofSeconds(11));
    assertThat(unused.refCnt()).isZero();
  }

  @Test
  void servesNoBatchOfDiscardedLog() {
    PartitionLog log = writeBacklog(1 << 20);
    readShared(log, 0, BATCH_COUNT, THREE_BATCH_BYTES).release();
    log.readAhead(3, THREE_BATCH_BYTES);

    log.resetTo(0);
    batches = harness.appendSynced(0, BATCH_COUNT, VALUE_BYTES + 1);
    log.advanceHighWatermark(BATCH_COUNT);

    assertBatches(readShared(log, 0, BATCH_COUNT, THREE_BATCH_BYTES), 0, 3);
    assertBatches(readShared(log, 3, BATCH_COUNT, THREE_BATCH_BYTES), 3, 6);
  }

  @Test
  void keepsBatchesFromWalCacheIntactWhileThatIsOverwritten() {
    int cacheBytes = 1 << 20;
    harness.setValue(StorageSettings.CACHE_BYTES, cacheBytes);
    harness.startStore();
    batches = new ArrayList<>(harness.appendSynced(0, 2, VALUE_BYTES));
    batches.addAll(harness.appendSynced(0, 2, 100));
    batches.addAll(harness.appendSynced(0, 2, VALUE_BYTES));
    PartitionLog log = harness.openLog(0);
    log.advanceHighWatermark(batches.size());
    LogSlice slice = readShared(log, 0, batches.size(), cacheBytes);

    for (int sizeBytes = 0; sizeBytes < 3 * cacheBytes; sizeBytes += VALUE_BYTES) {
      harness.appendSynced(1, 1, VALUE_BYTES);
    }

    assertThat(log.readFromMemory(0, 1, cacheBytes)).isNull();
    assertThat(((RetainedSlice) slice).parts()).hasSizeGreaterThan(1);
    assertBatches(slice, 0, batches.size());
  }

  private PartitionLog writeBacklog(int cacheBytes) {
    harness.setValue(StorageSettings.BACKLOG_CACHE_BYTES, cacheBytes);
    harness.setValue(StorageSettings.WAL_FILE_BYTES, 1 << 20);
    harness.setValue(StorageSettings.CHECKPOINT_BYTES, 32 << 20);
    harness.startStore();
    batches = harness.appendCheckpointed(0, BATCH_COUNT, VALUE_BYTES);
    harness.restartAfterPowerLoss();
    return harness.openLog(0);
  }

  private ByteBuf readBuffer(PartitionLog log, long fromOffset) {
    var slice = (SharedSlice) readShared(log, fromOffset, BATCH_COUNT, THREE_BATCH_BYTES);
    slice.release();
    return slice.buffer();
  }

  private LogSlice readShared(PartitionLog log, long fromOffset, long toOffset, int maxBytes) {
    return harness.waitForResult(
        callback -> log.readShared(fromOffset, toOffset, maxBytes, callback));
  }

  /** Also releases {@code slice}. */
  private void assertBatches(LogSlice slice, int fromOffset, int toOffset) {
    ByteBuf bytes = Unpooled.buffer();
    slice.writeTo(bytes);
    slice.release();
    assertThat(slice.getEndOffset()).isEqualTo(toOffset);
    assertThat(bytes).isEqualTo(TestBatch.encodeAll(batches.subList(fromOffset, toOffset)));
  }
}
