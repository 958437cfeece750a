package io.quorumlog.replication.partition;

import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.RecoveryState.CommitBound;
import io.quorumlog.replication.ReplicationConfig;
import io.quorumlog.replication.ReplicationEnvironment;
import io.quorumlog.replication.isr.Follower;
import io.quorumlog.replication.link.ControlMessage;
import io.quorumlog.replication.link.Peer;
import io.quorumlog.replication.link.PeerLink;
import io.quorumlog.replication.link.PeerReplica;
import io.quorumlog.runtime.PauseAwareClock;
import io.quorumlog.storage.ReadableLog;
import org.jspecify.annotations.Nullable;

/** What one leader knows about one follower, across the sessions that it opens in its epoch. */
final class FollowerProgress implements Follower, PeerReplica {
  private final PartitionServices services;
  private final ReplicationEnvironment environment;
  private final LeaderState leader;
  private final Peer peer;
  private final int minPartitionEpoch;
  private int replicaBit;
  private @Nullable PushSession session;

  /** Durable on the follower together with its caught-up epoch, as the current session reported. */
  private long syncedOffset = LeaderState.NOT_SYNCED;

  private long syncedStartOffset = LeaderState.NOT_SYNCED;

  /**
   * Whether the high watermark waits for this follower although it is outside the ISR. Otherwise a
   * follower that always acknowledges last would never reach the high watermark of a busy
   * partition.
   */
  private boolean isAwaited;

  /** Whether the follower cannot replicate this partition, even if its link is healthy. */
  private boolean faulty;

  /**
   * Whether the latest session reported an undamaged log. A leader's read failure does not reset
   * it.
   */
  private boolean reportedIntact;

  private ControlMessage.@Nullable Position reportedPosition;
  private boolean hasHadSession;

  /**
   * Whether the leader has read its whole log, so that this follower may discard a diverged one.
   */
  private boolean isLeaderLogVerified;

  private boolean isAwaitingStart;

  /** Whether writes have waited too long for a session that is not live. */
  private boolean stalled;

  /** Since when writes wait for a session that is not live. */
  private long blockedSinceNanos = PauseAwareClock.NEVER;

  /** When that session last sent more, and up to which offset. */
  private long progressNanos;

  private long progressOffset;

  /** When the follower last stopped following this leader, or when this leader started. */
  private long lastFollowingNanos;

  private long sessionLossNanos = PauseAwareClock.NEVER;

  FollowerProgress(PartitionServices services, LeaderState leader, Peer peer, int replicaBit) {
    this.services = services;
    this.environment = services.environment();
    this.leader = leader;
    this.peer = peer;
    this.replicaBit = replicaBit;
    this.lastFollowingNanos = environment.clock().getNanos();
    // Any other replica has been in sync since it was last added, so it knows of that addition.
    PartitionState state = leader.getIsr().getState();
    boolean needsMetadata =
        (state.getAddedMask() & replicaBit) != 0
            || services
                .divergedRecords()
                .hasHadUncleanElection(leader.getReplica().getPartitionId());
    this.minPartitionEpoch =
        needsMetadata && (state.isrMask() & replicaBit) == 0 ? state.partitionEpoch() : 0;
  }

  int getMinPartitionEpoch() {
    return minPartitionEpoch;
  }

  ReplicationConfig getConfig() {
    return environment.config();
  }

  LeaderState getLeader() {
    return leader;
  }

  @Override
  public Peer getPeer() {
    return peer;
  }

  @Override
  public int getReplicaBit() {
    return replicaBit;
  }

  long getSyncedOffset() {
    return syncedOffset;
  }

  long getSyncedStartOffset() {
    return syncedStartOffset;
  }

  /** See {@link PushSession#getCompactionLimit}. */
  long getCompactionLimit() {
    return session == null ? Long.MAX_VALUE : session.getCompactionLimit();
  }

