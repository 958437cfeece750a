package io.quorumlog.tier;

import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.TopicConfig;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.replication.Replica;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.storage.ReadableLog;
import io.quorumlog.storage.RemoteSummary;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Visits the tiered partitions that this broker leads, once per interval. It queues their
 * transfers, and raises their offsets. It waits for no request to the store.
 *
 * <p>As for local retention, the offsets are chosen first, and apply only if the topic has the same
 * settings after a barrier at the controller quorum, and as far as their proofs still hold then.
 */
final class TierSweep {
  static final int PARTITIONS_PER_TASK = 32;
  static final long BARRIER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private record Removal(
      PartitionTransfers transfers,
      TopicConfig config,
      RetentionRules rules,
      long earliestOffset,
      long startOffset) {}

  private final TierEnvironment environment;
  private final EventLoop loop;
  private final LedPartitions partitions;
  private final StoreOwnership ownership;
  private final TransferQueue queue;
  private final DeletionReports deletionReports;
  private final Queue<Removal> removals = new ArrayDeque<>();
  private TierStatistics.Usage usage = TierStatistics.Usage.NONE;

  TierSweep(TierEnvironment environment, LedPartitions partitions, StoreOwnership ownership) {
    this.ownership = ownership;
    this.environment = environment;
    this.loop = environment.loop();
    this.partitions = partitions;
    this.deletionReports = new DeletionReports(environment);
    this.queue = new TransferQueue(loop, environment.settings().get(TierSettings.TRANSFER_COUNT));
  }

  /** Returns the sum over the partitions of the last sweep. */
  TierStatistics.Usage getUsage() {
    return usage;
  }

  void scheduleSweep() {
    loop.schedule(
        environment.settings().get(TierSettings.TASK_INTERVAL).toNanos(),
        () -> {
          partitions.removeEndedLeaderships();
          visitPartitions(null, TierStatistics.Usage.NONE);
        });
  }

  private void visitPartitions(@Nullable PartitionId previousId, TierStatistics.Usage previousSum) {
    long nowMillis = environment.replicas().getClockRange().earliestMillis();
    PartitionId partitionId = previousId;
    TierStatistics.Usage sum = previousSum;
    for (int count = 0; count < PARTITIONS_PER_TASK; count++) {
      partitionId = environment.store().findNextPartition(partitionId);
      if (partitionId == null) {
        usage = sum;
        finishSweep();
        return;
      }
      Replica replica = environment.replicas().getReplica(partitionId);
      if (replica != null) {
        sum = sum.addUsage(visitReplica(replica, nowMillis));
      }
    }
    PartitionId lastId = partitionId;
    TierStatistics.Usage lastSum = sum;
    loop.executeAfterFlush(() -> visitPartitions(lastId, lastSum));
  }

  private TierStatistics.Usage visitReplica(Replica replica, long nowMillis) {
    TopicImage topic =
        environment.metadata().getImage().getTopic(replica.getPartitionId().topicId());
    if (topic == null || !mayHaveObjects(topic.getConfig(), replica.getLog())) {
      return TierStatistics.Usage.NONE;
    }
    // A follower needs its DiskToken in the store before it leads.
    var _ = ownership.requestOwnership();
    return replica.isLeader()
        ? visitLeader(replica, topic.getConfig(), nowMillis)
        : TierStatistics.Usage.NONE;
  }

  private TierStatistics.Usage visitLeader(Replica leader, TopicConfig config, long nowMillis) {
    ReadableLog log = leader.getLog();
    PartitionTransfers transfers = partitions.getOrCreateTransfers(leader);
    TieredPartition partition = transfers.getPartition();
    var rules = new RetentionRules(partition, config, nowMillis);
    if (rules.awaitsLocalExpiry()) {
      partition.searchExpiredLocalRecord(rules.getCutoffMillis());
    }
    transfers.handleSweep(rules);
    queue.enqueuePartition(transfers);
    deletionReports.visitLeader(leader, config.remote().pendingDeletion());
    var removal =
        new Removal(
            transfers,
            config,
            rules,
            rules.findEarliestOffset(),
            transfers.findEvictionOffset(rules));
    if (removal.earliestOffset() > log.getEarliestOffset()
        || removal.startOffset() > log.getStartOffset()) {
      removals.add(removal);
    }
    RemoteSummary summary =
        partition
            .getCatalog()
            .summarizeRecordsBefore(Math.max(removal.startOffset(), log.getStartOffset()));
    if (summary != null) {
      leader.setRemoteSummary(summary);
    }
    return transfers.measureUsage(config);
  }

  private static boolean mayHaveObjects(TopicConfig config, ReadableLog log) {
    return config.remote().isEnabled()
        || config.remote().isDeletionOrdered()
        || log.getRemoteOffsetCount() > 0;
  }

  private void finishSweep() {
    deletionReports.sendReports();
    if (removals.isEmpty()) {
      scheduleSweep();
      return;
    }
    environment
        .session()
        .waitForCurrentMetadata(
            BARRIER_TIMEOUT_NANOS,
            isCurrent -> {
              if (!isCurrent) {
                removals.clear();
              }
              loop.execute(this::applyRemovals);
            });
  }

  private void applyRemovals() {
    for (int count = 0; count < PARTITIONS_PER_TASK; count++) {
      Removal removal = removals.poll();
      if (removal == null) {
        scheduleSweep();
        return;
      }
      TieredPartition partition = removal.transfers().getPartition();
      if (partition.isLeading() && removal.config().equals(partition.findConfig())) {
        applyRemoval(partition, removal);
      }
    }
    loop.executeAfterFlush(this::applyRemovals);
  }

  private void applyRemoval(TieredPartition partition, Removal removal) {
    long startOffset =
        Math.min(removal.startOffset(), removal.transfers().findEvictionOffset(removal.rules()));
    long earliestOffset = Math.min(removal.earliestOffset(), removal.rules().findEarliestOffset());
    if (earliestOffset > partition.getLog().getEarliestOffset()) {
      environment.runtime().countEvent("tier.records_expired");
    }
    if (startOffset > Math.max(earliestOffset, partition.getLog().getStartOffset())) {
      environment.runtime().countEvent("tier.records_evicted");
    }
    partition.getReplica().expireRecordsBefore(earliestOffset, startOffset);
  }
}
