package io.quorumlog.replication.retention;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.Timing;
import io.quorumlog.common.config.Settings;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicConfig;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.replication.ClockRange;
import io.quorumlog.replication.ReplicationEnvironment;
import io.quorumlog.replication.ReplicationSettings;
import io.quorumlog.replication.link.Peers;
import io.quorumlog.replication.partition.PartitionReplica;
import io.quorumlog.runtime.Timer;
import io.quorumlog.storage.CompactionPolicy;
import io.quorumlog.storage.PartitionLog;
import java.util.Arrays;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gives each replica's log its topic's compaction policy, whenever a compaction may have become
 * due: after a checkpoint or a metadata change, when a record reaches {@code
 * max.compaction.lag.ms}, and when the retention check interval has passed.
 *
 * <p>A compaction is requested through {@link PendingRemovals}. It can run for hours, so it is
 * cancelled when its settings change, and when this broker would no longer learn of a change.
 */
public final class CompactionSweep {
  /** Longer than a controller failover, which must not cancel the compactions of all brokers. */
  private static final long QUORUM_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ReplicationEnvironment environment;
  private final Peers peers;
  private final Map<PartitionId, PartitionReplica> replicas;
  private final ReplicaTraversal traversal;
  private final PendingRemovals removals;
  private final RetentionClock retentionClock;
  private final CompactionAgreement agreement;
  private final long maxIntervalNanos;
  private long earliestStartNanos;
  private long nextStartNanos = Long.MAX_VALUE;
  private long lastQuorumNanos;
  private boolean mayHaveRequests;
  private boolean isRunning;
  private @Nullable Timer timer;

  public CompactionSweep(
      ReplicationEnvironment environment,
      Settings settings,
      Peers peers,
      Map<PartitionId, PartitionReplica> replicas,
      RetentionClock retentionClock,
      CompactionAgreement agreement) {
    this.environment = environment;
    this.peers = peers;
    this.replicas = replicas;
    this.traversal =
        new ReplicaTraversal(environment, replicas, this::createVisitor, this::finishTraversal);
    this.removals = new PendingRemovals(environment, traversal);
    this.retentionClock = retentionClock;
    this.agreement = agreement;
    this.maxIntervalNanos = settings.get(ReplicationSettings.RETENTION_CHECK_INTERVAL).toNanos();
  }

  public void startSweeps() {
    agreement.setSweepListener(() -> requestSweep(0));
    environment.store().addCheckpointListener(() -> requestSweep(0));
    environment
        .metadata()
        .addListener(
            delta -> {
              cancelReconfiguredCompactions(delta);
              if (!delta.changedPartitions().isEmpty() || !delta.reconfiguredTopicIds().isEmpty()) {
                requestSweep(Timing.POLL_INTERVAL_NANOS);
              }
            });
    requestSweep(maxIntervalNanos);
  }

  public void handleMonitorRun() {
    long nowNanos = environment.loop().getNanos();
    if (environment.session().isQuorumReachable()) {
      lastQuorumNanos = nowNanos;
    } else if (mayHaveRequests && nowNanos - lastQuorumNanos > QUORUM_TIMEOUT_NANOS) {
      mayHaveRequests = false;
      replicas.values().forEach(replica -> replica.getLog().cancelCompaction());
    }
  }

