package io.quorumlog.storage.cleaner;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.PartitionId;
import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.CompactionPolicy;
import io.quorumlog.storage.MarkerBatch;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.file.DamagedDataException;
import io.quorumlog.storage.segment.CopiedSlice;
import io.quorumlog.storage.segment.Segment;
import io.quorumlog.storage.state.Extent;
import io.quorumlog.storage.state.LogState;
import io.quorumlog.storage.state.SegmentClasses;
import io.quorumlog.storage.state.TailIndex;
import io.quorumlog.storage.state.TombstoneState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One compaction of one log. It first maps the keys of the uncompacted batches, as far as memory
 * allows, and then copies what remains of all batches up to there.
 *
 * <p>The copy replaces the log from its start, part by part, so the extra disk space does not grow
 * with the log. Every prefix is a valid result: a record is removed only if a later committed one
 * has its key, and a tombstone only after the earlier records of its key.
 *
 * <p>No record of a compacted extent supersedes another one of a compacted extent. The compacted
 * extents after a patch therefore add no keys, but are all searched for those of the patch.
 *
 * <p>It ends at the stable offset. Aborted records supersede nothing and are removed. An abort
 * marker is their tombstone, and no reader needs a commit marker.
 *
 * <p>The last stable record stays, even if it is an expired tombstone. Clients advance only by
 * records, and would otherwise never reach the log's end.
 *
 * <p>In an unreadable log the copy starts after the damage, and keeps each key's last tombstone.
 */
final class LogCompaction {
  /** Receives a retained batch, and returns the range number of the segment that holds it. */
  interface Output {
    int writeBatch(PartitionId partitionId, ByteBuf batch) throws IOException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(LogCompaction.class);

  /** Retention by size deletes whole extents, so the result is divided into several. */
  private static final int MAX_EXTENT_COUNT = 16;

  /** Small enough for the young generation. */
  private static final int MAX_READ_BYTES = 256 * 1024;

  /** A key map may take this fraction of the limit even if those of other jobs have reached it. */
  private static final int MIN_KEY_MAP_DIVISOR = 16;

  private final CleanerContext context;
  private final PartitionId partitionId;
  private final LogState log;

  /** A reset replaces the tail, so its identity tells whether the batches are still the same. */
  private final TailIndex tail;

  private final CompactionPolicy policy;
  private final CompactionRequest request;
  private final long expiredOffset;

  /** After a loss of producers, even a repaired one, needed headers may have been dropped. */
  private final int lostSpillNumber;

  private final boolean isLogUnreadable;
  private final long firstOffset;
  private final List<Extent> cleanExtents;

  /** The end of {@link #cleanExtents}. Mapping reaches it even if the copy ends earlier. */
  private final long minMappedOffset;

  private final List<Extent> extents = new ArrayList<>();
  private final int maxExtentCount;
  private final int maxKeyCount;
  private final long maxKeyMapBytes;
  private final CompactionJob.Owner owner;
  private final RecentBatches recentBatches;
  private @Nullable KeyOffsetMap offsetsByKey;
  private long targetOffset;
  private long mappedOffset;
  private long copiedOffset;
  private long committedOffset;
  private long removedTombstoneOffset;
  private boolean hasRetainedTombstones;
  private boolean hasFailedRead;

  /** Whether a batch could not be encoded, so that the copy ends before it. */
  private boolean isBlocked;

