package io.quorumlog.replication.partition;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.CommittedEpoch;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.TransactionMarker;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.RecoveryState.CommitBound;
import io.quorumlog.replication.Replica;
import io.quorumlog.replication.ReplicationEnvironment;
import io.quorumlog.replication.isr.IsrState;
import io.quorumlog.replication.isr.PartitionLeader;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.MarkerBatch;
import io.quorumlog.storage.OffsetRange;
import io.quorumlog.storage.OpenTransaction;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.RemoteSummary;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's leadership in one epoch: it assigns offsets and moves the high watermark to what
 * the maximal ISR has synced in this epoch.
 */
public final class LeaderState implements PartitionLeader {
  /** The synced offset of a replica that does not count in this epoch yet. */
  static final long NOT_SYNCED = -1;

  private static final Logger LOG = LoggerFactory.getLogger(LeaderState.class);

  private enum Mode {
    SERVING,
    /** Neither a controller quorum nor all electable followers answer, so it may be replaced. */
    UNCONFIRMED,
    /** The log may lack committed records, so no follower may be truncated to it. */
    INCOMPLETE,
    /** Deposed. Appends that the maximal ISR accepted in this epoch may still complete. */
    DRAINING,
    CLOSED
  }

  private final PartitionServices services;
  private final ReplicationEnvironment environment;
  private final PartitionReplica replica;
  private final PartitionLog log;
  private final int leaderEpoch;
  private final IsrState isr;
  private final WaitingRequests waiting = new WaitingRequests();
  private List<FollowerProgress> followers = List.of();
  private Mode mode = Mode.INCOMPLETE;

  /** Null until a batch or marker needs it. */
  private @Nullable LeaderTransactions transactions;

  /** Whether an electable replica has yet to acknowledge anything in this epoch. */
  private boolean isReconciling;

  /** No acknowledgement of an earlier leader lies above it. */
  private long takeoverOffset;

  final long startNanos;

  /**
   * No deletion that this leader has acknowledged lies above it. Like every synced start offset, it
   * is a {@link PartitionLog#getEarliestOffset}.
   */
  private long committedStartOffset;

  /** The end of the last successful tail verification, which expires once that offset commits. */
  private long verifiedTailOffset;

  private boolean isVerifyingTail;
  private boolean hasFoundTailDamage;
  private long localSyncedOffset = NOT_SYNCED;
  private long localSyncedStartOffset = NOT_SYNCED;

  LeaderState(
      PartitionServices services, PartitionReplica replica, PartitionState state, int minIsr) {
    this.services = services;
    this.environment = services.environment();
    startNanos = environment.loop().getNanos();
    this.replica = replica;
    this.log = replica.getLog();
    this.leaderEpoch = state.leaderEpoch();
    this.isr = new IsrState(environment, services.proposer(), this, state, minIsr);
  }

  /**
   * Starts to serve, unless the log has lost its tail and the controller may not have known that.
   *
   * @param followsLeaderlessEpoch whether the controller has elected by the replicas' answers
   */
  void startEpoch(boolean followsLeaderlessEpoch) {
    if (Reconciliation.getLatestEpoch(log) >= leaderEpoch) {
      throw new InvariantViolationException(
          "partition %s would resume leaderEpoch=%d: caughtUpEpoch=%d, lastEpoch=%d"
              .formatted(
                  replica.getPartitionId(),
                  leaderEpoch,
                  log.getCaughtUpEpoch(),
                  log.getLastEpoch()));
    }
    if ((log.hasLostTail() || log.needsSnapshot())
        && !followsLeaderlessEpoch
        && !services.divergedRecords().isUncleanEpoch(getPartitionId(), leaderEpoch)) {
      LOG.warn(
          "Partition {} does not serve leaderEpoch={}: its log may lack committed records",
          replica.getPartitionId(),
          leaderEpoch);
      environment.runtime().countEvent("replication.incomplete_leader");
    } else {
      if (log.needsSnapshot()) {
        environment.runtime().countEvent("replication.snapshot_abandoned");
        log.abandonSnapshot();
      }
      mode = Mode.SERVING;
      takeoverOffset = log.getEndOffset();
      adoptCommitBound();
      isReconciling = true;
      services.takeovers().recordStart();
      log.setCaughtUpEpoch(leaderEpoch);
      log.listOpenTransactions().stream()
          .filter(OpenTransaction::isAborted)
          .forEach(open -> writeMarker(open.createForcedAbort(), _ -> {}));
      services.localSyncs().trackMutation(this);
    }
    updateFollowers();
  }

