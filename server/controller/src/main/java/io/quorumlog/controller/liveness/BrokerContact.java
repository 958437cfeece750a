package io.quorumlog.controller.liveness;

import io.quorumlog.controllerclient.message.LivenessMessage.Heartbeat;

/**
 * The latest heartbeat of one broker process, received directly or through a standby.
 *
 * @param silenceNanos the time since it arrived
 * @param overdueNanos the time since the next one was due, was requested or lost its connection
 * @param isAlive whether this controller, or a standby that it has asked, observes the broker alive
 * @param stallReportNanos for how long the heartbeats have reported a stall
 */
public record BrokerContact(
    Heartbeat heartbeat,
    long silenceNanos,
    long overdueNanos,
    boolean isAlive,
    long stallReportNanos) {
  /** Returns whether the broker is alive and makes progress. */
  public boolean isHealthy() {
    return isAlive && !heartbeat.stalled();
  }
}