  LogCompaction(
      CleanerContext context,
      PartitionId partitionId,
      LogState log,
      CompactionRequest request,
      long targetOffset,
      CompactionJob.Owner owner) {
    this.context = context;
    this.partitionId = partitionId;
    this.log = log;
    this.tail = log.tail;
    this.lostSpillNumber = log.lostSpillNumber;
    this.policy = request.policy();
    this.request = request;
    this.isLogUnreadable = log.hasUnreadableRange();
    this.firstOffset = log.findCompactionStartOffset();
    this.cleanExtents = log.listCompactableExtents().stream().filter(log::isExtentClean).toList();
    this.minMappedOffset = cleanExtents.isEmpty() ? 0 : cleanExtents.getLast().endOffset();
    this.targetOffset = Math.max(targetOffset, minMappedOffset);
    this.expiredOffset = isLogUnreadable ? 0 : log.tombstones.findExpiredOffset(policy);
    this.mappedOffset =
        log.listCompactableExtents().stream()
            .takeWhile(log::isExtentClean)
            .mapToLong(Extent::endOffset)
            .reduce(firstOffset, Math::max);
    this.copiedOffset = firstOffset;
    this.committedOffset = firstOffset;
    this.offsetsByKey = new KeyOffsetMap(Math.max(log.startOffset, mappedOffset));
    this.maxExtentCount =
        Math.min(MAX_EXTENT_COUNT, context.state().extentBudget.getCompactedLimit(log));
    this.maxKeyCount = context.settings().get(StorageSettings.CLEANER_MAX_KEYS);
    this.maxKeyMapBytes =
        context.runtime().getMemoryBudget().getLimitBytes(MemoryBudget.Pool.STORAGE_INDEXES);
    this.owner = owner;
    this.recentBatches = new RecentBatches(context, partitionId, log);
    this.removedTombstoneOffset = log.tombstones.removedOffset();
  }

  PartitionId getPartitionId() {
    return partitionId;
  }

  long getKeyMapBytes() {
    return offsetsByKey == null ? 0 : offsetsByKey.getMemoryBytes();
  }

  boolean isFinished() {
    return offsetsByKey == null || isAbandoned();
  }

  /** Returns whether the keys are mapped, so that steps now copy batches. */
  boolean isCopying() {
    return mappedOffset >= Math.max(targetOffset, minMappedOffset);
  }

  /** Returns the extents that this compaction has yet to replace. */
  List<Extent> listRemainingInputs() {
    return log.extents.stream()
        .filter(extent -> extent.endOffset() > getReplacedOffset())
        .filter(extent -> extent.startOffset() < targetOffset)
        .toList();
  }

  /** Processes about {@code maxBytes}, and returns how many bytes it read. */
  long runStep(int maxBytes, Output output) throws IOException {
    KeyOffsetMap keys = Objects.requireNonNull(offsetsByKey);
    boolean isMapping = !isCopying();
    ByteBuf batches = Unpooled.buffer();
    long fromOffset = Math.max(log.startOffset, isMapping ? mappedOffset : copiedOffset);
    try {
      readBatches(
          fromOffset,
          isMapping ? log.getCheckpointedOffset() : targetOffset,
          Math.min(maxBytes, MAX_READ_BYTES),
          batches);
      while (batches.isReadable() && !isBlocked && (!isMapping || !isCopying())) {
        ByteBuf batch =
            batches.readSlice(BatchHeader.getBatchSizeBytes(batches, batches.readerIndex()));
        if (isMapping) {
          mapBatch(batch, keys);
        } else {
          copyBatch(batch, keys, output);
        }
      }
    } catch (DamagedDataException e) {
      handleDamage(fromOffset, e);
    }
    if (copiedOffset == targetOffset || isBlocked) {
      recentBatches.clear();
      offsetsByKey = null;
    }
    return batches.writerIndex();
  }

  /**
   * Replaces the log's extents as far as batches have been written, unless the compaction was
   * abandoned. The segments of those batches must be in the segment set.
   */
  void commitProgress() throws IOException {
    long replacedOffset = getReplacedOffset();
    if (replacedOffset <= log.startOffset || isAbandoned()) {
      return;
    }
    extents.removeIf(extent -> extent.endOffset() <= log.startOffset);
    List<Extent> newExtents = new ArrayList<>();
    for (Extent extent : log.extents) {
      if (Math.max(log.startOffset, extent.startOffset()) < firstOffset) {
        newExtents.add(ExtentSlicer.sliceExtent(context, partitionId, extent, 0, firstOffset));
      }
    }
    newExtents.addAll(extents);
    for (Extent extent : log.extents) {
      if (extent.startOffset() < replacedOffset && extent.endOffset() > committedOffset) {
        context
            .usage()
            .markStale(Segment.selectSegments(context.segmentSet().getSegments(), extent));
      }
      if (extent.endOffset() > replacedOffset) {
        newExtents.add(
            ExtentSlicer.sliceExtent(context, partitionId, extent, replacedOffset, Long.MAX_VALUE));
      }
    }
    log.extents = List.copyOf(newExtents);
    committedOffset = replacedOffset;
    if (isLogUnreadable) {
      return;
    }
    TombstoneState previous = log.tombstones;
    if (replacedOffset < Math.max(targetOffset, minMappedOffset)) {
      // The input after replacedOffset stays, with its tombstones and what they have deleted.
      log.tombstones =
          new TombstoneState(
              Math.max(previous.removedOffset(), Math.min(removedTombstoneOffset, replacedOffset)),
              previous.pendingOffset(),
              previous.pendingMillis());
      return;
    }
    // The minimum corrects a time that came from a clock which was ahead.
    log.tombstones =
        previous.pendingOffset() > expiredOffset
            ? new TombstoneState(
                previous.removedOffset(),
                previous.pendingOffset(),
                previous.isUndated()
                    ? TombstoneState.UNDATED
                    : Math.min(previous.pendingMillis(), policy.maxNowMillis()))
            : new TombstoneState(
                removedTombstoneOffset,
                hasRetainedTombstones ? targetOffset : 0,
                TombstoneState.UNDATED);
    context.runtime().countEvent("storage.log_compacted");
  }

