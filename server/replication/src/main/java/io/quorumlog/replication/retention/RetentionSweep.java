package io.quorumlog.replication.retention;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.Settings;
import io.quorumlog.metadata.TopicConfig;
import io.quorumlog.replication.ReplicationEnvironment;
import io.quorumlog.replication.ReplicationSettings;
import io.quorumlog.replication.link.PeerLink;
import io.quorumlog.replication.link.Peers;
import io.quorumlog.replication.partition.PartitionReplica;
import java.util.Map;

/**
 * Applies each topic's retention to the partitions that this broker leads, once per interval and
 * one partition at a time. A partition in which nothing has expired costs no I/O.
 */
public final class RetentionSweep {
  private final ReplicationEnvironment environment;
  private final Peers peers;
  private final ReplicaTraversal traversal;
  private final RetentionClock retentionClock;
  private final long intervalNanos;
  private long nowMillis;

  public RetentionSweep(
      ReplicationEnvironment environment,
      Settings settings,
      Peers peers,
      Map<PartitionId, PartitionReplica> replicas,
      RetentionClock retentionClock) {
    this.environment = environment;
    this.peers = peers;
    this.traversal =
        new ReplicaTraversal(
            environment, replicas, () -> this::applyRetention, this::scheduleSweep);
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
    traversal.startTraversal();
  }

  /** Returns false if the traversal has to wait for a search by time. */
  private boolean applyRetention(PartitionReplica replica, TopicConfig config) {
    if (!replica.isLeader() || !config.deletionEnabled()) {
      return true;
    }
    if (config.retentionBytes() >= 0) {
      replica.expireRecordsBefore(
          replica.getLog().findOffsetRetainingBytes(config.retentionBytes()));
    }
    if (config.retentionMillis() < 0 || nowMillis <= config.retentionMillis()) {
      return true;
    }
    replica
        .getLog()
        .findExpiredOffset(
            nowMillis - config.retentionMillis(),
            offset -> {
              if (config.equals(traversal.findConfig(replica.getPartitionId()))) {
                replica.expireRecordsBefore(offset);
              }
              traversal.resumeTraversal();
            });
    return false;
  }
}