  void applyReplicaBit(int newReplicaBit) {
    replicaBit = newReplicaBit;
    isAwaited = false;
  }

  boolean isInMaximalIsr() {
    return (leader.getIsr().getMaximalMask() & replicaBit) != 0;
  }

  boolean holdsHighWatermark() {
    return isAwaited || isElectable();
  }

  /** Returns whether a controller could make the follower the next leader. */
  @Override
  public boolean isElectable() {
    return (leader.getIsr().getElectableMask() & replicaBit) != 0;
  }

  /** Returns whether the follower follows this epoch, apart from a brief change of session. */
  @Override
  public boolean confirmsLeader() {
    return !peer.getHealth().isSilent()
        && (isFollowing()
            || !environment
                .clock()
                .hasElapsed(lastFollowingNanos, peer.getHealth().getConfirmationTimeoutNanos()));
  }

  /** Returns whether the follower may be merely slow, so that writes may as well wait for it. */
  @Override
  public boolean canStayInIsr() {
    return !faulty && !peer.getHealth().isLost();
  }

  @Override
  public boolean isLagging() {
    return faulty || stalled || !peer.getHealth().isResponsive();
  }

  /**
   * Returns whether the follower should leave the ISR. In an idle partition it lacks nothing and
   * delays nothing, so a short stall changes no metadata. Otherwise the ISR changes that follow an
   * overload would prolong it.
   */
  @Override
  public boolean shouldLeaveIsr() {
    return faulty
        || stalled
        || peer.getHealth().isLost()
        || isSlowAndSpare()
        || (peer.isShuttingDown() && !services.peers().isStopping())
        || (!peer.getHealth().isResponsive() && leader.hasUncommittedWork());
  }

  /**
   * A synced offset is at or after the start of the leader's epoch, which joining also requires.
   */
  @Override
  public boolean canJoinIsr() {
    if (peer.isWarmingUp() && !leader.getIsr().isBelowMinimum()) {
      return false;
    }
    return isCandidate()
        && hasSyncedCommittedRecords()
        && syncedStartOffset >= leader.getCommittedStartOffset();
  }

  @Override
  public boolean hasSyncedCommittedRecords() {
    return syncedOffset >= leader.getLog().getHighWatermark();
  }

  /**
   * Returns whether the follower accepted this epoch, and will say so first if it learns of a later
   * one.
   */
  @Override
  public boolean isFollowing() {
    return session != null && session.isAccepted();
  }

  /** Returns whether the follower is an ISR member that is expected to stay one. */
  boolean canServeConsumers() {
    return hasSyncedCommittedRecords()
        && (leader.getIsr().getState().isrMask() & replicaBit) != 0
        && isCandidate()
        && !peer.isSlow();
  }

  /** Lets the high watermark reach the follower before a consumer that is redirected to it. */
  void expectReaders() {
    if (session != null) {
      session.handleReaderNotice();
    }
  }

  /** Returns whether batches that were already sent may bring the follower to {@code endOffset}. */
  boolean mayStillSync(long endOffset) {
    return syncedOffset >= endOffset || (session != null && session.isAwaitingAck(endOffset));
  }

  /** Called when a request starts to wait for this follower. Idle partitions defer both steps. */
  @Override
  public void handleDemand() {
    if (session != null) {
      session.expediteOpen();
    }
    if (!peer.getHealth().isResponsive() && isInMaximalIsr()) {
      requestIsrReview();
    }
  }

  void sendMutations() {
    handleDemand();
    if (session != null) {
      session.sendMutations();
    }
  }

  void sendRemoteSummary() {
    if (session != null) {
      session.sendRemoteSummary();
    }
  }

  void sendHighWatermark() {
    if (session != null) {
      session.sendHighWatermark();
    }
  }

