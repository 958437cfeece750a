package io.quorumlog.controller;

import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.PartitionState;
import java.util.List;

/** The effect of a batch on partitions, for the operator's log. */
record BatchSummary(int changedCount, int newLeaderCount, int leaderlessCount) {
  static BatchSummary summarizeRecords(List<MetadataRecord> records) {
    int changedCount = 0;
    int newLeaderCount = 0;
    int leaderlessCount = 0;
    for (MetadataRecord metadataRecord : records) {
      if (metadataRecord instanceof MetadataRecord.ChangePartitions changePartitions) {
        for (MetadataRecord.PartitionChange change : changePartitions.changes()) {
          changedCount++;
          if (change.leaderId() == PartitionState.NO_LEADER) {
            leaderlessCount++;
          } else if (change.startsLeaderEpoch()) {
            newLeaderCount++;
          }
        }
      }
    }
    return new BatchSummary(changedCount, newLeaderCount, leaderlessCount);
  }

  @Override
  public String toString() {
    return "%d partitions changed, %d have a new leader, %d have none"
        .formatted(changedCount, newLeaderCount, leaderlessCount);
  }
}
