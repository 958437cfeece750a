package io.quorumlog.simulation.check;

import io.quorumlog.harness.check.CompletedMaximum;
import org.apache.kafka.common.TopicPartition;

/**
 * A new write and a read of the end offset both come after every record that any client had seen
 * before the request was sent. A deposed leader that still answers violates this.
 */
final class FreshnessChecker implements Checker {
  /** For each partition, the end offset that clients have known since each time. */
  private final CompletedMaximum<TopicPartition> knownEndOffsets = new CompletedMaximum<>();

  @Override
  public void checkObservation(Observation observation) {
    switch (observation) {
      case Observation.Acknowledged write -> {
        if (!write.retried()) {
          checkFresh(write.partition(), write.sendNanos(), write.offset(), write);
        }
        knownEndOffsets.addValue(write.partition(), write.receiveNanos(), write.offset() + 1);
      }
      case Observation.Fetched fetch when !fetch.records().isEmpty() ->
          knownEndOffsets.addValue(
              fetch.partition(), fetch.receiveNanos(), fetch.records().getLast().offset() + 1);
      case Observation.EndOffsetRead read ->
          checkFresh(read.partition(), read.sendNanos(), read.endOffset(), read);
      default -> {}
    }
  }

  private void checkFresh(
      TopicPartition partition, long sendNanos, long offset, Observation observation) {
    long knownEndOffset = Math.max(0, knownEndOffsets.getMaximumBefore(partition, sendNanos + 1));
    require(
        offset >= knownEndOffset,
        () ->
            "%s is stale: clients already knew endOffset=%d"
                .formatted(observation, knownEndOffset));
  }
}