  /** Starts a new session if the peer is connected. Nothing that an earlier one reported counts. */
  @Override
  public void openSession() {
    closeSession();
    reportedIntact = false;
    reportedPosition = null;
    PeerLink link = peer.getLink();
    if (link != null && leader.isReplicating()) {
      session =
          new PushSession(
              services.peers().allocateSessionId(),
              link,
              services.catchUp(),
              this,
              findDirectStart());
      hasHadSession = true;
      link.getPushStream().openSession(session, leader.hasUncommittedWork());
      peer.watchFollower(this);
    }
  }

  /** Ends the session after an error. Another one is opened after the stall timeout. */
  void abortSession(boolean followerAtFault) {
    closeSession();
    sessionLossNanos = environment.clock().getNanos();
    peer.watchFollower(this);
    if (followerAtFault) {
      markFaulty();
    }
    leader.advanceHighWatermark();
  }

  void handlePosition(ControlMessage.Position position) {
    reportedPosition = position;
    handleDamageReport(position.damaged());
  }

  @Override
  public boolean reachesBound(CommitBound bound) {
    return reportedPosition != null
        && reportedPosition.caughtUpEpoch() >= bound.leaderEpoch()
        && reportedPosition.endOffset() >= bound.endOffset();
  }

  void handleDamageReport(boolean damaged) {
    reportedIntact = !damaged;
    if (leader.isDamaged()) {
      requestIsrReview();
    }
  }

  /** Returns whether the follower is expected to answer a controller's election query. */
  @Override
  public boolean canAnswerElection() {
    return peer.getHealth().isReachable() && peer.isEligibleForIsr();
  }

  @Override
  public boolean hasReportedIntactLog() {
    return reportedIntact;
  }

  /**
   * Returns whether the last reconciliation has led to a snapshot or a repair that is still due.
   */
  boolean isAwaitingStart() {
    return isAwaitingStart;
  }

  void setAwaitingStart(boolean isAwaitingStart) {
    this.isAwaitingStart = isAwaitingStart;
  }

  boolean isLeaderLogVerified() {
    return isLeaderLogVerified;
  }

  /** Reconciles again, because the leader's offsets may have moved during the verification. */
  void handleLeaderLogVerified() {
    isLeaderLogVerified = true;
    openSession();
  }

  void markFaulty() {
    faulty = true;
    reportedIntact = false;
    requestIsrReview();
  }

  void countRefusedDirectStart() {
    environment.runtime().countEvent("replication.direct_start_refused");
  }

  @Override
  public void requestIsrReview() {
    services.proposer().requestReview(leader);
  }

  /** Records an acknowledgement from a follower that has caught up to this epoch. */
  void handleSynced(long startOffset, long endOffset) {
    syncedStartOffset = startOffset;
    syncedOffset = endOffset;
    if (isLive()) {
      faulty = false;
      stalled = false;
      blockedSinceNanos = PauseAwareClock.NEVER;
    }
    if (leader.isUnconfirmed()) {
      requestIsrReview();
    }
    if (!isInMaximalIsr() && !leader.isDeposed() && isCandidate()) {
      updateAwaited();
      if (leader.getIsr().isBelowMinimum()) {
        services.proposer().requestUrgentReview(leader);
      } else {
        requestIsrReview();
      }
    }
  }

  /**
   * Called when the session leaves the live link, where it must not hold the high watermark
   * needlessly.
   */
  void handleCatchUpStart() {
    isAwaited = false;
    peer.watchFollower(this);
    requestIsrReview();
  }

  @Override
  public void reviewMembership() {
    updateAwaited();
    if (session != null && !isInMaximalIsr() && !leader.isDamaged()) {
      session.startRepairIfRequested();
    }
  }

