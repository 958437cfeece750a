package io.quorumlog.replication.isr;

import io.quorumlog.controllerclient.IsrProposal;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.RecoveryState;
import io.quorumlog.metadata.RecoveryState.CommitBound;
import io.quorumlog.replication.ReplicationEnvironment;
import io.quorumlog.replication.link.Peer;
import io.quorumlog.replication.link.PeerLink;
import io.quorumlog.runtime.PauseAwareClock;
import java.util.Arrays;

/**
 * A leader's committed ISR, its one pending proposal, and the rules that choose the next (KIP-497).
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
    return state.elrMask() != 0 && (!isBelowMinimum() || state.isMovingToSoleIsrMember());
  }

  /** Returns whether an election would wait for replicas that a proposal can release. */
  public boolean hasReleasableFormerMembers() {
    return state.getFormerMemberMask() != 0 && !isBelowMinimum();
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
    int laggingMask = 0;
    int leavingMask = 0;
    int retainableMask = 0;
    int joiningMask = 0;
    boolean confirmedByFollowers = true;
    boolean allSuspected = true;
    boolean allTimedOut = true;
    for (Follower follower : leader.getFollowers()) {
      follower.reviewMembership();
      laggingMask |= follower.isLagging() ? follower.getReplicaBit() : 0;
      leavingMask |= follower.shouldLeaveIsr() ? follower.getReplicaBit() : 0;
      retainableMask |= follower.canStayInIsr() ? follower.getReplicaBit() : 0;
      joiningMask |= follower.canJoinIsr() ? follower.getReplicaBit() : 0;
      confirmedByFollowers &= !follower.isElectable() || follower.confirmsLeader();
      Peer peer = follower.getPeer();
      allSuspected &=
          peer.getHealth().getSilenceNanos() > environment.config().stallTimeoutNanos() / 2;
      allTimedOut &=
          peer.getHealth().getSilenceNanos() > 2 * peer.getHealth().getStallTimeoutNanos();
    }
    boolean quorumReachable = environment.session().isQuorumReachable();
    leader.setConfirmed(quorumReachable || confirmedByFollowers);
    leader.advanceHighWatermark();
    if (minIsr == 1 && needsFollowerForTail()) {
      leader.verifyTail();
    }

    int targetMask = (state.isrMask() & ~leavingMask) | joiningMask;
    if (state.countNodes(targetMask) < minIsr) {
      // Nothing would commit without them either, so their removal would only turn a delay into
      // failed writes.
      targetMask |= state.isrMask() & retainableMask;
    }
    int soleTargetBit = findSoleTargetBit() & state.isrMask() & ~leavingMask & ~laggingMask;
    if (soleTargetBit != 0 && !leader.isDamaged()) {
      targetMask = soleTargetBit;
    }
    boolean retainsLeavingFollower = (targetMask & leavingMask) != 0;
    boolean needsElection =
        leader.isIncomplete()
            || (leader.isDamaged()
                && !hasFollowers()
                && joiningMask == 0
                && hasElectableElrMember());
    boolean shouldResign = needsElection || (leader.isDamaged() && hasFollowers());
    boolean hasFormerMembers = hasReleasableFormerMembers();
    if (proposalPending
        || (targetMask == state.isrMask()
            && !hasFormerMembers
            && !shouldResign
            && !needsConfirmation()
            && !(allSuspected && retainsLeavingFollower))) {
      return true;
    }
    if (!quorumReachable
        || isRecent(refusalNanos, environment.config().getMonitorIntervalNanos())) {
      return false;
    }
    boolean mayHandOver =
        hasFollowers()
            && !isRecent(handoverRefusalNanos, environment.config().getSetupTimeoutNanos());
    int healthyFollowerMask = state.isrMask() & ~laggingMask & ~getLeaderBit();
    if (needsElection || (mayHandOver && leader.isDamaged() && healthyFollowerMask != 0)) {
      // An empty ISR makes the controller compare the logs of all candidates.
      targetMask = healthyFollowerMask;
    } else if (mayHandOver && allSuspected) {
      // Either this broker is cut off or all followers failed. In the second case the controller
      // fences them during the additional timeout.
      if (!allTimedOut || !proposer.isQuorumStable()) {
        return false;
      }
      targetMask = state.isrMask() & ~getLeaderBit();
    }
    if ((minIsr == 1 || state.isMovingToSoleIsrMember())
        && targetMask == getLeaderBit()
        && getElectableMask() != targetMask
        && !leader.verifyTail()) {
      if (!mayHandOver || !leader.hasFailedTailVerification()) {
        return false;
      }
      // The followers have every committed record, and may lag only because of that damage.
      targetMask = state.isrMask() & ~getLeaderBit();
    }
    boolean onlyAdds = (state.isrMask() & ~targetMask) == 0 && !needsConfirmation();
    if (onlyAdds
        && (targetMask == state.isrMask() || !(isBelowMinimum() || proposer.prepareExpansion()))) {
      if (!hasFormerMembers || !hasAllWalPositions()) {
        return false;
      }
      targetMask = state.isrMask();
    }
    proposalPending = true;
    proposedMask = targetMask;
    batch.addProposal(this, createProposal(), state.isrMask() & ~targetMask, getLeaderBit());
    return true;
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

  /** Returns the bit of the only replica that a reassignment in progress keeps, or 0. */
  private int findSoleTargetBit() {
    return state.reassignment() != null && state.getTargetReplicas().length == 1
        ? state.computeMask(state.getTargetReplicas())
        : 0;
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
