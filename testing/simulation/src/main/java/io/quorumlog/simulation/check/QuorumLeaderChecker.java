package io.quorumlog.simulation.check;

import java.util.HashMap;
import java.util.Map;

/**
 * No epoch of the controller quorum is won twice, not even by the same controller (Raft's election
 * safety).
 */
final class QuorumLeaderChecker implements Checker {
  private final Map<Integer, Integer> leaderIdsByEpoch = new HashMap<>();

  @Override
  public void checkObservation(Observation observation) {
    if (observation instanceof Observation.ControllerActivated(int nodeId, int leaderEpoch)) {
      Integer earlierId = leaderIdsByEpoch.put(leaderEpoch, nodeId);
      require(
          earlierId == null,
          () ->
              "controllers %d and %d both won leaderEpoch=%d"
                  .formatted(earlierId, nodeId, leaderEpoch));
    }
  }
}
