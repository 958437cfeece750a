package io.quorumlog.replication.isr;

import io.quorumlog.controllerclient.IsrProposal;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.RecoveryState;
import io.quorumlog.metadata.RecoveryState.CommitBound;
import io.quorumlog.replication.ReplicationEnvironment;
import io.quorumlog.replication.isr.IsrRule.Gate;
import io.quorumlog.replication.isr.IsrRule.LogCondition;
import io.quorumlog.replication.isr.IsrRule.Release;
import io.quorumlog.replication.isr.IsrRule.Silence;
import io.quorumlog.replication.link.PeerHealth;
import io.quorumlog.replication.link.PeerLink;
import io.quorumlog.runtime.PauseAwareClock;
import java.util.Arrays;

/**
 * A leader's committed ISR, its one pending proposal, and what {@link IsrRule} needs to choose the
 * next.
 */
public final class IsrState {
  private final ReplicationEnvironment environment;
  private final IsrProposer proposer;
  private final PartitionLeader leader;
  private PartitionState state;
  private int minIsr;

  /**
   * Only a refusal or a later partition epoch clears it, because a proposal with any other outcome
   * may have committed.
   */
  private boolean proposalPending;

  /** The ISR of the pending proposal, or 0 without one. */
  private int proposedMask;

  private long refusalNanos = PauseAwareClock.NEVER;
  private long handoverRefusalNanos = PauseAwareClock.NEVER;

  public IsrState(
      ReplicationEnvironment environment,
      IsrProposer proposer,
      PartitionLeader leader,
      PartitionState state,
      int minIsr) {
    this.environment = environment;
    this.proposer = proposer;
    this.leader = leader;
    this.state = state;
    this.minIsr = minIsr;
  }

  public PartitionState getState() {
    return state;
  }

  public void applyState(PartitionState newState, int newMinIsr) {
    if (newState.partitionEpoch() != state.partitionEpoch()) {
      clearProposal();
    }
    state = newState;
    minIsr = newMinIsr;
  }

  public boolean isBelowMinimum() {
    return state.countNodes(state.isrMask()) < minIsr || needsFollowerForTail();
  }

  /**
   * Returns whether even a min ISR of 1 must wait for a follower. Committing an unreadable record
   * would end the eligibility of the ELR, and no follower could copy the log beyond it.
   */
  private boolean needsFollowerForTail() {
    return state.elrMask() != 0 && !hasFollowers() && leader.mayHaveUnreadableTail();
  }

  /**
   * Returns whether commits wait for ELR members that a proposal of the current ISR would release.
   */
  public boolean needsConfirmation() {
    return IsrRule.needsConfirmation(state, isBelowMinimum());
  }

  /** Returns whether an election would wait for replicas whose release is due. */
  public boolean hasReleasableFormerMembers() {
    return state.getFormerMemberMask() != 0
        && !isBelowMinimum()
        && !proposer.areConfirmationsDelayed();
  }

  /** Returns whether the other ISR members reach the minimum, and hold at least two copies. */
  public boolean canSpareSlowFollowers() {
    int memberMask = getLeaderBit();
    for (Follower follower : leader.getFollowers()) {
      if ((state.isrMask() & follower.getReplicaBit()) != 0
          && !follower.isLagging()
          && !follower.getPeer().isSlow()) {
        memberMask |= follower.getReplicaBit();
      }
    }
    return state.countNodes(memberMask) >= Math.max(2, minIsr);
  }

  private boolean hasFollowers() {
    return (state.isrMask() & ~getLeaderBit()) != 0;
  }

  /**
   * Returns the union of the committed and the proposed ISR. A controller may elect from either.
   */
  public int getMaximalMask() {
    return state.isrMask() | proposedMask;
  }

  /**
   * Returns the replicas that must have every committed record. No controller elects a leader
   * before one of them has learned that this epoch has ended.
   */
  public int getElectableMask() {
    return getMaximalMask() | state.elrMask();
  }

