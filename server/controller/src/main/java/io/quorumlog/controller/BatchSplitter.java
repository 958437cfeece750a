package io.quorumlog.controller;

import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.MetadataRecord.ChangePartitions;
import io.quorumlog.metadata.MetadataRecord.SetRecoveryStates;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Splits a batch that follows from a broker's failure, return or report and exceeds the entry size
 * limit. Each partition's change is valid by itself. The change of the brokers comes last, so a
 * successor that inherits only some of the entries makes the decision again.
 */
final class BatchSplitter {
  /** The record of one partition takes less than 100 bytes. */
  private static final int MAX_PARTITIONS_PER_ENTRY = 100_000;

  private BatchSplitter() {}

  static List<List<MetadataRecord>> splitBatch(List<MetadataRecord> records) {
    List<MetadataRecord> brokerRecords = new ArrayList<>();
    Stream.Builder<MetadataRecord> partitionRecords = Stream.builder();
    for (MetadataRecord record : records) {
      switch (record) {
        case ChangePartitions(var topicId, var changes) ->
            changes.forEach(
                change -> partitionRecords.add(new ChangePartitions(topicId, List.of(change))));
        case SetRecoveryStates(var states) ->
            states.forEach(state -> partitionRecords.add(new SetRecoveryStates(List.of(state))));
        default -> brokerRecords.add(record);
      }
    }
    return Stream.concat(
            partitionRecords.build().gather(Gatherers.windowFixed(MAX_PARTITIONS_PER_ENTRY)),
            Stream.of(brokerRecords))
        .toList();
  }
}
