package io.quorumlog.replication.retention;

import io.quorumlog.common.PartitionId;
import io.quorumlog.replication.link.ControlMessage;
import io.quorumlog.replication.link.PeerLink;
import io.quorumlog.replication.link.Peers;
import io.quorumlog.replication.partition.PartitionReplica;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Finds out when no replica serves the records that this replica's tombstones have deleted. Only
 * then may the tombstones age, because a read can start on one leader and end on another.
 *
 * <p>Each sweep asks all other replicas again, so no state needs to survive a connection or a
 * restart. A replica that is asked compacts up to that offset, whatever its dirty ratio.
 */
public final class CompactionAgreement {
  private record Round(long offset, Set<Integer> acknowledgedIds) {}

  private final int brokerId;
  private final Map<PartitionId, PartitionReplica> replicas;
  private final Map<PartitionId, Round> rounds = new HashMap<>();
  private final Map<PartitionId, Long> requiredOffsets = new HashMap<>();
  private Runnable onSweepNeeded = () -> {};

  public CompactionAgreement(int brokerId, Map<PartitionId, PartitionReplica> replicas) {
    this.brokerId = brokerId;
    this.replicas = replicas;
  }

  public void handleQuery(PeerLink link, ControlMessage.CompactionQuery query) {
    PartitionReplica replica = replicas.get(query.partitionId());
    // A log outside the ISR may yet be replaced by an uncompacted copy.
    if (replica == null || !replica.getState().isInSync(brokerId)) {
      return;
    }
    if (replica.getLog().getCompactedOffset() >= query.offset()) {
      link.sendControl(new ControlMessage.CompactionAck(query.partitionId(), query.offset()));
    } else {
      requiredOffsets.merge(query.partitionId(), query.offset(), Math::max);
      onSweepNeeded.run();
    }
  }

  public void handleAck(int peerId, ControlMessage.CompactionAck ack) {
    Round round = rounds.get(ack.partitionId());
    if (round != null && round.offset() == ack.offset()) {
      round.acknowledgedIds().add(peerId);
    }
  }

  void setSweepListener(Runnable listener) {
    onSweepNeeded = listener;
  }

  /**
   * Returns whether all other replicas have acknowledged {@code offset} since the previous call,
   * and otherwise asks them.
   */
  boolean pollAgreement(PartitionReplica replica, long offset, Peers peers) {
    PartitionId partitionId = replica.getPartitionId();
    Round round = rounds.remove(partitionId);
    Set<Integer> acknowledgedIds =
        round != null && round.offset() == offset ? round.acknowledgedIds() : Set.of();
    int[] replicaIds = replica.getState().replicas();
    if (Arrays.stream(replicaIds).allMatch(id -> id == brokerId || acknowledgedIds.contains(id))) {
      return true;
    }
    rounds.put(partitionId, new Round(offset, new HashSet<>()));
    for (int replicaId : replicaIds) {
      PeerLink link = peers.findLink(replicaId);
      if (link != null) {
        link.sendControl(new ControlMessage.CompactionQuery(partitionId, offset));
      }
    }
    return false;
  }

  /** Returns and forgets the offset below which a peer waits for a compaction, or 0. */
  long takeRequiredOffset(PartitionId partitionId) {
    Long offset = requiredOffsets.remove(partitionId);
    return offset == null ? 0 : offset;
  }

  void removeDeletedReplicas() {
    rounds.keySet().retainAll(replicas.keySet());
    requiredOffsets.keySet().retainAll(replicas.keySet());
  }
}
