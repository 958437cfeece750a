package io.quorumlog.controller;

import io.quorumlog.common.FeatureRange;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.raft.QuorumDescription;
import io.quorumlog.raft.VoterChange;
import org.jspecify.annotations.Nullable;

/**
 * The reasons to refuse a voter change that depend on the metadata, which the quorum does not know.
 */
final class VoterAdmission {
  private VoterAdmission() {}

  static VoterChange.@Nullable Result findRefusal(
      ClusterImage image, QuorumDescription quorum, VoterChange change) {
    int voterId = change.voterId();
    if (voterId < 0 || (change.endpoint() != null && image.getBroker(voterId) != null)) {
      return createRefusal("The id %d is negative or belongs to a broker.".formatted(voterId));
    }
    if (change.endpoint() == null
        || quorum.voters().stream().anyMatch(voter -> voter.nodeId() == voterId)) {
      return null;
    }
    FeatureRange range =
        quorum.nonVoters().stream()
            .filter(controller -> controller.nodeId() == voterId)
            .findFirst()
            .map(QuorumDescription.VoterProgress::supportedLevels)
            .orElse(null);
    if (range == null) {
      return VoterChange.Result.createNotConnected(voterId);
    }
    // An old release can sync the log, and so be added, before it applies the level and halts.
    int level = image.getFeatures().level();
    return range.containsLevel(level)
        ? null
        : createRefusal(
            "Controller %d supports the feature levels %s, but the cluster is at level %d."
                .formatted(voterId, range, level));
  }

  private static VoterChange.Result createRefusal(String reason) {
    return new VoterChange.Result(VoterChange.Outcome.REFUSED, reason);
  }
}
