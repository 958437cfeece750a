package io.quorumlog.replication;

import io.quorumlog.common.CatchUpProgress;
import io.quorumlog.common.DurationHistogram;
import io.quorumlog.common.PartitionId;
import io.quorumlog.controllerclient.LocalReplicas;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The replicas on this broker. Their roles follow the applied metadata before any other listener
 * sees it.
 */
public interface Replicas extends LocalReplicas {
  /**
   * A batch of this size, half of the Java producer's default {@code batch.size}, waits for no
   * tick. The delay would not make the next one larger, and would limit its producer to five per
   * tick.
   */
  int MIN_FULL_BATCH_BYTES = 8 << 10;

  /**
   * Returns null if this broker holds no replica of {@code partitionId} or is not registered yet.
   * After a change that assigns thousands of partitions, it also does until the replica has been
   * opened.
   */
  @Nullable Replica getReplica(PartitionId partitionId);

  /**
   * Returns whether this broker is cut off: it reaches no controller quorum, and its peers are all
   * silent or one of them does reach a quorum.
   */
  boolean isIsolated();

  /**
   * Returns the indexes, by topic id, of the partitions whose leader in the local image may have
   * been replaced beyond a network cut. It is empty while a controller quorum is reachable. For a
   * minute it omits those whose silent replicas have reported the same outage and are too few to
   * commit. That is no proof of a leadership. The result is immutable.
   */
  default Map<UUID, IntSet> findPartitionsAcrossCut() {
    return Map.of();
  }

  /**
   * Returns those of {@link #findPartitionsAcrossCut} in which a successor may be able to commit.
   * After a minute without a controller quorum that holds for any that is led on this side.
   */
  default Map<UUID, IntSet> findReplaceablePartitions() {
    return Map.of();
  }

  /** Returns those of {@link #findReplaceablePartitions} whose leader is not beyond the cut. */
  default Map<UUID, IntSet> findReplaceablePartitionsOnThisSide() {
    return Map.of();
  }

  /**
   * Asks the leaders to remove this stopping broker from their ISRs, and calls back once they have,
   * or after the stall timeout. Unlike a removal by the controller, that suspends no commits.
   */
  void leaveFollowedIsrs(Runnable onComplete);

  default Map<WriteStage, DurationHistogram> getStageDurations() {
    return Map.of();
  }

  default CatchUpProgress getCatchUpProgress() {
    return CatchUpProgress.NONE;
  }

  /** Sets the source of what this broker reports to its peers. */
  default void setGroupCapacitySource(Supplier<GroupCapacity> source) {}

  /** Returns the time according to this broker and its peers. */
  default ClockRange getClockRange() {
    return ClockRange.UNKNOWN;
  }

  /** Returns {@code wallClockMillis}, raised to the earliest time that a peer's clock shows. */
  default long getAppendTimeMillis(long wallClockMillis) {
    return wallClockMillis;
  }

  /** Returns the interval that paces fetches: a multiple of that of the commits, or 0. */
  default long getTickIntervalNanos() {
    return 0;
  }

  /** Returns until when a request can stay unread without missing a tick, or 0 if it cannot. */
  default long getNextInputNanos() {
    return 0;
  }
}
