package io.quorumlog.storage;

import io.netty.buffer.ByteBuf;

/**
 * The empty result of a {@link ReadableLog#readShared} whose limit is below the size of the batch
 * at {@code fromOffset}.
 */
public record OversizedBatch(long fromOffset, int batchBytes) implements LogSlice {
  /** Returns {@code slice}, or releases it if it is a single batch above {@code maxBytes}. */
  public static LogSlice applyLimit(LogSlice slice, long fromOffset, int maxBytes) {
    int sizeBytes = slice.getSizeBytes();
    if (sizeBytes <= maxBytes) {
      return slice;
    }
    slice.release();
    return new OversizedBatch(fromOffset, sizeBytes);
  }

  @Override
  public int getSizeBytes() {
    return 0;
  }

  @Override
  public long getEndOffset() {
    return fromOffset;
  }

  @Override
  public int getEmptyBatchCount() {
    return 0;
  }

  @Override
  public void writeTo(ByteBuf output) {}
}
