package io.quorumlog.replication.retention;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.Timing;
import io.quorumlog.common.config.Settings;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicConfig;
import io.quorumlog.replication.ClockRange;
import io.quorumlog.replication.ReplicationEnvironment;
import io.quorumlog.replication.ReplicationSettings;
import io.quorumlog.replication.link.Peers;
import io.quorumlog.replication.partition.PartitionReplica;
import io.quorumlog.runtime.Timer;
import io.quorumlog.storage.CompactionPolicy;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Gives each replica's log its topic's compaction policy, whenever a compaction may have become
 * due: after a checkpoint or a metadata change, and when the shortest {@code max.compaction.lag.ms}
 * or the retention check interval has passed.
 */
public final class CompactionSweep {

  private final ReplicationEnvironment environment;
  private final Peers peers;
  private final ReplicaTraversal traversal;
  private final RetentionClock retentionClock;
  private final long maxIntervalNanos;
  private long earliestStartNanos;
  private long nextStartNanos = Long.MAX_VALUE;
  private boolean isRunning;
  private @Nullable Timer timer;

  public CompactionSweep(
      ReplicationEnvironment environment,
      Settings settings,
      Peers peers,
      Map<PartitionId, PartitionReplica> replicas,
      RetentionClock retentionClock) {
    this.environment = environment;
    this.peers = peers;
    this.traversal =
        new ReplicaTraversal(environment, replicas, this::createVisitor, this::finishSweep);
    this.retentionClock = retentionClock;
    this.maxIntervalNanos = settings.get(ReplicationSettings.RETENTION_CHECK_INTERVAL).toNanos();
  }

  public void startSweeps() {
    environment.store().addCheckpointListener(() -> requestSweep(0));
    environment
        .metadata()
        .addListener(
            delta -> {
              if (!delta.changedPartitions().isEmpty() || !delta.reconfiguredTopicIds().isEmpty()) {
                requestSweep(Timing.POLL_INTERVAL_NANOS);
              }
            });
    requestSweep(maxIntervalNanos);
  }

  private void requestSweep(long delayNanos) {
    long startNanos = Math.max(earliestStartNanos, environment.loop().getNanos() + delayNanos);
    if (startNanos < nextStartNanos) {
      nextStartNanos = startNanos;
      if (!isRunning) {
        scheduleSweep();
      }
    }
  }

  private void scheduleSweep() {
    if (timer != null) {
      timer.cancel();
    }
    timer =
        environment
            .loop()
            .schedule(
                Math.max(0, nextStartNanos - environment.loop().getNanos()), this::startSweep);
  }

  private void startSweep() {
    timer = null;
    isRunning = true;
    earliestStartNanos =
        environment.loop().getNanos() + Math.min(Timing.POLL_INTERVAL_NANOS, maxIntervalNanos);
    nextStartNanos = environment.loop().getNanos() + maxIntervalNanos;
    traversal.startTraversal();
  }

  private void finishSweep() {
    isRunning = false;
    scheduleSweep();
  }

  private ReplicaTraversal.Visitor createVisitor() {
    ClockRange now = retentionClock.getRange(peers.selectIds(_ -> true));
    return (replica, config) -> {
      replica.getLog().requestCompaction(createPolicy(config, replica.getState(), now));
      if (config.compactionEnabled()) {
        requestSweep(
            Math.min(
                maxIntervalNanos, TimeUnit.MILLISECONDS.toNanos(config.maxCompactionLagMillis())));
      }
      return true;
    };
  }

  /**
   * Tombstones stay while a replica is outside the ISR, which would otherwise have to copy the
   * whole log again.
   */
  private static CompactionPolicy createPolicy(
      TopicConfig config, PartitionState state, ClockRange now) {
    if (!config.compactionEnabled() || now.equals(ClockRange.UNKNOWN)) {
      return CompactionPolicy.DISABLED;
    }
    long nowMillis = now.earliestMillis();
    boolean isIsrComplete = Arrays.stream(state.replicas()).allMatch(state::isInSync);
    return new CompactionPolicy(
        now.latestMillis(),
        config.minCompactionLagMillis() == 0
            ? Long.MAX_VALUE
            : nowMillis - config.minCompactionLagMillis(),
        nowMillis - config.maxCompactionLagMillis(),
        isIsrComplete ? nowMillis - config.tombstoneRetentionMillis() : Long.MIN_VALUE,
        config.minDirtyRatio());
  }
}
