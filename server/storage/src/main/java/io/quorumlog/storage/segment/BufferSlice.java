package io.quorumlog.storage.segment;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.quorumlog.runtime.CompositeOutput;

/** A slice in one reference-counted buffer, which a socket can send as it is. */
public final class BufferSlice extends SliceBuilder {
  private final ByteBufAllocator allocator;
  private final int maxBytes;
  private ByteBuf buffer = Unpooled.EMPTY_BUFFER;

  public BufferSlice(long fromOffset, ByteBufAllocator allocator, int maxBytes) {
    super(fromOffset);
    this.allocator = allocator;
    this.maxBytes = maxBytes;
  }

  /** Passes this slice's reference to the result. */
  public SharedSlice toSharedSlice() {
    return new SharedSlice(buffer, 0, getSizeBytes(), getEndOffset(), hasRecords());
  }

  @Override
  protected void appendBytes(ByteBuf source, int index, int length) {
    if (length > 0 && getSizeBytes() == 0) {
      // A read that starts with a large block is likely to reach its limit.
      buffer =
          allocator.buffer(
              length < CompositeOutput.MIN_SHARED_BYTES ? length : Math.max(length, maxBytes));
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
