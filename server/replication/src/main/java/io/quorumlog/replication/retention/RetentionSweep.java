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
 * one partition at a time. A partition in which nothing has expired costs no I/O. The start offsets
 * rise at the end of a sweep, through {@link PendingRemovals}.
 */
public final class RetentionSweep {
  private final ReplicationEnvironment environment;
  private final Peers peers;
  private final ReplicaTraversal traversal;
  private final PendingRemovals removals;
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
        new ReplicaTraversal(environment, replicas, () -> this::applyRetention, this::finishSweep);
    this.removals = new PendingRemovals(environment, traversal);
    this.retentionClock = retentionClock;
    this.intervalNanos = settings.get(ReplicationSettings.RETENTION_CHECK_INTERVAL).toNanos();
  }

  public void scheduleSweep() {
    environment.loop().schedule(intervalNanos, this::startSweep);
  }

  private void startSweep() {
    for (int peerId : peers.selectIds(_ -> true)) {
      PeerLink link = peers.findLink(peerId);
      if (link != null) {
        link.sendClock();
      }
    }
    nowMillis = retentionClock.getConfirmedMillis(peers);
    traversal.startTraversal();
  }

  private void finishSweep() {
    removals.applyRemovals(_ -> scheduleSweep());
  }

  /** Returns false if the traversal has to wait for a search by time. */
  private boolean applyRetention(PartitionReplica replica, TopicConfig config) {
    if (!replica.isLeader() || !config.deletionEnabled()) {
      return true;
    }
    int leaderEpoch = replica.getLeaderEpoch();
    if (config.retentionBytes() >= 0) {
      long offset = replica.getLog().findOffsetRetainingBytes(config.retentionBytes());
      addExpiry(replica, leaderEpoch, config, offset);
    }
    if (config.retentionMillis() < 0 || nowMillis <= config.retentionMillis()) {
      return true;
    }
    replica
        .getLog()
        .findExpiredOffset(
            nowMillis - config.retentionMillis(),
            offset -> {
              // A remote record may be younger than the local ones, so the storage tier decides.
              if (replica.getLog().getRemoteOffsetCount() == 0) {
                addExpiry(replica, leaderEpoch, config, offset);
              }
              traversal.resumeTraversal();
            });
    return false;
  }

  /** {@code startOffset} was found under {@code config}, and is void under any other. */
  private void addExpiry(
      PartitionReplica replica, int leaderEpoch, TopicConfig config, long startOffset) {
    if (startOffset > replica.getLog().getStartOffset()) {
      removals.addRemoval(
          replica,
          leaderEpoch,
          currentConfig -> {
            if (currentConfig.equals(config)) {
              replica.expireRecordsBefore(startOffset, startOffset);
            }
          });
    }
  }
}
