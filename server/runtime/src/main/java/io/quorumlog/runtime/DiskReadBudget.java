package io.quorumlog.runtime;

import java.util.ArrayDeque;

/**
 * Bounds the memory of concurrent disk reads. A reader reserves its maximum result size once, so no
 * reader waits while it holds memory. It belongs to one event loop.
 */
public final class DiskReadBudget {
  private record Waiter(int sizeBytes, Runnable onReserved) {}

  private final int maxBytes;

  /** At most one entry for each pending read. */
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

  private final EventLoop loop;
  private long reservedBytes;
  private long waitingBytes;

  public DiskReadBudget(EventLoop loop, int maxBytes) {
    this.loop = loop;
    this.maxBytes = maxBytes;
  }

  /**
   * Runs {@code onReserved} in a later task, in call order. A reservation above the limit is
   * granted when it is the only one.
   */
  public void reserveBytes(int sizeBytes, Runnable onReserved) {
    waitingBytes += sizeBytes;
    waiters.addLast(new Waiter(sizeBytes, onReserved));
    grantReservations();
  }

  /** Returns a size for a reservation that leaves most of the unclaimed memory to later ones. */
  public int computeShareBytes() {
    return (int) Math.max(0, (maxBytes - reservedBytes - waitingBytes) / 4);
  }

  /** Replaces a granted reservation of {@code previousBytes}, even if that exceeds the limit. */
  public void resizeReservation(int previousBytes, int sizeBytes) {
    releaseBytes(previousBytes - sizeBytes);
  }

  public void releaseBytes(int sizeBytes) {
    reservedBytes -= sizeBytes;
    grantReservations();
  }

  private void grantReservations() {
    while (!waiters.isEmpty()
        && (reservedBytes == 0 || reservedBytes + waiters.getFirst().sizeBytes() <= maxBytes)) {
      Waiter waiter = waiters.removeFirst();
      waitingBytes -= waiter.sizeBytes();
      reservedBytes += waiter.sizeBytes();
      loop.execute(waiter.onReserved());
    }
  }
}
