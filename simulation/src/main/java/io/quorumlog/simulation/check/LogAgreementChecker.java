package io.quorumlog.simulation.check;

import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/**
 * Producers and consumers agree on one value per offset and one offset per value, and a fetch skips
 * no offset.
 */
final class LogAgreementChecker implements Checker {
  private record Position(TopicPartition partition, long offset) {}

  private final Map<Position, String> valuesByPosition = new HashMap<>();
  private final Map<String, Position> positionsByValue = new HashMap<>();

  @Override
  public void checkObservation(Observation observation) {
    if (observation instanceof Observation.Acknowledged write) {
      checkRecord(new Position(write.partition(), write.offset()), write.value());
    } else if (observation instanceof Observation.Fetched fetch && !fetch.records().isEmpty()) {
      long expectedOffset = Math.min(fetch.fetchOffset(), fetch.records().getFirst().offset());
      for (Observation.StoredRecord stored : fetch.records()) {
        require(
            stored.offset() == expectedOffset++, () -> "offsets are not consecutive in " + fetch);
        checkRecord(new Position(fetch.partition(), stored.offset()), stored.value());
      }
    }
  }

  private void checkRecord(Position position, String value) {
    String knownValue = valuesByPosition.computeIfAbsent(position, _ -> value);
    require(
        knownValue.equals(value),
        () -> "%s held %s and now holds %s".formatted(position, knownValue, value));
    Position knownPosition = positionsByValue.computeIfAbsent(value, _ -> position);
    require(
        knownPosition.equals(position),
        () -> "%s is duplicated at %s and %s".formatted(value, knownPosition, position));
  }
}
