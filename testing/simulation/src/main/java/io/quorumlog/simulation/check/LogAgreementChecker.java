package io.quorumlog.simulation.check;

import io.quorumlog.harness.check.RecordPositions;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;

/**
 * Producers and consumers agree on one value per offset and one offset per value, and a fetch skips
 * no offset, except in a compacted topic.
 */
final class LogAgreementChecker implements Checker {
  private final RecordPositions<TopicPartition, String> positions = new RecordPositions<>();
  private final Set<String> compactedTopics = new HashSet<>();

  @Override
  public void checkObservation(Observation observation) {
    if (observation instanceof Observation.CleanupConfigured config && config.isCompacted()) {
      compactedTopics.add(config.topic());
    } else if (observation instanceof Observation.CleanupChanged change
        && change.setting().isCompacted()) {
      compactedTopics.add(change.setting().topic());
    } else if (observation instanceof Observation.ReplicaRead log) {
      checkRecords(log.partition(), log.startOffset(), log.records());
    } else if (observation instanceof Observation.Acknowledged write) {
      positions.checkRecord(write.partition(), write.offset(), write.value()).ifPresent(this::fail);
    } else if (observation instanceof Observation.Fetched fetch) {
      checkRecords(fetch.partition(), fetch.fetchOffset(), fetch.records());
    }
  }

  private void checkRecords(
      TopicPartition partition, long fromOffset, List<Observation.StoredRecord> records) {
    boolean allowsGaps = compactedTopics.contains(partition.topic());
    long expectedOffset = records.isEmpty() ? 0 : Math.min(fromOffset, records.getFirst().offset());
    for (Observation.StoredRecord stored : records) {
      require(
          stored.offset() == expectedOffset || (allowsGaps && stored.offset() > expectedOffset),
          () ->
              "offsets are not consecutive in %s from offset %d: %s"
                  .formatted(partition, fromOffset, records));
      expectedOffset = stored.offset() + 1;
      positions.checkRecord(partition, stored.offset(), stored.value()).ifPresent(this::fail);
    }
  }
}
