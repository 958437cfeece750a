package io.quorumlog.replication.manager;

import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.replication.link.Peers;
import io.quorumlog.replication.partition.PartitionReplica;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Collection;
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
  private final MetadataView metadata;
  private final Peers peers;
  private final Collection<PartitionReplica> replicas;
  private @Nullable Map<UUID, IntSet> indexesByTopicId;

  UnconfirmedPartitions(MetadataView metadata, Peers peers, Collection<PartitionReplica> replicas) {
    this.metadata = metadata;
    this.peers = peers;
    this.replicas = replicas;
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
    for (PartitionReplica replica : replicas) {
      if (replica.isUnconfirmedLeader() || replica.getKnownEpoch() > replica.getLeaderEpoch()) {
        addPartition(partitions, replica.getPartitionId());
      }
    }
    ClusterImage image = metadata.getImage();
    for (int peerId : peers.selectIds(peer -> peer.getHealth().isSilent())) {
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
