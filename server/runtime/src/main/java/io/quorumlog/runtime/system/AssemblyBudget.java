package io.quorumlog.runtime.system;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory of the frames that one connection's {@link FrameAssembler} has started, and that its
 * handler has not admitted yet. All connections of a loop share one limit. Thread-safe.
 */
final class AssemblyBudget {
  /** The share of the direct memory that the assembled frames of one loop may take. */
  static final int DIRECT_MEMORY_DIVISOR = 64;

  private final AtomicLong availableBytes;
  private long chargedBytes;
  private boolean isClosed;

  AssemblyBudget(AtomicLong availableBytes) {
    this.availableBytes = availableBytes;
  }

  synchronized boolean tryCharge(int sizeBytes) {
    if (isClosed) {
      return false;
    }
    if (availableBytes.addAndGet(-sizeBytes) < 0) {
      availableBytes.addAndGet(sizeBytes);
      return false;
    }
    chargedBytes += sizeBytes;
    return true;
  }

  /** Releases up to {@code sizeBytes}, the size of a frame that the handler has received. */
  synchronized void releaseBytes(long sizeBytes) {
    long releasedBytes = Math.min(chargedBytes, sizeBytes);
    chargedBytes -= releasedBytes;
    availableBytes.addAndGet(releasedBytes);
  }

  synchronized void close() {
    isClosed = true;
    releaseBytes(chargedBytes);
  }
}
