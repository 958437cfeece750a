package io.quorumlog.simulation.check;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;

/** An idempotent producer's records are stored in the order of their sequence numbers. */
final class ProducerOrderChecker implements Checker {
  private record Writer(TopicPartition partition, long producerId) {}

  private final Map<Writer, NavigableMap<Integer, Long>> offsetsBySequence = new HashMap<>();

  @Override
  public void checkObservation(Observation observation) {
    if (observation instanceof Observation.Acknowledged write
        && write.sequence()
            instanceof Observation.ProducerSequence(long producerId, int sequence)) {
      var offsets =
          offsetsBySequence.computeIfAbsent(
              new Writer(write.partition(), producerId), _ -> new TreeMap<>());
      var previous = offsets.lowerEntry(sequence);
      var next = offsets.higherEntry(sequence);
      require(
          (previous == null || previous.getValue() < write.offset())
              && (next == null || next.getValue() > write.offset()),
          () ->
              "%s is out of order with its neighbors (sequence=offset) %s and %s"
                  .formatted(write, previous, next));
      offsets.put(sequence, write.offset());
    }
  }
}
