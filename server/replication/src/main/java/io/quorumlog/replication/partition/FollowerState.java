package io.quorumlog.replication.partition;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.replication.ReplicationEnvironment;
import io.quorumlog.replication.link.AppendEntry;
import io.quorumlog.replication.link.ControlMessage;
import io.quorumlog.replication.link.PeerLink;
import io.quorumlog.replication.link.ReceiveSession;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.ReadableLog;
import org.jspecify.annotations.Nullable;

/** The follower's side of a session: truncates as the leader's epochs require, then appends. */
final class FollowerState implements ReceiveSession {
  private final PartitionServices services;
  private final ReplicationEnvironment environment;
  private final PartitionReplica replica;
  private final PartitionLog log;
  private final PeerLink link;
  private final long sessionId;
  private final int leaderEpoch;

  /** Whether the log is a prefix of the leader's. Nothing is appended before. */
  private boolean started;

  /** Whether the log takes the snapshot of this session, and lacks chunks of it. */
  private boolean isReceivingSnapshot;

  /** The end offset at which the caught-up epoch is due, or {@link Long#MAX_VALUE} if it is not. */
  private long caughtUpOffset = Long.MAX_VALUE;

  /** The high watermark in the leader's last entry, or {@link Long#MAX_VALUE} before the first. */
  private long leaderHighWatermark = Long.MAX_VALUE;

  FollowerState(
      PartitionServices services,
      PartitionReplica replica,
      PeerLink link,
      ControlMessage.Open open) {
    this.services = services;
    this.environment = services.environment();
    this.replica = replica;
    this.log = replica.getLog();
    this.link = link;
    this.sessionId = open.sessionId();
    this.leaderEpoch = open.leaderEpoch();
  }

  /** Starts at {@code directStart} if the log contains it, and otherwise reports its position. */
  void answerOpen(ControlMessage.@Nullable LogEnd directStart) {
    ControlMessage.Position position =
        Reconciliation.describePosition(sessionId, replica, leaderEpoch);
    if (directStart != null && Reconciliation.containsEnd(position, directStart)) {
      link.sendControl(new ControlMessage.Accept(sessionId));
      long offset = directStart.endOffset();
      handleStart(
          new ControlMessage.Start(
              sessionId,
              offset,
              ControlMessage.Prefix.MATCHING,
              offset,
              directStart.startOffset(),
              offset,
              directStart.remoteOffsetCount()));
    } else {
      link.sendControl(position);
    }
  }

  /** Returns whether the log is a prefix of the leader's that reaches its last high watermark. */
  boolean hasCommittedRecords() {
    return log.getEndOffset() >= leaderHighWatermark;
  }

  void announceReaders() {
    link.sendControl(new ControlMessage.ReaderNotice(sessionId));
  }

  @Override
  public void sendPosition(int maxLeaderEpoch) {
    link.sendControl(Reconciliation.describePosition(sessionId, replica, maxLeaderEpoch));
  }

