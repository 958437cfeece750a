package io.quorumlog.controller.leadership;

import io.quorumlog.common.PartitionId;
import io.quorumlog.controllerclient.LocalReplicas.ReplicaPosition;
import io.quorumlog.controllerclient.message.LivenessMessage.Heartbeat;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.PartitionGroup;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.RecoveryState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * Replaces a leader that is below the min ISR and reaches too few replicas to restore it, if a
 * replica with every committed record reaches enough. Only the controller can decide that, because
 * a leader does not know the links between its followers. The successor does not meet the condition
 * for a move, so the leadership moves again only if a link changes.
 *
 * <p>It also replaces an unfenced leader that reaches no controller, if the partition has an ELR or
 * the successor has not followed it in this leader epoch. That leader can neither release the ELR
 * nor learn of the epoch, so writes wait.
 */
public final class DisconnectedLeaderMoves {
  private final Map<Integer, Heartbeat> activeHeartbeats = new TreeMap<>();
  private final PeerLinks links = PeerLinks.fromHeartbeats(activeHeartbeats);

  private DisconnectedLeaderMoves(ClusterImage image, Map<Integer, Heartbeat> healthyHeartbeats) {
    for (Heartbeat heartbeat : healthyHeartbeats.values()) {
      BrokerRegistration broker = image.getBroker(heartbeat.brokerId());
      if (broker != null && broker.state() == BrokerRegistration.State.ACTIVE) {
        activeHeartbeats.put(broker.brokerId(), heartbeat);
      }
    }
  }

  /**
   * Returns, by broker id, the partitions that a broker may take over if its log is complete. A
   * leader without an entry in {@code healthyHeartbeats} is left to the failure detector, unless it
   * is in {@code silentBrokerIds}.
   */
  public static Map<Integer, List<PartitionId>> findMoves(
      ClusterImage image,
      PartitionTracker tracker,
      Map<Integer, Heartbeat> healthyHeartbeats,
      Set<Integer> silentBrokerIds) {
    Set<PartitionId> partitionIds = new PartitionSet(tracker.getSuspendedPartitions());
    for (int brokerId : silentBrokerIds) {
      for (PartitionGroup group : image.listPartitionsOfBroker(brokerId).listGroups(image)) {
        if (group.state().leaderId() == brokerId) {
          partitionIds.addAll(group.listPartitionIds());
        }
      }
    }
    if (partitionIds.isEmpty()) {
      return Map.of();
    }
    var moves = new DisconnectedLeaderMoves(image, healthyHeartbeats);
    var batch = new ChangeBatch(image);
    Map<Integer, List<PartitionId>> partitionsBySuccessorId = new TreeMap<>();
    for (PartitionId partitionId : partitionIds) {
      PartitionState state = image.getPartition(partitionId);
      if (state != null
          && (silentBrokerIds.contains(state.leaderId())
              || moves.isLeaderDisconnected(state, batch.getMinIsr(partitionId, state)))) {
        boolean hasBound = image.getRecoveryStates().getState(partitionId).commitBound() != null;
        int successorMask =
            moves.findSuccessors(state, batch.getMinIsr(partitionId, state), hasBound);
        for (int brokerId : state.selectReplicas(successorMask)) {
          partitionsBySuccessorId
              .computeIfAbsent(brokerId, _ -> new ArrayList<>())
              .add(partitionId);
        }
      }
    }
    return partitionsBySuccessorId;
  }

  /**
   * Plans the moves that were found in {@code earlierImage}, that no change has overtaken, and
   * whose entry in {@code positions} shows the successor's log to be complete.
   */
  public static List<MetadataRecord> planBatch(
      ClusterImage earlierImage,
      ClusterImage image,
      int successorId,
      List<PartitionId> partitionIds,
      List<ReplicaPosition> positions) {
    BrokerRegistration earlierSuccessor =
        Objects.requireNonNull(earlierImage.getBroker(successorId));
    BrokerRegistration successor = image.getBroker(successorId);
    if (successor == null
        || successor.state() != BrokerRegistration.State.ACTIVE
        || successor.brokerEpoch() != earlierSuccessor.brokerEpoch()) {
      return List.of();
    }
    var batch = new ChangeBatch(image);
    for (int index = 0; index < partitionIds.size(); index++) {
      PartitionId partitionId = partitionIds.get(index);
      ReplicaPosition position = positions.get(index);
      RecoveryState recovery = image.getRecoveryStates().getState(partitionId);
      PartitionState earlierState = Objects.requireNonNull(earlierImage.getPartition(partitionId));
      PartitionState state = image.getPartition(partitionId);
      if (state != null
          && state.partitionEpoch() == earlierState.partitionEpoch()
          && (state.elrMask() != 0
              || position.caughtUpEpoch() < state.leaderEpoch()
              || hasOtherFullIsrMember(image, state, successorId))
          && !position.damaged()
          && RecoveryRule.hasProof(state, recovery, successorId, position)) {
        int isrMask =
            isBelowMinIsr(state, batch.getMinIsr(partitionId, state))
                    || (state.isrMask() & state.getReplicaBit(successorId)) == 0
                ? state.getReplicaBit(successorId)
                : state.isrMask();
        batch.addIsrChange(partitionId, state, successorId, isrMask);
      }
    }
    return batch.buildRecords();
  }

  /** A leader that reaches no controller cannot remove that member from the ISR. */
  private static boolean hasOtherFullIsrMember(
      ClusterImage image, PartitionState state, int successorId) {
    return !image.getFullBrokerIds().contains(successorId)
        && image.getFullBrokerIds().stream().anyMatch(state::isInSync);
  }

  private static boolean isBelowMinIsr(PartitionState state, int minIsr) {
    return state.countNodes(state.isrMask()) < minIsr;
  }

  private boolean isLeaderDisconnected(PartitionState state, int minIsr) {
    return isBelowMinIsr(state, minIsr)
        && activeHeartbeats.containsKey(state.leaderId())
        && links.countConnectedNodes(state, state.leaderId()) < minIsr;
  }

  /** Returns the mask of the replicas that may replace the leader. */
  private int findSuccessors(PartitionState state, int minIsr, boolean hasCommitBound) {
    int successorMask = 0;
    int unprovableMask = hasCommitBound ? 0 : state.unverifiedMask();
    int elrMask = isBelowMinIsr(state, minIsr) ? state.elrMask() : 0;
    int completeMask = (state.isrMask() | elrMask) & ~unprovableMask;
    for (int brokerId : state.selectReplicas(completeMask)) {
      if (activeHeartbeats.containsKey(brokerId)
          && links.countConnectedNodes(state, brokerId) >= minIsr) {
        successorMask |= state.getReplicaBit(brokerId);
      }
    }
    return successorMask;
  }
}