  /** Returns the other replicas whose logs an election would compare. */
  public int getSuccessorMask() {
    return (getMaximalMask() | state.elrMask() | state.unverifiedMask()) & ~getLeaderBit();
  }

  /**
   * Updates whether the leader is confirmed, and adds the ISR change that is due, if any, to {@code
   * batch}.
   *
   * @return false if a change is due that cannot be proposed yet
   */
  boolean reviewIsr(IsrProposer.Batch batch) {
    IsrRule.Followers followers = reviewFollowers();
    leader.setConfirmed(environment.session().isQuorumReachable() || isConfirmedByFollowers());
    leader.advanceHighWatermark();
    if (minIsr == 1 && needsFollowerForTail()) {
      leader.verifyTail();
    }
    if (proposalPending) {
      return true;
    }
    IsrRule.Decision decision = createRule(followers).decideChange();
    if (decision.startsBarrier()) {
      proposer.startBarrier();
    }
    return switch (decision.action()) {
      case KEEP_ISR -> true;
      case POSTPONE -> false;
      case VERIFY_TAIL -> {
        leader.verifyTail();
        yield false;
      }
      case PROPOSE -> {
        proposalPending = true;
        proposedMask = decision.isrMask();
        batch.addProposal(this, createProposal(), state.isrMask() & ~proposedMask, getLeaderBit());
        yield true;
      }
    };
  }

  private IsrRule.Followers reviewFollowers() {
    int laggingMask = 0;
    int leavingMask = 0;
    int retainableMask = 0;
    int joiningMask = 0;
    Silence silence = Silence.TIMED_OUT;
    for (Follower follower : leader.getFollowers()) {
      follower.reviewMembership();
      laggingMask |= follower.isLagging() ? follower.getReplicaBit() : 0;
      leavingMask |= follower.shouldLeaveIsr() ? follower.getReplicaBit() : 0;
      retainableMask |= follower.canStayInIsr() ? follower.getReplicaBit() : 0;
      joiningMask |= follower.canJoinIsr() ? follower.getReplicaBit() : 0;
      Silence followerSilence = classifySilence(follower.getPeer().getHealth());
      silence = followerSilence.compareTo(silence) < 0 ? followerSilence : silence;
    }
    return new IsrRule.Followers(laggingMask, leavingMask, retainableMask, joiningMask, silence);
  }

  private Silence classifySilence(PeerHealth health) {
    if (health.getSilenceNanos() <= environment.config().stallTimeoutNanos() / 2) {
      return Silence.BRIEF;
    }
    return health.getSilenceNanos() > 2 * health.getStallTimeoutNanos()
        ? Silence.TIMED_OUT
        : Silence.SUSPECTED;
  }

  private boolean isConfirmedByFollowers() {
    return leader.getFollowers().stream()
        .allMatch(follower -> !follower.isElectable() || follower.confirmsLeader());
  }

  private IsrRule createRule(IsrRule.Followers followers) {
    return new IsrRule(
        state,
        minIsr,
        getLeaderBit(),
        isBelowMinimum(),
        classifyRelease(),
        followers,
        classifyLog(),
        leader.getTailState(),
        classifyGate(),
        proposer.getExpansionState());
  }

  private Release classifyRelease() {
    if (!hasReleasableFormerMembers()) {
      return Release.NOT_DUE;
    }
    return hasAllWalPositions() ? Release.ALLOWED : Release.NEEDS_WAL_POSITIONS;
  }

  private LogCondition classifyLog() {
    if (leader.isIncomplete()) {
      return LogCondition.INCOMPLETE;
    }
    if (!leader.isDamaged()) {
      return LogCondition.INTACT;
    }
    return !hasFollowers() && hasElectableElrMember()
        ? LogCondition.DAMAGED_WITH_SUCCESSOR
        : LogCondition.DAMAGED;
  }

