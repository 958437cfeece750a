package io.quorumlog.controllerclient;

import io.quorumlog.common.Endpoint;
import java.util.List;

/**
 * How a broker reaches the controller {@code leaderId}, which is active in {@code leaderEpoch}.
 *
 * @param hops that controller alone, or else the standbys that can relay to it. Never empty.
 */
record ControllerRoute(int leaderId, int leaderEpoch, List<Hop> hops) {
  /** A controller that answers this broker's heartbeats. */
  record Hop(int controllerId, Endpoint endpoint) {}

  boolean hasSameLeader(ControllerRoute other) {
    return leaderId == other.leaderId && leaderEpoch == other.leaderEpoch;
  }
}