  /** The bound is the last high watermark, which this leader cannot reach below the min ISR. */
  private void adoptCommitBound() {
    CommitBound bound =
        environment
            .metadata()
            .getImage()
            .getRecoveryStates()
            .getState(getPartitionId())
            .commitBound();
    if (bound != null && bound.endOffset() <= log.getEndOffset()) {
      takeoverOffset = bound.endOffset();
      replica.advanceHighWatermark(takeoverOffset);
    }
  }

  /** Raises the offsets to those of a follower with the same records below its high watermark. */
  void adoptOffsets(long earliestOffset, long startOffset, long highWatermark) {
    if (replica.advanceHighWatermark(highWatermark)) {
      followers.forEach(FollowerProgress::sendHighWatermark);
    }
    if (startOffset > log.getStartOffset() || earliestOffset > log.getEarliestOffset()) {
      log.advanceOffsets(earliestOffset, startOffset);
      environment.runtime().countEvent("replication.start_offset_adopted");
      replicateMutation();
    }
  }

  int getStoredFeatureLevel() {
    return environment.store().getFeatureLevel();
  }

  long getCommittedStartOffset() {
    return committedStartOffset;
  }

  public PartitionReplica getReplica() {
    return replica;
  }

  @Override
  public PartitionId getPartitionId() {
    return replica.getPartitionId();
  }

  public PartitionLog getLog() {
    return log;
  }

  public int getLeaderEpoch() {
    return leaderEpoch;
  }

  @Override
  public IsrState getIsr() {
    return isr;
  }

  @Override
  public List<FollowerProgress> getFollowers() {
    return followers;
  }

  @Override
  public boolean isServing() {
    return mode == Mode.SERVING;
  }

  boolean isUnconfirmed() {
    return mode == Mode.UNCONFIRMED;
  }

  /** Returns whether this leader may send to followers. */
  boolean isReplicating() {
    return mode == Mode.SERVING || mode == Mode.UNCONFIRMED;
  }

  @Override
  public boolean isDeposed() {
    return mode == Mode.DRAINING || mode == Mode.CLOSED;
  }

  @Override
  public boolean isIncomplete() {
    return mode == Mode.INCOMPLETE;
  }

  @Override
  public boolean isDamaged() {
    return log.getDamage() != PartitionLog.Damage.NONE;
  }

  @Override
  public boolean hasUnreadableTail() {
    return replica.hasUnreadableTail();
  }

  @Override
  public boolean mayHaveUnreadableTail() {
    return log.hasUnreadableRange() && !isTailVerified();
  }

  private boolean isTailVerified() {
    return log.getHighWatermark() >= log.getEndOffset()
        || log.getHighWatermark() < verifiedTailOffset;
  }

  @Override
  public TailState getTailState() {
    if (isTailVerified()) {
      return TailState.VERIFIED;
    }
    return hasFoundTailDamage && log.hasUnreadableRange()
        ? TailState.DAMAGED
        : TailState.UNVERIFIED;
  }

  @Override
  public void verifyTail() {
    if (getTailState() == TailState.UNVERIFIED && !isVerifyingTail) {
      isVerifyingTail = true;
      long endOffset = log.getEndOffset();
      LogVerification.findReadableEnd(
          services.repairBudgets(),
          log,
          new OffsetRange(log.getHighWatermark(), endOffset),
          this::isReplicating,
          readableOffset -> completeTailVerification(endOffset, readableOffset >= endOffset));
    }
  }

  private void completeTailVerification(long endOffset, boolean isReadable) {
    isVerifyingTail = false;
    hasFoundTailDamage = !isReadable && log.hasUnreadableRange();
    if (isReadable) {
      verifiedTailOffset = endOffset;
      services.proposer().requestUrgentReview(this);
      return;
    }
    if (isr.isBelowMinimum()) {
      waiting.failRequests(Errors.NOT_ENOUGH_REPLICAS_AFTER_APPEND);
    }
    services.proposer().requestReview(this);
  }

  @Override
  public boolean isHighWatermarkCurrent() {
    return isServing() && log.getHighWatermark() >= takeoverOffset;
  }

