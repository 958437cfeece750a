package io.quorumlog.raft.observer;

import io.quorumlog.raft.cluster.ControllerDirectory;
import io.quorumlog.raft.cluster.VoterSet;
import io.quorumlog.raft.log.LogPosition;
import io.quorumlog.raft.log.MetadataLog;
import io.quorumlog.raft.message.FetchMessage.SourceStatus;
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

  /**
   * The controllers whose committed logs are as long as this one but end in an earlier epoch, have
   * passed it without its last change of the voters, or end in a repetition of one of its epochs.
   */
  private final Set<Integer> divergedControllerIds = new TreeSet<>();

  DivergenceDetector(MetadataLog log, ControllerDirectory directory) {
    this.log = log;
    this.directory = directory;
  }

  boolean hasDiverged(int controllerId) {
    return divergedControllerIds.contains(controllerId);
  }

  /**
   * Checks the committed position of a controller of this node's cluster. A position that an
   * outdated voter set has committed is not the quorum's.
   */
  void checkPosition(int controllerId, SourceStatus status) {
    LogPosition position = status.committedPosition();
    VoterSet voters = directory.getVoters();
    boolean hasOutdatedVoters = status.voterSetVersion() < voters.version();
    if (!hasOutdatedVoters) {
      log.checkQuorumPosition(position);
    }
    LogPosition ownPosition = log.getEntries().getEndPosition();
    boolean isAsLong = position.endOffset() >= ownPosition.endOffset();
    boolean hasDiverged =
        log.hasOtherEpochId(position.epoch(), status.committedEpochId())
            || (hasOutdatedVoters
                ? isAsLong || position.epoch() > ownPosition.epoch()
                : isAsLong && position.epoch() < ownPosition.epoch());
    if (!hasDiverged) {
      removeController(controllerId);
      return;
    }
    divergedControllerIds.add(controllerId);
    if (divergedControllerIds.stream().filter(voters::containsVoter).count()
            >= voters.getMajoritySize()
        || (hasOutdatedVoters && directory.hasQuorumLostVoters(controllerId, voters))) {
      throw log.createLossException(position);
    }
  }

  void removeController(int controllerId) {
    divergedControllerIds.remove(controllerId);
  }
}
