package io.quorumlog.harness.check;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Agreement: each offset holds one value, and each value is at one offset.
 *
 * @param <P> identifies a partition
 * @param <V> a record's unique value
 */
public final class RecordPositions<P, V> {
  private record Position<T>(T partition, long offset) {}

  private final Map<Position<P>, V> valuesByPosition = new HashMap<>();
  private final Map<V, Position<P>> positionsByValue = new HashMap<>();

  /** Adds an observed record, and describes its conflict with an earlier one, if any. */
  public Optional<String> checkRecord(P partition, long offset, V value) {
    Position<P> position = new Position<>(partition, offset);
    V knownValue = valuesByPosition.computeIfAbsent(position, _ -> value);
    if (!knownValue.equals(value)) {
      return Optional.of("%s held %s and now holds %s".formatted(position, knownValue, value));
    }
    Position<P> knownPosition = positionsByValue.computeIfAbsent(value, _ -> position);
    return knownPosition.equals(position)
        ? Optional.empty()
        : Optional.of("%s is stored twice, at %s and %s".formatted(value, knownPosition, position));
  }
}