  @Override
  public void handleStart(ControlMessage.Start start) {
    long offset = start.offset();
    boolean matching = start.prefix() == ControlMessage.Prefix.MATCHING;
    boolean hasSnapshot = start.snapshotOffset() != ControlMessage.Start.NO_SNAPSHOT;
    if (started
        || offset < 0
        || start.getEarliestOffset() < 0
        || start.snapshotLevel() > FeatureLevels.LATEST
        || offset > start.caughtUpOffset()
        || (hasSnapshot
            && (start.snapshotOffset() < offset || start.snapshotOffset() > start.caughtUpOffset()))
        || (matching && offset > log.getEndOffset())) {
      throw new MalformedMessageException(
          "unexpected %s with started=%b, endOffset=%d"
              .formatted(start, started, log.getEndOffset()));
    }
    boolean repair = start.prefix() == ControlMessage.Prefix.UNREADABLE;
    if (repair != (log.getDamage() == PartitionLog.Damage.UNREADABLE_RANGE)) {
      replica.stopFollowing(true);
      return;
    }
    long replaceableOffset =
        repair && start.matchOffset() == 0
            ? start.caughtUpOffset()
            : Math.max(offset, start.matchOffset());
    DivergedRecords divergedRecords = services.divergedRecords();
    boolean mayHaveDiverged =
        divergedRecords.predatesUncleanElection(
            replica.getPartitionId(), Reconciliation.getLatestEpoch(log));
    // Neither the high watermark nor the start offset can be lowered, so the log is copied again.
    boolean mustDiscardLog =
        !repair && (offset < log.getHighWatermark() || start.startOffset() < log.getStartOffset());
    if (mayHaveDiverged) {
      if (mustDiscardLog && !backUpSharedRecords(start)) {
        return;
      }
      if (!divergedRecords.saveRecords(replica.getPartitionId(), log, start.matchOffset())) {
        replica.stopFollowing(true);
        return;
      }
    } else if (replaceableOffset < log.getHighWatermark()) {
      // This log may be the last copy of those records, so it is kept for the operator.
      replica.refuseLeader(
          "the leader lacks committed records from offset %d to highWatermark=%d"
              .formatted(replaceableOffset, log.getHighWatermark()));
      return;
    } else if (replica.isLogFromReplacedDisk()
        && !divergedRecords.saveRecords(
            replica.getPartitionId(), log, Math.max(start.matchOffset(), log.getHighWatermark()))) {
      replica.stopFollowing(true);
      return;
    }
    if (mustDiscardLog) {
      environment.runtime().countEvent("replication.log_discarded");
      discardLog(0, 0);
      return;
    }
    if (repair
        || (!matching && log.getHighWatermark() < offset)
        // Its epochs and producers below the offset may be those of another history.
        || (mayHaveDiverged && start.matchOffset() < offset)) {
      replica.resetLog(start.getEarliestOffset(), offset);
    } else if (offset < log.getEndOffset()) {
      replica.truncateLog(offset);
    }
    if (mayHaveDiverged) {
      divergedRecords.recordReconciliation(replica.getPartitionId(), leaderEpoch);
    }
    replica.markReconciled();
    // A log that reaches the snapshot keeps its own state, because it may be electable.
    isReceivingSnapshot =
        hasSnapshot && (log.needsSnapshot() || log.getEndOffset() < start.snapshotOffset());
    if (isReceivingSnapshot) {
      // A lower level would drop the snapshot's transactions.
      environment.store().raiseFeatureLevel(start.snapshotLevel());
      log.startSnapshot(start.snapshotOffset());
    } else if (log.needsSnapshot()) {
      // The position of the next session requests it.
      replica.stopFollowing(false);
      return;
    }
    started = true;
    caughtUpOffset = start.caughtUpOffset();
  }

  /**
   * Returns whether the records that this log shares with the leader have a third copy, in a file
   * or, if the disk has no space for that, on another ISR member. Otherwise ends the session.
   */
  private boolean backUpSharedRecords(ControlMessage.Start start) {
    if (start.matchOffset() <= Math.max(start.startOffset(), log.getStartOffset())) {
      return true;
    }
    DivergedRecords divergedRecords = services.divergedRecords();
    if (divergedRecords.hasBackup(replica.getPartitionId())
        || divergedRecords.computePendingBytes() + log.getSizeBytes()
            <= environment.store().getHeadroomBytes()) {
      if (divergedRecords.saveBackup(replica.getPartitionId(), log)) {
        return true;
      }
      replica.stopFollowing(true);
      return false;
    }
    if (Integer.bitCount(replica.getState().isrMask()) > 1) {
      return true;
    }
    replica.refuseLeader(
        "the disk has no space for a backup of sizeBytes=%d before the log is copied again"
            .formatted(log.getSizeBytes()));
    return false;
  }

  @Override
  public void handleSnapshotData(ControlMessage.SnapshotData data) {
    if (isReceivingSnapshot && log.addSnapshotChunk(data.chunk())) {
      isReceivingSnapshot = false;
    }
  }

  /** Only a started session's log is known to be a prefix of the leader's. */
  @Override
  public void handleRemoteNotice(ControlMessage.RemoteNotice notice) {
    if (started) {
      log.setRemoteSummary(notice.summary());
    }
  }

  @Override
  public void handleLinkClose() {
    replica.handleLeaderLinkClose();
  }

