package io.quorumlog.simulated;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledHeapByteBuf;
import io.quorumlog.runtime.BufferSizes;

/** Counts the capacity of a process's live buffers, which it rounds up as the real one does. */
final class SimulatedAllocator extends AbstractByteBufAllocator {
  private long liveBytes;

  SimulatedAllocator() {
    super(/* preferDirect= */ false);
  }

  long getLiveBytes() {
    return liveBytes;
  }

  @Override
  public boolean isDirectBufferPooled() {
    return false;
  }

  @Override
  protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
    return new CountedBuffer(
        this,
        Math.min(BufferSizes.computeCapacityBytes(initialCapacity), maxCapacity),
        maxCapacity);
  }

  @Override
  protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
    return newHeapBuffer(initialCapacity, maxCapacity);
  }

  private static final class CountedBuffer extends UnpooledHeapByteBuf {
    CountedBuffer(SimulatedAllocator allocator, int initialCapacity, int maxCapacity) {
      super(allocator, initialCapacity, maxCapacity);
    }

    @Override
    protected byte[] allocateArray(int sizeBytes) {
      ((SimulatedAllocator) alloc()).liveBytes += sizeBytes;
      return new byte[sizeBytes];
    }

    @Override
    protected void freeArray(byte[] array) {
      ((SimulatedAllocator) alloc()).liveBytes -= array.length;
    }
  }
}
