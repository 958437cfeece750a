package io.quorumlog.storage.state;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.storage.AbortedTransaction;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;

/**
 * The aborted transactions of one log, in the order of their markers. They are packed into
 * immutable blocks of {@link AbortedRun}s, which copies share.
 */
final class AbortedTransactions {
  /** An array's header and average padding, and the reference in a list with spare capacity. */
  private static final int BLOCK_OVERHEAD_BYTES = 26;

  private final ArrayList<byte[]> blocks = new ArrayList<>(0);
  private long count;
  private long heapBytes;

  /** With these, appends and reads at the log's end decode nothing. */
  private long firstMarkerOffset;

  private long lastMarkerOffset;

  AbortedTransactions(List<byte[]> storedBlocks) {
    replaceBlocks(0, 0, storedBlocks);
  }

  long getCount() {
    return count;
  }

  long getHeapBytes() {
    return heapBytes;
  }

  List<byte[]> copyBlocks() {
    return List.copyOf(blocks);
  }

  void addTransactions(List<AbortedTransaction> transactions) {
    if (transactions.isEmpty()) {
      return;
    }
    List<AbortedRun> runs =
        blocks.isEmpty() ? new ArrayList<>() : AbortedRun.decodeBlock(blocks.getLast());
    for (AbortedTransaction transaction : transactions) {
      AbortedRun extended = runs.isEmpty() ? null : runs.getLast().extendWith(transaction);
      if (extended == null) {
        runs.add(new AbortedRun(transaction));
      } else {
        runs.set(runs.size() - 1, extended);
      }
    }
    replaceBlocks(Math.max(0, blocks.size() - 1), blocks.size(), AbortedRun.encodeBlocks(runs));
  }

  /** Returns those that overlap the offsets from {@code fromOffset} to {@code toOffset}. */
  List<AbortedTransaction> listOverlapping(long fromOffset, long toOffset) {
    List<AbortedTransaction> result = new ArrayList<>();
    for (Iterator<AbortedTransaction> later = iterateFrom(fromOffset); later.hasNext(); ) {
      AbortedTransaction transaction = later.next();
      if (transaction.firstOffset() < toOffset) {
        result.add(transaction);
      }
      if (transaction.stableOffset() >= toOffset) {
        break;
      }
    }
    return result;
  }

  /** Returns those whose markers lie at or above {@code markerOffset}. A change invalidates it. */
  Iterator<AbortedTransaction> iterateFrom(long markerOffset) {
    return count == 0 || markerOffset > lastMarkerOffset
        ? Collections.emptyIterator()
        : new Cursor(markerOffset);
  }

  void removeBefore(long markerOffset) {
    if (count == 0 || markerOffset <= firstMarkerOffset) {
      return;
    }
    int index = findBlockIndex(markerOffset);
    List<AbortedRun> runs = new ArrayList<>();
    for (AbortedRun run : AbortedRun.decodeBlock(blocks.get(index))) {
      long removedCount = run.countMarkersBefore(markerOffset);
      if (removedCount < run.count()) {
        runs.add(run.sliceRun(removedCount, run.count()));
      }
    }
    replaceBlocks(0, index + 1, AbortedRun.encodeBlocks(runs));
    blocks.trimToSize();
  }

  /** Removes those whose markers lie at or above {@code markerOffset}. */
  void removeFrom(long markerOffset) {
    if (count == 0 || markerOffset > lastMarkerOffset) {
      return;
    }
    int index = findBlockIndex(markerOffset);
    List<AbortedRun> runs = new ArrayList<>();
    for (AbortedRun run : AbortedRun.decodeBlock(blocks.get(index))) {
      long keptCount = run.countMarkersBefore(markerOffset);
      if (keptCount > 0) {
        runs.add(run.sliceRun(0, keptCount));
      }
    }
    replaceBlocks(index, blocks.size(), AbortedRun.encodeBlocks(runs));
    blocks.trimToSize();
  }

  /** Returns the last block whose first marker is at most {@code markerOffset}, or else 0. */
  private int findBlockIndex(long markerOffset) {
    int low = 0;
    for (int high = blocks.size() - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (AbortedRun.decodeFirstMarkerOffset(blocks.get(middle)) <= markerOffset) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  private void replaceBlocks(int fromIndex, int toIndex, List<byte[]> newBlocks) {
    List<byte[]> oldBlocks = blocks.subList(fromIndex, toIndex);
    oldBlocks.forEach(block -> addToTotals(block, -1));
    oldBlocks.clear();
    newBlocks.forEach(block -> addToTotals(block, 1));
    blocks.addAll(fromIndex, newBlocks);
    if (!blocks.isEmpty()) {
      firstMarkerOffset = AbortedRun.decodeFirstMarkerOffset(blocks.getFirst());
      lastMarkerOffset = AbortedRun.decodeBlock(blocks.getLast()).getLast().getLastMarkerOffset();
    }
  }

  private void addToTotals(byte[] block, int sign) {
    heapBytes += (long) sign * (BLOCK_OVERHEAD_BYTES + block.length);
    count += sign * AbortedRun.decodeTransactionCount(block);
  }

  private final class Cursor implements Iterator<AbortedTransaction> {
    private int nextBlockIndex;
    private ByteBuf input = Unpooled.EMPTY_BUFFER;
    private AbortedRun run = AbortedRun.BLOCK_START;
    private long indexInRun;

    /** At least one marker must lie at or above {@code markerOffset}. */
    Cursor(long markerOffset) {
      nextBlockIndex = findBlockIndex(markerOffset);
      do {
        decodeNextRun();
        indexInRun = run.countMarkersBefore(markerOffset);
      } while (indexInRun == run.count());
    }

    @Override
    public boolean hasNext() {
      return indexInRun < run.count() || input.isReadable() || nextBlockIndex < blocks.size();
    }

    @Override
    public AbortedTransaction next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      if (indexInRun == run.count()) {
        decodeNextRun();
        indexInRun = 0;
      }
      return run.getTransaction(indexInRun++);
    }

    private void decodeNextRun() {
      if (!input.isReadable()) {
        input = AbortedRun.openRuns(blocks.get(nextBlockIndex++));
        run = AbortedRun.BLOCK_START;
      }
      run = run.decodeSuccessor(input);
    }
  }
}
