package io.quorumlog.controller;

import io.quorumlog.raft.Witnesses;
import java.util.ArrayDeque;

/**
 * Delays actions until committed entries are {@linkplain Witnesses stable}. Before that, a
 * controller's rollback can drop them, and a broker does not repeat a request that was answered.
 */
final class StabilityBarrier {
  private record Waiter(long endOffset, Runnable action) {}

  /** In offset order, and bounded by the open requests of one leadership. */
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

  private long stableOffset;

  void runOnceStable(long endOffset, Runnable action) {
    waiters.add(new Waiter(endOffset, action));
    advanceStableOffset(stableOffset);
  }

  void advanceStableOffset(long newStableOffset) {
    stableOffset = newStableOffset;
    while (!waiters.isEmpty() && waiters.getFirst().endOffset() <= stableOffset) {
      waiters.removeFirst().action().run();
    }
  }

  void discardWaiters() {
    waiters.clear();
  }
}
