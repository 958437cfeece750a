package io.quorumlog.controller;

import io.quorumlog.common.PartitionId;
import io.quorumlog.controllerclient.LocalReplicas.ReplicaPosition;
import org.jspecify.annotations.Nullable;

/** What the replicas of leaderless partitions have reported about their logs. */
@FunctionalInterface
public interface ReplicaAnswers {
  /**
   * Returns the answer that the current incarnation of {@code brokerId} gave in the partition's
   * current leader epoch, or null if there is none or the broker is not active.
   */
  @Nullable ReplicaPosition findPosition(PartitionId partitionId, int brokerId);
}
