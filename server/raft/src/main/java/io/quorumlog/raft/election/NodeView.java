package io.quorumlog.raft.election;

import io.quorumlog.raft.cluster.DiskTrust;
import io.quorumlog.raft.cluster.QuorumRule;
import io.quorumlog.raft.log.LogPosition;

/**
 * The facts about a voter at the time of an event, which {@link Election#step} only reads.
 *
 * @param nowNanos the time since the process started, without its pauses
 * @param endPosition the end of this voter's log
 * @param observedPosition the end of the longest log of a connected observer. Observers hold only
 *     committed entries, so a candidate with a shorter log has lost some. That takes more disk
 *     faults than {@link QuorumRule} tolerates.
 * @param isGenesis whether this voter has no cluster id
 * @param canStoreVote whether the disk completes writes. A candidate must not count on a vote that
 *     is never stored.
 * @param mayBeCandidate whether this is a voter whose disk and application are ready to lead
 * @param isIsolatedNewLeader whether this voter leads an epoch in which it has committed nothing,
 *     and no majority responds to it
 * @param silenceTimeoutNanos how long the current epoch's leader may be silent
 * @param voteTimeoutNanos how long the votes for the current epoch's candidate may take
 */
public record NodeView(
    int nodeId,
    long nowNanos,
    long randomValue,
    QuorumRule rule,
    LogPosition endPosition,
    LogPosition observedPosition,
    DiskTrust trust,
    boolean isGenesis,
    boolean mayVoteForGenesis,
    boolean canStoreVote,
    boolean mayBeCandidate,
    boolean isIsolatedNewLeader,
    VoterTiming timing,
    long silenceTimeoutNanos,
    long voteTimeoutNanos) {
  /** Returns whether a log that ends at {@code position} may lead (Raft section 5.4.1). */
  boolean isUpToDate(LogPosition position) {
    return position.compareTo(endPosition) >= 0 && position.compareTo(observedPosition) >= 0;
  }
}
