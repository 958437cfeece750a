package io.quorumlog.controller.leadership;

import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.PartitionState;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Returns leadership to preferred replicas.
 *
 * @param delayNanos how long a partition must have been unchanged, with its preferred replica in
 *     sync
 * @param maxChangeCount the most leaderships that one batch moves
 */
public record Failback(long delayNanos, int maxChangeCount) {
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
    int changeCount = 0;
    for (var candidate : tracker.getFailbackCandidates().entrySet()) {
      if (changeCount == maxChangeCount
          || nowNanos - candidate.getValue().appliedNanos() < delayNanos) {
        break;
      }
      PartitionState state = image.getPartition(candidate.getKey());
      if (state != null
          && state.partitionEpoch() == candidate.getValue().partitionEpoch()
          && isHealthy.test(state.replicas()[0])) {
        batch.addIsrChange(candidate.getKey(), state, state.replicas()[0], state.isrMask());
        changeCount++;
      }
    }
    return batch.buildRecords();
  }
}