  /**
   * Applies the timeouts of a follower that is not replicating live.
   *
   * @return whether it needs no further checks
   */
  @Override
  public boolean checkProgress() {
    if (!leader.isReplicating() || (isLive() && syncedOffset != LeaderState.NOT_SYNCED)) {
      return true;
    }
    if (session == null
        && environment
            .clock()
            .hasElapsed(sessionLossNanos, environment.config().stallTimeoutNanos())) {
      openSession();
    }
    if (isInMaximalIsr() && leader.hasUncommittedWork()) {
      checkBlockedWrites();
    } else {
      blockedSinceNanos = PauseAwareClock.NEVER;
    }
    if (isElectable() && !environment.session().isQuorumReachable()) {
      requestIsrReview();
    }
    return false;
  }

  /**
   * A stalled follower leaves an ISR that can spare it. Only one that makes no progress for the
   * maximum lag time is faulty, and leaves any ISR.
   */
  private void checkBlockedWrites() {
    long nowNanos = environment.clock().getNanos();
    if (blockedSinceNanos == PauseAwareClock.NEVER) {
      blockedSinceNanos = nowNanos;
      progressNanos = nowNanos;
    }
    if (session != null && session.isCatchingUp() && session.getSentOffset() != progressOffset) {
      progressOffset = session.getSentOffset();
      progressNanos = nowNanos;
    }
    long maxLagNanos = environment.config().maxLagNanos();
    if (environment.clock().hasElapsed(progressNanos, maxLagNanos)) {
      markFaulty();
    } else if (environment
            .clock()
            .hasElapsed(progressNanos, peer.getHealth().getSetupTimeoutNanos())
        || environment.clock().hasElapsed(blockedSinceNanos, maxLagNanos)) {
      stalled = true;
      requestIsrReview();
    }
  }

  @Override
  public void closeSession() {
    if (isFollowing()) {
      lastFollowingNanos = environment.clock().getNanos();
    }
    if (session != null) {
      session.close();
      session = null;
    }
    syncedOffset = LeaderState.NOT_SYNCED;
    syncedStartOffset = LeaderState.NOT_SYNCED;
    if (isAwaited) {
      isAwaited = false;
      requestIsrReview();
    }
  }

  void close() {
    closeSession();
    peer.removeFollower(this);
  }

  private void updateAwaited() {
    isAwaited =
        !isInMaximalIsr()
            && session != null
            && isCandidate()
            && session.getSentOffset() >= leader.getLog().getHighWatermark();
  }

  private boolean isSlowAndSpare() {
    return peer.isSlow() && isSpare();
  }

  /**
   * Returns whether writes that no ISR member delays as much would stall if the follower joined.
   */
  private boolean isBehindAndSpare() {
    return peer.getHealth().isBehind()
        && isSpare()
        && leader.getFollowers().stream()
            .noneMatch(
                follower -> follower.isElectable() && follower.getPeer().getHealth().isBehind());
  }

  /** A reassignment ends only once the replicas that it adds are in the ISR. */
  private boolean isSpare() {
    return (leader.getIsr().getState().getAddedMask() & getReplicaBit()) == 0
        && leader.getIsr().canSpareSlowFollowers();
  }

  /**
   * An ISR member usually has a new leader's whole log, so its first session saves the round trip
   * that asks for its position. It must open before the leader has appended anything.
   */
  private ControlMessage.@Nullable LogEnd findDirectStart() {
    ReadableLog log = leader.getLog();
    return hasHadSession || !isInMaximalIsr() || log.getLastEpoch() == leader.getLeaderEpoch()
        ? null
        : new ControlMessage.LogEnd(
            log.getLastEpoch(),
            log.getEndOffset(),
            log.getStartOffset(),
            log.getRemoteOffsetCount());
  }

  private boolean isLive() {
    return session != null && session.isLive();
  }

  private boolean isCandidate() {
    return isHealthy() && !isSlowAndSpare() && !isBehindAndSpare();
  }

  private boolean isHealthy() {
    return isLive()
        && syncedOffset != LeaderState.NOT_SYNCED
        && !isLagging()
        && peer.isEligibleForIsr()
        && (!peer.isUnderObservation() || leader.getIsr().isBelowMinimum());
  }
}
