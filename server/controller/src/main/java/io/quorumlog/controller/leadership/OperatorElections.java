package io.quorumlog.controller.leadership;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.PartitionId;
import io.quorumlog.controller.leadership.RecoveryRule.Election;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.RecoveryHistory;
import io.quorumlog.metadata.RecoveryState;
import io.quorumlog.metadata.TopicImage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Plans the elections and unregistrations that an operator requests. */
public final class OperatorElections {
  private OperatorElections() {}

  /**
   * Removes a fenced broker, for which neither commits nor elections wait from then on. It stays a
   * former member wherever it was a candidate, so that {@link RecoveryRule} marks an election
   * without it as unclean.
   */
  public static List<MetadataRecord> planUnregistration(ClusterImage image, int brokerId) {
    ChangeBatch batch = new ChangeBatch(image);
    batch.addBrokerRecord(new MetadataRecord.UnregisterBroker(brokerId));
    for (PartitionId partitionId : image.listPartitionsOfBroker(brokerId)) {
      PartitionState state = Objects.requireNonNull(image.getPartition(partitionId));
      int replicaBit = state.getReplicaBit(brokerId);
      if ((state.elrMask() & replicaBit) != 0) {
        batch.addChange(
            partitionId,
            PartitionTransitions.releaseElr(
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
    records.add(
        new MetadataRecord.SetRecoveryStates(
            elections.stream()
                .map(election -> markNextEpoch(image, election.partitionId()))
                .toList()));
    return records;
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

  private static RecoveryState markNextEpoch(ClusterImage image, PartitionId partitionId) {
    int leaderEpoch =
        image.getNextLeaderEpoch(Objects.requireNonNull(image.getPartition(partitionId)));
    var state = new RecoveryState(partitionId, leaderEpoch, /* commitBound= */ null);
    TopicImage topic = Objects.requireNonNull(image.getTopic(partitionId.topicId()));
    return topic.getName().equals(TopicImage.OFFSETS_TOPIC_NAME)
            && image.getFeatures().level() >= FeatureLevels.TRANSACTION_RECOVERY
        ? state.withRestoredLeaderEpoch(leaderEpoch)
        : state;
  }
}
