package io.quorumlog.storage.engine;

import io.quorumlog.common.PartitionId;
import io.quorumlog.runtime.DeviceFailureException;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.OffsetRange;
import io.quorumlog.storage.OversizedBatch;
import io.quorumlog.storage.ReadableLog;
import io.quorumlog.storage.ReadableLog.TimestampSearch;
import io.quorumlog.storage.TimestampScan;
import io.quorumlog.storage.file.DamagedDataException;
import io.quorumlog.storage.state.Extent;
import io.quorumlog.storage.state.LogState;
import io.quorumlog.storage.state.TailIndex;
import io.quorumlog.storage.state.TimestampScans;
import io.quorumlog.storage.wal.WalBuffer;
import java.io.IOException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads and searches the batches of one {@link WalPartitionLog}. A read from disk runs on a worker,
 * and its result is discarded if the log has lost those batches meanwhile.
 */
final class PartitionReader {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionReader.class);
  private static final long SEARCH_FAILED = -1;

  private final WalLogStore store;
  private final WalBuffer cache;
  private final PartitionId partitionId;
  private final LogState state;
  private final BiConsumer<OffsetRange, String> onDamage;

  /** The checkpoint that the log's extents come from. */
  private int checkpointNumber;

  /** Counts resets and deletions, each of which discards all batches. */
  private int resetCount;

  /** Counts truncations, so that a read on the worker can tell whether its batches may be gone. */
  private int truncationCount;

  /**
   * The last answer of a search for expired records, which holds while the log starts between
   * {@link #expiredEndOffset} and that record.
   */
  private TimestampSearch.@Nullable Found firstUnexpiredRecord;

  private long expiredEndOffset;

  /** Created when a consumer first reads from disk. */
  private BacklogCache.@Nullable LogCache backlog;

  /**
   * @param onDamage receives the range and the cause when a read finds damaged batches. A search by
   *     time reports {@link OffsetRange#ALL}
   */
  PartitionReader(
      WalLogStore store,
      WalBuffer cache,
      PartitionId partitionId,
      LogState state,
      BiConsumer<OffsetRange, String> onDamage) {
    this.store = store;
    this.cache = cache;
    this.partitionId = partitionId;
    this.state = state;
    this.checkpointNumber = store.getCheckpointSegments().getNewestNumber();
    this.onDamage = onDamage;
  }

  void setCheckpointNumber(int checkpointNumber) {
    this.checkpointNumber = checkpointNumber;
  }

  /** Invalidates the running reads of uncommitted batches. */
  void handleTruncation() {
    truncationCount++;
  }

  /** Invalidates all running reads and searches. */
  void handleReset() {
    resetCount++;
    discardCachedBatches();
    firstUnexpiredRecord = null;
  }

  @Nullable LogSlice readFromMemory(long fromOffset, long toOffset, int maxBytes) {
    TailIndex tail = state.tail;
    if (fromOffset < Math.max(tail.getStartOffset(), state.blockEndOffset)
        && fromOffset < toOffset) {
      return null;
    }
    int fromIndex = tail.findBatch(fromOffset);
    int toIndex = tail.findReadEnd(fromIndex, toOffset, maxBytes);
    if (toIndex == fromIndex) {
      return new CachedSlice(cache, tail, 0, 0, 0, fromOffset);
    }
    if (tail.getPosition(fromIndex) < cache.getStartPosition()) {
      return null;
    }
    return new CachedSlice(
        cache,
        tail,
        fromIndex,
        toIndex,
        (int) tail.sumSizeBytes(fromIndex, toIndex),
        tail.getEndOffset(toIndex - 1));
  }

  void readFromDisk(
      long fromOffset, long toOffset, int maxBytes, Consumer<@Nullable LogSlice> callback) {
    int plannedResetCount = resetCount;
    int plannedTruncationCount = truncationCount;
    long plannedHighWatermark = state.highWatermark;
    store
        .getColdReader()
        .readBatches(
            partitionId,
            state,
            store.getCheckpointSegments().getSegments(checkpointNumber),
            fromOffset,
            toOffset,
            maxBytes,
            slice -> {
              boolean isIntact =
                  truncationCount == plannedTruncationCount
                      || slice.getEndOffset() <= plannedHighWatermark;
              callback.accept(
                  isIntact && resetCount == plannedResetCount && fromOffset >= state.startOffset
                      ? slice
                      : null);
            },
            error -> {
              handleReadFailure(plannedResetCount, state.locateDamage(fromOffset), error);
              callback.accept(null);
            });
  }

  void salvageBatches(long fromOffset, int maxBytes, Consumer<@Nullable LogSlice> callback) {
    Extent extent =
        state.extents.stream()
            .filter(candidate -> candidate.endOffset() > fromOffset)
            .findFirst()
            .orElse(null);
    if (extent == null || fromOffset < state.startOffset) {
      callback.accept(null);
      return;
    }
    int plannedResetCount = resetCount;
    store
        .getColdReader()
        .salvageBatches(
            partitionId,
            extent,
            store.getCheckpointSegments().getSegments(checkpointNumber),
            fromOffset,
            maxBytes,
            slice ->
                callback.accept(
                    resetCount == plannedResetCount && fromOffset >= state.startOffset
                        ? slice
                        : null),
            _ -> callback.accept(null));
  }

  void readShared(
      long fromOffset, long toOffset, int maxBytes, Consumer<@Nullable LogSlice> callback) {
    int plannedResetCount = resetCount;
    Consumer<@Nullable LogSlice> onRead =
        slice -> {
          if (slice != null
              && (resetCount != plannedResetCount || fromOffset < state.startOffset)) {
            slice.release();
            callback.accept(null);
          } else {
            callback.accept(slice);
          }
        };
    LogSlice recentBatches = readFromMemory(fromOffset, toOffset, maxBytes);
    if (recentBatches == null) {
      getBacklog().readBatches(fromOffset, toOffset, maxBytes, onRead);
    } else {
      store
          .getColdReader()
          .retainBatches(OversizedBatch.applyLimit(recentBatches, fromOffset, maxBytes), onRead);
    }
  }

  void readAhead(long fromOffset, int maxBytes) {
    if (readFromMemory(fromOffset, state.highWatermark, 1) == null) {
      getBacklog().readAhead(fromOffset, maxBytes);
    }
  }

  /** Called when a compaction or a repair has replaced batches. */
  void discardCachedBatches() {
    if (backlog != null) {
      backlog.clear();
      backlog = null;
    }
  }

  private BacklogCache.LogCache getBacklog() {
    if (backlog == null) {
      backlog = store.getColdReader().getBacklogCache().createLogCache(this::loadBatches);
    }
    return backlog;
  }

  private Runnable loadBatches(
      long fromOffset, int maxBytes, boolean isReadAhead, Consumer<@Nullable LogSlice> callback) {
    int plannedResetCount = resetCount;
    return store
        .getColdReader()
        .loadBatches(
            partitionId,
            state,
            store.getCheckpointSegments().getSegments(checkpointNumber),
            fromOffset,
            maxBytes,
            isReadAhead ? ReaderPool.Priority.READ_AHEAD : ReaderPool.Priority.CONSUMER,
            callback,
            error -> {
              handleReadFailure(plannedResetCount, state.locateDamage(fromOffset), error);
              callback.accept(null);
            });
  }

  void findReadableOffset(long fromOffset, LongConsumer callback) {
    int plannedChangeCount = resetCount + truncationCount;
    store
        .getColdReader()
        .findReadableOffset(
            partitionId,
            state,
            store.getCheckpointSegments().getSegments(checkpointNumber),
            fromOffset,
            offset ->
                callback.accept(
                    resetCount + truncationCount == plannedChangeCount ? offset : SEARCH_FAILED),
            _ -> callback.accept(SEARCH_FAILED));
  }

  void findExpiredOffset(long cutoffMillis, LongConsumer callback) {
    long highWatermark = state.highWatermark;
    if (state.startOffset == highWatermark
        || (firstUnexpiredRecord != null
            && expiredEndOffset <= state.startOffset
            && firstUnexpiredRecord.offset() >= state.startOffset
            && firstUnexpiredRecord.timestampMillis() >= cutoffMillis)) {
      callback.accept(state.startOffset);
      return;
    }
    searchTimestamp(
        TimestampScans.forTimestamp(state, cutoffMillis),
        result -> {
          if (result instanceof TimestampSearch.Failed) {
            callback.accept(0);
            return;
          }
          TimestampSearch.Found found =
              result instanceof TimestampSearch.Found unexpired ? unexpired : null;
          long maxOffset = found == null ? highWatermark : found.offset();
          // Unless the log is compacted, the first probe finds the answer.
          findDatedRecordsEnd(
              state.startOffset,
              maxOffset,
              maxOffset - 1,
              endOffset -> {
                if (endOffset != SEARCH_FAILED) {
                  firstUnexpiredRecord = found;
                  expiredEndOffset = endOffset;
                }
                callback.accept(Math.max(0, endOffset));
              });
        });
  }

  /**
   * Bisects for the end of the last record below {@code maxOffset} that has a timestamp, and
   * reports {@code minOffset} if none ends above it. The offsets after that record have not
   * expired: they are compacted, or their records have an unknown age.
   *
   * <p>By their indexes, the dated records below {@code maxOffset} have all expired. A probe reads
   * only where an index shows such a record, so damage that no repair has removed since an earlier
   * read counts as one.
   */
  private void findDatedRecordsEnd(
      long minOffset, long maxOffset, long probeOffset, LongConsumer callback) {
    if (minOffset >= maxOffset) {
      callback.accept(minOffset);
      return;
    }
    searchTimestamp(
        TimestampScans.forDatedRecord(state, probeOffset),
        state.hasUnreadableRange()
            ? new TimestampSearch.Found(probeOffset, 0, ReadableLog.NO_EPOCH)
            : new TimestampSearch.Failed(),
        result -> {
          if (result instanceof TimestampSearch.Failed) {
            callback.accept(SEARCH_FAILED);
          } else if (result instanceof TimestampSearch.Found found && found.offset() < maxOffset) {
            long endOffset = found.offset() + 1;
            findDatedRecordsEnd(endOffset, maxOffset, (endOffset + maxOffset) >>> 1, callback);
          } else {
            findDatedRecordsEnd(minOffset, probeOffset, (minOffset + probeOffset) >>> 1, callback);
          }
        });
  }

  void searchTimestamp(TimestampScan scan, Consumer<TimestampSearch> callback) {
    searchTimestamp(scan, new TimestampSearch.Failed(), callback);
  }

  private void searchTimestamp(
      TimestampScan scan, TimestampSearch resultIfDamaged, Consumer<TimestampSearch> callback) {
    int plannedResetCount = resetCount;
    store
        .getColdReader()
        .searchTimestamp(
            partitionId,
            state,
            store.getCheckpointSegments().getSegments(checkpointNumber),
            scan,
            result ->
                callback.accept(
                    resetCount == plannedResetCount ? result : new TimestampSearch.Failed()),
            error -> {
              handleReadFailure(plannedResetCount, OffsetRange.ALL, error);
              callback.accept(
                  error instanceof DamagedDataException && resetCount == plannedResetCount
                      ? resultIfDamaged
                      : new TimestampSearch.Failed());
            });
  }

  private void handleReadFailure(int plannedResetCount, OffsetRange range, IOException error) {
    // The mark after a device failure moves the leadership to a replica that can serve reads.
    if (!(error instanceof DamagedDataException || error instanceof DeviceFailureException)) {
      // The cause may be transient, such as the limit of open files, so it must not discard a
      // replica.
      LOG.warn("Cannot read partition {}: {}", partitionId, error.toString());
    } else if (resetCount == plannedResetCount) {
      onDamage.accept(range, String.valueOf(error.getMessage()));
    }
  }
}
