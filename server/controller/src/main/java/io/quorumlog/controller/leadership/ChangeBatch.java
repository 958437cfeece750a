package io.quorumlog.controller.leadership;

import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.MetadataRecord.PartitionChange;
import io.quorumlog.metadata.PartitionState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;

/** Collects the records of one atomic batch, with the partition changes grouped by topic. */
final class ChangeBatch {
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

  /** Adds the change to {@code leaderId} and {@code isrMask}. */
  void addIsrChange(PartitionId partitionId, PartitionState state, int leaderId, int isrMask) {
    addChange(
        partitionId,
        PartitionTransitions.changeIsr(partitionId.partitionIndex(), state, leaderId, isrMask));
  }

  List<MetadataRecord> buildRecords() {
    List<MetadataRecord> records = new ArrayList<>(brokerRecords);
    changesByTopicId.forEach(
        (topicId, changes) -> records.add(new MetadataRecord.ChangePartitions(topicId, changes)));
    if (!walPositionsByBrokerId.isEmpty()) {
      records.add(new MetadataRecord.SetWalPositions(walPositionsByBrokerId));
    }
    return records;
  }
}
