package io.quorumlog.replication;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.runtime.PauseAwareClock;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.ReadableLog;
import java.util.Arrays;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica: its log, the latest leader epoch that it knows, and the transitions between roles.
 */
final class PartitionReplica implements Replica {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionReplica.class);

  private final ReplicationContext context;
  private final PartitionId partitionId;
  private final PartitionLog log;
  private final ReplicaListeners listeners = new ReplicaListeners();
  private PartitionState state;

  /** The latest epoch learned from the metadata or from a peer. All earlier ones are refused. */
  private int knownEpoch;

  /** At most one of {@code leader} and {@code follower} is set, and it has {@link #knownEpoch}. */
  private @Nullable LeaderState leader;

  private @Nullable FollowerState follower;

  /** The previous leadership, which may still complete appends that were already replicated. */
  private @Nullable LeaderState deposedLeader;

  private long depositionNanos = PauseAwareClock.NEVER;
  private @Nullable RangeRepair repair;
  private int lastRefusedEpoch = ReadableLog.NO_EPOCH;
  private int publishedEpoch;
  private boolean publishedLeader;
  private boolean publishedCurrent;

  PartitionReplica(ReplicationContext context, PartitionId partitionId, PartitionState state) {
    this.context = context;
    this.partitionId = partitionId;
    this.log = context.store.openLog(partitionId);
    this.state = state;
    this.knownEpoch = state.leaderEpoch();
    this.publishedEpoch = state.leaderEpoch();
    context.peers.addSharedReplica(state.replicas());
  }

  @Override
  public PartitionId getPartitionId() {
    return partitionId;
  }

  @Override
  public boolean isLeader() {
    return leader != null && leader.isServing();
  }

  @Override
  public boolean isUnconfirmedLeader() {
    return leader != null && leader.isUnconfirmed();
  }

  @Override
  public boolean wasDeposedWithin(long periodNanos) {
    return depositionNanos != PauseAwareClock.NEVER
        && !context.clock.hasElapsed(depositionNanos, periodNanos);
  }

  @Override
  public int getLeaderEpoch() {
    return state.leaderEpoch();
  }

  @Override
  public boolean isHighWatermarkCurrent() {
    return leader != null && leader.isHighWatermarkCurrent();
  }

  @Override
  public PartitionLog getLog() {
    return log;
  }

  @Override
  public void appendBatch(ByteBuf batch, AppendCallback callback) {
    if (leader != null && leader.isServing()) {
      try {
        leader.appendBatch(batch, callback);
      } catch (RuntimeException e) {
        throw createMutationFailure("append", e);
      }
    } else {
      WaitingRequests.failAppend(callback, Errors.NOT_LEADER_OR_FOLLOWER);
    }
  }

  @Override
  public void confirmLeadership(Consumer<Boolean> callback) {
    if (leader != null && leader.isServing()) {
      context.confirmations.addRequest(leader, callback);
    } else {
      callback.accept(false);
    }
  }

  @Override
  public void deleteRecordsBefore(long startOffset, Consumer<Errors> callback) {
    if (leader != null && leader.isServing()) {
      try {
        leader.deleteRecordsBefore(startOffset, callback);
      } catch (RuntimeException e) {
        throw createMutationFailure("deletion before startOffset=" + startOffset, e);
      }
    } else {
      callback.accept(Errors.NOT_LEADER_OR_FOLLOWER);
    }
  }

  @Override
  public Subscription addListener(Listener listener) {
    return listeners.addListener(listener);
  }

  /** Applies retention, if this replica leads. */
  void expireRecordsBefore(long startOffset) {
    if (leader != null && leader.isServing()) {
      leader.expireRecordsBefore(startOffset);
    }
  }

  PartitionState getState() {
    return state;
  }

  int getKnownEpoch() {
    return knownEpoch;
  }

  void applyState(PartitionState newState, int minIsr) {
    if (!Arrays.equals(newState.replicas(), state.replicas())) {
      context.peers.addSharedReplica(newState.replicas());
      context.peers.removeSharedReplica(state.replicas());
    }
    state = newState;
    advanceKnownEpoch(state.leaderEpoch());
    if (leader != null) {
      leader.applyState(state, minIsr);
    } else if (state.leaderId() == context.brokerId && state.leaderEpoch() == knownEpoch) {
      closeDeposedLeader();
      leader = new LeaderState(context, this, state, minIsr);
      leader.startEpoch();
    }
    publishRole();
    if (deposedLeader != null) {
      deposedLeader.finishDrainIfBlocked();
    }
    updateRepair();
  }

  /** Ends the current role if {@code leaderEpoch}, which a peer reported, is a later one. */
  void observeLeaderEpoch(int leaderEpoch) {
    advanceKnownEpoch(leaderEpoch);
    publishRole();
  }

  /** Follows a leader in the known epoch. It replaces an earlier session with that leader. */
  void startFollowing(FollowerState newFollower) {
    stopFollowing(false);
    follower = newFollower;
  }

  /** Ends the follower's session, if any, and tells its leader. */
  void stopFollowing(boolean faulty) {
    FollowerState previous = follower;
    follower = null;
    if (previous != null) {
      previous.closeSession(faulty);
    }
  }

  /** Returns whether the high watermark was below {@code highWatermark}. */
  boolean advanceHighWatermark(long highWatermark) {
    if (highWatermark <= log.getHighWatermark()) {
      return false;
    }
    log.advanceHighWatermark(highWatermark);
    listeners.notifyListeners(Listener::handleHighWatermarkAdvance, this);
    publishRole();
    return true;
  }

  void truncateLog(long endOffset) {
    stopRepair();
    closeDeposedLeader();
    log.truncateTo(endOffset);
    context.runtime.countEvent("replication.log_truncated");
  }

  void resetLog(long startOffset) {
    stopRepair();
    closeDeposedLeader();

    int caughtUpEpoch = log.getCaughtUpEpoch();
    log.resetTo(startOffset);
    if (log.getDamage() == PartitionLog.Damage.NONE) {
      // Only records that the leader has deleted are gone, so the log must not rank lower in an
      // election.
      log.setCaughtUpEpoch(caughtUpEpoch);
    }
    context.runtime.countEvent("replication.log_reset");
    listeners.notifyListeners(Listener::handleRoleChange, this);
  }

  /**
   * Ends the follower's session as faulty. The leader retries, so the reason is logged once per
   * epoch.
   */
  void refuseLeader(String reason) {
    if (lastRefusedEpoch != knownEpoch) {
      lastRefusedEpoch = knownEpoch;
      LOG.error(
          "Partition {} stops following in leaderEpoch={}: {}", partitionId, knownEpoch, reason);
    }
    context.runtime.countEvent("replication.leader_refused");
    stopFollowing(true);
  }

  void handleDamage() {
    stopFollowing(true);
    if (leader != null) {
      context.proposer.requestUrgentReview(leader);
    }
    updateRepair();
  }

  void handleRangeData(int peerId, ControlMessage.RangeData data) {
    if (repair != null) {
      repair.handleData(peerId, data);
    }
  }

  /** Clears the damage mark, after the whole log has been read. */
  void completeRepair() {
    stopRepair();
    log.markReadable();
    context.scheduler.requestSync();
    stopFollowing(false);
    if (leader != null) {
      context.proposer.requestReview(leader);
    }
  }

  /** Ends all roles. The log is left as it is. */
  void close() {
    stopRepair();
    stopFollowing(false);
    closeDeposedLeader();
    deposedLeader = leader;
    leader = null;
    closeDeposedLeader();
    context.peers.removeSharedReplica(state.replicas());
    listeners.notifyListeners(Listener::handleRoleChange, this);
  }

  /** Notifies the listeners if the role differs from the one that they last saw. */
  void publishRole() {
    if (publishedEpoch != getLeaderEpoch()
        || publishedLeader != isLeader()
        || publishedCurrent != isHighWatermarkCurrent()) {
      publishedEpoch = getLeaderEpoch();
      publishedLeader = isLeader();
      publishedCurrent = isHighWatermarkCurrent();
      listeners.notifyListeners(Listener::handleRoleChange, this);
    }
  }

  /** Another leader replaces the whole log instead, and repairs its own first if it must. */
  private void updateRepair() {
    if (log.getDamage() != PartitionLog.Damage.UNREADABLE_RANGE
        || (state.leaderId() != context.brokerId && state.leaderId() != PartitionState.NO_LEADER)) {
      stopRepair();
    } else if (repair == null) {
      repair = new RangeRepair(context, this);
      context.loop.execute(repair::readNextRange);
    }
  }

  private void stopRepair() {
    if (repair != null) {
      repair.stop();
      repair = null;
    }
  }

  private void advanceKnownEpoch(int leaderEpoch) {
    if (leaderEpoch <= knownEpoch) {
      return;
    }
    knownEpoch = leaderEpoch;
    stopFollowing(false);
    LeaderState previous = leader;
    if (previous != null) {
      leader = null;
      deposedLeader = previous;
      depositionNanos = context.clock.getNanos();
      previous.startDrain();
    }
  }

  private void closeDeposedLeader() {
    LeaderState previous = deposedLeader;
    deposedLeader = null;
    if (previous != null) {
      previous.close();
    }
  }

  /**
   * The log may be half updated, so the node must halt and recover it. Any other exception from a
   * request handler would only close that client's connection.
   */
  private InvariantViolationException createMutationFailure(
      String mutation, RuntimeException cause) {
    var violation =
        new InvariantViolationException(
            "%s failed on partition %s: %s".formatted(mutation, getPartitionId(), cause));
    violation.initCause(cause);
    return violation;
  }
}
