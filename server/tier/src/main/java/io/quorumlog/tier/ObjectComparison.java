package io.quorumlog.tier;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.storage.AbortedTransaction;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.PartitionLog;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Compares an intact object with the local log, from the log's start offset on. Its name does not
 * suffice: its aborted transactions and its compaction depend on later records, which a restore or
 * an unclean election may have undone, and a restore with wrong clocks repeats leader epochs.
 */
final class ObjectComparison {
  private static final int MAX_READ_BYTES = 1 << 20;

  enum Result {
    EQUAL,
    /** The batches differ, but by all evidence only because each replica compacts on its own. */
    COMPACTED_DIFFERENTLY,
    DIFFERENT,
    /** The local batches were unreadable, or have changed meanwhile. */
    UNKNOWN
  }

  private record AbortedRange(long producerId, long firstOffset, long markerOffset) {}

  private final TieredPartition partition;
  private final PartitionLog log;
  private final RemoteObject object;
  private final ObjectScan scan;
  private final long fromOffset;
  private final long tombstoneHorizon;
  private final Consumer<Result> callback;

  /** The end of the batches that are equal so far. */
  private long comparedOffset;

  /**
   * @param object ends above the start offset, and at or below the stable offset
   * @param scan reports its own failures, and {@code callback} then never runs
   */
  ObjectComparison(
      TieredPartition partition, RemoteObject object, ObjectScan scan, Consumer<Result> callback) {
    this.partition = partition;
    this.log = partition.getLog();
    this.object = object;
    this.scan = scan;
    this.fromOffset = Math.max(object.startOffset(), log.getStartOffset());
    this.tombstoneHorizon = log.getTombstoneHorizon();
    this.callback = callback;
    this.comparedOffset = fromOffset;
  }

  /** Compares {@code part} and all later ones. */
  void comparePart(ObjectScan.Part part) {
    if (part.getEndOffset() <= fromOffset) {
      scan.readNextPart(part, this::comparePart);
      return;
    }
    ByteBuf remainingBatches = part.batches();
    while (BatchHeader.getEndOffset(remainingBatches, remainingBatches.readerIndex())
        <= fromOffset) {
      remainingBatches.skipBytes(
          BatchHeader.getBatchSizeBytes(remainingBatches, remainingBatches.readerIndex()));
    }
    if (hasLogChanged()) {
      callback.accept(Result.UNKNOWN);
    } else {
      readBatches(part);
    }
  }

  private void readBatches(ObjectScan.Part part) {
    log.readFromDisk(
        comparedOffset, part.getEndOffset(), MAX_READ_BYTES, slice -> compareSlice(part, slice));
  }

  private void compareSlice(ObjectScan.Part part, @Nullable LogSlice slice) {
    if (slice == null) {
      callback.accept(Result.UNKNOWN);
      return;
    }
    int sizeBytes = slice.getSizeBytes();
    comparedOffset = slice.getEndOffset();
    ByteBuf remainingBatches = part.batches();
    ObjectIndex index = part.index();
    ByteBuf localBatches = copyBatches(slice);
    if (hasLogChanged()) {
      callback.accept(Result.UNKNOWN);
    } else if (sizeBytes == 0
        || sizeBytes > remainingBatches.readableBytes()
        || !localBatches.equals(remainingBatches.readSlice(sizeBytes))) {
      log.readFromDisk(
          object.endOffset() - 1,
          log.getStableOffset(),
          /* maxBytes= */ 1,
          lastBatch -> explainDifference(index, lastBatch));
    } else if (remainingBatches.isReadable()) {
      readBatches(part);
    } else if (!part.isLast()) {
      scan.readNextPart(part, this::comparePart);
    } else {
      callback.accept(
          hasEqualAborts(index, fromOffset)
              ? Result.EQUAL
              : hasEqualAbortsAboveHorizons(index)
                  ? Result.COMPACTED_DIFFERENTLY
                  : Result.DIFFERENT);
    }
  }

  /** An equal last batch shows the same history, unless compaction has changed it too. */
  private void explainDifference(ObjectIndex index, @Nullable LogSlice lastBatch) {
    if (lastBatch == null) {
      callback.accept(Result.UNKNOWN);
      return;
    }
    ByteBuf batch = copyBatches(lastBatch);
    boolean hasSameHistory =
        object.lastBatchChecksum() == RemoteObject.COMPACTED_BATCH_CHECKSUM
            || object.endOffset() <= log.getCompactedOffset()
            || (batch.isReadable() && batch.getInt(BatchHeader.CRC) == object.lastBatchChecksum());
    if (hasLogChanged()) {
      callback.accept(Result.UNKNOWN);
    } else {
      callback.accept(
          hasSameHistory && hasEqualAbortsAboveHorizons(index)
              ? Result.COMPACTED_DIFFERENTLY
              : Result.DIFFERENT);
    }
  }

  private static ByteBuf copyBatches(LogSlice slice) {
    ByteBuf batches = Unpooled.buffer(slice.getSizeBytes());
    slice.writeTo(batches);
    slice.release();
    return batches;
  }

  private boolean hasLogChanged() {
    return !partition.isLeading()
        || log.getStartOffset() > fromOffset
        || log.getTombstoneHorizon() != tombstoneHorizon;
  }

  /** A log forgets the transactions whose markers lie below its tombstone horizon. */
  private boolean hasEqualAbortsAboveHorizons(ObjectIndex index) {
    return hasEqualAborts(
        index, Math.max(fromOffset, Math.max(tombstoneHorizon, object.tombstoneHorizon())));
  }

  private boolean hasEqualAborts(ObjectIndex index, long minMarkerOffset) {
    return selectRanges(index.abortedTransactions(), minMarkerOffset)
        .equals(
            selectRanges(
                log.listAbortedTransactions(fromOffset, object.endOffset()), minMarkerOffset));
  }

  private Set<AbortedRange> selectRanges(
      List<AbortedTransaction> transactions, long minMarkerOffset) {
    return transactions.stream()
        .filter(aborted -> aborted.markerOffset() >= minMarkerOffset)
        .map(
            aborted ->
                new AbortedRange(
                    aborted.producerId(),
                    Math.max(fromOffset, aborted.firstOffset()),
                    aborted.markerOffset()))
        .collect(Collectors.toSet());
  }
}
