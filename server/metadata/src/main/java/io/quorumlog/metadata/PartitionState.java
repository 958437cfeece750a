package io.quorumlog.metadata;

import io.quorumlog.common.BrokerIds;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The replicas and leadership of one partition. Bit i of each mask stands for {@code replicas[i]},
 * and an ISR member is in no other mask.
 *
 * @param replicas broker ids, with the preferred leader first; must not be modified
 * @param leaderEpoch grows whenever the leader changes, including to none and to a new incarnation
 *     of the same broker
 * @param partitionEpoch grows with every change
 * @param isrMask the in-sync replicas, all of which sync a write before it is acknowledged
 * @param elrMask the eligible leader replicas (KIP-966), which hold every committed record: the
 *     leader commits nothing while there are any. Its proposal of an ISR of at least the minimum
 *     size removes them.
 * @param unverifiedMask candidates that may lead only after their logs have been compared. One that
 *     is also in the ELR has restarted, so its disk may have been rolled back. Any other has
 *     recently left the ISR, so it is complete only if the leader has committed nothing since.
 * @param reassignment null unless the replicas are being changed
 */
public record PartitionState(
    int[] replicas,
    int leaderId,
    int leaderEpoch,
    int partitionEpoch,
    int isrMask,
    int elrMask,
    int unverifiedMask,
    @Nullable Reassignment reassignment) {
  public static final int NO_LEADER = -1;

  /** The most replicas that a partition can have, counting both sides of a reassignment. */
  public static final int MAX_REPLICA_COUNT = 16;

  /** Creates the state of a partition that is not being reassigned. */
  public PartitionState(
      int[] replicas,
      int leaderId,
      int leaderEpoch,
      int partitionEpoch,
      int isrMask,
      int elrMask,
      int unverifiedMask) {
    this(replicas, leaderId, leaderEpoch, partitionEpoch, isrMask, elrMask, unverifiedMask, null);
  }

  /** Returns the number of replicas, without those that a reassignment in progress has added. */
  public int getOriginalReplicaCount() {
    return reassignment == null ? replicas.length : reassignment.originalCount();
  }

  /** Returns the mask of the replicas that a reassignment in progress has added. */
  public int getAddedMask() {
    return (1 << replicas.length) - (1 << getOriginalReplicaCount());
  }

  /** Returns the replicas for which an election without a proof waits. */
  public int getCandidateMask() {
    return elrMask | unverifiedMask;
  }

  /** Returns the candidates that left an ISR which stayed large enough to commit without them. */
  public int getFormerMemberMask() {
    return unverifiedMask & ~elrMask;
  }

  /** Returns the replicas that remain if any reassignment in progress is cancelled. */
  public int[] getOriginalReplicas() {
    return Arrays.copyOf(replicas, getOriginalReplicaCount());
  }

  /** Returns the replicas that remain once any reassignment in progress completes. */
  public int[] getTargetReplicas() {
    return reassignment == null ? replicas : reassignment.targetReplicas();
  }

  /** Returns whether the leader is the only ISR member, and the only target of a reassignment. */
  public boolean isMovingToSoleIsrMember() {
    return reassignment != null
        && Integer.bitCount(isrMask) == 1
        && isrMask == computeMask(reassignment.targetReplicas());
  }

  /** Returns the mask of those of {@code brokerIds} that are replicas. */
  public int computeMask(int[] brokerIds) {
    int mask = 0;
    for (int brokerId : brokerIds) {
      mask |= getReplicaBit(brokerId);
    }
    return mask;
  }

  /** Returns the mask bit of {@code brokerId}, or 0 if it is not a replica. */
  public int getReplicaBit(int brokerId) {
    for (int index = 0; index < replicas.length; index++) {
      if (replicas[index] == brokerId) {
        return 1 << index;
      }
    }
    return 0;
  }

  public boolean isInSync(int brokerId) {
    return (isrMask & getReplicaBit(brokerId)) != 0;
  }

  /**
   * Returns on how many nodes the replicas of {@code mask} are, which is what the min ISR counts.
   * Two replicas share a node only while a reassignment moves one between its directories.
   */
  public int countNodes(int mask) {
    int distinctMask = mask;
    for (int index = 1; reassignment != null && index < replicas.length; index++) {
      for (int earlierIndex = 0; earlierIndex < index; earlierIndex++) {
        if ((mask & (1 << earlierIndex)) != 0
            && BrokerIds.haveSameNode(replicas[index], replicas[earlierIndex])) {
          distinctMask &= ~(1 << index);
        }
      }
    }
    return Integer.bitCount(distinctMask);
  }

  /** Returns the broker ids that {@code mask} selects, in replica order. */
  public int[] selectReplicas(int mask) {
    int[] brokerIds = new int[Integer.bitCount(mask)];
    int remainingMask = mask;
    for (int index = 0; index < brokerIds.length; index++) {
      brokerIds[index] = replicas[Integer.numberOfTrailingZeros(remainingMask)];
      remainingMask &= remainingMask - 1;
    }
    return brokerIds;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof PartitionState state
        && Arrays.equals(replicas, state.replicas)
        && leaderId == state.leaderId
        && leaderEpoch == state.leaderEpoch
        && partitionEpoch == state.partitionEpoch
        && isrMask == state.isrMask
        && elrMask == state.elrMask
        && unverifiedMask == state.unverifiedMask
        && Objects.equals(reassignment, state.reassignment);
  }

  @Override
  public int hashCode() {
    return Objects.hash(Arrays.hashCode(replicas), leaderEpoch, partitionEpoch);
  }

  @Override
  public String toString() {
    return "replicas=%s leaderId=%d leaderEpoch=%d partitionEpoch=%d isrMask=%#x elrMask=%#x unverifiedMask=%#x%s"
        .formatted(
            Arrays.toString(replicas),
            leaderId,
            leaderEpoch,
            partitionEpoch,
            isrMask,
            elrMask,
            unverifiedMask,
            reassignment == null ? "" : " " + reassignment);
  }
}
