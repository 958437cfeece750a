package io.quorumlog.controller.leadership;

import io.quorumlog.common.PartitionId;
import io.quorumlog.controller.leadership.RecoveryRule.Election;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.RecoveryHistory;
import io.quorumlog.metadata.RecoveryState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Plans the elections and unregistrations that an operator requests. */
public final class OperatorElections {
  private OperatorElections() {}

  /**
   * Removes a fenced broker and its candidacies: its disk is declared lost. Should it return with
   * that disk, it keeps the records that the leaders elected without it lack.
   */
  public static List<MetadataRecord> planUnregistration(ClusterImage image, int brokerId) {
    ChangeBatch batch = new ChangeBatch(image);
    batch.addBrokerRecord(new MetadataRecord.UnregisterBroker(brokerId));
    List<PartitionId> leaderlessIds = new ArrayList<>();
    for (PartitionId partitionId : image.listPartitionsOfBroker(brokerId)) {
      PartitionState state = Objects.requireNonNull(image.getPartition(partitionId));
      int replicaBit = state.getReplicaBit(brokerId);
      if (((state.elrMask() | state.unverifiedMask()) & replicaBit) != 0) {
        batch.addChange(
            partitionId,
            PartitionTransitions.removeCandidates(
                PartitionTransitions.keepState(partitionId.partitionIndex(), state), replicaBit));
        if (state.leaderId() == PartitionState.NO_LEADER) {
          leaderlessIds.add(partitionId);
        }
      }
    }
    return addUncleanEpochs(image, batch.buildRecords(), leaderlessIds);
  }

  /** Moves the leadership to the preferred replica, which is in sync. */
  public static List<MetadataRecord> planPreferredElection(
      ClusterImage image, PartitionId partitionId, PartitionState state) {
    ChangeBatch batch = new ChangeBatch(image);
    batch.addIsrChange(partitionId, state, state.replicas()[0], state.isrMask());
    return batch.buildRecords();
  }

  /**
   * Makes each chosen ISR the only candidates, so that a single member serves even without its
   * tail. The other replicas keep any records that the leader lacks.
   */
  public static List<MetadataRecord> planUncleanElections(
      ClusterImage image, List<Election> elections) {
    ChangeBatch batch = new ChangeBatch(image);
    for (Election election : elections) {
      PartitionId partitionId = election.partitionId();
      batch.addChange(
          partitionId,
          new MetadataRecord.PartitionChange(
              partitionId.partitionIndex(),
              election.leaderId(),
              /* startsLeaderEpoch= */ true,
              election.isrMask(),
              0,
              0));
    }
    return addUncleanElections(image, batch.buildRecords(), elections);
  }

  /** Returns {@code changes} and the records that mark {@code elections} as unclean. */
  static List<MetadataRecord> addUncleanElections(
      ClusterImage image, List<MetadataRecord> changes, List<Election> elections) {
    if (elections.isEmpty()) {
      return changes;
    }
    List<MetadataRecord> records = new ArrayList<>(changes);
    records.add(
        new MetadataRecord.SetRecoveryHistories(
            elections.stream().map(election -> describeElection(image, election)).toList()));
    return addUncleanEpochs(image, records, elections.stream().map(Election::partitionId).toList());
  }

  private static RecoveryHistory describeElection(ClusterImage image, Election election) {
    PartitionId partitionId = election.partitionId();
    return new RecoveryHistory(
        partitionId,
        new RecoveryHistory.UncleanElection(
            image.getNextLeaderEpoch(Objects.requireNonNull(image.getPartition(partitionId))),
            image.getRecoveryStates().getState(partitionId).uncleanLeaderEpoch(),
            election.leaderPosition().lastEpoch(),
            election.leaderPosition().endOffset()),
        /* replacedDisks= */ List.of());
  }

  /** Returns {@code records} and one that marks the next leader epochs of {@code partitionIds}. */
  private static List<MetadataRecord> addUncleanEpochs(
      ClusterImage image, List<MetadataRecord> records, List<PartitionId> partitionIds) {
    List<RecoveryState> states = new ArrayList<>();
    for (PartitionId partitionId : partitionIds) {
      int leaderEpoch =
          image.getNextLeaderEpoch(Objects.requireNonNull(image.getPartition(partitionId)));
      states.add(new RecoveryState(partitionId, leaderEpoch, /* commitBound= */ null));
    }
    List<MetadataRecord> allRecords = new ArrayList<>(records);
    if (!states.isEmpty()) {
      allRecords.add(new MetadataRecord.SetRecoveryStates(states));
    }
    return allRecords;
  }
}
