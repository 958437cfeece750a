package io.quorumlog.controller.liveness;

/**
 * The durations of silence that justify fencing.
 *
 * @param warmupNanos replaces {@code sessionNanos} while a broker or the network is known to be
 *     recovering
 * @param reachableNanos replaces both while most peers of a broker hear it and a controller is
 *     faulty
 * @param maxExtensionNanos the most that {@link CongestionEstimator} adds to a timeout for short
 *     delays
 * @param controllerStallNanos how long the active controller's own loop may make no progress
 */
public record LivenessTimeouts(
    long sessionNanos,
    long warmupNanos,
    long reachableNanos,
    long maxExtensionNanos,
    long controllerStallNanos) {
  private static final int TICKS_PER_SESSION = 14;

  /** Returns the period of the liveness checks. */
  long getTickNanos() {
    return sessionNanos / TICKS_PER_SESSION;
  }

  /** Returns the longest gap between heartbeats that is no sign of congestion. */
  long getPunctualGapNanos() {
    return 4 * getTickNanos();
  }

  /** Returns the limit that replaces {@code maxExtensionNanos} while live brokers need more. */
  long getMaxOverloadExtensionNanos() {
    return 4 * maxExtensionNanos;
  }

  /** Returns the silence after which a broker no longer counts as heard. */
  long getSuspicionNanos() {
    return sessionNanos / 2;
  }
}
