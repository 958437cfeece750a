package io.quorumlog.broker.fetch;

import io.quorumlog.runtime.EventLoop;
import java.util.ArrayDeque;

/**
 * Bounds the memory of all Fetch requests that read from disk. A request reserves its maximum
 * response size once, so no request waits while it holds memory.
 */
final class DiskReadBudget {
  private record Waiter(int sizeBytes, Runnable onReserved) {}

  private final int maxBytes;

  /** At most one entry for each pending fetch. */
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

  private final EventLoop loop;
  private long reservedBytes;

  DiskReadBudget(EventLoop loop, int maxBytes) {
    this.loop = loop;
    this.maxBytes = maxBytes;
  }

  /**
   * Runs {@code onReserved} in a later task, in call order. A reservation above the limit is
   * granted when it is the only one.
   */
  void reserveBytes(int sizeBytes, Runnable onReserved) {
    waiters.addLast(new Waiter(sizeBytes, onReserved));
    grantReservations();
  }

  void releaseBytes(int sizeBytes) {
    reservedBytes -= sizeBytes;
    grantReservations();
  }

  private void grantReservations() {
    while (!waiters.isEmpty()
        && (reservedBytes == 0 || reservedBytes + waiters.getFirst().sizeBytes() <= maxBytes)) {
      Waiter waiter = waiters.removeFirst();
      reservedBytes += waiter.sizeBytes();
      loop.execute(waiter.onReserved());
    }
  }
}
