package io.quorumlog.coordinator.transaction;

import io.quorumlog.common.PartitionId;
import io.quorumlog.coordinator.partition.CoordinatorShard;
import io.quorumlog.coordinator.partition.GroupRouter;
import io.quorumlog.coordinator.state.Participants;
import io.quorumlog.coordinator.state.StoredGroup;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.replication.Replica;
import io.quorumlog.replication.Replicas;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;

/**
 * Compares a coordinator's open transaction from before an unclean election with the partitions and
 * groups. The elected log may lack some of its participants, its end, and later transactions. It
 * may commit only if each listed participant still has it, and no other one has it or a later one.
 *
 * <p>Each check returns NONE, INVALID_TXN_STATE for a difference, or a retriable error.
 */
public record ParticipantChecks(GroupRouter router, Replicas replicas, MetadataView metadata) {
  /** Returns the calls that must all succeed before the transaction of {@code key} commits. */
  static List<LeaderCall> createCalls(
      TransactionKey key, Participants participants, ClusterImage image) {
    List<LeaderCall> calls = new ArrayList<>();
    participants.partitions().stream()
        .forEach(partitionId -> calls.add(new LeaderCall.CheckPartition(partitionId, key)));
    participants.groupIds().forEach(groupId -> calls.add(new LeaderCall.CheckGroup(groupId, key)));
    for (BrokerRegistration broker : image.getBrokers()) {
      if (broker.state() != BrokerRegistration.State.FENCED) {
        calls.add(new LeaderCall.CheckBroker(broker.brokerId(), key, participants));
      }
    }
    return calls;
  }

  Errors checkPartition(LeaderCall.CheckPartition call) {
    Replica replica = replicas.getReplica(call.partitionId());
    if (replica == null || !replica.isLeader()) {
      return Errors.NOT_LEADER_OR_FOLLOWER;
    }
    return call.key().isCommittableIn(replica.getLog()) ? Errors.NONE : Errors.INVALID_TXN_STATE;
  }

  Errors checkGroup(LeaderCall.CheckGroup call) {
    CoordinatorShard shard = router.findShard(call.groupId());
    if (shard == null) {
      return Errors.NOT_COORDINATOR;
    }
    StoredGroup group = shard.getStore().getGroup(call.groupId());
    return group != null && call.key().isCommittableIn(group)
        ? Errors.NONE
        : Errors.INVALID_TXN_STATE;
  }

  /** Followers count too, so that a change of a partition's leader hides nothing. */
  Errors checkBroker(LeaderCall.CheckBroker call) {
    List<CoordinatorShard> shards = router.listShards();
    if (shards == null) {
      return Errors.COORDINATOR_LOAD_IN_PROGRESS;
    }
    for (CoordinatorShard shard : shards) {
      for (StoredGroup group : shard.getStore().getGroups()) {
        if (call.key().hasReached(group)
            && !call.participants().groupIds().contains(group.getGroupId())) {
          return Errors.INVALID_TXN_STATE;
        }
      }
    }
    for (PartitionId partitionId : metadata.getImage().listPartitionsOfBroker(call.brokerId())) {
      Replica replica = replicas.getReplica(partitionId);
      if (replica != null
          && call.key().hasReached(replica)
          && !call.participants().partitions().contains(partitionId)) {
        return Errors.INVALID_TXN_STATE;
      }
    }
    return Errors.NONE;
  }
}
