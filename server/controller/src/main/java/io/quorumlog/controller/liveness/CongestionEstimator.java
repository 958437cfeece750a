package io.quorumlog.controller.liveness;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Extends the silence timeouts while several live brokers are late. Their machines or the network
 * are then overloaded, silence is weak evidence of a failure, and each false fencing would add the
 * work that causes the next one (journal/fleet-on-one-machine.md).
 */
final class CongestionEstimator {
  /** Fewer late brokers are individual faults, such as a collection pause. */
  private static final int MIN_LATE_BROKER_COUNT = 3;

  /** Under overload the longest gap is several times the typical one. */
  private static final int EXTENSION_PER_DELAY = 8;

  /** Longer delays raise the limit of the extension to this multiple of themselves. */
  private static final int LIMIT_PER_DELAY = 4;

  private static final int SESSIONS_PER_PERIOD = 4;

  private final ObservedClock clock;
  private final LivenessTimeouts timeouts;

  /** The longest delay of each late broker in the current period. */
  private Map<Integer, Long> currentDelaysNanos = new HashMap<>();

  /**
   * The same for this period and the previous one, so that the estimate never starts from nothing.
   */
  private Map<Integer, Long> recentDelaysNanos = new HashMap<>();

  private long periodStartNanos;
  private long extensionNanos;

  CongestionEstimator(ObservedClock clock, LivenessTimeouts timeouts) {
    this.clock = clock;
    this.timeouts = timeouts;
  }

  /**
   * Records a time in which a broker showed no progress. A gap beyond the timeout was a failure.
   */
  void recordGap(int brokerId, long gapNanos) {
    long delayNanos = gapNanos - timeouts.getPunctualGapNanos();
    if (delayNanos > 0 && gapNanos < timeouts.sessionNanos() + extensionNanos) {
      currentDelaysNanos.merge(brokerId, delayNanos, Math::max);
      recentDelaysNanos.merge(brokerId, delayNanos, Math::max);
    }
  }

  void updateExtension() {
    if (clock.getNanos() - periodStartNanos
        > Math.max(SESSIONS_PER_PERIOD * timeouts.sessionNanos(), extensionNanos)) {
      periodStartNanos = clock.getNanos();
      recentDelaysNanos = currentDelaysNanos;
      currentDelaysNanos = new HashMap<>();
    }
    // In ascending order.
    long[] longestDelaysNanos = new long[MIN_LATE_BROKER_COUNT];
    for (long delayNanos : recentDelaysNanos.values()) {
      if (delayNanos > longestDelaysNanos[0]) {
        longestDelaysNanos[0] = delayNanos;
        Arrays.sort(longestDelaysNanos);
      }
    }
    long sharedDelayNanos = longestDelaysNanos[0];
    long limitNanos =
        Math.clamp(
            LIMIT_PER_DELAY * sharedDelayNanos,
            timeouts.maxExtensionNanos(),
            timeouts.getMaxOverloadExtensionNanos());
    extensionNanos = Math.min(EXTENSION_PER_DELAY * sharedDelayNanos, limitNanos);
  }

  long getExtensionNanos() {
    return extensionNanos;
  }
}
