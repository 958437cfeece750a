package io.quorumlog.raft.observer;

import io.quorumlog.raft.cluster.ControllerDirectory;
import io.quorumlog.raft.cluster.VoterSet;
import io.quorumlog.raft.log.LogPosition;
import io.quorumlog.raft.log.MetadataLog;
import java.util.Set;
import java.util.TreeSet;

/**
 * Compares an observer's log with the controllers' committed logs. They differ only after more disk
 * faults than the quorum tolerates. The observer then avoids a minority that holds lost entries,
 * and halts if the quorum has lost entries of its own log.
 */
final class DivergenceDetector {
  private final MetadataLog log;
  private final ControllerDirectory directory;

  /** The controllers whose committed logs are as long as this one, but end in an earlier epoch. */
  private final Set<Integer> divergedControllerIds = new TreeSet<>();

  DivergenceDetector(MetadataLog log, ControllerDirectory directory) {
    this.log = log;
    this.directory = directory;
  }

  boolean hasDiverged(int controllerId) {
    return divergedControllerIds.contains(controllerId);
  }

  /** Checks the committed position of a controller of this node's cluster. */
  void checkPosition(int controllerId, LogPosition position) {
    log.checkQuorumPosition(position);
    LogPosition ownPosition = log.getEntries().getEndPosition();
    if (position.epoch() >= ownPosition.epoch() || position.endOffset() < ownPosition.endOffset()) {
      removeController(controllerId);
      return;
    }
    divergedControllerIds.add(controllerId);
    VoterSet voters = directory.getVoters();
    if (divergedControllerIds.stream().filter(voters::containsVoter).count()
        >= voters.getMajoritySize()) {
      throw log.createLossException(position);
    }
  }

  void removeController(int controllerId) {
    divergedControllerIds.remove(controllerId);
  }
}
