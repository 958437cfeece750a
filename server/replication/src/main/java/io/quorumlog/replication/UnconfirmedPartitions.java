package io.quorumlog.replication;

import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.PartitionState;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The partitions that may have a later leader than the image names, for a broker that reaches no
 * controller quorum. They are computed on demand, at most once per run of the monitor.
 */
final class UnconfirmedPartitions {
  private final ReplicationContext context;
  private @Nullable Map<UUID, IntSet> indexesByTopicId;

  UnconfirmedPartitions(ReplicationContext context) {
    this.context = context;
  }

  void invalidate() {
    indexesByTopicId = null;
  }

  Map<UUID, IntSet> getIndexesByTopicId() {
    if (indexesByTopicId == null) {
      indexesByTopicId = findPartitions();
    }
    return indexesByTopicId;
  }

  private Map<UUID, IntSet> findPartitions() {
    Map<UUID, IntSet> partitions = new HashMap<>();
    for (PartitionReplica replica : context.replicas.values()) {
      if (replica.isUnconfirmedLeader() || replica.getKnownEpoch() > replica.getLeaderEpoch()) {
        addPartition(partitions, replica.getPartitionId());
      }
    }
    ClusterImage image = context.metadata.getImage();
    for (int peerId : context.peers.selectIds(Peer::isSilent)) {
      for (PartitionId partitionId : image.listPartitionsOfBroker(peerId)) {
        PartitionState state = Objects.requireNonNull(image.getPartition(partitionId));
        if (((state.isrMask() | state.elrMask()) & state.getReplicaBit(peerId)) != 0) {
          addPartition(partitions, partitionId);
        }
      }
    }
    return partitions;
  }

  private static void addPartition(Map<UUID, IntSet> partitions, PartitionId partitionId) {
    partitions
        .computeIfAbsent(partitionId.topicId(), _ -> new IntOpenHashSet())
        .add(partitionId.partitionIndex());
  }
}
