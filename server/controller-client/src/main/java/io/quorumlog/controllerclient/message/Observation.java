package io.quorumlog.controllerclient.message;

import io.quorumlog.common.wire.WireTag;

/**
 * What one observer, a controller or a replication peer, knows about one broker.
 *
 * @param silenceNanos the time since the observer last received anything from that broker
 */
public record Observation(Status status, long silenceNanos) {
  /** The state of the connection between the observer and the broker. */
  public enum Status {
    /** It is open, and no message is overdue. */
    @WireTag(0)
    ALIVE,
    /** It is open, and a message is overdue. */
    @WireTag(1)
    SILENT,
    /** It is closed, or was never opened. */
    @WireTag(2)
    DISCONNECTED,
    /**
     * Replaces {@link #DISCONNECTED} in a standby's report, unless the connection has just closed.
     * A live broker may not have tried to connect again yet.
     */
    @WireTag(3)
    UNCONNECTED
  }

  /** Returns this observation as it stands {@code ageNanos} later, if nothing has arrived. */
  public Observation addAge(long ageNanos) {
    return new Observation(status, silenceNanos + ageNanos);
  }
}
