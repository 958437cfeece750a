package io.quorumlog.replication.isr;

import io.quorumlog.metadata.PartitionState;
import io.quorumlog.replication.isr.PartitionLeader.TailState;

/**
 * Chooses the next ISR of a leader that has no pending proposal (KIP-497). It is a pure function of
 * its components.
 *
 * @param isBelowMinimum see {@link IsrState#isBelowMinimum}
 */
record IsrRule(
    PartitionState state,
    int minIsr,
    int leaderBit,
    boolean isBelowMinimum,
    Release release,
    Followers followers,
    LogCondition log,
    TailState tail,
    Gate gate,
    Expansion expansion) {
  /**
   * The masks of the followers for which the predicates of {@link Follower} hold.
   *
   * @param silence the shortest of all followers
   */
  record Followers(
      int laggingMask, int leavingMask, int retainableMask, int joiningMask, Silence silence) {}

  /** For how long a follower has not been heard, in increasing order. */
  enum Silence {
    BRIEF,
    SUSPECTED,
    TIMED_OUT
  }

  /** The state of the leader's log. */
  enum LogCondition {
    INTACT,
    /** An election from an empty ISR would find no other leader. */
    DAMAGED,
    /** It is the only ISR member, and an election would choose a member of the ELR. */
    DAMAGED_WITH_SUCCESSOR,
    /** It may lack committed records. */
    INCOMPLETE
  }

  /** The proposals that the controllers' reachability and their last refusals allow. */
  enum Gate {
    CLOSED,
    /** None that hands the leadership over, unless the log needs an election. */
    NO_HANDOVER,
    /** The quorum has just become reachable, so silent followers may not have reconnected yet. */
    RECENTLY_OPENED,
    OPEN
  }

  /** Whether an expansion that no write needs may be proposed. */
  enum Expansion {
    NOT_DUE,
    NEEDS_BARRIER,
    ALLOWED
  }

  /** Whether the current ISR should be proposed, in order to release its former members. */
  enum Release {
    NOT_DUE,
    NEEDS_WAL_POSITIONS,
    ALLOWED
  }

  /** What the leader does next. */
  enum Action {
    KEEP_ISR,
    POSTPONE,
    VERIFY_TAIL,
    PROPOSE
  }

  /**
   * @param isrMask the ISR of {@link Action#PROPOSE}
   * @param startsBarrier whether an expansion waits for a barrier at the controller quorum
   */
  record Decision(Action action, int isrMask, boolean startsBarrier) {
    static Decision ofAction(Action action) {
      return new Decision(action, 0, false);
    }
  }

  /** See {@link IsrState#needsConfirmation}. */
  static boolean needsConfirmation(PartitionState state, boolean isBelowMinimum) {
    return state.elrMask() != 0 && (!isBelowMinimum || state.isMovingToSoleIsrMember());
  }

  Decision decideChange() {
    int memberMask = selectMembers();
    if (!isChangeDue(memberMask)) {
      return Decision.ofAction(Action.KEEP_ISR);
    }
    if (gate == Gate.CLOSED) {
      return Decision.ofAction(Action.POSTPONE);
    }
    int healthyMask = getFollowerMask() & ~followers.laggingMask();
    if (needsElection() || (mayHandOver() && log != LogCondition.INTACT && healthyMask != 0)) {
      // An empty ISR makes the controller compare the logs of all candidates.
      return decideProposal(healthyMask);
    }
    if (mayHandOver() && followers.silence() != Silence.BRIEF) {
      // Either this broker is cut off or all followers failed. In the second case the controller
      // fences them during the additional timeout.
      return followers.silence() == Silence.TIMED_OUT && gate == Gate.OPEN
          ? decideProposal(getFollowerMask())
          : Decision.ofAction(Action.POSTPONE);
    }
    if (makesSoleCopy(memberMask) && tail != TailState.VERIFIED) {
      // The followers have every committed record, and may lag only because of that damage.
      return tail == TailState.DAMAGED && mayHandOver()
          ? decideProposal(getFollowerMask())
          : Decision.ofAction(Action.VERIFY_TAIL);
    }
    return decideProposal(memberMask);
  }

  /** Returns the ISR that the followers' progress calls for if this broker stays the leader. */
  private int selectMembers() {
    int stayingMask = state.isrMask() & ~followers.leavingMask();
    int soleTargetBit = findSoleTargetBit() & stayingMask & ~followers.laggingMask();
    if (soleTargetBit != 0 && log == LogCondition.INTACT) {
      return soleTargetBit;
    }
    int memberMask = stayingMask | followers.joiningMask();
    // Below the minimum nothing would commit without the slow followers either, so their removal
    // would only turn a delay into failed writes.
    return state.countNodes(memberMask) < minIsr
        ? memberMask | (state.isrMask() & followers.retainableMask())
        : memberMask;
  }

  private boolean isChangeDue(int memberMask) {
    boolean retainsLeavingFollower = (memberMask & followers.leavingMask()) != 0;
    return memberMask != state.isrMask()
        || release != Release.NOT_DUE
        || needsConfirmation(state, isBelowMinimum)
        || needsElection()
        || (log != LogCondition.INTACT && getFollowerMask() != 0)
        || (followers.silence() != Silence.BRIEF && retainsLeavingFollower);
  }

  /** Proposes {@code targetMask}, unless it only adds members for which no write waits. */
  private Decision decideProposal(int targetMask) {
    boolean removesMember = (state.isrMask() & ~targetMask) != 0;
    boolean addsMember = (targetMask & ~state.isrMask()) != 0;
    if (removesMember
        || needsConfirmation(state, isBelowMinimum)
        || (addsMember && (isBelowMinimum || expansion == Expansion.ALLOWED))) {
      return new Decision(Action.PROPOSE, targetMask, false);
    }
    boolean startsBarrier = addsMember && expansion == Expansion.NEEDS_BARRIER;
    return release == Release.ALLOWED
        ? new Decision(Action.PROPOSE, state.isrMask(), startsBarrier)
        : new Decision(Action.POSTPONE, 0, startsBarrier);
  }

  private boolean needsElection() {
    return log == LogCondition.INCOMPLETE
        || (log == LogCondition.DAMAGED_WITH_SUCCESSOR && followers.joiningMask() == 0);
  }

  private boolean mayHandOver() {
    return getFollowerMask() != 0 && gate != Gate.NO_HANDOVER;
  }

  /** Returns whether commits would depend on the leader's log alone, which they do not yet. */
  private boolean makesSoleCopy(int memberMask) {
    return (minIsr == 1 || state.isMovingToSoleIsrMember())
        && memberMask == leaderBit
        && (state.isrMask() | state.elrMask()) != leaderBit;
  }

  private int getFollowerMask() {
    return state.isrMask() & ~leaderBit;
  }

  /** Returns the bit of the only replica that a reassignment in progress keeps, or 0. */
  private int findSoleTargetBit() {
    return state.reassignment() != null && state.getTargetReplicas().length == 1
        ? state.computeMask(state.getTargetReplicas())
        : 0;
  }
}
