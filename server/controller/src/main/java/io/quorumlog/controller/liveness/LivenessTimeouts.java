package io.quorumlog.controller.liveness;

/**
 * The timeouts of the failure detector.
 *
 * @param sessionNanos the session timeout of a broker whose heartbeats have been on time
 * @param maxSessionNanos the upper bound of every broker's session timeout
 * @param controllerStallNanos how long the active controller's own loop may make no progress
 */
public record LivenessTimeouts(long sessionNanos, long maxSessionNanos, long controllerStallNanos) {
  private static final int TICKS_PER_SESSION = 14;

  /** Returns the period of the liveness checks. */
  long getTickNanos() {
    return sessionNanos / TICKS_PER_SESSION;
  }

  /** Returns the silence after which a controller no longer observes a broker alive. */
  long getSuspicionNanos() {
    return sessionNanos / 2;
  }
}