  @Override
  public boolean hasSyncedCommittedRecords() {
    return localSyncedOffset >= log.getHighWatermark();
  }

  /** Returns whether a request or a record waits for the ISR. */
  boolean hasUncommittedWork() {
    return waiting.getCount() > 0 || log.getHighWatermark() < log.getEndOffset();
  }

  /** Applies a change within this leader epoch. A smaller ISR may commit waiting appends. */
  public void applyState(PartitionState state, int minIsr) {
    isr.applyState(state, minIsr);
    updateFollowers();
    if (isr.isBelowMinimum()) {
      waiting.failRequests(Errors.NOT_ENOUGH_REPLICAS_AFTER_APPEND);
    }
    advanceHighWatermark();
  }

  public void appendBatch(ByteBuf batch, Replica.AppendCallback callback) {
    Errors admissionError = checkAdmission();
    if (admissionError != Errors.NONE) {
      WaitingRequests.failAppend(callback, admissionError);
      return;
    }
    applySequenceCheck(
        Batches.checkSequence(log, batch, callback.getDifferentBatchOffsets()), batch, callback);
  }

  /** See {@link Replica#appendMarker}. */
  void appendMarker(
      TransactionMarker marker,
      @Nullable CommittedEpoch committedEpoch,
      Consumer<Errors> callback) {
    getTransactions().recordMarker(marker);
    Errors admissionError = checkAdmission();
    if (admissionError != Errors.NONE) {
      callback.accept(admissionError);
    } else if (getTransactions().isObsolete(marker)) {
      environment.runtime().countEvent("replication.obsolete_marker");
      waitForCommit(0, log.getEndOffset(), 0, (error, _, _) -> callback.accept(error));
    } else {
      getTransactions().abortEarlierTransaction(marker, committedEpoch);
      writeMarker(marker, callback);
    }
  }

  /** See {@link Replica#abortTransaction}. */
  void abortTransaction(long producerId, short producerEpoch, Consumer<Errors> callback) {
    OpenTransaction open = log.findOpenTransaction(producerId);
    Errors admissionError = checkAdmission();
    if (admissionError != Errors.NONE) {
      callback.accept(admissionError);
    } else if (open == null) {
      // The marker of an earlier attempt may still be uncommitted.
      waitForCommit(0, log.getEndOffset(), 0, (error, _, _) -> callback.accept(error));
    } else if (open.producerEpoch() != producerEpoch) {
      confirmError(Errors.INVALID_PRODUCER_EPOCH, callback);
    } else {
      LOG.warn(
          "Aborting {} in partition {} without a marker from its coordinator",
          open,
          getPartitionId());
      writeMarker(open.createForcedAbort(), callback);
    }
  }

  void writeMarker(TransactionMarker marker, Consumer<Errors> callback) {
    writeBatch(
        MarkerBatch.encodeMarker(marker, services.appendClock().getAsLong()),
        (error, _, _) -> callback.accept(error));
  }

  private LeaderTransactions getTransactions() {
    if (transactions == null) {
      transactions = new LeaderTransactions(services, this);
    }
    return transactions;
  }

  /** Returns whether the rules of {@link LeaderTransactions} concern {@code batch}. */
  private boolean involvesTransaction(ByteBuf batch) {
    return BatchHeader.isTransactional(batch, batch.readerIndex()) || hasOpenTransaction(batch);
  }

  private boolean hasOpenTransaction(ByteBuf batch) {
    return log.findOpenTransaction(batch.getLong(batch.readerIndex() + BatchHeader.PRODUCER_ID))
        != null;
  }

  /** A producer's later batches take the same path until the first is appended, in their order. */
  private void checkSequenceOnDisk(ByteBuf batch, Replica.AppendCallback callback) {
    ByteBuf copy = services.heldBatches().holdBatch(batch, callback);
    if (copy == null) {
      WaitingRequests.failAppend(callback, Errors.REQUEST_TIMED_OUT);
      return;
    }
    log.checkSequenceOnDisk(
        copy.getLong(BatchHeader.PRODUCER_ID),
        copy.getShort(BatchHeader.PRODUCER_EPOCH),
        copy.getInt(BatchHeader.BASE_SEQUENCE),
        BatchHeader.getLastSequence(copy, 0),
        callback.getDifferentBatchOffsets(),
        check -> {
          services.heldBatches().releaseBatch(copy);
          resumeAppend(check, copy, callback);
        });
  }

