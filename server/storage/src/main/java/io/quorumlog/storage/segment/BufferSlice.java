package io.quorumlog.storage.segment;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.quorumlog.runtime.BufferSizes;
import io.quorumlog.runtime.CompositeOutput;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.OversizedBatch;

/**
 * A slice of at most {@code maxBytes} in one reference-counted buffer, which a socket can send as
 * it is.
 */
public final class BufferSlice extends SliceBuilder {
  private final long fromOffset;
  private final ByteBufAllocator allocator;
  private final int maxBytes;
  private ByteBuf buffer = Unpooled.EMPTY_BUFFER;

  public BufferSlice(long fromOffset, ByteBufAllocator allocator, int maxBytes) {
    super(fromOffset);
    this.fromOffset = fromOffset;
    this.allocator = allocator;
    this.maxBytes = maxBytes;
  }

  /** Returns an {@link OversizedBatch}, or a {@link SharedSlice} that takes over the reference. */
  public LogSlice takeResult() {
    return getSizeBytes() > maxBytes
        ? new OversizedBatch(fromOffset, getSizeBytes())
        : new SharedSlice(buffer, 0, getSizeBytes(), getEndOffset(), getEmptyBatchCount())
            .trimBuffer(allocator);
  }

  @Override
  protected void appendBytes(ByteBuf source, int index, int length) {
    if (length == 0 || length > maxBytes) {
      return;
    }
    if (getSizeBytes() == 0) {
      int maxCapacityBytes = BufferSizes.computeCapacityBytes(maxBytes);
      // A read that starts with a large block is likely to reach its limit.
      buffer =
          allocator.buffer(
              length < CompositeOutput.MIN_SHARED_BYTES ? length : maxCapacityBytes,
              maxCapacityBytes);
    }
    buffer.writeBytes(source, index, length);
  }

  @Override
  public void writeTo(ByteBuf output) {
    output.writeBytes(buffer, 0, getSizeBytes());
  }

  @Override
  public void release() {
    buffer.release();
  }
}
