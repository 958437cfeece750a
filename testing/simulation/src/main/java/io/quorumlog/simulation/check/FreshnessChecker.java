package io.quorumlog.simulation.check;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;

/**
 * A new write and a read of the end offset both come after every record that any client had seen
 * before the request was sent. A deposed leader that still answers violates this.
 */
final class FreshnessChecker implements Checker {
  /** For each partition, the end offset that clients have known since each time. */
  private final Map<TopicPartition, NavigableMap<Long, Long>> knownEndOffsets = new HashMap<>();

  @Override
  public void checkObservation(Observation observation) {
    switch (observation) {
      case Observation.Acknowledged write -> {
        if (!write.retried()) {
          checkFresh(write.partition(), write.sendNanos(), write.offset(), write);
        }
        raiseEndOffset(write.partition(), write.receiveNanos(), write.offset() + 1);
      }
      case Observation.Fetched fetch when !fetch.records().isEmpty() ->
          raiseEndOffset(
              fetch.partition(), fetch.receiveNanos(), fetch.records().getLast().offset() + 1);
      case Observation.EndOffsetRead read ->
          checkFresh(read.partition(), read.sendNanos(), read.endOffset(), read);
      default -> {}
    }
  }

  private void checkFresh(
      TopicPartition partition, long sendNanos, long offset, Observation observation) {
    long knownEndOffset = getEndOffsetKnownAt(partition, sendNanos);
    require(
        offset >= knownEndOffset,
        () ->
            "%s is stale: clients already knew endOffset=%d"
                .formatted(observation, knownEndOffset));
  }

  private void raiseEndOffset(TopicPartition partition, long timeNanos, long endOffset) {
    if (endOffset > getEndOffsetKnownAt(partition, timeNanos)) {
      knownEndOffsets.computeIfAbsent(partition, _ -> new TreeMap<>()).put(timeNanos, endOffset);
    }
  }

  private long getEndOffsetKnownAt(TopicPartition partition, long timeNanos) {
    var entry =
        knownEndOffsets
            .getOrDefault(partition, Collections.emptyNavigableMap())
            .floorEntry(timeNanos);
    return entry == null ? 0 : entry.getValue();
  }
}
