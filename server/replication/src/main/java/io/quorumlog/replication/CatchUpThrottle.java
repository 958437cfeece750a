package io.quorumlog.replication;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.Setting;
import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.runtime.PauseAwareClock;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Limits the catch-up traffic from this broker to one follower.
 *
 * <p>Leaders push, so they also enforce the follower's rate. No message is needed for that: the
 * metadata shows which brokers feed which, and each pair takes an equal share of both brokers'
 * rates.
 */
final class CatchUpThrottle {
  private static final long SHARE_REFRESH_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int MIN_CHUNK_BYTES = 1024;

  private final ReplicationContext context;
  private final int followerId;
  private final Budget leaderBudget = new Budget();
  private final Budget followerBudget = new Budget();
  private final Budget reassignmentBudget = new Budget();
  private long refreshNanos = PauseAwareClock.NEVER;

  /** A token bucket that may go into debt, because a batch cannot be split. */
  private final class Budget {
    private double bytesPerSecond = Double.POSITIVE_INFINITY;
    private double availableBytes;
    private long refillNanos = PauseAwareClock.NEVER;

    boolean isLimited() {
      return bytesPerSecond != Double.POSITIVE_INFINITY;
    }

    /** Returns the size of the next chunk, or 0 if it must wait. */
    int computeChunkBytes() {
      long nowNanos = context.loop.getNanos();
      double burstBytes =
          Math.max(
              MIN_CHUNK_BYTES, bytesPerSecond * 2 * context.config.getMonitorIntervalNanos() / 1e9);
      availableBytes =
          refillNanos == PauseAwareClock.NEVER
              ? burstBytes
              : Math.min(
                  burstBytes, availableBytes + bytesPerSecond * (nowNanos - refillNanos) / 1e9);
      refillNanos = nowNanos;
      return availableBytes <= 0 ? 0 : (int) Math.max(MIN_CHUNK_BYTES, burstBytes / 2);
    }
  }

  CatchUpThrottle(ReplicationContext context, int followerId) {
    this.context = context;
    this.followerId = followerId;
  }

  /**
   * Returns the most bytes that the next chunk of {@code session} may have, or 0 if it must wait.
   */
  int computeChunkBytes(PushSession session) {
    // Live batches wait behind each chunk on both event loops, so it is smaller than a live frame.
    int chunkBytes = Math.max(1, context.config.chunkBytes() / 4);
    for (Budget budget : listBudgets(session)) {
      chunkBytes = Math.min(chunkBytes, budget.computeChunkBytes());
    }
    return chunkBytes;
  }

  /**
   * Accounts for a chunk that is being sent. Kafka's throttles are hard limits, whereas the default
   * one covers only {@code backlogBytes}: the part that does not make up for the partition's
   * growth.
   */
  void chargeChunk(PushSession session, int sizeBytes, double backlogBytes) {
    for (Budget budget : listBudgets(session)) {
      budget.availableBytes -= budget.equals(reassignmentBudget) ? backlogBytes : sizeBytes;
    }
  }

  private List<Budget> listBudgets(PushSession session) {
    PartitionReplica replica = session.getFollower().getLeader().getReplica();
    PartitionState state = replica.getState();
    TopicImage topic = context.metadata.getImage().getTopic(replica.getPartitionId().topicId());
    if (topic == null || session.getFollower().isInMaximalIsr()) {
      return List.of();
    }
    int partitionIndex = replica.getPartitionId().partitionIndex();
    boolean throttlesLeader =
        topic.getConfig().throttledLeaders().containsReplica(partitionIndex, context.brokerId);
    boolean throttlesFollower =
        topic.getConfig().throttledFollowers().containsReplica(partitionIndex, followerId);
    boolean isAdded = (state.getReplicaBit(followerId) & state.getAddedMask()) != 0;
    if (!throttlesLeader && !throttlesFollower && !isAdded) {
      return List.of();
    }
    refreshShares();
    List<Budget> budgets = new ArrayList<>(2);
    if (throttlesLeader && leaderBudget.isLimited()) {
      budgets.add(leaderBudget);
    }
    if (throttlesFollower && followerBudget.isLimited()) {
      budgets.add(followerBudget);
    }
    if (budgets.isEmpty() && isAdded && reassignmentBudget.isLimited()) {
      budgets.add(reassignmentBudget);
    }
    return budgets;
  }

  private void refreshShares() {
    if (refreshNanos != PauseAwareClock.NEVER
        && !context.clock.hasElapsed(refreshNanos, SHARE_REFRESH_NANOS)) {
      return;
    }
    refreshNanos = context.clock.getNanos();
    int receiverCount = 1 + context.peers.countOtherCatchUpReceivers(followerId);
    int senderCount = countSenders(context.metadata.getImage());
    leaderBudget.bytesPerSecond =
        getRate(context.brokerId, BrokerConfigs.LEADER_THROTTLED_RATE) / receiverCount;
    followerBudget.bytesPerSecond =
        getRate(followerId, BrokerConfigs.FOLLOWER_THROTTLED_RATE) / senderCount;
    reassignmentBudget.bytesPerSecond =
        Math.min(
            getRate(context.brokerId, BrokerConfigs.REASSIGNMENT_RATE) / receiverCount,
            getRate(followerId, BrokerConfigs.REASSIGNMENT_RATE) / senderCount);
  }

  private double getRate(int brokerId, Setting<Long> setting) {
    long rate = context.metadata.getImage().getBrokerConfigs().getValue(brokerId, setting);
    return rate == Long.MAX_VALUE ? Double.POSITIVE_INFINITY : (double) rate;
  }

  /** Counts the leaders, this broker included, that have a partition in which the follower lags. */
  private int countSenders(ClusterImage image) {
    Set<Integer> leaderIds = new HashSet<>(List.of(context.brokerId));
    for (PartitionId partitionId : image.listPartitionsOfBroker(followerId)) {
      PartitionState state = Objects.requireNonNull(image.getPartition(partitionId));
      if (!state.isInSync(followerId) && state.leaderId() != PartitionState.NO_LEADER) {
        leaderIds.add(state.leaderId());
      }
    }
    return leaderIds.size();
  }
}
