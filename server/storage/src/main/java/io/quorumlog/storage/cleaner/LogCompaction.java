package io.quorumlog.storage.cleaner;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.PartitionId;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.CompactionPolicy;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.file.DamagedDataException;
import io.quorumlog.storage.segment.CopiedSlice;
import io.quorumlog.storage.segment.Segment;
import io.quorumlog.storage.state.Extent;
import io.quorumlog.storage.state.LogState;
import io.quorumlog.storage.state.TailIndex;
import io.quorumlog.storage.state.TombstoneState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One compaction of one log. It first maps the keys of the uncompacted batches, as far as memory
 * allows, and then copies what remains of all batches up to there.
 */
final class LogCompaction {
  /** Receives a retained batch, and returns the range number of the segment that holds it. */
  interface Output {
    int writeBatch(PartitionId partitionId, ByteBuf batch) throws IOException;
  }

  /** Retention by size deletes whole extents, so the result is divided into several. */
  private static final int MAX_EXTENT_COUNT = 16;

  private final CleanerContext context;
  private final PartitionId partitionId;
  private final LogState log;

  /** A reset replaces the tail, so its identity tells whether the batches are still the same. */
  private final TailIndex tail;

  private final CompactionPolicy policy;
  private final long expiredOffset;

  /** The compacted extents after a patch must be compacted again together with it. */
  private final long minTargetOffset;

  private final List<Extent> extents = new ArrayList<>();
  private @Nullable KeyOffsetMap offsetsByKey = new KeyOffsetMap();
  private long targetOffset;
  private long mappedOffset;
  private long copiedOffset;
  private long removedTombstoneOffset;
  private boolean hasRetainedTombstones;

  LogCompaction(
      CleanerContext context,
      PartitionId partitionId,
      LogState log,
      CompactionPolicy policy,
      long targetOffset) {
    this.context = context;
    this.partitionId = partitionId;
    this.log = log;
    this.tail = log.tail;
    this.policy = policy;
    this.minTargetOffset =
        log.extents.stream()
            .filter(Extent::isCompacted)
            .mapToLong(Extent::endOffset)
            .max()
            .orElse(0);
    this.targetOffset = Math.max(targetOffset, minTargetOffset);
    this.expiredOffset = log.tombstones.findExpiredOffset(policy);
    this.mappedOffset = log.getCompactedOffset();
    this.removedTombstoneOffset = log.tombstones.removedOffset();
  }

  boolean isFinished() {
    return offsetsByKey == null || !isLogUnchanged();
  }

  /** Processes about {@code maxBytes}, and returns how many bytes it read. */
  long runStep(int maxBytes, Output output) throws IOException {
    KeyOffsetMap keys = Objects.requireNonNull(offsetsByKey);
    boolean isMapping = mappedOffset < targetOffset;
    ByteBuf batches = Unpooled.buffer();
    try {
      readBatches(
              Math.max(log.startOffset, isMapping ? mappedOffset : copiedOffset),
              isMapping ? log.getCheckpointedOffset() : targetOffset,
              maxBytes)
          .writeTo(batches);
      while (batches.isReadable() && (!isMapping || mappedOffset < targetOffset)) {
        ByteBuf batch =
            batches.readSlice(BatchHeader.getBatchSizeBytes(batches, batches.readerIndex()));
        if (isMapping) {
          mapBatch(batch, keys);
        } else {
          copyBatch(batch, keys, output);
        }
      }
    } catch (DamagedDataException e) {
      log.markUnreadable(partitionId, e);
    }
    if (copiedOffset == targetOffset) {
      offsetsByKey = null;
    }
    return batches.writerIndex();
  }

  /** Replaces the log's extents below the target offset, unless the compaction was abandoned. */
  void commitResult() throws IOException {
    if (copiedOffset != targetOffset || !isLogUnchanged()) {
      return;
    }
    for (Extent extent : log.extents) {
      if (extent.startOffset() < targetOffset) {
        context
            .usage()
            .markStale(Segment.selectSegments(context.segmentSet().getSegments(), extent));
      }
      if (extent.endOffset() > targetOffset) {
        extents.add(
            ExtentSlicer.sliceExtent(context, partitionId, extent, targetOffset, Long.MAX_VALUE));
      }
    }
    log.extents = List.copyOf(extents);
    TombstoneState previous = log.tombstones;
    // The minimum corrects a time that came from a clock which was ahead.
    log.tombstones =
        previous.pendingOffset() > expiredOffset
            ? new TombstoneState(
                previous.removedOffset(),
                previous.pendingOffset(),
                Math.min(previous.pendingMillis(), policy.maxNowMillis()))
            : new TombstoneState(
                removedTombstoneOffset,
                hasRetainedTombstones ? targetOffset : 0,
                policy.maxNowMillis());
    context.runtime().countEvent("storage.log_compacted");
  }

