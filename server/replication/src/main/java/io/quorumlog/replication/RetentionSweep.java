package io.quorumlog.replication;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.Settings;
import io.quorumlog.metadata.TopicConfig;
import io.quorumlog.metadata.TopicImage;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Applies each topic's retention to the partitions that this broker leads, once per interval and
 * one partition at a time. A partition in which nothing has expired costs no I/O.
 */
final class RetentionSweep {
  private static final int PARTITIONS_PER_TASK = 64;

  private final ReplicationContext context;
  private final long intervalNanos;
  private final ArrayDeque<PartitionId> remainingPartitions = new ArrayDeque<>();
  private long nowMillis;

  RetentionSweep(ReplicationContext context, Settings settings) {
    this.context = context;
    this.intervalNanos = settings.get(ReplicationSettings.RETENTION_CHECK_INTERVAL).toNanos();
  }

  void scheduleSweep() {
    context.loop.schedule(intervalNanos, this::startSweep);
  }

  private void startSweep() {
    int[] peerIds = context.peers.selectIds(_ -> true);
    for (int peerId : peerIds) {
      PeerLink link = context.peers.findLink(peerId);
      if (link != null) {
        link.sendClock();
      }
    }
    nowMillis = context.retentionClock.getConfirmedMillis(peerIds);
    remainingPartitions.addAll(context.replicas.keySet());
    continueSweep();
  }

  private void continueSweep() {
    for (int count = 0; count < PARTITIONS_PER_TASK; count++) {
      if (remainingPartitions.isEmpty()) {
        scheduleSweep();
        return;
      }
      PartitionId partitionId = remainingPartitions.remove();
      PartitionReplica replica = context.replicas.get(partitionId);
      TopicConfig config = findConfig(context, partitionId);
      if (replica != null && config != null && replica.isLeader() && config.deletionEnabled()) {
        if (config.retentionBytes() >= 0) {
          replica.expireRecordsBefore(
              replica.getLog().findOffsetRetainingBytes(config.retentionBytes()));
        }
        if (config.retentionMillis() >= 0 && nowMillis > config.retentionMillis()) {
          expireByTime(replica, config);
          return;
        }
      }
    }
    context.loop.execute(this::continueSweep);
  }

  private void expireByTime(PartitionReplica replica, TopicConfig config) {
    replica
        .getLog()
        .findExpiredOffset(
            nowMillis - config.retentionMillis(),
            offset -> {
              if (config.equals(findConfig(context, replica.getPartitionId()))) {
                replica.expireRecordsBefore(offset);
              }
              context.loop.execute(this::continueSweep);
            });
  }

  /** Returns null for a deleted topic and for the offsets topic, which its coordinator trims. */
  static @Nullable TopicConfig findConfig(ReplicationContext context, PartitionId partitionId) {
    TopicImage topic = context.metadata.getImage().getTopic(partitionId.topicId());
    return topic == null || topic.getName().equals(TopicImage.OFFSETS_TOPIC_NAME)
        ? null
        : topic.getConfig();
  }
}
