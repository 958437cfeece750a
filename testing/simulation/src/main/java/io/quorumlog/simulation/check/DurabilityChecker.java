package io.quorumlog.simulation.check;

import io.quorumlog.harness.check.RequiredRecords;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/**
 * A record that was acknowledged or consumed is in every later read of the whole partition, unless
 * it lies below the start offset.
 */
final class DurabilityChecker implements Checker {
  private final RequiredRecords<TopicPartition, String, Object> requiredRecords =
      new RequiredRecords<>();

  @Override
  public void checkObservation(Observation observation) {
    switch (observation) {
      case Observation.Acknowledged write ->
          requiredRecords.addRecord(write.partition(), write.offset(), write.value(), write);
      case Observation.Fetched fetch -> {
        for (Observation.StoredRecord stored : fetch.records()) {
          requiredRecords.addRecord(fetch.partition(), stored.offset(), stored.value(), stored);
        }
      }
      case Observation.LogRead log -> {
        Map<Long, String> valuesByOffset = new HashMap<>();
        log.records().forEach(stored -> valuesByOffset.put(stored.offset(), stored.value()));
        var lostRecords =
            requiredRecords.listLostRecords(log.partition(), log.startOffset(), valuesByOffset);
        require(
            lostRecords.isEmpty(),
            () -> "%s lost the records %s".formatted(log.partition(), lostRecords));
      }
      default -> {}
    }
  }
}
