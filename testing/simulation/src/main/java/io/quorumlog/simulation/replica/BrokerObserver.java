package io.quorumlog.simulation.replica;

import io.quorumlog.broker.BrokerNode;
import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.replication.Replica;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Follows the replicas of one broker process during one registration. */
final class BrokerObserver {
  private final int brokerId;
  private final BrokerNode broker;
  private final long brokerEpoch;
  private final Function<PartitionId, CommittedLog> committedLogs;
  private Map<PartitionId, ReplicaObserver> replicas = Map.of();
  private long metadataOffset = -1;
  private long appendedPosition;

  BrokerObserver(
      int brokerId, BrokerNode broker, Function<PartitionId, CommittedLog> committedLogs) {
    this.brokerId = brokerId;
    this.broker = broker;
    this.brokerEpoch = broker.getBrokerEpoch();
    this.committedLogs = committedLogs;
  }

  boolean isObserving(BrokerNode process) {
    return process.equals(broker) && process.getBrokerEpoch() == brokerEpoch;
  }

  @Nullable ReplicaObserver findReplica(PartitionId partitionId) {
    return replicas.get(partitionId);
  }

  /** Records the effects of one event, and adds the partitions to check to {@code changed}. */
  void observeEvent(Set<PartitionId> changed) {
    ClusterImage image = broker.getMetadataView().getImage();
    if (image.getEndOffset() != metadataOffset) {
      metadataOffset = image.getEndOffset();
      updateReplicas(image);
      changed.addAll(replicas.keySet());
    }
    long syncedPosition = broker.getLogStore().getSyncedPosition();
    for (ReplicaObserver replica : replicas.values()) {
      if (replica.observeEvent(brokerId, appendedPosition, syncedPosition)) {
        changed.add(replica.getReplica().getPartitionId());
      }
    }
    appendedPosition = broker.getLogStore().getAppendedPosition();
  }

  private void updateReplicas(ClusterImage image) {
    Map<PartitionId, ReplicaObserver> updated = new LinkedHashMap<>();
    for (PartitionId partitionId : image.listPartitionsOfBroker(brokerId)) {
      Replica replica = broker.getReplicas().getReplica(partitionId);
      ReplicaObserver known = replicas.get(partitionId);
      if (replica != null) {
        updated.put(
            partitionId,
            known != null && known.getReplica().equals(replica)
                ? known
                : new ReplicaObserver(
                    replica,
                    broker.getLogStore().openLog(partitionId),
                    committedLogs.apply(partitionId)));
      }
    }
    replicas = updated;
  }
}
