package io.quorumlog.controller.leadership;

import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.PartitionState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/**
 * Returns leadership to preferred replicas, with a slow start for each broker. A restarted broker
 * runs interpreted code and has no client connections, so all its leaderships at once would stall
 * its event loop.
 *
 * @param delayNanos how long a partition must have been unchanged, with its preferred replica in
 *     sync
 * @param maxChangeCount the most leaderships that one batch moves
 */
public record Failback(long delayNanos, int maxChangeCount) {
  /**
   * Every batch makes the affected clients refresh their metadata. They need time for that, and
   * then their refresh backoff must pass.
   */
  public static final long BATCH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final int MIN_GAIN_COUNT = 20;

  /** One batch adds at most this multiple of the leaderships that a broker holds. */
  private static final int GROWTH_FACTOR = 4;

  /**
   * A broker that is still copying logs would be a slow leader, so its leaderships wait for this
   * many delays at most.
   */
  private static final int MAX_CATCH_UP_DELAY_COUNT = 300;

  /** Returns whether any partition has been stable for long enough. */
  public boolean isDue(PartitionTracker tracker, long nowNanos) {
    var candidates = tracker.getFailbackCandidates().values();
    return !candidates.isEmpty()
        && nowNanos - candidates.iterator().next().appliedNanos() >= delayNanos;
  }

  /**
   * Plans the next batch. It moves leaderships only to the brokers that {@code isHealthy} accepts.
   */
  public List<MetadataRecord> planBatch(
      ClusterImage image, PartitionTracker tracker, IntPredicate isHealthy, long nowNanos) {
    ChangeBatch batch = new ChangeBatch(image);
    Map<Integer, Integer> gainCounts = new HashMap<>();
    Map<Integer, Boolean> catchUpStates = new HashMap<>();
    int changeCount = 0;
    for (var candidate : tracker.getFailbackCandidates().entrySet()) {
      if (changeCount == maxChangeCount
          || nowNanos - candidate.getValue().appliedNanos() < delayNanos) {
        break;
      }
      PartitionState state = image.getPartition(candidate.getKey());
      if (state != null
          && state.partitionEpoch() == candidate.getValue().partitionEpoch()
          && isHealthy.test(state.replicas()[0])
          && ((nowNanos - candidate.getValue().appliedNanos()) / MAX_CATCH_UP_DELAY_COUNT
                  >= delayNanos
              || !catchUpStates.computeIfAbsent(
                  state.replicas()[0], brokerId -> isCatchingUp(image, brokerId)))
          && gainCounts.merge(state.replicas()[0], 1, Integer::sum)
              <= MIN_GAIN_COUNT + tracker.getLeaderCount(state.replicas()[0]) * GROWTH_FACTOR) {
        batch.addIsrChange(candidate.getKey(), state, state.replicas()[0], state.isrMask());
        changeCount++;
      }
    }
    return batch.buildRecords();
  }

  /** A reassignment's copies do not count, because they are throttled. */
  private static boolean isCatchingUp(ClusterImage image, int brokerId) {
    return image.listPartitionsOfBroker(brokerId).stream()
        .map(image::getPartition)
        .anyMatch(
            state ->
                state != null
                    && state.leaderId() != PartitionState.NO_LEADER
                    && ((state.isrMask() | state.getAddedMask()) & state.getReplicaBit(brokerId))
                        == 0);
  }
}
