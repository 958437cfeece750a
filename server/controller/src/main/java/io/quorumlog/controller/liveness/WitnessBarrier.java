package io.quorumlog.controller.liveness;

import io.quorumlog.metadata.BrokerRegistration;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Waits until two unfenced brokers have applied an offset, and so have synced the administrative
 * changes below it. An election among restarted controllers hears all unfenced brokers but one, so
 * it cannot drop an entry that two of them hold.
 */
final class WitnessBarrier {
  private static final int REQUIRED_WITNESS_COUNT = 2;

  private record Waiter(long endOffset, Runnable callback) {}

  private final HeartbeatTable heartbeats;

  /** In offset order, and bounded by the open requests of one leadership. */
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

  WitnessBarrier(HeartbeatTable heartbeats) {
    this.heartbeats = heartbeats;
  }

  void addWaiter(long endOffset, Runnable callback) {
    waiters.add(new Waiter(endOffset, callback));
  }

  void discardWaiters() {
    waiters.clear();
  }

  /** Returns whether a broker that has applied {@code appliedOffset} may release a waiter. */
  boolean isWaitingFor(long appliedOffset) {
    return !waiters.isEmpty() && waiters.getFirst().endOffset() <= appliedOffset;
  }

  void releaseWaiters(List<BrokerRegistration> witnesses) {
    int requiredCount = Math.min(REQUIRED_WITNESS_COUNT, witnesses.size());
    while (!waiters.isEmpty()
        && countHolders(witnesses, waiters.getFirst().endOffset()) >= requiredCount) {
      waiters.removeFirst().callback().run();
    }
  }

  private int countHolders(List<BrokerRegistration> witnesses, long endOffset) {
    int holderCount = 0;
    for (BrokerRegistration witness : witnesses) {
      var heartbeat = heartbeats.getHeartbeat(witness.incarnationId());
      if (heartbeat != null && heartbeat.appliedOffset() >= endOffset) {
        holderCount++;
      }
    }
    return holderCount;
  }
}
