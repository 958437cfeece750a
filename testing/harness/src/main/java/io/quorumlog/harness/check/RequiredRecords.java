package io.quorumlog.harness.check;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Durability: a record that was acknowledged or consumed is in every later read of its whole
 * partition, unless it lies below the start offset.
 *
 * @param <P> identifies a partition
 * @param <V> a record's unique value
 * @param <E> the event that made the record required, for the report
 */
public final class RequiredRecords<P, V, E> {
  private record OffsetAndValue<T>(long offset, T value) {}

  private final Map<P, Map<OffsetAndValue<V>, E>> eventsByPartition = new HashMap<>();

  public void addRecord(P partition, long offset, V value, E event) {
    eventsByPartition
        .computeIfAbsent(partition, _ -> new LinkedHashMap<>())
        .putIfAbsent(new OffsetAndValue<>(offset, value), event);
  }

  /** Returns the first event of each required record that {@code valuesByOffset} lacks. */
  public List<E> listLostRecords(P partition, long startOffset, Map<Long, V> valuesByOffset) {
    return eventsByPartition.getOrDefault(partition, Map.of()).entrySet().stream()
        .filter(entry -> entry.getKey().offset() >= startOffset)
        .filter(
            entry -> !entry.getKey().value().equals(valuesByOffset.get(entry.getKey().offset())))
        .map(Map.Entry::getValue)
        .toList();
  }

  /** Checks every partition that has a required record against its log from offset 0. */
  public List<E> listLostRecords(Map<P, Map<Long, V>> logs) {
    return eventsByPartition.keySet().stream()
        .flatMap(
            partition ->
                listLostRecords(partition, 0, logs.getOrDefault(partition, Map.of())).stream())
        .toList();
  }
}