  private void cancelReconfiguredCompactions(MetadataDelta delta) {
    for (UUID topicId : delta.reconfiguredTopicIds()) {
      TopicImage previous = delta.previousImage().getTopic(topicId);
      TopicImage topic = delta.image().getTopic(topicId);
      if (previous == null
          || topic == null
          || hasSamePolicy(previous.getConfig(), topic.getConfig())) {
        continue;
      }
      for (int index = 0; index < topic.getPartitionCount(); index++) {
        PartitionReplica replica = replicas.get(new PartitionId(topicId, index));
        if (replica != null) {
          replica.getLog().cancelCompaction();
        }
      }
    }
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

  private void finishTraversal() {
    agreement.removeDeletedReplicas();
    removals.applyRemovals(this::finishSweep);
  }

  private void finishSweep(boolean wasMetadataCurrent) {
    if (!wasMetadataCurrent) {
      requestSweep(Timing.POLL_INTERVAL_NANOS);
    }
    isRunning = false;
    scheduleSweep();
  }

  private ReplicaTraversal.Visitor createVisitor() {
    ClockRange now = retentionClock.getRange(peers);
    return (replica, config) -> {
      // A remote record would outlive its tombstone.
      if (config.compactionEnabled() && replica.getLog().getRemoteOffsetCount() == 0) {
        checkReplica(replica, config, now);
      }
      return true;
    };
  }

  private void checkReplica(PartitionReplica replica, TopicConfig config, ClockRange now) {
    PartitionLog log = replica.getLog();
    long maxOffset = replica.getCompactionLimit();
    long agreedOffset = findAgreedOffset(replica);
    Function<TopicConfig, CompactionPolicy> policyFactory =
        topicConfig ->
            createPolicy(
                topicConfig,
                isIsrComplete(replica),
                replica.getState().replicas().length,
                now,
                maxOffset,
                agreedOffset);
    CompactionPolicy policy = policyFactory.apply(config);
    long requiredOffset = agreement.takeRequiredOffset(replica.getPartitionId());
    if (log.isCompactionDue(policy)) {
      addRequest(replica, policyFactory);
    } else if (requiredOffset > 0
        && log.isCompactionDue(policy.requireCompactionBelow(requiredOffset))) {
      addRequest(
          replica, policyFactory.andThen(base -> base.requireCompactionBelow(requiredOffset)));
    }
    // A record that arrives after this sweep is not overdue before the whole lag has passed.
    long delayMillis = config.maxCompactionLagMillis();
    long oldestMillis = log.findOldestUncompactedTimestamp();
    if (oldestMillis > policy.overdueCutoffMillis() && oldestMillis < now.earliestMillis()) {
      delayMillis -= now.earliestMillis() - oldestMillis;
    }
    delayMillis = Math.min(delayMillis, policy.getCheckpointDelayMillis());
    requestSweep(Math.min(maxIntervalNanos, TimeUnit.MILLISECONDS.toNanos(delayMillis)));
  }

  private void addRequest(
      PartitionReplica replica, Function<TopicConfig, CompactionPolicy> policyFactory) {
    removals.addRemoval(
        replica,
        replica.getLeaderEpoch(),
        currentConfig -> {
          mayHaveRequests = true;
          replica.getLog().requestCompaction(policyFactory.apply(currentConfig));
        });
  }

  /** See {@link CompactionPolicy#agreedOffset}. Returns 0 while no tombstone can start to age. */
  private long findAgreedOffset(PartitionReplica replica) {
    long offset = replica.getLog().getUndatedTombstoneOffset();
    if (offset == 0 || !isIsrComplete(replica)) {
      return 0;
    }
    if (agreement.pollAgreement(replica, offset, peers)) {
      return offset;
    }
    requestSweep(Timing.POLL_INTERVAL_NANOS);
    return 0;
  }

  private static boolean isIsrComplete(PartitionReplica replica) {
    PartitionState state = replica.getState();
    return Arrays.stream(state.replicas()).allMatch(state::isInSync);
  }

  private static boolean hasSamePolicy(TopicConfig first, TopicConfig second) {
    var now = new ClockRange(0, 0);
    return createPolicy(first, true, 1, now, 0, 0).equals(createPolicy(second, true, 1, now, 0, 0));
  }

  /**
   * Tombstones stay while a replica is outside the ISR, which would otherwise have to copy the
   * whole log again.
   */
  private static CompactionPolicy createPolicy(
      TopicConfig config,
      boolean isIsrComplete,
      int replicaCount,
      ClockRange now,
      long maxOffset,
      long agreedOffset) {
    if (!config.compactionEnabled() || now.equals(ClockRange.UNKNOWN)) {
      return CompactionPolicy.DISABLED;
    }
    long nowMillis = now.earliestMillis();
    return new CompactionPolicy(
        now.latestMillis(),
        config.minCompactionLagMillis() == 0
            ? Long.MAX_VALUE
            : nowMillis - config.minCompactionLagMillis(),
        nowMillis - config.maxCompactionLagMillis(),
        isIsrComplete ? nowMillis - config.tombstoneRetentionMillis() : Long.MIN_VALUE,
        config.minDirtyRatio(),
        maxOffset,
        nowMillis - config.segmentMillis(),
        config.segmentBytes(),
        agreedOffset,
        replicaCount == 1);
  }
}
