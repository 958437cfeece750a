package io.quorumlog.controllerclient;

import io.quorumlog.raft.Observer;

/** Finds a hung disk while no WAL sync would show it. Confined to the main loop. */
final class IdleDiskProbe {
  private final Observer observer;
  private final long intervalNanos;
  private long walPosition = -1;
  private long walSyncNanos;
  private long dueNanos;

  /**
   * Brokers that share a hung device start their probes up to an interval apart. When the first
   * reports a stall after four times {@code stallTimeoutNanos}, all must report a delay.
   */
  IdleDiskProbe(Observer observer, long stallTimeoutNanos) {
    this.observer = observer;
    this.intervalNanos = 5 * stallTimeoutNanos / 2;
  }

  /**
   * Starts a write if one is due, and returns for how long a write of the metadata log has been
   * running without the completion of any WAL sync, or 0.
   */
  long measureStallNanos(long nowNanos, long syncedWalPosition) {
    if (syncedWalPosition != walPosition) {
      walPosition = syncedWalPosition;
      walSyncNanos = nowNanos;
      dueNanos = nowNanos + intervalNanos;
    } else if (nowNanos >= dueNanos) {
      dueNanos = nowNanos + intervalNanos;
      observer.probeDisk();
    }
    return Math.min(observer.getWriteAgeNanos(), nowNanos - walSyncNanos);
  }
}
