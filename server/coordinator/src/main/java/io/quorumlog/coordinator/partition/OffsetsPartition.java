package io.quorumlog.coordinator.partition;

import io.quorumlog.coordinator.log.LogLimits;
import io.quorumlog.coordinator.log.OffsetsLogReader;
import io.quorumlog.coordinator.log.OffsetsLogSalvage;
import io.quorumlog.coordinator.log.UndecidedRecords;
import io.quorumlog.coordinator.state.GroupStore;
import io.quorumlog.coordinator.state.StoredGroup;
import io.quorumlog.replication.Replica;
import io.quorumlog.storage.ReadableLog;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One local replica of the offsets topic. It always follows the log, and has a {@link
 * CoordinatorShard} while it may answer as the leader.
 */
final class OffsetsPartition implements Replica.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(OffsetsPartition.class);

  private final CoordinatorEnvironment environment;
  private final Replica replica;
  private final OffsetsLogReader reader;
  private Replica.@Nullable Subscription subscription;
  private @Nullable CoordinatorShard shard;
  private @Nullable OffsetsLogSalvage salvage;
  private @Nullable UndecidedRecords undecidedRecords;

  /** Outlives shards and epochs for as long as no other replica can have led. */
  private @Nullable CommitOrder commitOrder;

  /** Has the lifetime of {@link #commitOrder}: a member may have returned to another leader. */
  private final PendingLeaves pendingLeaves = new PendingLeaves(this::findStoredGroup);

  /** Outlives shards, but not the leader epoch. */
  private final LastContacts lastContacts = new LastContacts();

  private int lastLedEpoch;
  private long formerLeadershipEndNanos = Long.MIN_VALUE;
  private long chargedBytes;
  private long chargedTransactionBytes;
  private long chargedOpenTransactionBytes;
  private int lastReportedEpoch = ReadableLog.NO_EPOCH;

  private OffsetsPartition(CoordinatorEnvironment environment, Replica replica) {
    this.environment = environment;
    this.replica = replica;
    reader =
        new OffsetsLogReader(
            environment.runtime(),
            environment.loop(),
            environment.background().logWorker(),
            replica,
            this::followReplica);
  }

  static OffsetsPartition attachReplica(CoordinatorEnvironment environment, Replica replica) {
    OffsetsPartition partition = new OffsetsPartition(environment, replica);
    partition.subscription = replica.addListener(partition);
    partition.followReplica();
    return partition;
  }

  Replica getReplica() {
    return replica;
  }

  @Nullable PendingLeaves findPendingLeaves() {
    return replica.isLeader() ? pendingLeaves : null;
  }

  void recordContact(String groupId, String memberId) {
    pendingLeaves.removeMember(groupId, memberId);
    lastContacts.recordContact(groupId, memberId, environment.loop().getNanos());
  }

  @Nullable CoordinatorShard getShard() {
    return shard;
  }

  /**
   * Returns null unless this replica leads and knows the last acknowledged commit of {@code
   * groupId}. Unlike a shard, that does not wait for the uncommitted end of the log, which stays so
   * below the min ISR.
   */
  @Nullable CommittedGroups findCommittedGroups(String groupId) {
    return shard != null
        ? shard
        : findStoreView((undecided, store) -> undecided.mayChangeOffsets(groupId, store));
  }

  /**
   * Returns null unless this replica leads without a shard, and knows the last membership of {@code
   * groupId} that a member can have been told.
   */
  @Nullable CommittedGroups findCommittedMembership(String groupId) {
    return shard != null
        ? null
        : findStoreView((undecided, _) -> undecided.mayChangeMembership(groupId));
  }

  private @Nullable StoreView findStoreView(
      BiPredicate<UndecidedRecords, GroupStore> mayBeOutdated) {
    GroupStore store = reader.getStore();
    if (store == null
        || !replica.isLeader()
        || reader.getAppliedOffset() < replica.getLog().getHighWatermark()) {
      return null;
    }
    if (!replica.isHighWatermarkCurrent()) {
      if (undecidedRecords == null) {
        undecidedRecords =
            new UndecidedRecords(
                environment.background().logWorker(), replica.getLog(), reader.getAppliedOffset());
      }
      if (mayBeOutdated.test(undecidedRecords, store)) {
        return null;
      }
    }
    return new StoreView(store, replica.getLeaderEpoch());
  }

  /**
   * Returns the larger of the stored and the active groups' counts. The two sets overlap, and
   * counting their union would need a scan.
   */
  int getGroupCount() {
    GroupStore store = reader.getStore();
    return Math.max(
        store == null ? 0 : store.getGroups().size(),
        shard == null ? 0 : shard.getActiveGroupCount());
  }

  @Override
  public void handleHighWatermarkAdvance(Replica changedReplica) {
    followReplica();
  }

  @Override
  public void handleRoleChange(Replica changedReplica) {
    stopSalvage();
    discardUndecidedRecords();
    if (shard != null && !shard.isCurrent()) {
      closeShard(Errors.NOT_COORDINATOR);
    }
    // If the replica is being removed, its log must not be read any more. The router closes this
    // object before the task runs.
    environment.loop().execute(this::followReplica);
  }

  void close() {
    if (subscription != null) {
      subscription.cancel();
      subscription = null;
    }
    reader.stop();
    stopSalvage();
    discardUndecidedRecords();
    updateMemoryUsage();
    closeShard(Errors.NOT_COORDINATOR);
  }

  private void followReplica() {
    if (subscription == null) {
      return;
    }
    if (!replica.isLeader() || replica.getLeaderEpoch() != lastLedEpoch) {
      lastContacts.clear();
    }
    updateCommitOrder();
    reader.applyCommittedRecords();
    GroupStore store = reader.getStore();
    if (store != null) {
      store.getTransactions().recordStartTimes(environment.loop().getNanos());
    }
    updateMemoryUsage();
    if (shard != null && !shard.isCurrent()) {
      closeShard(Errors.NOT_COORDINATOR);
    }
    // With the whole log applied, no record of an earlier shard can still take effect (KAFKA-5600).
    if (shard == null
        && replica.isLeader()
        && replica.isHighWatermarkCurrent()
        && reader.getAppliedOffset() == replica.getLog().getEndOffset()) {
      openShard();
    }
    if (shard != null) {
      shard.handleAppliedRecords();
    }
  }

  private void updateCommitOrder() {
    int leaderEpoch = replica.getLeaderEpoch();
    if (leaderEpoch > lastLedEpoch + (replica.isLeader() ? 1 : 0)) {
      if (commitOrder != null) {
        formerLeadershipEndNanos = environment.loop().getNanos();
      }
      commitOrder = null;
      pendingLeaves.clear();
    }
    if (replica.isLeader()) {
      lastLedEpoch = leaderEpoch;
      if (commitOrder == null) {
        commitOrder =
            new CommitOrder(
                this::findStoredGroup, environment.loop()::getNanos, formerLeadershipEndNanos);
      }
    }
  }

  private @Nullable StoredGroup findStoredGroup(String groupId) {
    GroupStore store = reader.getStore();
    return store == null ? null : store.getGroup(groupId);
  }

  private void updateMemoryUsage() {
    GroupStore store = reader.getStore();
    long heapBytes = store == null ? 0 : store.getHeapBytes();
    environment.memory().addUsage(heapBytes - chargedBytes);
    chargedBytes = heapBytes;
    long transactionBytes = store == null ? 0 : store.getTransactions().getHeapBytes();
    long openBytes = store == null ? 0 : store.getTransactions().getOpenHeapBytes();
    environment
        .memory()
        .addTransactionUsage(
            transactionBytes - chargedTransactionBytes, openBytes - chargedOpenTransactionBytes);
    chargedOpenTransactionBytes = openBytes;
    chargedTransactionBytes = transactionBytes;
  }

  private void openShard() {
    GroupStore store = reader.getStore();
    var logStart =
        new LogLimits.LogStart(
            replica.getPartitionId().partitionIndex(), replica.getLog().getStartOffset());
    if (store != null) {
      stopSalvage();
      shard =
          CoordinatorShard.openShard(
              environment,
              replica,
              reader,
              store,
              Objects.requireNonNull(commitOrder),
              lastContacts,
              this::handleMembershipWriteFailure);
    } else if (environment.logLimits().salvagedLogs().contains(logStart) && !reader.isStopped()) {
      startSalvage();
    } else if (lastReportedEpoch != replica.getLeaderEpoch()) {
      lastReportedEpoch = replica.getLeaderEpoch();
      environment.runtime().countEvent("coordinator.checkpoint_missing");
      LOG.error(
          "Offsets partition {} has no checkpoint that covers startOffset={}; its groups are unavailable. To continue with the offsets that remain, set offsets.salvage.partitions={}:{} (see docs/emergencies.md)",
          replica.getPartitionId(),
          logStart.startOffset(),
          logStart.partitionIndex(),
          logStart.startOffset());
    }
  }

  private void startSalvage() {
    if (salvage == null) {
      environment.runtime().countEvent("coordinator.salvage_started");
      salvage =
          new OffsetsLogSalvage(
              environment.runtime(),
              environment.loop(),
              environment.background(),
              replica,
              reader,
              environment.logLimits());
      salvage.writeSalvagedState();
    }
  }

  private void discardUndecidedRecords() {
    if (undecidedRecords != null) {
      undecidedRecords.stopReading();
      undecidedRecords = null;
    }
  }

  private void stopSalvage() {
    if (salvage != null) {
      salvage.cancelWrites();
      salvage = null;
    }
  }

  /**
   * The groups are ahead of a log that may or may not catch up, so they restart from what it
   * commits.
   */
  private void handleMembershipWriteFailure(Errors error) {
    environment.runtime().countEvent("coordinator.membership_write_failed");
    LOG.warn(
        "Offsets partition {} reverts its groups to their committed state after a failed change: error={}, appliedOffset={}, endOffset={}",
        replica.getPartitionId(),
        error,
        reader.getAppliedOffset(),
        replica.getLog().getEndOffset());
    if (shard != null && shard.isCurrent()) {
      shard.saveLastContacts();
    }
    closeShard(error);
    followReplica();
  }

  private void closeShard(Errors error) {
    CoordinatorShard closingShard = shard;
    shard = null;
    if (closingShard != null) {
      closingShard.close(error);
    }
  }

  /** The state of a leader without a shard. */
  private final class StoreView implements CommittedGroups {
    private final GroupStore store;
    private final int leaderEpoch;

    StoreView(GroupStore store, int leaderEpoch) {
      this.store = store;
      this.leaderEpoch = leaderEpoch;
    }

    @Override
    public GroupStore getStore() {
      return store;
    }

    @Override
    public void confirmLeadership(Consumer<Errors> callback) {
      replica.confirmLeaderEpoch(
          confirmed ->
              callback.accept(
                  confirmed && replica.getLeaderEpoch() == leaderEpoch
                      ? Errors.NONE
                      : Errors.NOT_COORDINATOR));
    }
  }
}
