package io.quorumlog.storage;

import io.netty.buffer.ByteBuf;

/**
 * A view of the batches from {@code fromIndex} to {@code toIndex} of a tail, all of which are
 * cached.
 */
record CachedSlice(
    WalBuffer buffer, TailIndex tail, int fromIndex, int toIndex, int sizeBytes, long endOffset)
    implements LogSlice {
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
    for (int index = fromIndex; index < toIndex; index++) {
      buffer.copyBytes(tail.getPosition(index), tail.getSizeBytes(index), output);
    }
  }
}
