package io.quorumlog.storage.segment;

import io.netty.buffer.ByteBuf;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.LogSlice;

/** A slice that a read fills with copies of batches. */
public abstract class SliceBuilder implements LogSlice {
  private int sizeBytes;
  private long endOffset;
  private int emptyBatchCount;

  protected SliceBuilder(long fromOffset) {
    this.endOffset = fromOffset;
  }

  /** Stores {@code length} bytes of {@code source} after the first {@link #getSizeBytes}. */
  protected abstract void appendBytes(ByteBuf source, int index, int length);

  /**
   * Adds those of {@code batches} that follow this slice and are within the limits, and returns
   * whether more may fit.
   */
  public boolean addBatches(ByteBuf batches, long toOffset, int maxBytes) {
    int index = 0;
    while (index < batches.writerIndex() && BatchHeader.getEndOffset(batches, index) <= endOffset) {
      index += BatchHeader.getBatchSizeBytes(batches, index);
    }
    int startIndex = index;
    int totalBytes = sizeBytes;
    while (index < batches.writerIndex()) {
      int batchBytes = BatchHeader.getBatchSizeBytes(batches, index);
      if (BatchHeader.getEndOffset(batches, index) > toOffset
          || (totalBytes > 0 && batchBytes > maxBytes - totalBytes)) {
        break;
      }
      endOffset = BatchHeader.getEndOffset(batches, index);
      emptyBatchCount += batchBytes == BatchHeader.SIZE_BYTES ? 1 : 0;
      totalBytes += batchBytes;
      index += batchBytes;
    }
    appendBytes(batches, startIndex, index - startIndex);
    sizeBytes = totalBytes;
    return index == batches.writerIndex()
        && endOffset < toOffset
        && (sizeBytes == 0 || sizeBytes < maxBytes);
  }

  @Override
  public int getSizeBytes() {
    return sizeBytes;
  }

  @Override
  public long getEndOffset() {
    return endOffset;
  }

  @Override
  public int getEmptyBatchCount() {
    return emptyBatchCount;
  }
}
