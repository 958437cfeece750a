package io.quorumlog.replication.isr;

import io.quorumlog.common.PartitionId;
import java.util.List;

/** One replica's leadership in one epoch, as the ISR rules and confirmations see it. */
public interface PartitionLeader {
  /** Whether the records above the high watermark are readable. */
  enum TailState {
    VERIFIED,
    UNVERIFIED,
    /** {@link #verifyTail} has found damage, which is not repaired yet. */
    DAMAGED
  }

  PartitionId getPartitionId();

  IsrState getIsr();

  List<? extends Follower> getFollowers();

  boolean isServing();

  /** Returns whether a later leader epoch is known. */
  boolean isDeposed();

  /** Returns whether the log may lack committed records, so that this leader must resign. */
  boolean isIncomplete();

  boolean isDamaged();

  /** Returns whether a follower could not copy the log's records above the high watermark. */
  boolean hasUnreadableTail();

  /** Returns whether the log has an unreadable range that may lie above the high watermark. */
  boolean mayHaveUnreadableTail();

  TailState getTailState();

  /** Starts to read an unverified tail, once, and requests a review afterwards. */
  void verifyTail();

  /** Returns whether it serves, and its high watermark covers all acknowledged records. */
  boolean isHighWatermarkCurrent();

  /** Returns whether the leader has synced the start of this epoch, and every committed record. */
  boolean hasSyncedCommittedRecords();

  /** Stops or resumes serving, by whether a quorum or all electable followers confirm the epoch. */
  void setConfirmed(boolean confirmed);

  /** Commits what the electable replicas have synced, unless the ISR is too small (KIP-966). */
  void advanceHighWatermark();
}
