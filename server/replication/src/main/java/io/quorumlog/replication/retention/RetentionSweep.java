package io.quorumlog.replication.retention;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.Settings;
import io.quorumlog.metadata.TopicConfig;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.replication.ReplicationEnvironment;
import io.quorumlog.replication.ReplicationSettings;
import io.quorumlog.replication.link.PeerLink;
import io.quorumlog.replication.link.Peers;
import io.quorumlog.replication.partition.PartitionReplica;
import java.util.ArrayDeque;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Applies each topic's retention to the partitions that this broker leads, once per interval and
 * one partition at a time. A partition in which nothing has expired costs no I/O.
 */
public final class RetentionSweep {
  private static final int PARTITIONS_PER_TASK = 64;

  private final ReplicationEnvironment environment;
  private final Peers peers;
  private final Map<PartitionId, PartitionReplica> replicas;
  private final RetentionClock retentionClock;
  private final long intervalNanos;
  private final ArrayDeque<PartitionId> remainingPartitions = new ArrayDeque<>();
  private long nowMillis;

  public RetentionSweep(
      ReplicationEnvironment environment,
      Settings settings,
      Peers peers,
      Map<PartitionId, PartitionReplica> replicas,
      RetentionClock retentionClock) {
    this.environment = environment;
    this.peers = peers;
    this.replicas = replicas;
    this.retentionClock = retentionClock;
    this.intervalNanos = settings.get(ReplicationSettings.RETENTION_CHECK_INTERVAL).toNanos();
  }

  public void scheduleSweep() {
    environment.loop().schedule(intervalNanos, this::startSweep);
  }

  private void startSweep() {
    int[] peerIds = peers.selectIds(_ -> true);
    for (int peerId : peerIds) {
      PeerLink link = peers.findLink(peerId);
      if (link != null) {
        link.sendClock();
      }
    }
    nowMillis = retentionClock.getConfirmedMillis(peerIds);
    remainingPartitions.addAll(replicas.keySet());
    continueSweep();
  }

  private void continueSweep() {
    for (int count = 0; count < PARTITIONS_PER_TASK; count++) {
      if (remainingPartitions.isEmpty()) {
        scheduleSweep();
        return;
      }
      PartitionId partitionId = remainingPartitions.remove();
      PartitionReplica replica = replicas.get(partitionId);
      TopicConfig config = findConfig(environment, partitionId);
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
    environment.loop().execute(this::continueSweep);
  }

  private void expireByTime(PartitionReplica replica, TopicConfig config) {
    replica
        .getLog()
        .findExpiredOffset(
            nowMillis - config.retentionMillis(),
            offset -> {
              if (config.equals(findConfig(environment, replica.getPartitionId()))) {
                replica.expireRecordsBefore(offset);
              }
              environment.loop().execute(this::continueSweep);
            });
  }

  /** Returns null for a deleted topic and for the offsets topic, which its coordinator trims. */
  static @Nullable TopicConfig findConfig(
      ReplicationEnvironment environment, PartitionId partitionId) {
    TopicImage topic = environment.metadata().getImage().getTopic(partitionId.topicId());
    return topic == null || topic.getName().equals(TopicImage.OFFSETS_TOPIC_NAME)
        ? null
        : topic.getConfig();
  }
}