  @Override
  public void handleEntry(AppendEntry entry) {
    if (!started) {
      // It follows a direct start that this log does not contain.
      return;
    }
    String defect =
        isReceivingSnapshot
            ? "an entry precedes the last chunk of the snapshot"
            : Batches.findDefect(entry, log, leaderEpoch);
    if (defect != null) {
      replica.refuseLeader(defect);
      return;
    }
    boolean isPausedCopy = environment.store().getCopyHeadroomBytes() == 0 && isUnfinishedCopy();
    if (isPausedCopy && environment.store().isDiskNearlyFull() && log.getSizeBytes() > 0) {
      // The replicas that are in sync need the space, and the leader has these records.
      environment.runtime().countEvent("replication.unfinished_copy_discarded");
      discardLog(entry.earliestOffset, entry.startOffset);
      return;
    }
    if ((isPausedCopy || environment.store().isDiskFull())
        && (entry.batches.isReadable() || log.getEndOffset() < entry.highWatermark)) {
      // Each new session repeats the start offset, so retention frees space outside the ISR too.
      applyOffsets(entry);
      services.scheduler().requestSync();
      environment.runtime().countEvent("replication.follower_disk_full");
      replica.stopFollowing(true);
      return;
    }
    if (!adoptTombstoneHorizon(entry.tombstoneHorizon)) {
      environment.runtime().countEvent("replication.missed_tombstones");
      discardLog(entry.earliestOffset, entry.startOffset);
      return;
    }
    if (log.needsSnapshotBefore(entry.batches)) {
      environment.runtime().countEvent("replication.snapshot_requested");
      log.startSnapshot(log.getEndOffset());
      replica.stopFollowing(false);
      return;
    }
    long previousHighWatermark = log.getHighWatermark();
    if (entry.batches.isReadable()) {
      services
          .scheduler()
          .recordAppend(BatchHeader.getBatchSizeBytes(entry.batches, entry.batches.readerIndex()));
      log.appendBatches(entry.batches, entry.highWatermark);
    }
    boolean hasCommittedBlocks = log.getHighWatermark() > previousHighWatermark;
    if (log.getEndOffset() >= caughtUpOffset) {
      caughtUpOffset = Long.MAX_VALUE;
      log.setCaughtUpEpoch(leaderEpoch);
      DivergedRecords divergedRecords = services.divergedRecords();
      if (divergedRecords.hasBackup(replica.getPartitionId())) {
        services
            .localSyncs()
            .waitForSync(() -> divergedRecords.deleteBackup(replica.getPartitionId()));
      }
    }
    applyOffsets(entry);
    if (hasCommittedBlocks) {
      replica.publishHighWatermark();
    }
  }

  /**
   * Returns false if this log may hold a record whose tombstone the leader has removed. Copying on
   * would resurrect that key.
   */
  private boolean adoptTombstoneHorizon(long leaderHorizon) {
    long endOffset = log.getEndOffset();
    if (leaderHorizon > endOffset) {
      if (log.getStartOffset() < endOffset && log.getTombstoneHorizon() < leaderHorizon) {
        return false;
      }
      log.inheritTombstoneHorizon(leaderHorizon);
    } else if (log.getTombstoneHorizon() > endOffset) {
      // This leader has compacted less than the one that the log was copied from so far.
      log.inheritTombstoneHorizon(endOffset);
    } else if (leaderHorizon > log.getTombstoneHorizon()
        && leaderHorizon <= log.getStartOffset()
        && log.getRemoteOffsetCount() > 0) {
      // As a leader, this copy must avoid the objects from before that compaction.
      log.inheritTombstoneHorizon(leaderHorizon);
    }
    return true;
  }

  /**
   * Returns whether a reassignment has added this replica, and it has never acknowledged a write.
   */
  private boolean isUnfinishedCopy() {
    PartitionState state = replica.getState();
    return log.getCaughtUpEpoch() == ReadableLog.NO_EPOCH
        && (state.getAddedMask()
                & ~(state.isrMask() | state.elrMask() | state.unverifiedMask())
                & state.getReplicaBit(environment.brokerId()))
            != 0;
  }

  /** Empties the log and ends the session, so that the leader starts another. */
  private void discardLog(long earliestOffset, long startOffset) {
    // The first reset drops the caught-up epoch, which an empty log must not claim.
    log.resetTo(earliestOffset, startOffset);
    replica.resetLog(earliestOffset, startOffset);
    replica.stopFollowing(false);
  }

  private void applyOffsets(AppendEntry entry) {
    leaderHighWatermark = entry.highWatermark;
    if (!hasCommittedRecords()) {
      replica.reviewFollowerReads();
    }
    replica.advanceHighWatermark(Math.min(entry.highWatermark, log.getEndOffset()));
    log.advanceOffsets(entry.earliestOffset, entry.startOffset);
  }

  /**
   * Tells the leader which of its frames still count for this partition, and which epoch is known.
   */
  void closeSession(boolean faulty) {
    link.getReceiveStream().removeSession(sessionId);
    link.sendControl(
        new ControlMessage.Close(
            sessionId, replica.getKnownEpoch(), link.getReceivedSequence(), faulty));
  }
}
