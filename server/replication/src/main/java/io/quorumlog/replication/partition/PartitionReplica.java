package io.quorumlog.replication.partition;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.CommittedEpoch;
import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.TransactionMarker;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.replication.GroupCapacity;
import io.quorumlog.replication.Replica;
import io.quorumlog.replication.ReplicationEnvironment;
import io.quorumlog.replication.link.ControlMessage;
import io.quorumlog.replication.link.PeerLink;
import io.quorumlog.runtime.PauseAwareClock;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.ReadableLog;
import io.quorumlog.storage.RemoteSummary;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica: its log, the latest leader epoch that it knows, and the transitions between roles.
 */
public final class PartitionReplica implements Replica {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionReplica.class);

  private final PartitionServices services;
  private final ReplicationEnvironment environment;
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

  private long stepDownNanos = PauseAwareClock.NEVER;
  private @Nullable RangeRepair repair;
  private @Nullable ProducerRepair producerRepair;
  private boolean hasFailedTailRead;
  private int lastRefusedEpoch = ReadableLog.NO_EPOCH;

  /** Whether the log has been a leader's, or a prefix of one, since this broker registered. */
  private boolean isReconciled;

  /** Whether {@link #admitFollowerRead} has succeeded, and its conditions have held since. */
  private boolean hasFollowerReaders;

  private int publishedEpoch;
  private boolean publishedLeader;
  private boolean publishedCurrent;

  public PartitionReplica(
      PartitionServices services, PartitionId partitionId, PartitionState state) {
    this.services = services;
    this.environment = services.environment();
    this.partitionId = partitionId;
    this.log = environment.store().openLog(partitionId);
    this.state = state;
    this.knownEpoch = state.leaderEpoch();
    this.publishedEpoch = state.leaderEpoch();
    services.peers().addSharedReplica(state.replicas());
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
  public GroupCapacity findFollowerGroupCapacity() {
    GroupCapacity least = GroupCapacity.AVAILABLE;
    if (leader != null) {
      for (FollowerProgress progress : leader.getFollowers()) {
        PeerLink link = progress.getPeer().getLink();
        if (link != null && link.getPeerGroupCapacity().compareTo(least) > 0) {
          least = link.getPeerGroupCapacity();
        }
      }
    }
    return least;
  }

  @Override
  public boolean wasDeposedWithin(long periodNanos) {
    return stepDownNanos != PauseAwareClock.NEVER
        && !environment.clock().hasElapsed(stepDownNanos, periodNanos);
  }

  @Override
  public int selectReadableFollower(Predicate<BrokerRegistration> filter) {
    if (leader != null && leader.isServing()) {
      for (FollowerProgress candidate : leader.getFollowers()) {
        BrokerRegistration broker = candidate.getPeer().getRegistration();
        if (broker != null && filter.test(broker) && candidate.canServeConsumers()) {
          candidate.expectReaders();
          return broker.brokerId();
        }
      }
    }
    return NO_BROKER;
  }

  @Override
  public boolean admitFollowerRead() {
    if (!hasFollowerReaders && follower != null && isReadableFollower()) {
      hasFollowerReaders = true;
      follower.announceReaders();
    }
    return hasFollowerReaders;
  }

  /** Tells the consumers of this follower if it can serve them no longer. */
  public void reviewFollowerReads() {
    if (hasFollowerReaders && !isReadableFollower()) {
      hasFollowerReaders = false;
      listeners.notifyListeners(Listener::handleRoleChange, this);
    }
  }

  private boolean isReadableFollower() {
    return follower != null
        && follower.hasCommittedRecords()
        && knownEpoch == state.leaderEpoch()
        && (state.isrMask() & state.getReplicaBit(environment.brokerId())) != 0
        && !services.mayBeOutdated().test(partitionId);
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
  public void appendMarker(
      TransactionMarker marker,
      @Nullable CommittedEpoch committedEpoch,
      Consumer<Errors> callback) {
    mutateAsLeader(
        "marker", serving -> serving.appendMarker(marker, committedEpoch, callback), callback);
  }

  @Override
  public void abortTransaction(long producerId, short producerEpoch, Consumer<Errors> callback) {
    mutateAsLeader(
        "forced abort",
        serving -> serving.abortTransaction(producerId, producerEpoch, callback),
        callback);
  }

  @Override
  public void confirmLeadership(Consumer<Boolean> callback) {
    confirmLeaderEpoch(confirmed -> callback.accept(confirmed && isHighWatermarkCurrent()));
  }

  @Override
  public void confirmLeaderEpoch(Consumer<Boolean> callback) {
    if (leader != null && leader.isServing()) {
      services.confirmations().addRequest(leader, callback);
    } else {
      callback.accept(false);
    }
  }

  @Override
  public void deleteRecordsBefore(long startOffset, Consumer<Errors> callback) {
    mutateAsLeader(
        "deletion before startOffset=" + startOffset,
        serving -> serving.deleteRecordsBefore(startOffset, callback),
        callback);
  }

  private void mutateAsLeader(
      String description, Consumer<LeaderState> mutation, Consumer<Errors> callback) {
    if (leader != null && leader.isServing()) {
      try {
        mutation.accept(leader);
      } catch (RuntimeException e) {
        throw createMutationFailure(description, e);
      }
    } else {
      callback.accept(Errors.NOT_LEADER_OR_FOLLOWER);
    }
  }

  @Override
  public Subscription addListener(Listener listener) {
    return listeners.addListener(listener);
  }

  @Override
  public void expireRecordsBefore(long earliestOffset, long startOffset) {
    if (leader != null && leader.isServing()) {
      leader.expireRecordsBefore(earliestOffset, startOffset);
    }
  }

  @Override
  public void setRemoteSummary(RemoteSummary summary) {
    if (leader != null && leader.isServing()) {
      leader.setRemoteSummary(summary);
    }
  }

  @Override
  public long getCommittedEarliestOffset() {
    return leader == null ? 0 : leader.getCommittedStartOffset();
  }

  public PartitionState getState() {
    return state;
  }

  /**
   * Returns the offset up to which the log may be compacted. A follower's repeated copy holds it
   * below the high watermark, unless this broker needs the disk space.
   */
  public long getCompactionLimit() {
    long limit = log.getHighWatermark();
    if (leader != null && !environment.store().isDiskNearlyFull()) {
      for (FollowerProgress progress : leader.getFollowers()) {
        limit = Math.min(limit, progress.getCompactionLimit());
      }
    }
    return limit;
  }

  public int getKnownEpoch() {
    return knownEpoch;
  }

  public void applyState(PartitionState newState, int minIsr) {
    if (!Arrays.equals(newState.replicas(), state.replicas())) {
      services.peers().addSharedReplica(newState.replicas());
      services.peers().removeSharedReplica(state.replicas());
    }
    if (newState.leaderId() != state.leaderId()) {
      services.scheduler().handleLeaderChange();
    }
    boolean followsLeaderlessEpoch = state.leaderId() == PartitionState.NO_LEADER;
    state = newState;
    advanceKnownEpoch(state.leaderEpoch());
    if (leader != null) {
      leader.applyState(state, minIsr);
    } else if (state.leaderId() == environment.brokerId() && state.leaderEpoch() == knownEpoch) {
      closeDeposedLeader();
      leader = new LeaderState(services, this, state, minIsr);
      leader.startEpoch(followsLeaderlessEpoch);
      markReconciled();
    }
    publishRole();
    reviewFollowerReads();
    if (deposedLeader != null) {
      deposedLeader.finishDrainIfBlocked();
    }
    updateRepair();
  }

  void markReconciled() {
    isReconciled = true;
  }

  /**
   * Returns whether the broker has registered with another disk or an older copy, and no leader has
   * compared this log since. Elections have not waited for that disk, so its tail may have been
   * acknowledged although the leader lacks it.
   */
  boolean isLogFromReplacedDisk() {
    BrokerRegistration broker = environment.metadata().getImage().getBroker(environment.brokerId());
    return !isReconciled && broker != null && broker.rolledBack();
  }

  /** Ends the current role if {@code leaderEpoch}, which a peer reported, is a later one. */
  void observeLeaderEpoch(int leaderEpoch) {
    advanceKnownEpoch(leaderEpoch);
    publishRole();
  }

  /**
   * Accepts or refuses the session that a leader opens on {@code link}. An accepted one replaces
   * any earlier session. Returns false if this replica's metadata is too old to decide.
   */
  public boolean answerOpen(PeerLink link, ControlMessage.Open open) {
    if (state.partitionEpoch() < open.minPartitionEpoch()) {
      return false;
    }
    boolean contradictsMetadata =
        open.leaderEpoch() == state.leaderEpoch()
            && state.leaderId() != link.getPeer().getBrokerId();
    if (open.leaderEpoch() < knownEpoch || contradictsMetadata) {
      environment.runtime().countEvent("replication.stale_leader_refused");
      link.sendControl(new ControlMessage.Close(open.sessionId(), knownEpoch, 0, false));
      return true;
    }
    observeLeaderEpoch(open.leaderEpoch());
    stopFollowing(false);
    follower = new FollowerState(services, this, link, open);
    link.getReceiveStream().addSession(open.sessionId(), follower);
    follower.answerOpen(open.directStart());
    return true;
  }

  /** Ends the follower's session, if any, and tells its leader. */
  void stopFollowing(boolean faulty) {
    FollowerState previous = follower;
    follower = null;
    if (previous != null) {
      previous.closeSession(faulty);
    }
    reviewFollowerReads();
  }

  /**
   * Ends the follower's session. Its consumers stay until the next epoch or the stall timeout, so
   * that they are not redirected to a crashed leader. Only a new session can change the log.
   */
  void handleLeaderLinkClose() {
    FollowerState previous = follower;
    follower = null;
    if (previous != null) {
      previous.closeSession(false);
    }
    if (hasFollowerReaders) {
      environment
          .loop()
          .schedule(environment.config().stallTimeoutNanos(), this::reviewFollowerReads);
    }
  }

  /** Returns whether the high watermark was below {@code highWatermark}. */
  public boolean advanceHighWatermark(long highWatermark) {
    if (highWatermark <= log.getHighWatermark()) {
      return false;
    }
    log.advanceHighWatermark(highWatermark);
    publishHighWatermark();
    return true;
  }

  void publishHighWatermark() {
    listeners.notifyListeners(Listener::handleHighWatermarkAdvance, this);
    publishRole();
  }

  void truncateLog(long endOffset) {
    stopRepair();
    closeDeposedLeader();
    log.truncateTo(endOffset);
    hasFailedTailRead = false;
    environment.runtime().countEvent("replication.log_truncated");
  }

  void resetLog(long earliestOffset, long startOffset) {
    stopRepair();
    closeDeposedLeader();

    int caughtUpEpoch = log.getCaughtUpEpoch();
    log.resetTo(earliestOffset, startOffset);
    hasFailedTailRead = false;
    if (log.getDamage() == PartitionLog.Damage.NONE) {
      // Only records that the leader has deleted are gone, so the log must not rank lower in an
      // election.
      log.setCaughtUpEpoch(caughtUpEpoch);
    }
    if (startOffset > 0) {
      // The state of the earlier batches is missing until a leader sends it.
      log.startSnapshot(startOffset);
    }
    environment.runtime().countEvent("replication.log_reset");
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
    environment.runtime().countEvent("replication.leader_refused");
    stopFollowing(true);
  }

  public void handleDamage() {
    stopFollowing(true);
    if (leader != null) {
      services.proposer().requestUrgentReview(leader);
    }
    updateRepair();
  }

  /** Called when this leader cannot read the batch at {@code offset} for a follower. */
  void handleReadFailure(long offset) {
    if (leader != null && log.hasUnreadableRange() && offset >= log.getHighWatermark()) {
      hasFailedTailRead = true;
      services.proposer().requestReview(leader);
    }
  }

  /** Returns whether a follower could not copy this log's records above the high watermark. */
  public boolean hasUnreadableTail() {
    return hasFailedTailRead;
  }

  /**
   * Returns whether no unclean election separates this log from that of a peer, whose {@link
   * Reconciliation#getLatestEpoch} is {@code peerEpoch}.
   */
  boolean sharesHistory(int peerEpoch) {
    int earlierEpoch = Math.min(peerEpoch, Reconciliation.getLatestEpoch(log));
    // The metadata may not have the election that started a later epoch yet.
    return peerEpoch <= state.leaderEpoch()
        && !services.divergedRecords().predatesUncleanElection(partitionId, earlierEpoch);
  }

  /** Returns whether a leader should wait for this log's repair instead of replacing the log. */
  boolean isPatching() {
    return repair != null && !repair.needsWholeCopy() && !log.hasLostProducers();
  }

  /** Ends the follower's session, so that the next one reports that patches do not suffice. */
  void requestWholeCopy() {
    stopFollowing(false);
  }

  public void handleRangeData(int peerId, ControlMessage.RangeData data) {
    if (repair != null) {
      repair.handleData(peerId, data);
    }
  }

  /** Called when the log has no unreadable range left. */
  void completeRepair() {
    stopRepair();
    hasFailedTailRead = false;
    services.scheduler().requestSync();
    stopFollowing(false);
    if (leader != null) {
      services.proposer().requestReview(leader);
    }
  }

  /**
   * Returns whether this leader accepts no write, and either no follower waits for it to be intact,
   * or a member of the ELR that no reassignment removes may still take over.
   */
  boolean canAwaitSuccessor() {
    if (leader == null || !leader.getIsr().isBelowMinimum()) {
      return false;
    }
    int waitingMask = 0;
    for (FollowerProgress follower : leader.getFollowers()) {
      waitingMask |= follower.isAwaitingStart() ? follower.getReplicaBit() : 0;
    }
    int targetMask = state.computeMask(state.getTargetReplicas());
    return waitingMask == 0 || (state.elrMask() & targetMask & ~waitingMask) != 0;
  }

  void completeProducerRepair() {
    producerRepair = null;
    if (leader != null) {
      services.proposer().requestReview(leader);
    }
  }

  /** Ends all roles. The log is left as it is. */
  public void close() {
    if (producerRepair != null) {
      producerRepair.stop();
    }
    stopRepair();
    stopFollowing(false);
    closeDeposedLeader();
    deposedLeader = leader;
    leader = null;
    closeDeposedLeader();
    services.peers().removeSharedReplica(state.replicas());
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
      services.roleListener().run();
      listeners.notifyListeners(Listener::handleRoleChange, this);
    }
  }

  RepairBudgets getRepairBudgets() {
    return services.repairBudgets();
  }

  private void updateRepair() {
    if (log.hasLostProducers() && producerRepair == null) {
      producerRepair = new ProducerRepair(environment, this);
      environment.loop().execute(producerRepair::checkProgress);
    }
    if (!log.hasUnreadableRange()) {
      stopRepair();
    } else if (repair == null) {
      repair = new RangeRepair(environment, services.peers(), this);
      environment.loop().execute(repair::readNextRange);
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
      stepDownNanos = environment.clock().getNanos();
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
