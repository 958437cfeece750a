package io.quorumlog.replication.catchup;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.Setting;
import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.replication.ReplicationEnvironment;
import io.quorumlog.runtime.PauseAwareClock;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntSupplier;

/**
 * Limits the catch-up traffic from this broker to one follower.
 *
 * <p>Leaders push, so they also enforce the follower's rate. No message is needed for that: the
 * metadata shows which brokers feed which, and each pair takes an equal share of both brokers'
 * rates.
 */
final class CatchUpThrottle {
  private static final int MIN_CHUNK_BYTES = 1024;

  private final ReplicationEnvironment environment;
  private final int followerId;
  private final IntSupplier otherReceiverCount;
  private final Budget leaderBudget = new Budget();
  private final Budget followerBudget = new Budget();
  private final Budget reassignmentBudget = new Budget();
  private boolean areSharesCurrent;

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
      long nowNanos = environment.loop().getNanos();
      double burstBytes =
          Math.max(
              MIN_CHUNK_BYTES,
              bytesPerSecond * 2 * environment.config().getMonitorIntervalNanos() / 1e9);
      availableBytes =
          refillNanos == PauseAwareClock.NEVER
              ? burstBytes
              : Math.min(
                  burstBytes, availableBytes + bytesPerSecond * (nowNanos - refillNanos) / 1e9);
      refillNanos = nowNanos;
      return availableBytes <= 0 ? 0 : (int) Math.max(MIN_CHUNK_BYTES, burstBytes / 2);
    }
  }

  /**
   * {@code otherReceiverCount} counts the other peers to which this broker is sending a backlog.
   */
  CatchUpThrottle(
      ReplicationEnvironment environment, int followerId, IntSupplier otherReceiverCount) {
    this.otherReceiverCount = otherReceiverCount;
    this.environment = environment;
    this.followerId = followerId;
  }

  /**
   * Returns the most bytes that the next chunk of {@code session} may have, or 0 if it must wait.
   */
  int computeChunkBytes(CatchUpSession session, int maxBytes) {
    int chunkBytes = maxBytes;
    for (Budget budget : listBudgets(session)) {
      chunkBytes = Math.min(chunkBytes, budget.computeChunkBytes());
    }
    return chunkBytes;
  }

  /**
   * Accounts for a chunk that is being sent. Kafka's throttles are hard limits for a replica that
   * only moves. Otherwise only {@code backlogBytes} count: the part that does not make up for the
   * partition's growth.
   */
  void chargeChunk(CatchUpSession session, int sizeBytes, double backlogBytes) {
    boolean restoresRedundancy = restoresRedundancy(session.getPartitionState());
    for (Budget budget : listBudgets(session)) {
      budget.availableBytes -=
          restoresRedundancy || budget.equals(reassignmentBudget) ? backlogBytes : sizeBytes;
    }
  }

  /** Makes the next throttled chunk read the rates, and count the streams that share them. */
  void invalidateShares() {
    areSharesCurrent = false;
  }

  /** Returns whether an original replica, which may be the follower, is out of sync. */
  private static boolean restoresRedundancy(PartitionState state) {
    return Integer.bitCount(state.isrMask() & ~state.getAddedMask())
        < state.getOriginalReplicaCount();
  }

  private List<Budget> listBudgets(CatchUpSession session) {
    PartitionState state = session.getPartitionState();
    TopicImage topic =
        environment.metadata().getImage().getTopic(session.getPartitionId().topicId());
    if (topic == null
        || session.isInMaximalIsr()
        || state.countNodes(state.isrMask()) < topic.getConfig().getEffectiveMinIsr(state)) {
      return List.of();
    }
    int partitionIndex = session.getPartitionId().partitionIndex();
    boolean throttlesLeader =
        topic
            .getConfig()
            .throttledLeaders()
            .containsReplica(partitionIndex, environment.brokerId());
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
    if (areSharesCurrent) {
      return;
    }
    areSharesCurrent = true;
    int receiverCount = 1 + otherReceiverCount.getAsInt();
    int senderCount = countSenders(environment.metadata().getImage());
    leaderBudget.bytesPerSecond =
        getRate(environment.brokerId(), BrokerConfigs.LEADER_THROTTLED_RATE) / receiverCount;
    followerBudget.bytesPerSecond =
        getRate(followerId, BrokerConfigs.FOLLOWER_THROTTLED_RATE) / senderCount;
    reassignmentBudget.bytesPerSecond =
        Math.min(
            getRate(environment.brokerId(), BrokerConfigs.REASSIGNMENT_RATE) / receiverCount,
            getRate(followerId, BrokerConfigs.REASSIGNMENT_RATE) / senderCount);
  }

  private double getRate(int brokerId, Setting<Long> setting) {
    long rate = environment.metadata().getImage().getBrokerConfigs().getValue(brokerId, setting);
    return rate == Long.MAX_VALUE ? Double.POSITIVE_INFINITY : (double) rate;
  }

  /** Counts the leaders, this broker included, that have a partition in which the follower lags. */
  private int countSenders(ClusterImage image) {
    Set<Integer> leaderIds = new HashSet<>(List.of(environment.brokerId()));
    for (PartitionId partitionId : image.listPartitionsOfBroker(followerId)) {
      PartitionState state = Objects.requireNonNull(image.getPartition(partitionId));
      if (!state.isInSync(followerId) && state.leaderId() != PartitionState.NO_LEADER) {
        leaderIds.add(state.leaderId());
      }
    }
    return leaderIds.size();
  }
}