  private boolean isLogUnchanged() {
    LogState current = context.state().logs.get(partitionId);
    return current != null
        && current.tail == tail
        && log.startOffset < targetOffset
        && log.damage != PartitionLog.Damage.UNREADABLE_RANGE;
  }

  private LogSlice readBatches(long fromOffset, long toOffset, int maxBytes) throws IOException {
    LogSlice slice =
        context
            .reader()
            .readBatches(
                partitionId,
                log.extents,
                context.segmentSet().getSegments(),
                new CopiedSlice(fromOffset),
                toOffset,
                maxBytes);
    if (slice.getSizeBytes() == 0) {
      throw new DamagedDataException(
          "no batch lies between fromOffset=%d and toOffset=%d".formatted(fromOffset, toOffset));
    }
    return slice;
  }

  private void mapBatch(ByteBuf batch, KeyOffsetMap keys) throws IOException {
    new BatchRecords(batch)
        .visitRecords(
            entry -> {
              if (entry.key() != null) {
                keys.putOffset(entry.key(), entry.offset());
              }
            });
    mappedOffset = BatchHeader.getEndOffset(batch, 0);
    // The requested targetOffset may lie inside a batch or an offset gap. Copying needs a batch
    // end.
    if (mappedOffset > targetOffset
        || (mappedOffset >= minTargetOffset
            && keys.getKeyCount() >= context.settings().get(StorageSettings.CLEANER_MAX_KEYS))) {
      targetOffset = mappedOffset;
    }
  }

  private void copyBatch(ByteBuf batch, KeyOffsetMap keys, Output output) throws IOException {
    ByteBuf filtered = new BatchRecords(batch).filterRecords(entry -> retainRecord(entry, keys));
    copiedOffset = BatchHeader.getEndOffset(batch, 0);
    if (filtered.getInt(BatchHeader.RECORD_COUNT) == 0 && !isHeaderNeeded(batch)) {
      return;
    }
    int rangeNumber = output.writeBatch(partitionId, filtered);
    long startOffset = extents.isEmpty() ? log.startOffset : extents.getLast().endOffset();
    extents.add(
        new Extent(
            startOffset,
            copiedOffset,
            rangeNumber,
            rangeNumber,
            filtered.writerIndex(),
            BatchHeader.getIndexedTimestamp(filtered, 0)));
    if (extents.size() > MAX_EXTENT_COUNT) {
      Extent.mergeCheapestPair(
          extents, 0, (first, second) -> first.sizeBytes() + second.sizeBytes());
    }
  }

  private boolean retainRecord(BatchRecords.Entry entry, KeyOffsetMap keys) {
    if (entry.key() == null) {
      return true; // It was written before the topic became compacted.
    }
    if (keys.getOffset(entry.key()) > entry.offset()) {
      return false;
    }
    if (entry.isTombstone() && entry.offset() < expiredOffset) {
      removedTombstoneOffset = Math.max(removedTombstoneOffset, entry.offset() + 1);
      return false;
    }
    hasRetainedTombstones |= entry.isTombstone();
    return true;
  }

  /**
   * A replica that copies this log derives the epoch history and the producer state from batch
   * headers, and a reader needs a batch to reach the end of the compacted range.
   */
  private boolean isHeaderNeeded(ByteBuf batch) {
    int baseSequence = batch.getInt(BatchHeader.BASE_SEQUENCE);
    return copiedOffset == targetOffset
        || log.epochs.findEpochOfOffset(copiedOffset) != batch.getInt(BatchHeader.LEADER_EPOCH)
        || log.producers.checkSequence(
                batch.getLong(BatchHeader.PRODUCER_ID),
                batch.getShort(BatchHeader.PRODUCER_EPOCH),
                baseSequence,
                (baseSequence + batch.getInt(BatchHeader.LAST_OFFSET_DELTA)) & Integer.MAX_VALUE)
            instanceof PartitionLog.SequenceCheck.Duplicate;
  }
}
