package io.quorumlog.replication.tick;

import io.quorumlog.runtime.EventLoop;

/**
 * The time on whose multiples brokers tick. Every replication frame carries its sender's reading,
 * and a receiver that is behind adopts it, so peers agree within the latency of their link. It
 * needs no synchronized wall clocks, and a wrong reading only shifts the phase of the ticks.
 *
 * <p>Each broker starts at an offset of its own, so each cell has another phase, and the brokers of
 * one machine do not all need its cores at the same instant.
 */
public final class TickClock {
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Far above any interval, so that the highest offset of a cell still has an arbitrary phase. */
  private static final int OFFSET_BITS = 40;

  private final EventLoop loop;
  private long offsetNanos;

  public TickClock(EventLoop loop, int brokerId) {
    this.loop = loop;
    this.offsetNanos = (brokerId * HASH_MULTIPLIER) >>> (Long.SIZE - OFFSET_BITS);
  }

  public long getNanos() {
    return loop.getNanos() + offsetNanos;
  }

  public void advanceTo(long peerNanos) {
    offsetNanos += Math.max(0, peerNanos - getNanos());
  }
}
