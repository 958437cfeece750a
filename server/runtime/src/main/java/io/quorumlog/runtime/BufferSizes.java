package io.quorumlog.runtime;

import io.netty.buffer.ByteBuf;

/**
 * The rules that keep the memory of a buffer proportional to the bytes that are sent from it, so
 * that a limit on lengths also limits memory.
 */
public final class BufferSizes {
  private static final int MIN_CAPACITY_BYTES = 256;

  /** Rounding up a larger buffer could take its response above a small broker's client memory. */
  private static final int MAX_ROUNDED_BYTES = 4 << 20;

  private BufferSizes() {}

  /** Returns the capacity of a buffer for {@code length} bytes. Powers of two are recycled. */
  public static int computeCapacityBytes(int length) {
    return length > MAX_ROUNDED_BYTES
        ? length
        : Integer.highestOneBit(Math.max(length, MIN_CAPACITY_BYTES) - 1) << 1;
  }

  /** Returns whether {@code length} bytes of {@code buffer} may keep all of it allocated. */
  public static boolean fillsHalf(ByteBuf buffer, int length) {
    return buffer.capacity() <= Math.max(2L * length, MIN_CAPACITY_BYTES);
  }
}
