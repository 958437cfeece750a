package io.quorumlog.replication.isr;

import io.quorumlog.metadata.RecoveryState.CommitBound;
import io.quorumlog.replication.link.Peer;

/** What a {@link PartitionLeader} knows about one of its followers. */
public interface Follower {
  Peer getPeer();

  /** Returns the follower's bit in the partition's masks. */
  int getReplicaBit();

  /** Brings the answers of the other methods up to date with the ISR. */
  void reviewMembership();

  /** Called when a request starts to wait for this follower. */
  void handleDemand();

  /** Returns whether a controller could make the follower the next leader. */
  boolean isElectable();

  /** Returns whether it accepted this epoch, and will say so first if it learns of a later one. */
  boolean isFollowing();

  /** Returns whether the follower follows this epoch, apart from a brief change of session. */
  boolean confirmsLeader();

  /**
   * Returns whether the follower has synced the start of this epoch, and every committed record.
   */
  boolean hasSyncedCommittedRecords();

  boolean isLagging();

  boolean shouldLeaveIsr();

  /** Returns whether the follower may be merely slow, so that writes may as well wait for it. */
  boolean canStayInIsr();

  boolean canJoinIsr();

  /** Returns whether the follower is expected to answer a controller's election query. */
  boolean canAnswerElection();

  boolean hasReportedIntactLog();

  /**
   * Returns whether the follower's latest session has reported a log that reaches {@code bound}.
   */
  boolean reachesBound(CommitBound bound);
}
