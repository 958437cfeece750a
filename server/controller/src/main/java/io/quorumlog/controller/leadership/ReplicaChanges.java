package io.quorumlog.controller.leadership;

import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.MetadataRecord.ChangeReplicas;
import io.quorumlog.metadata.MetadataRecord.PartitionChange;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.Reassignment;
import io.quorumlog.metadata.TopicConfig;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the records that start, redirect and complete the reassignment of one partition. A
 * cancellation redirects it to the original replicas. An added replica starts outside all masks. A
 * replica that holds, or may hold, the committed records is removed only while enough of the
 * remaining ones are in sync.
 */
public final class ReplicaChanges {
  private ReplicaChanges() {}

  /**
   * Returns the change that moves toward {@code target}, which replaces any earlier target, or null
   * if nothing changes. The result may exceed {@link PartitionState#MAX_REPLICA_COUNT}.
   */
  public static @Nullable ChangeReplicas planStart(
      PartitionId partitionId, PartitionState state, int[] target) {
    if (Arrays.equals(target, state.getTargetReplicas())) {
      return null;
    }
    int originalCount = state.getOriginalReplicaCount();
    // What an earlier target added is dropped at once, unless the partition relies on it.
    int keptMask = ~state.getAddedMask() | getRequiredMask(state) | state.computeMask(target);
    int[] replicas =
        IntStream.concat(
                Arrays.stream(state.selectReplicas(keptMask & state.computeMask(state.replicas()))),
                Arrays.stream(target))
            .distinct()
            .toArray();
    boolean isReordering = replicas.length == originalCount && replicas.length == target.length;
    return isReordering
        ? replaceReplicas(partitionId, state, target, null)
        : replaceReplicas(partitionId, state, replicas, new Reassignment(originalCount, target));
  }

  /**
   * Returns whether the partition keeps its min ISR, or its candidates, without the added replicas.
   */
  public static boolean canCancel(PartitionState state, int minIsr) {
    return (getRequiredMask(state) & state.getAddedMask()) == 0
        || Integer.bitCount(state.isrMask() & ~state.getAddedMask()) >= minIsr;
  }

  /**
   * Returns whether all added replicas are in sync, and the target has the min ISR and as many
   * in-sync replicas as the original has, as far as its size allows.
   */
  static boolean canComplete(PartitionState state, TopicConfig config) {
    Reassignment reassignment = state.reassignment();
    if (reassignment == null) {
      return false;
    }
    int targetMask = state.computeMask(reassignment.targetReplicas());
    if (Integer.bitCount(targetMask) == 1) {
      // Only the target, as the leader, releases the other replicas, after verifying its tail.
      return state.isMovingToSoleIsrMember() && state.elrMask() == 0;
    }
    int cancelledIsrMask = state.isrMask() & state.getAddedMask() & ~targetMask;
    if ((state.elrMask() | cancelledIsrMask) != 0
        && Integer.bitCount((state.isrMask() | state.elrMask()) & targetMask) == 1) {
      // The leader releases those replicas once it has verified that followers can copy its tail.
      return false;
    }
    int requiredCount =
        Math.max(
            config.minInSyncReplicas(), Integer.bitCount(state.isrMask() & ~state.getAddedMask()));
    return (targetMask & state.getAddedMask() & ~state.isrMask()) == 0
        && Integer.bitCount(state.isrMask() & targetMask)
            >= Math.min(requiredCount, Integer.bitCount(targetMask));
  }

  static ChangeReplicas planCompletion(PartitionId partitionId, PartitionState state) {
    return replaceReplicas(partitionId, state, state.getTargetReplicas(), null);
  }

  /** Without a leader, any replica may turn out to hold the last copy of acknowledged records. */
  private static int getRequiredMask(PartitionState state) {
    return state.leaderId() == PartitionState.NO_LEADER
        ? state.computeMask(state.replicas())
        : state.isrMask() | state.elrMask() | state.unverifiedMask();
  }

  /**
   * A removal starts a leader epoch, so that nothing which the removed replica has reported counts
   * if it is added again with an empty log. Clients must find the leader again then, so the first
   * in-sync replica takes over at once if it is the preferred one or the leader is removed.
   */
  private static ChangeReplicas replaceReplicas(
      PartitionId partitionId,
      PartitionState state,
      int[] replicas,
      @Nullable Reassignment reassignment) {
    int keptMask = state.computeMask(replicas);
    boolean removesReplica = Integer.bitCount(keptMask) < state.replicas().length;
    int isrMask = translateMask(state, state.isrMask(), replicas);
    int leaderId = state.leaderId();
    if (removesReplica
        && isrMask != 0
        && ((isrMask & 1) != 0 || (keptMask & state.getReplicaBit(leaderId)) == 0)) {
      leaderId = replicas[Integer.numberOfTrailingZeros(isrMask)];
    }
    return new ChangeReplicas(
        partitionId.topicId(),
        replicas,
        reassignment,
        new PartitionChange(
            partitionId.partitionIndex(),
            leaderId,
            removesReplica,
            isrMask,
            translateMask(state, state.elrMask(), replicas),
            translateMask(state, state.unverifiedMask(), replicas)));
  }

  /** Converts {@code mask} from the replica order of {@code state} to that of {@code replicas}. */
  private static int translateMask(PartitionState state, int mask, int[] replicas) {
    int translatedMask = 0;
    for (int index = 0; index < replicas.length; index++) {
      translatedMask |= (mask & state.getReplicaBit(replicas[index])) != 0 ? 1 << index : 0;
    }
    return translatedMask;
  }
}