  /** Continues an append whose producer was not in memory. It has been admitted before. */
  private void resumeAppend(
      PartitionLog.SequenceCheck check, ByteBuf batch, Replica.AppendCallback callback) {
    if (!isServing()) {
      WaitingRequests.failAppend(callback, Errors.NOT_LEADER_OR_FOLLOWER);
    } else if (isr.isBelowMinimum() || check instanceof PartitionLog.SequenceCheck.NotInMemory) {
      WaitingRequests.failAppend(callback, Errors.NOT_ENOUGH_REPLICAS);
    } else {
      applySequenceCheck(check, batch, callback);
    }
  }

  private void applySequenceCheck(
      PartitionLog.SequenceCheck check, ByteBuf batch, Replica.AppendCallback callback) {
    if (involvesTransaction(batch) && getTransactions().interceptBatch(batch, callback)) {
      return;
    }
    boolean isTransactional = BatchHeader.isTransactional(batch, batch.readerIndex());
    switch (check) {
      case PartitionLog.SequenceCheck _
          when callback.getNewBatchError() != Errors.NONE && !mayBeDuplicate(check) ->
          confirmError(
              callback.getNewBatchError(), error -> WaitingRequests.failAppend(callback, error));
      case PartitionLog.SequenceCheck.NotInMemory _ -> checkSequenceOnDisk(batch, callback);
      case PartitionLog.SequenceCheck.Accepted _ -> appendNewBatch(batch, callback);
      case PartitionLog.SequenceCheck.Duplicate original -> {
        if (callback.startComparison(batch, original)) {
          return;
        }
        if (isTransactional
            && !getTransactions().isInOpenTransaction(batch, original.baseOffset())) {
          applySequenceCheck(new PartitionLog.SequenceCheck.OutOfOrder(), batch, callback);
          return;
        }
        environment.runtime().countEvent("replication.duplicate_batch");
        waitForCommit(
            original.baseOffset(), original.endOffset(), original.maxTimestampMillis(), callback);
      }
      // Without its offset, the original may belong to a transaction that has ended.
      case PartitionLog.SequenceCheck.OldDuplicate _ when isTransactional ->
          applySequenceCheck(new PartitionLog.SequenceCheck.OutOfOrder(), batch, callback);
      case PartitionLog.SequenceCheck.OldDuplicate _ -> {
        // Clients take this as a success, so the broker sends it only if sequences are unique.
        environment.runtime().countEvent("replication.old_duplicate_batch");
        WaitingRequests.failAppend(callback, Errors.DUPLICATE_SEQUENCE_NUMBER);
      }
      case PartitionLog.SequenceCheck.OutOfOrder _ when callback.isOldestPendingBatch() ->
          confirmError(
              Errors.OUT_OF_ORDER_SEQUENCE_NUMBER,
              error -> WaitingRequests.failAppend(callback, error));
      case PartitionLog.SequenceCheck.OutOfOrder _ ->
          WaitingRequests.failAppend(callback, Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
      // The sequence may continue from expired state or from a deleted topic of this name. Or
      // the batch has overtaken the producer's first one, which it would lock out (KAFKA-15591).
      case PartitionLog.SequenceCheck.UnknownProducer _ -> {
        if (!callback.isOldestPendingBatch()
            && !callback.resumesAtOnce(environment.loop().getNanos() - startNanos)) {
          WaitingRequests.failAppend(callback, Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
        } else if (callback.restartsSequencePerTransaction() || hasOpenTransaction(batch)) {
          // The missing batches belong to this transaction, which must not commit without them.
          applySequenceCheck(new PartitionLog.SequenceCheck.OutOfOrder(), batch, callback);
        } else {
          environment.runtime().countEvent("replication.producer_sequence_resumed");
          appendNewBatch(batch, callback);
        }
      }
      case PartitionLog.SequenceCheck.StaleEpoch _ ->
          WaitingRequests.failAppend(callback, Errors.INVALID_PRODUCER_EPOCH);
    }
  }

  private void waitForCommit(
      long baseOffset, long endOffset, long maxTimestampMillis, Replica.AppendCallback callback) {
    waiting.addAppend(baseOffset, endOffset, maxTimestampMillis, callback);
    followers.forEach(FollowerProgress::handleDemand);
    advanceHighWatermark();
  }

  private static boolean mayBeDuplicate(PartitionLog.SequenceCheck check) {
    return check instanceof PartitionLog.SequenceCheck.Duplicate
        || check instanceof PartitionLog.SequenceCheck.OldDuplicate
        || check instanceof PartitionLog.SequenceCheck.NotInMemory;
  }

  public void deleteRecordsBefore(long startOffset, Consumer<Errors> callback) {
    if (startOffset > log.getHighWatermark()) {
      if (!isHighWatermarkCurrent() && startOffset <= takeoverOffset) {
        callback.accept(Errors.LEADER_NOT_AVAILABLE);
      } else {
        confirmError(Errors.OFFSET_OUT_OF_RANGE, callback);
      }
    } else if (isr.isBelowMinimum()) {
      callback.accept(Errors.NOT_ENOUGH_REPLICAS);
    } else if (waiting.getCount() >= environment.config().maxWaitingAppends()) {
      callback.accept(Errors.REQUEST_TIMED_OUT);
    } else {
      log.advanceStartOffset(startOffset);
      waiting.addDeletion(log.getEarliestOffset(), log.getEndOffset(), callback);
      replicateMutation();
      // If nothing is unsynced, no sync notification follows.
      services.localSyncs().handleSync();
    }
  }

  /** Reports a final error about missing records only if no successor can have them. */
  private void confirmError(Errors error, Consumer<Errors> callback) {
    replica.confirmLeadership(
        isLeader -> callback.accept(isLeader ? error : Errors.NOT_LEADER_OR_FOLLOWER));
  }

  /**
   * Raises the start offset for retention. It does so below the minimum ISR too, because followers
   * with full disks rejoin only once space is freed.
   */
  void expireRecordsBefore(long earliestOffset, long startOffset) {
    if (Math.min(startOffset, log.getHighWatermark()) > log.getStartOffset()
        || Math.min(earliestOffset, log.getHighWatermark()) > log.getEarliestOffset()) {
      log.advanceOffsets(earliestOffset, Math.max(earliestOffset, startOffset));
      environment.runtime().countEvent("replication.records_expired");
      replicateMutation();
    }
  }

  void setRemoteSummary(RemoteSummary summary) {
    if (getStoredFeatureLevel() >= FeatureLevels.REMOTE_SUMMARIES
        && !summary.equals(log.getRemoteSummary())) {
      log.setRemoteSummary(summary);
      followers.forEach(FollowerProgress::sendRemoteSummary);
    }
  }

  void handleLocalSync(long startOffset, long endOffset) {
    localSyncedStartOffset = startOffset;
    localSyncedOffset = endOffset;
    advanceHighWatermark();
  }

  /**
   * Commits what the maximal ISR and the ELR have synced, unless the ISR is too small (KIP-966).
   */
  @Override
  public void advanceHighWatermark() {
    if (mode == Mode.CLOSED || isr.isBelowMinimum()) {
      return;
    }
    long startOffset = localSyncedStartOffset;
    long endOffset = localSyncedOffset;
    for (int index = 0; index < followers.size(); index++) {
      FollowerProgress follower = followers.get(index);
      if (follower.holdsHighWatermark()) {
        startOffset = Math.min(startOffset, follower.getSyncedStartOffset());
        endOffset = Math.min(endOffset, follower.getSyncedOffset());
      }
    }
    if (endOffset != NOT_SYNCED) {
      finishReconciling();
    }
    if (replica.advanceHighWatermark(endOffset)) {
      for (int index = 0; index < followers.size(); index++) {
        followers.get(index).sendHighWatermark();
      }
    }
    committedStartOffset = Math.max(committedStartOffset, startOffset);
    waiting.completeRequests(startOffset, endOffset);
    services.confirmations().completeRequests(this);
    finishDrainIfBlocked();
  }

  @Override
  public void setConfirmed(boolean confirmed) {
    if (!confirmed && mode == Mode.SERVING) {
      mode = Mode.UNCONFIRMED;
      environment.runtime().countEvent("replication.leader_unconfirmed");
      replica.publishRole();
      waiting.failRequests(Errors.NOT_LEADER_OR_FOLLOWER);
    } else if (confirmed && mode == Mode.UNCONFIRMED) {
      mode = Mode.SERVING;
      replica.publishRole();
    }
  }

  /**
   * Stops leading. A batch that the whole maximal ISR accepted in this epoch is in the successor's
   * log, so it may still be acknowledged. The others fail once the metadata names the successor,
   * which lets the response carry a leader hint (KIP-951), or after one monitor interval.
   */
  void startDrain() {
    mode = Mode.DRAINING;
    if (waiting.getCount() == 0) {
      close();
    } else {
      environment.runtime().countEvent("replication.leader_drained");
      environment.loop().schedule(environment.config().getMonitorIntervalNanos(), this::close);
    }
  }

  void finishDrainIfBlocked() {
    if (mode != Mode.DRAINING || replica.getLeaderEpoch() == leaderEpoch) {
      return;
    }
    boolean blocked = waiting.getCount() == 0;
    for (FollowerProgress follower : followers) {
      blocked |=
          follower.holdsHighWatermark() && !follower.mayStillSync(waiting.getFirstEndOffset());
    }
    if (blocked) {
      close();
    }
  }

  public void close() {
    if (mode != Mode.CLOSED) {
      mode = Mode.CLOSED;
      finishReconciling();
      followers.forEach(FollowerProgress::close);
      waiting.failRequests(Errors.NOT_LEADER_OR_FOLLOWER);
      services.confirmations().completeRequests(this);
      if (transactions != null) {
        transactions.close();
      }
    }
  }

  private Errors checkAdmission() {
    if (isr.isBelowMinimum()) {
      return Errors.NOT_ENOUGH_REPLICAS;
    }
    if (waiting.getCount() >= environment.config().maxWaitingAppends()
        || environment.store().isDiskFull()
        || !environment.store().isAcceptingAppends()) {
      environment.runtime().countEvent("replication.append_overflow");
      return Errors.REQUEST_TIMED_OUT;
    }
    return Errors.NONE;
  }

  private void finishReconciling() {
    if (isReconciling) {
      isReconciling = false;
      services.takeovers().recordEnd();
    }
  }

  private void appendNewBatch(ByteBuf batch, Replica.AppendCallback callback) {
    if (!involvesTransaction(batch) || getTransactions().admitBatch(batch, callback)) {
      writeBatch(batch, callback);
    }
  }

  private void writeBatch(ByteBuf batch, Replica.AppendCallback callback) {
    int batchIndex = batch.readerIndex();
    long baseOffset = log.getEndOffset();
    batch.setLong(batchIndex + BatchHeader.BASE_OFFSET, baseOffset);
    batch.setInt(batchIndex + BatchHeader.LEADER_EPOCH, leaderEpoch);
    log.appendBatches(batch);
    waiting.addAppend(
        baseOffset,
        log.getEndOffset(),
        batch.getLong(batchIndex + BatchHeader.MAX_TIMESTAMP),
        callback);
    services.scheduler().recordAppend(BatchHeader.getBatchSizeBytes(batch, batchIndex));
    replicateMutation();
  }

  private void replicateMutation() {
    services.localSyncs().trackMutation(this);
    for (int index = 0; index < followers.size(); index++) {
      followers.get(index).sendMutations();
    }
  }

  /** Matches the followers to the replica set, which a reassignment changes. */
  private void updateFollowers() {
    PartitionState state = isr.getState();
    List<FollowerProgress> updated = new ArrayList<>(state.replicas().length - 1);
    int knownMask = state.getReplicaBit(environment.brokerId());
    for (FollowerProgress follower : followers) {
      int replicaBit = state.getReplicaBit(follower.getPeer().getBrokerId());
      if (replicaBit == 0) {
        follower.close();
      } else {
        follower.applyReplicaBit(replicaBit);
        updated.add(follower);
        knownMask |= replicaBit;
      }
    }
    for (int brokerId : state.replicas()) {
      int replicaBit = state.getReplicaBit(brokerId);
      if ((knownMask & replicaBit) == 0) {
        FollowerProgress follower =
            new FollowerProgress(
                services, this, services.peers().getOrCreatePeer(brokerId), replicaBit);
        follower.getPeer().addFollower(follower);
        updated.add(follower);
      }
    }
    followers = updated;
    if (isr.needsConfirmation() || isr.hasReleasableFormerMembers()) {
      services.proposer().requestUrgentReview(this);
    } else {
      services.proposer().requestReview(this);
    }
  }
}
