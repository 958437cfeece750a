package io.quorumlog.controller.liveness;

import io.quorumlog.runtime.EventLoop;

/**
 * Measures the time during which this loop was able to receive heartbeats. It stops when a tick is
 * overdue, so a pause of this process is not counted as silence of the brokers.
 */
final class ObservedClock {
  private final EventLoop loop;
  private final long maxStepNanos;
  private long lastTickNanos;
  private long observedAtLastTickNanos;

  ObservedClock(EventLoop loop, long tickNanos) {
    this.loop = loop;
    this.maxStepNanos = 2 * tickNanos;
    this.lastTickNanos = loop.getNanos();
  }

  /** Returns the observed time since start-up. */
  long getNanos() {
    return observedAtLastTickNanos + Math.min(loop.getNanos() - lastTickNanos, maxStepNanos);
  }

  void recordTick() {
    observedAtLastTickNanos = getNanos();
    lastTickNanos = loop.getNanos();
  }
}
