package io.quorumlog.storage.segment;

import io.netty.buffer.ByteBuf;
import io.quorumlog.runtime.CompositeOutput;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.LogSlice;

/** A range of an immutable buffer, to which this slice holds one reference. */
public record SharedSlice(
    ByteBuf buffer, int startIndex, int sizeBytes, long endOffset, boolean hasRecords)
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
    boolean rangeHasRecords = false;
    while (toIndex < endIndex && BatchHeader.getEndOffset(buffer, toIndex) <= toOffset) {
      int batchBytes = BatchHeader.getBatchSizeBytes(buffer, toIndex);
      if (toIndex > fromIndex && batchBytes > maxBytes - (toIndex - fromIndex)) {
        break;
      }
      rangeEndOffset = BatchHeader.getEndOffset(buffer, toIndex);
      rangeHasRecords |= batchBytes > BatchHeader.SIZE_BYTES;
      toIndex += batchBytes;
    }
    return new SharedSlice(
        buffer.retain(), fromIndex, toIndex - fromIndex, rangeEndOffset, rangeHasRecords);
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