  /** Repeats the request, which may then compact the extents after that of {@code offset}. */
  private void handleDamage(long offset, DamagedDataException cause) {
    hasFailedRead = true;
    log.markUnreadable(partitionId, offset, cause);
    owner.requestHandler().accept(partitionId, request);
  }

  /** Returns the end of the last batch that was written. */
  private long getReplacedOffset() {
    return extents.isEmpty() ? 0 : extents.getLast().endOffset();
  }

  private boolean isAbandoned() {
    return request.permit().isRevoked() || hasFailedRead || !isLogUnchanged();
  }

  private boolean isLogUnchanged() {
    LogState current = context.state().logs.get(partitionId);
    return current != null
        && current.tail == tail
        && log.lostSpillNumber == lostSpillNumber
        && log.startOffset < targetOffset
        && !log.hasLostProducers()
        && !log.snapshot.isReceiving()
        && log.hasUnreadableRange() == isLogUnreadable;
  }

  /** Fills {@code output}, or abandons the compaction if a read fails without damage. */
  private void readBatches(long fromOffset, long toOffset, int maxBytes, ByteBuf output)
      throws IOException {
    try {
      context
          .reader()
          .readBatches(
              partitionId,
              log.extents,
              context.segmentSet().getSegments(),
              new CopiedSlice(fromOffset),
              toOffset,
              maxBytes)
          .writeTo(output);
    } catch (DamagedDataException e) {
      throw e;
    } catch (IOException e) {
      context.reportReadFailure(partitionId, e);
      hasFailedRead = true;
      return;
    }
    if (!output.isReadable()) {
      throw new DamagedDataException(
          "no batch lies between fromOffset=%d and toOffset=%d".formatted(fromOffset, toOffset));
    }
  }

  private void mapBatch(ByteBuf batch, KeyOffsetMap keys) throws IOException {
    long endOffset = BatchHeader.getEndOffset(batch, 0);
    boolean addsKeys = mappedOffset < targetOffset && !isBatchClean(endOffset);
    if (addsKeys && endOffset > Math.max(log.getStableOffset(), minMappedOffset)) {
      // The stable offset lies in an offset gap.
      targetOffset = mappedOffset;
      return;
    }
    ObjLongConsumer<ByteBuffer> mapper = addsKeys ? keys::putOffset : keys::replaceOffset;
    if (!BatchHeader.isControl(batch, 0) && !isAborted(batch)) {
      new BatchRecords(batch)
          .visitRecords(
              entry -> {
                // A record below the start offset supersedes none that a reader can see.
                if (entry.key() != null
                    && entry.offset() >= Math.max(log.startOffset, mappedOffset)) {
                  mapper.accept(entry.key(), entry.offset());
                }
              });
    }
    mappedOffset = endOffset;
    // The requested targetOffset may lie inside a batch or an offset gap. Copying needs a batch
    // end.
    if (addsKeys && (mappedOffset > targetOffset || isKeyMapFull(keys))) {
      targetOffset = mappedOffset;
    }
  }

