package io.quorumlog.common;

/**
 * Limits a log message that clients or peers can provoke to one per {@link
 * Timing#WARNING_INTERVAL_NANOS}. Thread-safe.
 */
public final class LogThrottle {

  private boolean hasLogged;
  private long lastLogNanos;

  /** Returns whether the caller may log now. */
  public synchronized boolean tryAcquire(long nowNanos) {
    if (hasLogged && nowNanos - lastLogNanos < Timing.WARNING_INTERVAL_NANOS) {
      return false;
    }
    hasLogged = true;
    lastLogNanos = nowNanos;
    return true;
  }
}
