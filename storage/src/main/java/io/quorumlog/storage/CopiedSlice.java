package io.quorumlog.storage;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/** A slice that owns a heap copy of its batches. */
final class CopiedSlice implements LogSlice {
  private final List<ByteBuf> parts = new ArrayList<>();
  private int sizeBytes;
  private long endOffset;

  CopiedSlice(long fromOffset) {
    this.endOffset = fromOffset;
  }

  /**
   * Adds those of {@code batches} that follow this slice and are within the limits, and returns
   * whether more may fit.
   */
  boolean addBatches(ByteBuf batches, long toOffset, int maxBytes) {
    int index = 0;
    while (index < batches.writerIndex() && BatchHeader.getEndOffset(batches, index) <= endOffset) {
      index += BatchHeader.getBatchSizeBytes(batches, index);
    }
    int startIndex = index;
    while (index < batches.writerIndex()) {
      int batchBytes = BatchHeader.getBatchSizeBytes(batches, index);
      if (BatchHeader.getEndOffset(batches, index) > toOffset
          || (sizeBytes > 0 && batchBytes > maxBytes - sizeBytes)) {
        break;
      }
      endOffset = BatchHeader.getEndOffset(batches, index);
      sizeBytes += batchBytes;
      index += batchBytes;
    }
    parts.add(batches.slice(startIndex, index - startIndex));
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
  public void writeTo(ByteBuf output) {
    for (ByteBuf part : parts) {
      output.writeBytes(part, 0, part.writerIndex());
    }
  }
}
