package io.quorumlog.raft.voter;

import io.quorumlog.raft.election.VoterTiming;
import io.quorumlog.raft.log.MetadataLog;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Decides when a leader resigns, because another voter might serve where it cannot. */
final class LeaderHealth {
  private static final long MAX_APPLY_NANOS_PER_BYTE = 5_000;

  private final VoterContext context;
  private final MetadataLog log;
  private final Followers followers;
  private final CommitTracker commits;

  /** Since when the application has not taken the notice that this node leads, or 0. */
  private long activationStartNanos;

  /** The time since which a majority of voters has responded. */
  private long majorityContactNanos;

  LeaderHealth(VoterContext context, Followers followers, CommitTracker commits) {
    this.context = context;
    this.log = context.log();
    this.followers = followers;
    this.commits = commits;
    majorityContactNanos = context.clock().getNanos();
  }

  /**
   * Starts the activation timeout after the time that the entries from {@code appliedEndOffset} may
   * take to apply. Every other voter has to apply them too.
   */
  void startActivation(long appliedEndOffset) {
    long startOffset = Math.max(appliedEndOffset, log.getEntries().getStartOffset());
    long unappliedBytes =
        log.getEntries().getSizeBytes(startOffset, log.getEntries().getEndOffset());
    activationStartNanos = context.clock().getNanos() + unappliedBytes * MAX_APPLY_NANOS_PER_BYTE;
  }

  void completeActivation() {
    activationStartNanos = 0;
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
    long activationNanos = context.clock().getNanos() - activationStartNanos;
    if (followers.getVoters().isEmpty()) {
      return null;
    } else if (getMajoritySilenceNanos()
        > context.timeouts().getSilenceTimeoutNanos() + timing.getHeartbeatIntervalNanos()) {
      return formatReason("no majority has responded for", getMajoritySilenceNanos());
    } else if (commits.getWaitNanos() > timing.getConnectionTimeoutNanos() && !reachesQuorum()) {
      return formatReason(
          "too few voters and witnesses have responded for", commits.getWaitNanos());
    } else if (activationStartNanos != 0 && activationNanos > timing.electionTimeoutNanos()) {
      return formatReason("the application has not taken over within", activationNanos);
    } else if (isSlowestDisk()) {
      return formatReason("a write has been running for", log.getWriteAgeNanos());
    }
    return null;
  }

  private boolean reachesQuorum() {
    long recentNanos = context.clock().getNanos() - context.timing().getConnectionTimeoutNanos();
    return context
        .getQuorumRule()
        .isCommitQuorum(
            followers.listTrust(
                true, replicator -> replicator.getLastResponseNanos() > recentNanos),
            commits.selectWitnessesRespondingAfter(recentNanos));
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
