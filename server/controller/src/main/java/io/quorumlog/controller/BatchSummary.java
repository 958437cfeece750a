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
          int partitionCount = Long.bitCount(change.getIndexMask());
          changedCount += partitionCount;
          if (change.leaderId() == PartitionState.NO_LEADER) {
            leaderlessCount += partitionCount;
          } else if (change.startsLeaderEpoch()) {
            newLeaderCount += partitionCount;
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
