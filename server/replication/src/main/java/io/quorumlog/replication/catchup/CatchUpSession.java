package io.quorumlog.replication.catchup;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.ReadableLog;

/** One partition's replication to a follower, while it reads a backlog. */
public interface CatchUpSession {
  PartitionId getPartitionId();

  PartitionState getPartitionState();

  ReadableLog getLog();

  /** Returns whether writes wait for the follower, in which case no throttle applies. */
  boolean isInMaximalIsr();

  /** Returns whether the partition may commit nothing until the follower has caught up. */
  boolean isBlockingWrites();

  boolean isCatchingUp();

  long getSentOffset();

  CatchUpRate getCatchUpRate();

  /** Writes {@code slice} as one entry, and advances the sent offset past it. */
  void writeCatchUpEntry(ByteBuf output, LogSlice slice);

  /** Reconciles again if the next batch was deleted, and returns whether it was. */
  boolean reopenIfBehindLogStart();

  /** Continues on the live link, whose next acknowledgement covers what the catch-up sent. */
  void finishCatchUp();

  /** Ends the session because the batch at the sent offset cannot be read. */
  void handleReadFailure();

  /** Ends the session because of a failure on the leader's side. */
  void abort();
}
