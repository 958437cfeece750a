package io.quorumlog.tier;

import io.quorumlog.common.PartitionId;
import io.quorumlog.replication.Replica;
import java.util.HashMap;
import java.util.Map;

/** The tier's state of the partitions that this broker leads. It is created on first use. */
final class LedPartitions {
  private final TierEnvironment environment;
  private final StoreClient client;
  private final StoreOwnership ownership;
  private final Map<PartitionId, PartitionTransfers> transfersById = new HashMap<>();

  LedPartitions(TierEnvironment environment, StoreClient client, StoreOwnership ownership) {
    this.environment = environment;
    this.client = client;
    this.ownership = ownership;
  }

  PartitionTransfers getOrCreateTransfers(Replica leader) {
    return transfersById.compute(
        leader.getPartitionId(),
        (_, known) ->
            known != null
                    && known.getPartition().getReplica().equals(leader)
                    && known.getPartition().getLeaderEpoch() == leader.getLeaderEpoch()
                ? known
                : new PartitionTransfers(
                    environment,
                    client,
                    ownership,
                    new TieredPartition(environment, client, leader)));
  }

  TieredPartition getOrCreatePartition(Replica leader) {
    return getOrCreateTransfers(leader).getPartition();
  }

  void removeEndedLeaderships() {
    transfersById.values().removeIf(transfers -> !transfers.getPartition().isReadable());
  }
}
