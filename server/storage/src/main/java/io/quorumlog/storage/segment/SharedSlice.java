package io.quorumlog.storage.segment;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.quorumlog.runtime.BufferSizes;
import io.quorumlog.runtime.CompositeOutput;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.LogSlice;

/** A range of an immutable buffer, to which this slice holds one reference. */
public record SharedSlice(
    ByteBuf buffer, int startIndex, int sizeBytes, long endOffset, int emptyBatchCount)
    implements LogSlice {
  /**
   * Returns a further reference to the batches that {@code ReadableLog.readFromMemory} would select
   * from this slice.
   */
  public SharedSlice retainRange(long fromOffset, long toOffset, int maxBytes) {
    int endIndex = startIndex + sizeBytes;
    int fromIndex = startIndex;
    while (fromIndex < endIndex && BatchHeader.getEndOffset(buffer, fromIndex) <= fromOffset) {
      fromIndex += BatchHeader.getBatchSizeBytes(buffer, fromIndex);
    }
    if (fromIndex == startIndex
        && sizeBytes > 0
        && sizeBytes <= maxBytes
        && endOffset <= toOffset) {
      buffer.retain();
      return this;
    }
    int toIndex = fromIndex;
    long rangeEndOffset = fromOffset;
    int rangeEmptyBatchCount = 0;
    while (toIndex < endIndex && BatchHeader.getEndOffset(buffer, toIndex) <= toOffset) {
      int batchBytes = BatchHeader.getBatchSizeBytes(buffer, toIndex);
      if (toIndex > fromIndex && batchBytes > maxBytes - (toIndex - fromIndex)) {
        break;
      }
      rangeEndOffset = BatchHeader.getEndOffset(buffer, toIndex);
      rangeEmptyBatchCount += batchBytes == BatchHeader.SIZE_BYTES ? 1 : 0;
      toIndex += batchBytes;
    }
    return new SharedSlice(
        buffer.retain(), fromIndex, toIndex - fromIndex, rangeEndOffset, rangeEmptyBatchCount);
  }

  /**
   * Returns this slice, or releases it and returns a copy if it leaves most of its buffer unused.
   */
  public SharedSlice trimBuffer(ByteBufAllocator allocator) {
    if (BufferSizes.fillsHalf(buffer, sizeBytes)) {
      return this;
    }
    int capacityBytes = BufferSizes.computeCapacityBytes(sizeBytes);
    ByteBuf copy = allocator.buffer(capacityBytes, capacityBytes);
    writeTo(copy);
    release();
    return new SharedSlice(copy, 0, sizeBytes, endOffset, emptyBatchCount);
  }

  @Override
  public int getRetainedBytes() {
    return buffer.capacity();
  }

  @Override
  public int estimateSharedCacheBytes() {
    return CompositeOutput.countSharedBytes(buffer, sizeBytes);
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

  @Override
  public void writeTo(ByteBuf output) {
    output.writeBytes(buffer, startIndex, sizeBytes);
  }

  @Override
  public void shareWith(CompositeOutput output) {
    output.addRange(buffer, startIndex, sizeBytes);
  }

  @Override
  public void release() {
    buffer.release();
  }
}
