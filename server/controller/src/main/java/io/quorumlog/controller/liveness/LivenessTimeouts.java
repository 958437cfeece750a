package io.quorumlog.controller.liveness;

/**
 * The timeouts of the failure detector.
 *
 * @param sessionNanos for how long a heartbeat may be overdue, if the earlier ones were on time
 * @param maxSessionNanos the upper bound of every broker's session timeout
 * @param controllerStallNanos how long the active controller's own loop may make no progress
 */
public record LivenessTimeouts(long sessionNanos, long maxSessionNanos, long controllerStallNanos) {
  private static final int TICKS_PER_SESSION = 12;

  /** Returns the period of the liveness checks. */
  long getTickNanos() {
    return sessionNanos / TICKS_PER_SESSION;
  }

  /** Returns for how long a heartbeat may be overdue while its broker counts as alive. */
  long getSuspicionNanos() {
    return sessionNanos / 4;
  }

  /** Returns the period of the queries to the standbys while no broker is suspected. */
  long getIdleQueryIntervalNanos() {
    return sessionNanos / 2;
  }
}
