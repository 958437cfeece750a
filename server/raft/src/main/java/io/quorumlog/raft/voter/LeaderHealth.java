package io.quorumlog.raft.voter;

import io.quorumlog.raft.Voter;
import io.quorumlog.raft.cluster.DiskTrust;
import io.quorumlog.raft.election.VoterTiming;
import io.quorumlog.raft.log.MetadataLog;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Decides when a leader resigns, because another voter might serve where it cannot. */
final class LeaderHealth {
  private final VoterContext context;
  private final MetadataLog log;
  private final Followers followers;
  private final CommitTracker commits;

  /** The time since which a majority of voters has responded. */
  private long majorityContactNanos;

  /** For how much of the current wait for a commit no follower had synced the entry. */
  private long firstSyncWaitNanos;

  LeaderHealth(VoterContext context, Followers followers, CommitTracker commits) {
    this.context = context;
    this.log = context.log();
    this.followers = followers;
    this.commits = commits;
    majorityContactNanos = context.clock().getNanos();
  }

  /** Called after each response of a follower. */
  void updateMajorityContact() {
    long[] responseNanos =
        followers.getVoters().stream()
            .mapToLong(Replicator::getLastResponseNanos)
            .sorted()
            .toArray();
    int requiredCount = context.getVoters().getMajoritySize() - 1;
    majorityContactNanos =
        requiredCount == 0
            ? context.clock().getNanos()
            : Math.max(majorityContactNanos, responseNanos[responseNanos.length - requiredCount]);
  }

  /** Returns for how long no majority of voters has responded. */
  long getMajoritySilenceNanos() {
    return context.clock().getNanos() - majorityContactNanos;
  }

  /** Returns why this node should resign, or null. */
  @Nullable String findReasonToResign() {
    VoterTiming timing = context.timing();
    long queryNanos = Math.max(commits.getWaitNanos(), commits.getWitnessQueryNanos());
    if (followers.getVoters().isEmpty()) {
      return null;
    } else if (getMajoritySilenceNanos()
        > context.timeouts().getSilenceTimeoutNanos() + timing.getHeartbeatIntervalNanos()) {
      return formatReason("no majority has responded for", getMajoritySilenceNanos());
    } else if (commits.getWaitNanos() > timing.getResponseTimeoutNanos()
        && queryNanos > timing.getConnectionTimeoutNanos()
        && !reachesQuorum(0)) {
      return formatReason("too few voters and witnesses have responded for", queryNanos);
    } else if (isSlowestDisk()) {
      return formatReason("a write has been running for", log.getWriteAgeNanos());
    }
    return null;
  }

  /**
   * Returns a follower that could commit the waiting entry where this node cannot, or {@link
   * Voter#NO_LEADER}. That takes a stalled disk beside a missing link. Called at each tick.
   */
  int findBetterConnectedVoter() {
    long waitNanos = commits.getWaitNanos();
    long endOffset = commits.getNextCommitOffset();
    if (waitNanos == 0
        || followers.getVoters().stream()
            .noneMatch(replicator -> replicator.getMatchedEndOffset() >= endOffset)) {
      firstSyncWaitNanos = waitNanos;
      return Voter.NO_LEADER;
    }
    long timeoutNanos =
        Math.max(
            context.timing().electionTimeoutNanos(),
            VoterTiming.WRITE_TIME_SPREAD * firstSyncWaitNanos);
    if (waitNanos <= timeoutNanos || reachesQuorum(endOffset)) {
      return Voter.NO_LEADER;
    }
    return followers.getVoters().stream()
        .filter(
            replicator -> hasSynced(replicator, endOffset) && canBeElected(replicator, endOffset))
        .map(Replicator::getPeerId)
        .findFirst()
        .orElse(Voter.NO_LEADER);
  }

  /**
   * Counts the nodes that {@code candidate} reaches, except voters that respond here without
   * syncing up to {@code endOffset}.
   */
  private boolean canBeElected(Replicator candidate, long endOffset) {
    Set<Integer> reachableIds = new HashSet<>(candidate.getReachableIds());
    List<DiskTrust> voterTrust =
        followers.listTrust(
            reachableIds.contains(context.nodeId()) && log.getSyncedEndOffset() >= endOffset,
            replicator ->
                (replicator.equals(candidate) || reachableIds.contains(replicator.getPeerId()))
                    && hasSynced(replicator, endOffset));
    for (Replicator replicator : followers.getVoters()) {
      if (reachableIds.contains(replicator.getPeerId())
          && replicator.getLastResponseNanos() <= getRecentNanos()) {
        voterTrust.add(DiskTrust.UNVERIFIED);
      }
    }
    return context.getQuorumRule().isElectionQuorum(voterTrust, reachableIds);
  }

  private long getRecentNanos() {
    return context.clock().getNanos() - context.timing().getConnectionTimeoutNanos();
  }

  private boolean hasSynced(Replicator replicator, long endOffset) {
    return replicator.getLastResponseNanos() > getRecentNanos()
        && replicator.getMatchedEndOffset() >= endOffset;
  }

  /**
   * Counts the responding witnesses, and the responding voters that have synced up to {@code
   * endOffset}.
   */
  private boolean reachesQuorum(long endOffset) {
    return context
        .getQuorumRule()
        .isCommitQuorum(
            followers.listTrust(
                log.getSyncedEndOffset() >= endOffset,
                replicator -> hasSynced(replicator, endOffset)),
            commits.selectWitnessesRespondingAfter(getRecentNanos()));
  }

  /** Only if the others commit without this node, and much faster, is a successor any better. */
  private boolean isSlowestDisk() {
    return context.isDiskStalled()
        && log.getCommitOffset() > log.getSyncedEndOffset()
        && log.getWriteAgeNanos() > VoterTiming.WRITE_TIME_SPREAD * commits.getRecentMaxWaitNanos();
  }

  private static String formatReason(String prefix, long durationNanos) {
    return "%s %d ms".formatted(prefix, TimeUnit.NANOSECONDS.toMillis(durationNanos));
  }
}
