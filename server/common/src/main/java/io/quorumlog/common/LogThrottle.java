package io.quorumlog.common;

import java.util.concurrent.TimeUnit;

/** Limits a log message that clients or peers can provoke to one a second. Thread-safe. */
public final class LogThrottle {
  private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private boolean hasLogged;
  private long lastLogNanos;

  /** Returns whether the caller may log now. */
  public synchronized boolean tryAcquire(long nowNanos) {
    if (hasLogged && nowNanos - lastLogNanos < MIN_INTERVAL_NANOS) {
      return false;
    }
    hasLogged = true;
    lastLogNanos = nowNanos;
    return true;
  }
}
