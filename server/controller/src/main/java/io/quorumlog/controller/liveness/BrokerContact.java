package io.quorumlog.controller.liveness;

import io.quorumlog.controllerclient.message.LivenessMessage.Heartbeat;

/**
 * The latest heartbeat of one broker process.
 *
 * @param silenceNanos the observed time since it arrived
 * @param heard whether it is recent and its connection is open
 * @param stallReportNanos for how long the heartbeats have reported a stall
 */
public record BrokerContact(
    Heartbeat heartbeat, long silenceNanos, boolean heard, long stallReportNanos) {
  /** Returns whether the broker is heard and makes progress. */
  public boolean isHealthy() {
    return heard && !heartbeat.stalled();
  }
}
