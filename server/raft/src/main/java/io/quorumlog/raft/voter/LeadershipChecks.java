package io.quorumlog.raft.voter;

import io.quorumlog.raft.cluster.DiskTrust;
import io.quorumlog.raft.cluster.QuorumRule;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;

/**
 * The pending calls of {@link Voter#confirmLeadership}. A call succeeds when a later request has
 * been answered by voters of which one would remember a vote for a successor: a verified majority,
 * or a supermajority.
 */
final class LeadershipChecks {
  private record Check(long sequence, Consumer<Boolean> callback) {}

  private final VoterContext context;
  private final Followers followers;

  /** Bounded in time: without a quorum the leadership ends and fails them all. */
  private final ArrayDeque<Check> checks = new ArrayDeque<>();

  LeadershipChecks(VoterContext context, Followers followers) {
    this.context = context;
    this.followers = followers;
  }

  void startCheck(Consumer<Boolean> callback) {
    checks.add(new Check(followers.getSequence(), callback));
    followers.getVoters().forEach(Replicator::requestHeartbeat);
    completeChecks();
  }

  void completeChecks() {
    while (!checks.isEmpty() && isConfirmed(checks.getFirst().sequence())) {
      checks.removeFirst().callback().accept(true);
    }
  }

  void failChecks() {
    checks.forEach(check -> check.callback().accept(false));
    checks.clear();
  }

  private boolean isConfirmed(long sequence) {
    QuorumRule rule = context.getQuorumRule();
    List<DiskTrust> voterTrust =
        followers.listTrust(true, replicator -> replicator.getAcknowledgedSequence() > sequence);
    return rule.isVerifiedMajority(voterTrust) || rule.isSupermajority(voterTrust);
  }
}
