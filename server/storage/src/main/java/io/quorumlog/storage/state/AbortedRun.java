package io.quorumlog.storage.state;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.wire.Varints;
import io.quorumlog.storage.AbortedTransaction;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive aborted transactions of one producer, each of which equals its predecessor shifted by
 * {@code stride} offsets. The attempts of a transaction that keeps failing are often one run.
 *
 * <p>A block is a sequence of runs, as varints of their differences from the previous one.
 *
 * @param stride positive, and 1 if {@code count} is 1
 */
record AbortedRun(AbortedTransaction first, long stride, long count) {
  static final AbortedRun BLOCK_START = new AbortedRun(new AbortedTransaction(0, 0, 0, 0));

  AbortedRun(AbortedTransaction transaction) {
    this(transaction, 1, 1);
  }

  static List<AbortedRun> decodeBlock(byte[] block) {
    List<AbortedRun> runs = new ArrayList<>();
    AbortedRun run = BLOCK_START;
    for (ByteBuf input = Unpooled.wrappedBuffer(block); input.isReadable(); ) {
      run = run.decodeSuccessor(input);
      runs.add(run);
    }
    return runs;
  }

  static long decodeFirstMarkerOffset(byte[] block) {
    return Varints.readLong(Unpooled.wrappedBuffer(block));
  }

  void encodeSuccessor(AbortedRun run, ByteBuf output) {
    long markerOffset = run.first.markerOffset();
    Varints.writeLong(output, markerOffset - getLastMarkerOffset());
    Varints.writeLong(output, run.first.producerId() - first.producerId());
    Varints.writeLong(output, markerOffset - run.first.firstOffset());
    Varints.writeLong(
        output, (markerOffset - run.first.stableOffset()) << 1 | (run.count > 1 ? 1 : 0));
    if (run.count > 1) {
      Varints.writeLong(output, run.stride);
      Varints.writeLong(output, run.count);
    }
  }

  AbortedRun decodeSuccessor(ByteBuf input) {
    long markerOffset = getLastMarkerOffset() + Varints.readLong(input);
    long producerId = first.producerId() + Varints.readLong(input);
    long firstOffset = markerOffset - Varints.readLong(input);
    long stableField = Varints.readLong(input);
    var transaction =
        new AbortedTransaction(
            producerId, firstOffset, markerOffset, markerOffset - (stableField >> 1));
    return (stableField & 1) == 0
        ? new AbortedRun(transaction)
        : new AbortedRun(transaction, Varints.readLong(input), Varints.readLong(input));
  }

  long getLastMarkerOffset() {
    return first.markerOffset() + (count - 1) * stride;
  }

  AbortedTransaction getTransaction(long index) {
    long shift = index * stride;
    return new AbortedTransaction(
        first.producerId(),
        first.firstOffset() + shift,
        first.markerOffset() + shift,
        first.stableOffset() + shift);
  }

  long countMarkersBefore(long offset) {
    return offset <= first.markerOffset()
        ? 0
        : Math.min(count, Math.ceilDiv(offset - first.markerOffset(), stride));
  }

  /** Returns the transactions from {@code fromIndex} to the greater {@code toIndex}. */
  AbortedRun sliceRun(long fromIndex, long toIndex) {
    long newCount = toIndex - fromIndex;
    return new AbortedRun(getTransaction(fromIndex), newCount == 1 ? 1 : stride, newCount);
  }

  /** Returns this run with {@code transaction} at its end, or null if that does not continue it. */
  @Nullable AbortedRun extendWith(AbortedTransaction transaction) {
    long newStride = count == 1 ? transaction.markerOffset() - first.markerOffset() : stride;
    var extended = new AbortedRun(first, newStride, count + 1);
    return newStride > 0 && extended.getTransaction(count).equals(transaction) ? extended : null;
  }
}
