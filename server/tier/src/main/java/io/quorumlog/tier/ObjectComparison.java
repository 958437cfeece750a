package io.quorumlog.tier;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.storage.AbortedTransaction;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.ReadableLog;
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
    DIFFERENT,
    /** The local batches were unreadable, or have changed meanwhile. */
    UNKNOWN
  }

  private record AbortedRange(long producerId, long firstOffset, long markerOffset) {}

  private final TieredPartition partition;
  private final ReadableLog log;
  private final RemoteObject object;
  private final ObjectIndex index;
  private final ByteBuf remainingBatches;
  private final long fromOffset;
  private final long tombstoneHorizon;
  private final Consumer<Result> callback;

  /**
   * @param object ends above the start offset, and at or below the stable offset
   * @param objectBytes its verified contents
   */
  ObjectComparison(
      TieredPartition partition,
      RemoteObject object,
      ObjectIndex index,
      byte[] objectBytes,
      Consumer<Result> callback) {
    this.partition = partition;
    this.log = partition.getLog();
    this.object = object;
    this.index = index;
    this.remainingBatches = Unpooled.wrappedBuffer(objectBytes, 0, object.batchBytes());
    this.fromOffset = Math.max(object.startOffset(), log.getStartOffset());
    this.tombstoneHorizon = log.getTombstoneHorizon();
    this.callback = callback;
  }

  void startComparison() {
    while (BatchHeader.getEndOffset(remainingBatches, remainingBatches.readerIndex())
        <= fromOffset) {
      remainingBatches.skipBytes(
          BatchHeader.getBatchSizeBytes(remainingBatches, remainingBatches.readerIndex()));
    }
    readBatches(fromOffset);
  }

  private void readBatches(long offset) {
    log.readFromDisk(offset, object.endOffset(), MAX_READ_BYTES, this::compareSlice);
  }

  private void compareSlice(@Nullable LogSlice slice) {
    if (slice == null) {
      callback.accept(Result.UNKNOWN);
      return;
    }
    int sizeBytes = slice.getSizeBytes();
    long endOffset = slice.getEndOffset();
    ByteBuf localBatches = Unpooled.buffer(sizeBytes);
    slice.writeTo(localBatches);
    slice.release();
    if (!partition.isLeading()
        || log.getStartOffset() > fromOffset
        || log.getTombstoneHorizon() != tombstoneHorizon) {
      callback.accept(Result.UNKNOWN);
    } else if (sizeBytes == 0
        || sizeBytes > remainingBatches.readableBytes()
        || !localBatches.equals(remainingBatches.readSlice(sizeBytes))) {
      callback.accept(Result.DIFFERENT);
    } else if (remainingBatches.isReadable()) {
      readBatches(endOffset);
    } else {
      callback.accept(
          selectRanges(index.abortedTransactions())
                  .equals(selectRanges(log.listAbortedTransactions(fromOffset, object.endOffset())))
              ? Result.EQUAL
              : Result.DIFFERENT);
    }
  }

  private Set<AbortedRange> selectRanges(List<AbortedTransaction> transactions) {
    return transactions.stream()
        .filter(aborted -> aborted.markerOffset() >= fromOffset)
        .map(
            aborted ->
                new AbortedRange(
                    aborted.producerId(),
                    Math.max(fromOffset, aborted.firstOffset()),
                    aborted.markerOffset()))
        .collect(Collectors.toSet());
  }
}
