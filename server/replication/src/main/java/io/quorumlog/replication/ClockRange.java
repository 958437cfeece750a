package io.quorumlog.replication;

/**
 * Bounds on the current time, since the Unix epoch, that hold even if this broker's clock is wrong.
 */
public record ClockRange(long earliestMillis, long latestMillis) {
  public static final ClockRange UNKNOWN = new ClockRange(Long.MIN_VALUE, Long.MAX_VALUE);
}
