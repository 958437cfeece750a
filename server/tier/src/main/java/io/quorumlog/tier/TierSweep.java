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
 * settings after a barrier at the controller quorum.
 */
final class TierSweep {
  static final int PARTITIONS_PER_TASK = 32;
  static final long BARRIER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private record Removal(
      TieredPartition partition, TopicConfig config, long earliestOffset, long startOffset) {}

  private final TierEnvironment environment;
  private final EventLoop loop;
  private final LedPartitions partitions;
  private final TransferQueue queue;
  private final Queue<Removal> removals = new ArrayDeque<>();
  private TierStatistics.Usage usage = TierStatistics.Usage.NONE;

  TierSweep(TierEnvironment environment, LedPartitions partitions) {
    this.environment = environment;
    this.loop = environment.loop();
    this.partitions = partitions;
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
      if (replica != null && replica.isLeader()) {
        sum = sum.addUsage(visitLeader(replica, nowMillis));
      }
    }
    PartitionId lastId = partitionId;
    TierStatistics.Usage lastSum = sum;
    loop.executeAfterFlush(() -> visitPartitions(lastId, lastSum));
  }

  private TierStatistics.Usage visitLeader(Replica leader, long nowMillis) {
    TopicImage topic =
        environment.metadata().getImage().getTopic(leader.getPartitionId().topicId());
    ReadableLog log = leader.getLog();
    if (topic == null || !mayHaveObjects(topic.getConfig(), log)) {
      return TierStatistics.Usage.NONE;
    }
    TopicConfig config = topic.getConfig();
    PartitionTransfers transfers = partitions.getOrCreateTransfers(leader);
    TieredPartition partition = transfers.getPartition();
    transfers.handleSweep();
    queue.enqueuePartition(transfers);
    var rules = new RetentionRules(partition, config, nowMillis);
    var removal =
        new Removal(
            partition, config, rules.findEarliestOffset(), transfers.findEvictionOffset(rules));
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
      TieredPartition partition = removal.partition();
      if (partition.isLeading() && removal.config().equals(partition.findConfig())) {
        environment
            .runtime()
            .countEvent(
                removal.earliestOffset() > partition.getLog().getEarliestOffset()
                    ? "tier.records_expired"
                    : "tier.records_evicted");
        partition.getReplica().expireRecordsBefore(removal.earliestOffset(), removal.startOffset());
      }
    }
    loop.executeAfterFlush(this::applyRemovals);
  }
}
