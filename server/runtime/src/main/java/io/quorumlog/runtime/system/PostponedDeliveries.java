package io.quorumlog.runtime.system;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * The client input that waits for a later iteration of an event loop. Connections whose requests
 * have been short have a queue of their own, so that they do not wait behind hundreds of new or
 * expensive ones. The queues take turns, so neither starves.
 */
final class PostponedDeliveries {
  private static final long SHORT_DELIVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final ArrayDeque<Runnable> shortDeliveries = new ArrayDeque<>();
  private final ArrayDeque<Runnable> otherDeliveries = new ArrayDeque<>();
  private boolean shortFirst;

  /**
   * The moving average of one connection's delivery times. A new connection counts as short only
   * after about a dozen short deliveries, so many starting clients cannot fill the queue of short
   * ones.
   */
  static final class DeliveryCost {
    private static final int AVERAGED_DELIVERY_COUNT = 16;

    private long averageNanos = 2 * SHORT_DELIVERY_NANOS;

    /** A delivery that the scheduler or the collector interrupts must not decide alone. */
    void recordDelivery(long durationNanos) {
      averageNanos +=
          (Math.min(durationNanos, SystemEventLoop.CLIENT_INPUT_NANOS) - averageNanos)
              / AVERAGED_DELIVERY_COUNT;
    }
  }

  boolean isEmpty() {
    return shortDeliveries.isEmpty() && otherDeliveries.isEmpty();
  }

  void addDelivery(Runnable delivery, DeliveryCost cost) {
    (cost.averageNanos < SHORT_DELIVERY_NANOS ? shortDeliveries : otherDeliveries).add(delivery);
  }

  /** Gives the other queue the first turn. Called once per iteration. */
  void switchQueues() {
    shortFirst = !shortFirst;
  }

  Runnable removeDelivery() {
    boolean takesShort = otherDeliveries.isEmpty() || (shortFirst && !shortDeliveries.isEmpty());
    return (takesShort ? shortDeliveries : otherDeliveries).remove();
  }
}
