package io.quorumlog.simulation.check;

import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/**
 * A partition starts at or after every acknowledged deletion, and not after the highest requested
 * one.
 */
final class StartOffsetChecker implements Checker {
  private final Map<TopicPartition, Long> requestedOffsets = new HashMap<>();
  private final Map<TopicPartition, Long> acknowledgedOffsets = new HashMap<>();

  @Override
  public void checkObservation(Observation observation) {
    if (observation instanceof Observation.RecordsDeleted deletion) {
      requestedOffsets.merge(deletion.partition(), deletion.offset(), Math::max);
      if (deletion.acknowledged()) {
        acknowledgedOffsets.merge(deletion.partition(), deletion.offset(), Math::max);
      }
    } else if (observation instanceof Observation.ReplicaRead log) {
      // CleanupChecker bounds it from above.
      long minOffset = acknowledgedOffsets.getOrDefault(log.partition(), 0L);
      require(
          minOffset <= log.startOffset(),
          () ->
              "broker %d has startOffset=%d for %s, expected at least %d"
                  .formatted(log.brokerId(), log.startOffset(), log.partition(), minOffset));
    } else if (observation instanceof Observation.LogRead log) {
      long minOffset = acknowledgedOffsets.getOrDefault(log.partition(), 0L);
      long maxOffset = requestedOffsets.getOrDefault(log.partition(), 0L);
      require(
          minOffset <= log.startOffset() && log.startOffset() <= maxOffset,
          () ->
              "%s has startOffset=%d, expected %d to %d"
                  .formatted(log.partition(), log.startOffset(), minOffset, maxOffset));
    }
  }
}