  private Gate classifyGate() {
    if (!environment.session().isQuorumReachable()
        || isRecent(refusalNanos, environment.config().getMonitorIntervalNanos())) {
      return Gate.CLOSED;
    }
    if (isRecent(handoverRefusalNanos, environment.config().getSetupTimeoutNanos())) {
      return Gate.NO_HANDOVER;
    }
    return proposer.isQuorumStable() ? Gate.OPEN : Gate.RECENTLY_OPENED;
  }

  /**
   * Returns whether the controller's recovery rule would elect another replica from an empty ISR.
   * Otherwise a damaged leader keeps serving its readable records.
   */
  private boolean hasElectableElrMember() {
    int intactElrMask = 0;
    int missingMask = 0;
    int provenMask = 0;
    ClusterImage image = environment.metadata().getImage();
    RecoveryState recovery = getRecoveryState();
    CommitBound bound = recovery.commitBound();
    for (Follower follower : leader.getFollowers()) {
      if (!follower.canAnswerElection()) {
        boolean isAwaited = image.getBroker(follower.getPeer().getBrokerId()) != null;
        missingMask |= isAwaited ? follower.getReplicaBit() : 0;
      } else if (follower.hasReportedIntactLog()) {
        intactElrMask |= follower.getReplicaBit() & state.elrMask();
        provenMask |= bound != null && follower.reachesBound(bound) ? follower.getReplicaBit() : 0;
      }
    }
    return (intactElrMask & ~state.unverifiedMask()) != 0
        // An unverified member ranks behind this log for as long as it can still catch up with it.
        || (intactElrMask != 0
            && leader.hasUnreadableTail()
            && ((intactElrMask & provenMask) != 0 || (missingMask & getSuccessorMask()) == 0));
  }

  private RecoveryState getRecoveryState() {
    return environment.metadata().getImage().getRecoveryStates().getState(leader.getPartitionId());
  }

  /** Returns whether the partition has not changed since {@code proposal} was made. */
  private boolean isCurrent(IsrProposal proposal) {
    return !leader.isDeposed() && proposal.partitionEpoch() == state.partitionEpoch();
  }

  /** Withdraws {@code proposal}, which a controller refused definitely. */
  void handleRefusal(IsrProposal proposal) {
    if (!isCurrent(proposal)) {
      return;
    }
    refusalNanos = environment.clock().getNanos();
    if ((proposedMask & getLeaderBit()) == 0) {
      handoverRefusalNanos = refusalNanos;
    }
    clearProposal();
    proposer.requestReview(leader);
    leader.advanceHighWatermark();
  }

  private void clearProposal() {
    proposalPending = false;
    proposedMask = 0;
  }

  private IsrProposal createProposal() {
    // A joining follower's link has the registered broker epoch, see Peer.isEligibleForIsr
    // (KIP-903).
    return IsrProposal.create(
        environment.metadata().getImage(),
        leader.getPartitionId(),
        state,
        proposedMask,
        this::getSyncedWalPosition);
  }

  /** Returns whether a proposal of the current ISR would end the candidacy of former members. */
  private boolean hasAllWalPositions() {
    return Arrays.stream(state.selectReplicas(state.isrMask()))
        .allMatch(brokerId -> getSyncedWalPosition(brokerId) != IsrProposal.NO_WAL_POSITION);
  }

  private long getSyncedWalPosition(int brokerId) {
    if (brokerId == environment.brokerId() && leader.hasSyncedCommittedRecords()) {
      return environment.store().getSyncedPosition();
    }
    for (Follower follower : leader.getFollowers()) {
      PeerLink link = follower.getPeer().getLink();
      if (link != null
          && follower.getPeer().getBrokerId() == brokerId
          && follower.hasSyncedCommittedRecords()) {
        return link.getPeerWalPosition();
      }
    }
    return IsrProposal.NO_WAL_POSITION;
  }

  private boolean isRecent(long eventNanos, long durationNanos) {
    return eventNanos != PauseAwareClock.NEVER
        && !environment.clock().hasElapsed(eventNanos, durationNanos);
  }

  private int getLeaderBit() {
    return state.getReplicaBit(environment.brokerId());
  }
}
