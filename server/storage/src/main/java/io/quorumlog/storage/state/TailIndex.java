package io.quorumlog.storage.state;

import java.util.Arrays;

/**
 * Locates the batches of one partition that are in the WAL, a tail file or the cache, in offset
 * order. One primitive array holds all entries.
 */
public final class TailIndex {
  private static final int END_OFFSET = 0;
  private static final int POSITION = 1;
  private static final int MAX_TIMESTAMP = 2;
  private static final int SIZE = 3;
  private static final int FIELD_COUNT = 4;
  private static final long[] EMPTY = {};

  private long[] fields;
  private int batchCount;

  /**
   * The end offset of the last batch that {@link #removeFirst} removed, or where the index began.
   */
  private long startOffset;

  public TailIndex(long startOffset) {
    this(startOffset, EMPTY);
  }

  TailIndex(long startOffset, long[] storedFields) {
    this.startOffset = startOffset;
    this.fields = storedFields.length == 0 ? EMPTY : storedFields.clone();
    this.batchCount = storedFields.length / FIELD_COUNT;
  }

  long[] copyFields() {
    return Arrays.copyOf(fields, batchCount * FIELD_COUNT);
  }

  public int getBatchCount() {
    return batchCount;
  }

  public long getStartOffset() {
    return startOffset;
  }

  public long getEndOffset(int index) {
    return fields[index * FIELD_COUNT + END_OFFSET];
  }

  /** Returns the end offset of the batch before {@code index}, which may have been removed. */
  public long getPreviousEndOffset(int index) {
    return index == 0 ? startOffset : getEndOffset(index - 1);
  }

  public long getPosition(int index) {
    return fields[index * FIELD_COUNT + POSITION];
  }

  public long getMaxTimestamp(int index) {
    return fields[index * FIELD_COUNT + MAX_TIMESTAMP];
  }

  public int getSizeBytes(int index) {
    return (int) fields[index * FIELD_COUNT + SIZE];
  }

  public long sumSizeBytes(int fromIndex, int toIndex) {
    long sizeBytes = 0;
    for (int index = fromIndex; index < toIndex; index++) {
      sizeBytes += getSizeBytes(index);
    }
    return sizeBytes;
  }

  /** Returns the index of the first batch that ends above {@code offset}, or the batch count. */
  public int findBatch(long offset) {
    // Most readers ask for the newest batch.
    if (batchCount >= 2 && getEndOffset(batchCount - 2) <= offset) {
      return countAtMost(END_OFFSET, offset, batchCount - 1);
    }
    return countAtMost(END_OFFSET, offset, 0);
  }

  /** Returns the number of batches that start below the WAL position {@code position}. */
  public int countBatchesBefore(long position) {
    return countAtMost(POSITION, position - 1, 0);
  }

  /**
   * Returns the index after the batches from {@code fromIndex} that a read with these limits
   * returns.
   */
  public int findReadEnd(int fromIndex, long toOffset, int maxBytes) {
    long sizeBytes = 0;
    int index = fromIndex;
    for (; index < batchCount && getEndOffset(index) <= toOffset; index++) {
      sizeBytes += getSizeBytes(index);
      if (sizeBytes > maxBytes && index > fromIndex) {
        break;
      }
    }
    return index;
  }

  void addBatch(long endOffset, long position, int sizeBytes, long maxTimestampMillis) {
    int base = batchCount * FIELD_COUNT;
    if (base == fields.length) {
      fields = Arrays.copyOf(fields, (batchCount + batchCount / 2 + 4) * FIELD_COUNT);
    }
    fields[base + END_OFFSET] = endOffset;
    fields[base + POSITION] = position;
    fields[base + MAX_TIMESTAMP] = maxTimestampMillis;
    fields[base + SIZE] = sizeBytes;
    batchCount++;
  }

  void truncateToCount(int count) {
    batchCount = count;
  }

  /**
   * Removes the oldest {@code count} batches. The array shrinks only if it was mostly unused or
   * becomes empty.
   */
  public void removeFirst(int count) {
    if (fields.length == 0) {
      // Each checkpoint calls this for every idle log, and storing fields would mark a G1 card.
      return;
    }
    startOffset = getPreviousEndOffset(count);
    int usedLength = batchCount * FIELD_COUNT;
    batchCount -= count;
    if (batchCount == 0) {
      fields = EMPTY;
    } else if (usedLength < fields.length / 4) {
      fields = Arrays.copyOfRange(fields, count * FIELD_COUNT, usedLength);
    } else {
      System.arraycopy(fields, count * FIELD_COUNT, fields, 0, batchCount * FIELD_COUNT);
    }
  }

  private int countAtMost(int field, long value, int minimumCount) {
    int low = minimumCount;
    int high = batchCount;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (fields[middle * FIELD_COUNT + field] <= value) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