  private boolean isAborted(ByteBuf batch) {
    return BatchHeader.isTransactional(batch, 0)
        && log.isAborted(
            batch.getLong(BatchHeader.PRODUCER_ID), BatchHeader.getEndOffset(batch, 0) - 1);
  }

  private boolean isBatchClean(long endOffset) {
    return endOffset <= minMappedOffset
        && cleanExtents.stream()
            .anyMatch(
                extent -> endOffset > extent.startOffset() && endOffset <= extent.endOffset());
  }

  private boolean isKeyMapFull(KeyOffsetMap keys) {
    return keys.getKeyCount() >= maxKeyCount
        || (keys.getMemoryBytes() >= maxKeyMapBytes / MIN_KEY_MAP_DIVISOR
            && owner.totalKeyMapBytes().getAsLong() >= maxKeyMapBytes);
  }

  private void copyBatch(ByteBuf batch, KeyOffsetMap keys, Output output) throws IOException {
    if (MarkerBatch.isMarker(batch, 0)) {
      copyMarker(batch, output);
      return;
    }
    long previousRemovedOffset = removedTombstoneOffset;
    boolean isAborted = isAborted(batch);
    ByteBuf filtered =
        new BatchRecords(batch)
            .filterRecords(
                entry -> !isAborted && retainRecord(entry, keys), new RecordEncoder(context));
    if (filtered == null) {
      // Skipping the batch would let its superseded records outlive their tombstones.
      isBlocked = true;
      removedTombstoneOffset = previousRemovedOffset;
      context.runtime().countEvent("storage.compaction_blocked");
      LOG.error(
          "Partition {} is not compacted from baseOffset={} on, because that batch would grow beyond an eighth of the heap: give the broker more memory or disk space",
          partitionId,
          batch.getLong(BatchHeader.BASE_OFFSET));
      return;
    }
    copiedOffset = BatchHeader.getEndOffset(batch, 0);
    if (filtered.getInt(BatchHeader.RECORD_COUNT) == 0) {
      if (!isHeaderNeeded(batch)) {
        return;
      }
      recentBatches.writeFirstSequence(filtered);
    }
    writeBatch(filtered, output);
  }

  private void copyMarker(ByteBuf batch, Output output) throws IOException {
    copiedOffset = BatchHeader.getEndOffset(batch, 0);
    boolean isTombstone = isAborted(batch);
    if (isTombstone && copiedOffset > expiredOffset) {
      hasRetainedTombstones = true;
      writeBatch(batch, output);
      return;
    }
    if (isTombstone) {
      removedTombstoneOffset = Math.max(removedTombstoneOffset, copiedOffset);
    }
    if (endsRangeOrEpoch(batch)) {
      writeBatch(batch, output);
    }
  }

  private void writeBatch(ByteBuf filtered, Output output) throws IOException {
    int rangeNumber = output.writeBatch(partitionId, filtered);
    long startOffset =
        extents.isEmpty() ? Math.max(log.startOffset, firstOffset) : extents.getLast().endOffset();
    extents.add(
        new Extent(
            startOffset,
            copiedOffset,
            rangeNumber,
            rangeNumber,
            filtered.writerIndex(),
            BatchHeader.getIndexedTimestamp(filtered, 0),
            SegmentClasses.UNCLASSIFIED));
    if (extents.size() > maxExtentCount) {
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
      if (entry.offset() + 1 >= log.getStableOffset()) {
        // It ages again at the compaction after the next write, so an idle log is not copied again.
        return true;
      }
      removedTombstoneOffset = Math.max(removedTombstoneOffset, entry.offset() + 1);
      return false;
    }
    hasRetainedTombstones |= entry.isTombstone();
    return true;
  }

  /**
   * A copy of this log derives the epoch history from batch headers, and a {@link ProducerRebuild}
   * the producer state. A reader needs a batch to reach the end of the compacted range.
   */
  private boolean isHeaderNeeded(ByteBuf batch) throws IOException {
    return endsRangeOrEpoch(batch) || recentBatches.containsBatch(batch);
  }

  private boolean endsRangeOrEpoch(ByteBuf batch) {
    return copiedOffset == targetOffset
        || log.epochs.findEpochOfOffset(copiedOffset) != batch.getInt(BatchHeader.LEADER_EPOCH);
  }
}
