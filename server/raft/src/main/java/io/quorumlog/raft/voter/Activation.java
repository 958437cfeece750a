package io.quorumlog.raft.voter;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.raft.Voter;
import io.quorumlog.raft.election.VoterTiming;
import io.quorumlog.raft.log.EntryBuffer;
import java.util.OptionalInt;

/**
 * The time from a leader's first commit until its application has taken over. The leader resigns
 * meanwhile only to a voter whose application is ahead, since any other would be as slow.
 */
final class Activation {
  private static final long MAX_APPLY_NANOS_PER_BYTE = 5_000;

  private final VoterContext context;
  private final Followers followers;

  /** The end of the entries that a follower must have applied to be ahead. */
  private final long endOffset;

  private final int blockedCandidateId;
  private final long startNanos;

  /** How long the entries that the application lacked at the start may take to apply. */
  private final long backlogNanos;

  /** The last tick at which no follower was ahead. */
  private long lastUnmatchedNanos;

  /**
   * Starts the activation of an application that has applied the entries below {@code
   * appliedEndOffset}.
   *
   * @param blockedCandidateId see {@link ElectionDriver#getBlockedCandidateId}
   */
  Activation(
      VoterContext context, Followers followers, long appliedEndOffset, int blockedCandidateId) {
    this.context = context;
    this.followers = followers;
    this.blockedCandidateId = blockedCandidateId;
    EntryBuffer entries = context.log().getEntries();
    endOffset = context.log().getCommitOffset();
    startNanos = context.clock().getNanos();
    lastUnmatchedNanos = startNanos;
    backlogNanos =
        MAX_APPLY_NANOS_PER_BYTE
            * entries.getSizeBytes(
                Math.max(appliedEndOffset, entries.getStartOffset()), entries.getEndOffset());
  }

  /**
   * Returns the successor if this node should resign, which is {@link Voter#NO_LEADER} for any
   * voter. Called at each tick.
   */
  OptionalInt findSuccessor() {
    VoterTiming timing = context.timing();
    long nowNanos = context.clock().getNanos();
    int aheadId = Voter.NO_LEADER;
    for (Replicator replicator : followers.getVoters()) {
      if (nowNanos - replicator.getLastResponseNanos() < timing.getShortTimeoutNanos()
          && replicator.getMatchedEndOffset() >= endOffset) {
        if (replicator.getPeerId() == blockedCandidateId) {
          return OptionalInt.of(blockedCandidateId);
        } else if (replicator.getAppliedEndOffset() >= endOffset) {
          aheadId = replicator.getPeerId();
        }
      }
    }
    if (aheadId == Voter.NO_LEADER) {
      lastUnmatchedNanos = nowNanos;
    }
    long overdueNanos = nowNanos - startNanos - timing.electionTimeoutNanos();
    if (overdueNanos > 0 && nowNanos - lastUnmatchedNanos > timing.getShortTimeoutNanos()) {
      return OptionalInt.of(aheadId);
    }
    // Without the followers' reports, only the time shows that this application hangs.
    return context.runtime().getFeatureLevel() < FeatureLevels.REPORTS_APPLIED_OFFSET
            && overdueNanos > backlogNanos
            && !followers.getVoters().isEmpty()
        ? OptionalInt.of(Voter.NO_LEADER)
        : OptionalInt.empty();
  }
}
