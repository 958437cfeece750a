package io.quorumlog.controller;

import io.quorumlog.controller.liveness.FencingDecision;
import io.quorumlog.raft.Voter;
import java.util.List;

/**
 * Learns of a controller's events for monitoring. Called on the controller loop, so it must return
 * at once.
 */
public interface ControllerObserver {
  /** Reports the active controller, or {@link Voter#NO_LEADER}. */
  default void handleLeaderChange(int leaderEpoch, int leaderId) {}

  /** Reports the brokers that this controller, while active, has decided to fence. */
  default void handleFailures(List<FencingDecision.Failure> failures) {}
}
