package io.quorumlog.harness.check;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Order: an idempotent producer's records in a partition are stored in the order of their sequence
 * numbers.
 *
 * @param <P> identifies a partition
 */
public final class ProducerOrder<P> {
  private record Writer<T>(T partition, long producerId) {}

  private final Map<Writer<P>, NavigableMap<Long, Long>> offsetsBySequence = new HashMap<>();

  /** Adds a stored record, and describes its conflict with an earlier one, if any. */
  public Optional<String> checkRecord(P partition, long producerId, long sequence, long offset) {
    var offsets =
        offsetsBySequence.computeIfAbsent(
            new Writer<>(partition, producerId), _ -> new TreeMap<>());
    var previous = offsets.lowerEntry(sequence);
    var next = offsets.higherEntry(sequence);
    offsets.put(sequence, offset);
    if (previous != null && previous.getValue() >= offset) {
      return Optional.of(
          "stored before an earlier write of its idempotent producer (sequence=%d, offset=%d)"
              .formatted(previous.getKey(), previous.getValue()));
    }
    if (next != null && next.getValue() <= offset) {
      return Optional.of(
          "stored after a later write of its idempotent producer (sequence=%d, offset=%d)"
              .formatted(next.getKey(), next.getValue()));
    }
    return Optional.empty();
  }
}
