package io.quorumlog.storage.state;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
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
 * <p>A block is varints: its number of transactions, and then each run as its difference from the
 * previous one.
 *
 * @param stride positive, and 1 if {@code count} is 1
 */
record AbortedRun(AbortedTransaction first, long stride, long count) {
  static final AbortedRun BLOCK_START = new AbortedRun(new AbortedTransaction(0, 0, 0, 0));

  /** A block ends at this size, because each lookup and each change decodes one. */
  private static final int FULL_BLOCK_BYTES = 256;

  AbortedRun(AbortedTransaction transaction) {
    this(transaction, 1, 1);
  }

  static List<AbortedRun> decodeBlock(byte[] block) {
    List<AbortedRun> runs = new ArrayList<>();
    AbortedRun run = BLOCK_START;
    for (ByteBuf input = openRuns(block); input.isReadable(); ) {
      run = run.decodeSuccessor(input);
      runs.add(run);
    }
    return runs;
  }

  /** Returns the input for {@link #decodeSuccessor} of {@link #BLOCK_START}. */
  static ByteBuf openRuns(byte[] block) {
    ByteBuf input = Unpooled.wrappedBuffer(block);
    Varints.readLong(input);
    return input;
  }

  static long decodeTransactionCount(byte[] block) {
    return Varints.readLong(Unpooled.wrappedBuffer(block));
  }

  static long decodeFirstMarkerOffset(byte[] block) {
    return Varints.readLong(openRuns(block));
  }

  static List<byte[]> encodeBlocks(List<AbortedRun> runs) {
    List<byte[]> blocks = new ArrayList<>();
    for (var remaining = runs.iterator(); remaining.hasNext(); ) {
      ByteBuf body = Unpooled.wrappedBuffer(new byte[2 * FULL_BLOCK_BYTES]).clear();
      AbortedRun previous = BLOCK_START;
      long transactionCount = 0;
      while (remaining.hasNext() && body.writerIndex() < FULL_BLOCK_BYTES) {
        AbortedRun run = remaining.next();
        previous.encodeSuccessor(run, body);
        transactionCount += run.count;
        previous = run;
      }
      ByteBuf block = Unpooled.wrappedBuffer(new byte[body.capacity()]).clear();
      Varints.writeLong(block, transactionCount);
      blocks.add(ByteBufUtil.getBytes(block.writeBytes(body)));
    }
    return blocks;
  }

  private void encodeSuccessor(AbortedRun run, ByteBuf output) {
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
