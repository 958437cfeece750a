package io.quorumlog.raft.election;

import io.quorumlog.raft.cluster.QuorumRule;

/**
 * When a voter tries to become the leader. Nothing here affects who can win: that is {@link
 * VoteTally#isQuorum}.
 */
final class CandidacyTiming {
  private CandidacyTiming() {}

  /**
   * Returns this voter's delay after {@code firstVoterId}, by its distance in the ring of voters,
   * so that candidates start one after another.
   */
  static long getStaggerNanos(NodeView view, int firstVoterId) {
    return view.rule().voters().getRingDistance(firstVoterId, view.nodeId())
        * view.timing().getStaggerNanos();
  }

  /** Returns the end of a round. A random extra of up to half separates simultaneous candidates. */
  static long drawDeadlineNanos(NodeView view, long timeoutNanos) {
    return view.nowNanos() + timeoutNanos + Math.floorMod(view.randomValue(), timeoutNanos / 2);
  }

  /**
   * Returns whether a pre-vote that has had a quorum since {@code quorumNanos} proceeds to the
   * vote. Without a verified majority, several disks may be old, which no quorum rule tolerates.
   * The candidate then gives the nodes that could have a longer log time to refuse it or to win.
   */
  static boolean isVoteDue(NodeView view, VoteTally tally, long quorumNanos) {
    QuorumRule rule = view.rule();
    VoterTiming timing = view.timing();
    if (tally.isGenesis()
        || rule.voters().getSize() == 1
        || rule.isVerifiedMajority(tally.grants().values())) {
      return true;
    }
    boolean hasWaitedForVoters =
        view.nowNanos() >= timing.recoveryWaitNanos()
            && (!tally.hasLongerLog()
                || view.nowNanos() - quorumNanos >= timing.getShortTimeoutNanos());
    // A log that names no witness may have lost that entry too. Every observer fetches the
    // committed entries, so the newest witnesses know of a longer log as well as those they
    // replace.
    boolean hasWaitedForObservers =
        (!rule.collectWitnessIds().isEmpty() && tally.haveWitnessesResponded(rule))
            || tally.hasIntactMajorityResponded(rule.witnessSets().getLast())
            || view.nowNanos() >= timing.witnessConnectWaitNanos();
    return (tally.isUnanimous(rule) || hasWaitedForVoters) && hasWaitedForObservers;
  }
}
