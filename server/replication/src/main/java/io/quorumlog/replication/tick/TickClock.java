package io.quorumlog.replication.tick;

import io.quorumlog.runtime.EventLoop;

/**
 * The time on whose multiples brokers tick. Every replication frame carries its sender's reading,
 * and a receiver that is behind adopts it, so peers agree within the latency of their link. It
 * needs no synchronized wall clocks, and a wrong reading only shifts the phase of the ticks.
 */
public final class TickClock {
  private final EventLoop loop;
  private long offsetNanos;

  public TickClock(EventLoop loop) {
    this.loop = loop;
  }

  public long getNanos() {
    return loop.getNanos() + offsetNanos;
  }

  public void advanceTo(long peerNanos) {
    offsetNanos += Math.max(0, peerNanos - getNanos());
  }
}
