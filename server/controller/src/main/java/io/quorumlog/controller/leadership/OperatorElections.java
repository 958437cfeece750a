package io.quorumlog.controller.leadership;

import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.PartitionState;
import java.util.List;
import java.util.Objects;

/** Plans the elections and unregistrations that an operator requests. */
public final class OperatorElections {
  private OperatorElections() {}

  /** Removes a fenced broker and its candidacies: its disk is declared lost. */
  public static List<MetadataRecord> planUnregistration(ClusterImage image, int brokerId) {
    ChangeBatch batch = new ChangeBatch(image);
    batch.addBrokerRecord(new MetadataRecord.UnregisterBroker(brokerId));
    for (PartitionId partitionId : image.listPartitionsOfBroker(brokerId)) {
      PartitionState state = Objects.requireNonNull(image.getPartition(partitionId));
      int replicaBit = state.getReplicaBit(brokerId);
      if (((state.elrMask() | state.unverifiedMask()) & replicaBit) != 0) {
        batch.addChange(
            partitionId,
            PartitionTransitions.removeCandidates(
                PartitionTransitions.keepState(partitionId.partitionIndex(), state), replicaBit));
      }
    }
    return batch.buildRecords();
  }

  /** Moves the leadership to the preferred replica, which is in sync. */
  public static List<MetadataRecord> planPreferredElection(
      ClusterImage image, PartitionId partitionId, PartitionState state) {
    ChangeBatch batch = new ChangeBatch(image);
    batch.addIsrChange(partitionId, state, state.replicas()[0], state.isrMask());
    return batch.buildRecords();
  }

  /**
   * Makes {@code leaderId} the leader and only candidate, so that it serves even without its tail.
   */
  public static List<MetadataRecord> planUncleanElection(
      ClusterImage image, PartitionId partitionId, PartitionState state, int leaderId) {
    ChangeBatch batch = new ChangeBatch(image);
    batch.addChange(
        partitionId,
        new MetadataRecord.PartitionChange(
            partitionId.partitionIndex(),
            leaderId,
            /* startsLeaderEpoch= */ true,
            state.getReplicaBit(leaderId),
            0,
            0));
    return batch.buildRecords();
  }
}
