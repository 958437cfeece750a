package io.quorumlog.controller.leadership;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.MetadataRecord.PartitionChange;
import io.quorumlog.metadata.PartitionGroup;
import io.quorumlog.metadata.PartitionState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;

/** Collects the records of one atomic batch, with the partition changes grouped by topic. */
final class ChangeBatch {
  private static final Comparator<PartitionChange> INDEX_ORDER =
      Comparator.comparingInt(PartitionChange::partitionIndex);

  private final ClusterImage image;
  private final List<MetadataRecord> brokerRecords = new ArrayList<>();
  private final Map<UUID, List<PartitionChange>> changesByTopicId = new LinkedHashMap<>();
  private final Map<Integer, Long> walPositionsByBrokerId = new TreeMap<>();

  ChangeBatch(ClusterImage image) {
    this.image = image;
  }

  /** Returns the effective min ISR of an existing partition. */
  int getMinIsr(PartitionId partitionId, PartitionState state) {
    return Objects.requireNonNull(image.getTopic(partitionId.topicId()))
        .getConfig()
        .getEffectiveMinIsr(state);
  }

  void addBrokerRecord(MetadataRecord brokerRecord) {
    brokerRecords.add(brokerRecord);
  }

  /** Makes a rollback of a registered broker to before {@code walPosition} detectable. */
  void raiseWalPosition(int brokerId, long walPosition) {
    if (walPosition > Objects.requireNonNull(image.getBroker(brokerId)).walPosition()) {
      walPositionsByBrokerId.merge(brokerId, walPosition, Math::max);
    }
  }

  void addChange(PartitionId partitionId, PartitionChange change) {
    changesByTopicId.computeIfAbsent(partitionId.topicId(), _ -> new ArrayList<>()).add(change);
  }

  /** Adds {@code change} for all partitions of {@code group}. */
  void addChange(PartitionGroup group, PartitionChange change) {
    addChange(group.getFirstId(), change.withPartitions(group.firstIndex(), group.indexMask()));
  }

  /** Adds the change to {@code leaderId} and {@code isrMask}. */
  void addIsrChange(PartitionId partitionId, PartitionState state, int leaderId, int isrMask) {
    addChange(
        partitionId,
        PartitionTransitions.changeIsr(partitionId.partitionIndex(), state, leaderId, isrMask));
  }

  List<MetadataRecord> buildRecords() {
    List<MetadataRecord> records = new ArrayList<>(brokerRecords);
    boolean canMerge = image.getFeatures().level() >= FeatureLevels.GROUPS_PARTITIONS;
    changesByTopicId.forEach(
        (topicId, changes) ->
            records.add(
                new MetadataRecord.ChangePartitions(
                    topicId, canMerge ? mergeChanges(changes) : splitChanges(changes))));
    if (!walPositionsByBrokerId.isEmpty()) {
      records.add(new MetadataRecord.SetWalPositions(walPositionsByBrokerId));
    }
    return records;
  }

  /** Combines equal changes of nearby partitions, because every broker receives every entry. */
  private static List<PartitionChange> mergeChanges(List<PartitionChange> changes) {
    changes.sort(INDEX_ORDER);
    List<PartitionChange> merged = new ArrayList<>();
    for (PartitionChange change : changes) {
      if (!tryMergeChange(change, merged)) {
        merged.add(change);
      }
    }
    return merged;
  }

  private static boolean tryMergeChange(PartitionChange change, List<PartitionChange> merged) {
    for (int index = merged.size() - 1; index >= 0; index--) {
      PartitionChange other = merged.get(index);
      int distance = change.partitionIndex() - other.partitionIndex();
      if (distance > Long.numberOfLeadingZeros(change.getIndexMask())) {
        return false;
      }
      if (other.leaderId() == change.leaderId()
          && other.startsLeaderEpoch() == change.startsLeaderEpoch()
          && other.isrMask() == change.isrMask()
          && other.elrMask() == change.elrMask()
          && other.unverifiedMask() == change.unverifiedMask()) {
        long indexMask = other.getIndexMask() | (change.getIndexMask() << distance);
        merged.set(index, other.withPartitions(other.partitionIndex(), indexMask));
        return true;
      }
    }
    return false;
  }

  private static List<PartitionChange> splitChanges(List<PartitionChange> changes) {
    List<PartitionChange> parts = new ArrayList<>();
    for (PartitionChange change : changes) {
      parts.addAll(change.splitByPartition());
    }
    return parts;
  }
}
