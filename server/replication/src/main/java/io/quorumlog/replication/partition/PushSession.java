package io.quorumlog.replication.partition;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.replication.ReplicationConfig;
import io.quorumlog.replication.catchup.CatchUpRate;
import io.quorumlog.replication.catchup.CatchUpService;
import io.quorumlog.replication.catchup.CatchUpSession;
import io.quorumlog.replication.link.AppendEntry;
import io.quorumlog.replication.link.ControlMessage;
import io.quorumlog.replication.link.PeerLink;
import io.quorumlog.replication.link.SendSession;
import io.quorumlog.replication.link.SnapshotTransfers;
import io.quorumlog.runtime.CompositeOutput;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.ReadableLog;
import io.quorumlog.storage.RemoteSummary;
import io.quorumlog.storage.StateSnapshot;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of a session. Its batches travel on the live link or on the catch-up
 * connection, and it switches only when nothing is in flight. Only live acknowledgements count as
 * progress, because only they are ordered with the follower's {@link ControlMessage.Close}.
 */
final class PushSession implements SendSession, CatchUpSession, SnapshotTransfers.Source {
  private enum State {
    /** Waits for the follower's first answer. After a direct start, it already sends entries. */
    OPENING,
    /** Searches for an epoch that both logs contain. */
    PROBING,
    /** The follower is patching its unreadable ranges, and will close this session. */
    AWAITING_PATCHES,
    /** The follower's log is unreadable, and may be discarded once it has left the ISR. */
    AWAITING_REPAIR,
    /** Reads the leader's whole log before the follower discards its own. */
    VERIFYING,
    /**
     * Waits for its turn, and sends the state of the batches that the follower will not receive.
     */
    SENDING_SNAPSHOT,
    CATCHING_UP,
    LIVE,
    /** The follower knows a later epoch. It still acknowledges the frames that it accepted. */
    FENCED,
    CLOSED
  }

  private final long id;
  private final PeerLink link;
  private final CatchUpService catchUp;
  private final FollowerProgress follower;
  private final LeaderState leader;
  private final ReadableLog log;
  private final CatchUpRate catchUpRate = new CatchUpRate();
  private final ControlMessage.@Nullable LogEnd directStart;
  private State state = State.OPENING;
  private boolean isOpenSent;

  /** Whether the follower takes the session's entries, apart from the ignored ones. */
  private boolean isStarted;

  /** The oldest unacknowledged entries, which followed a direct start that the follower refused. */
  private int ignoredEntryCount;

  /** The {@link ControlMessage.Start#matchOffset} of a follower that awaits its repair. */
  private long repairMatchOffset;

  /** The start that is sent with the first chunk of a snapshot. */
  private ControlMessage.@Nullable Start snapshotStart;

  /** Whether the leader was damaged when it chose {@link #snapshotStart}. */
  private boolean wasLeaderDamaged;

  /** Whether the follower has asked for the snapshot, because an earlier copy did not finish. */
  private boolean isRepeatedCopy;

  /** The offset of a repeated copy's snapshot, from its capture until the follower is in sync. */
  private long repeatedSnapshotOffset = Long.MAX_VALUE;

  private long caughtUpOffset = Long.MAX_VALUE;
  private long acceptedSequence = Long.MAX_VALUE;
  private long sentOffset;
  private long sentStartOffset;
  private int unackedEntryCount;
  private boolean queued;

  /** Whether the next live entry must be acknowledged even if it carries nothing new. */
  private boolean ackNeeded;

  /** Whether the follower serves consumers. */
  private boolean hasReaders;

  PushSession(
      long id,
      PeerLink link,
      CatchUpService catchUp,
      FollowerProgress follower,
      ControlMessage.@Nullable LogEnd directStart) {
    this.directStart = directStart;
    this.catchUp = catchUp;
    this.id = id;
    this.link = link;
    this.follower = follower;
    this.leader = follower.getLeader();
    this.log = leader.getLog();
  }

  @Override
  public long getId() {
    return id;
  }

  @Override
  public PartitionId getPartitionId() {
    return leader.getPartitionId();
  }

  @Override
  public PartitionState getPartitionState() {
    return leader.getReplica().getState();
  }

  @Override
  public boolean isInMaximalIsr() {
    return follower.isInMaximalIsr();
  }

  @Override
  public boolean isBlockingWrites() {
    return follower.isElectable() || leader.getIsr().isBelowMinimum();
  }

  @Override
  public ReadableLog getLog() {
    return log;
  }

  @Override
  public CatchUpRate getCatchUpRate() {
    return catchUpRate;
  }

  @Override
  public long getSentOffset() {
    return sentOffset;
  }

  boolean isLive() {
    return state == State.LIVE;
  }

  @Override
  public boolean isCatchingUp() {
    return state == State.CATCHING_UP && leader.isReplicating();
  }

  boolean isAccepted() {
    return state != State.OPENING && state != State.FENCED && state != State.CLOSED;
  }

  boolean isAwaitingAck(long endOffset) {
    return unackedEntryCount > 0 && sentOffset >= endOffset;
  }

  @Override
  public void sendOpen() {
    isOpenSent = true;
    link.sendControl(
        new ControlMessage.Open(
            id,
            leader.getPartitionId(),
            leader.getLeaderEpoch(),
            follower.getMinPartitionEpoch(),
            directStart));
    if (directStart != null) {
      sentOffset = directStart.endOffset();
      caughtUpOffset = sentOffset;
      ackNeeded = true;
      enqueueEntry();
    }
  }

  @Override
  public void handleAccept() {
    if (!isAwaitingAccept()) {
      throw new MalformedMessageException(
          "acceptance of sessionId=%d in state %s".formatted(id, state));
    }
    finishOpening();
    state = State.LIVE;
    isStarted = true;
    follower.setAwaitingStart(false);
    sendRemoteSummary();
    follower.handleDamageReport(false);
    if (sentOffset < log.getEndOffset()) {
      sendMutations();
    }
  }

  private boolean isAwaitingAccept() {
    return state == State.OPENING && isOpenSent && directStart != null;
  }

  void expediteOpen() {
    if (state == State.OPENING) {
      link.getPushStream().expediteOpen(this);
    }
  }

  void sendMutations() {
    if (state == State.LIVE || isAwaitingAccept()) {
      enqueueEntry();
      link.requestFlush();
    }
  }

  /**
   * Sends the high watermark with the link's next frame. Unless consumers wait for it, that may
   * take until the monitor runs.
   */
  void sendHighWatermark() {
    if (hasReaders) {
      sendMutations();
    } else if (state == State.LIVE || isAwaitingAccept()) {
      enqueueEntry();
    }
  }

  @Override
  public void handleReaderNotice() {
    hasReaders = true;
    sendHighWatermark();
  }

  @Override
  public void handlePosition(ControlMessage.Position position) {
    if (state != State.OPENING && state != State.PROBING) {
      throw new MalformedMessageException(
          "position for sessionId=%d in state %s".formatted(id, state));
    }
    if (!leader.isReplicating()) {
      return;
    }
    if (isAwaitingAccept()) {
      follower.countRefusedDirectStart();
    }
    finishOpening();
    follower.handlePosition(position);
    state = State.PROBING;
    if (Reconciliation.sharesCommittedRecords(log, position, follower.isElectable())) {
      leader.adoptOffsets(
          position.getEarliestOffset(), position.startOffset(), position.highWatermark());
    }
    ControlMessage answer = Reconciliation.answerPosition(log, position);
    follower.setAwaitingStart(answer instanceof ControlMessage.Start);
    if (!(answer instanceof ControlMessage.Start start)) {
      link.sendControl(answer);
    } else if (position.unreadable()) {
      state = position.patching() ? State.AWAITING_PATCHES : State.AWAITING_REPAIR;
      repairMatchOffset = start.matchOffset();
      follower.markFaulty();
    } else if (Reconciliation.discardsSharedRecords(position, start)
        && (leader.isDamaged() || !follower.isLeaderLogVerified())) {
      verifyLog(follower::handleLeaderLogVerified);
    } else {
      startSending(start, position.needsSnapshot());
    }
  }

  /**
   * Rebuilds an unreadable follower, unless that could discard the only readable copy of a record.
   */
  void startRepairIfRequested() {
    if (state != State.AWAITING_REPAIR) {
      return;
    }
    verifyLog(
        () ->
            startSending(
                new ControlMessage.Start(
                    id,
                    log.getStartOffset(),
                    ControlMessage.Prefix.UNREADABLE,
                    log.getEndOffset(),
                    log.getStartOffset(),
                    repairMatchOffset,
                    log.getRemoteOffsetCount()),
                /* isSnapshotRequested= */ false));
  }

  /**
   * Runs {@code onReadable} if the leader can read its whole log, and otherwise ends the session.
   */
  private void verifyLog(Runnable onReadable) {
    if (leader.isDamaged()) {
      abort();
      return;
    }
    state = State.VERIFYING;
    LogVerification.verifyLog(
        leader.getReplica().getRepairBudgets(),
        log,
        () -> state == State.VERIFYING && leader.isReplicating(),
        readable -> {
          if (readable && !leader.isDamaged()) {
            onReadable.run();
          } else {
            abort();
          }
        });
  }

  @Override
  public void handleClose(ControlMessage.Close close) {
    if (close.knownEpoch() > leader.getLeaderEpoch()) {
      finishOpening();
      cancelSnapshot();
      state = State.FENCED;
      acceptedSequence = close.acceptedSequence();

      leader.getReplica().observeLeaderEpoch(close.knownEpoch());
    } else {
      follower.abortSession(close.faulty());
    }
  }

  @Override
  public void writeLiveEntry(CompositeOutput output, int maxBytes) {
    queued = false;
    if (!leader.isReplicating()
        || !(state == State.LIVE || isAwaitingAccept() || (state == State.CATCHING_UP && ackNeeded))
        || reopenIfBehindLogStart()) {
      return;
    }
    LogSlice slice = null;
    if (state != State.CATCHING_UP && sentOffset < log.getEndOffset()) {
      slice = log.readFromMemory(sentOffset, log.getEndOffset(), maxBytes);
      if (state == State.LIVE && (slice == null || slice.getSizeBytes() == 0)) {
        state = State.CATCHING_UP;
        ackNeeded = true;
        follower.handleCatchUpStart();
      }
    }
    AppendEntry.writeEntry(output, id, sentOffset, log, slice);
    if (slice != null) {
      sentOffset = slice.getEndOffset();
    }
    if (ackNeeded || slice != null || sentStartOffset != log.getEarliestOffset()) {
      ackNeeded = false;
      sentStartOffset = log.getEarliestOffset();
      unackedEntryCount++;
      link.getPushStream().trackEntry(this, sentStartOffset, sentOffset);
    }
    if (state == State.LIVE && sentOffset < log.getEndOffset()) {
      enqueueEntry();
    }
  }

  @Override
  public void handleAck(long sequence, long startOffset, long endOffset) {
    if (state == State.CLOSED) {
      return;
    }
    unackedEntryCount--;
    if (ignoredEntryCount > 0) {
      ignoredEntryCount--;
    } else if (isStarted && sequence <= acceptedSequence && endOffset >= caughtUpOffset) {
      follower.handleSynced(startOffset, endOffset);
      if (follower.isInMaximalIsr()) {
        repeatedSnapshotOffset = Long.MAX_VALUE;
      }
    }
    // An entry that is still to be written follows the start, which the catch-up must not overtake.
    if (state == State.CATCHING_UP && unackedEntryCount == 0 && !ackNeeded) {
      catchUp.enqueueSession(link, this);
    }
    leader.advanceHighWatermark();
  }

  @Override
  public void writeCatchUpEntry(ByteBuf output, LogSlice slice) {
    AppendEntry.writeEntry(output, id, sentOffset, log, slice);
    sentOffset = slice.getEndOffset();
  }

  /** Continues on the live link, whose next acknowledgement covers what the catch-up sent. */
  @Override
  public void finishCatchUp() {
    state = State.LIVE;
    ackNeeded = true;
    sendMutations();
  }

  /** Reconciles again if the next batch was deleted, which resets the follower. */
  @Override
  public boolean reopenIfBehindLogStart() {
    boolean behind = sentOffset < log.getStartOffset();
    if (behind) {
      follower.openSession();
    }
    return behind;
  }

  @Override
  public void handleReadFailure() {
    leader.getReplica().handleReadFailure(sentOffset);
    abort();
  }

  /** Ends the session because of a failure on the leader's side. */
  @Override
  public void abort() {
    if (state != State.CLOSED) {
      follower.abortSession(false);
    }
  }

  void close() {
    if (finishOpening()) {
      link.sendControl(new ControlMessage.Cancel(leader.getPartitionId()));
    }
    cancelSnapshot();
    state = State.CLOSED;
    link.getPushStream().removeSession(this);
  }

  /** Must precede every transition out of OPENING. Returns whether an Open was unanswered. */
  private boolean finishOpening() {
    return state == State.OPENING && link.getPushStream().finishOpen(this);
  }

  /**
   * A follower that meets a gap which is not predicted here requests a snapshot in its next
   * session.
   */
  private void startSending(ControlMessage.Start start, boolean isSnapshotRequested) {
    if (isSnapshotRequested
        || (start.offset() > 0 && start.prefix() != ControlMessage.Prefix.MATCHING)
        || start.offset() < leader.getLog().getCompactedOffset()
        || isLongCopy(start.offset())) {
      state = State.SENDING_SNAPSHOT;
      snapshotStart = start;
      isRepeatedCopy = isSnapshotRequested;
      wasLeaderDamaged = leader.isDamaged();
      link.getSnapshotTransfers().enqueueTransfer(this);
    } else {
      sendStart(start);
      startEntries();
    }
  }

  /**
   * Returns whether a snapshot is cheaper than deriving its state from the batches, which the
   * follower can then store in blocks. A follower with records must discard its own state for it.
   */
  private boolean isLongCopy(long fromOffset) {
    ReplicationConfig config = follower.getConfig();
    return leader.getStoredFeatureLevel() >= FeatureLevels.BLOCK_ENTRIES
        && !follower.isElectable()
        && !leader.getLog().hasLostProducers()
        && log.estimateBytesFrom(fromOffset)
            >= (fromOffset <= log.getStartOffset()
                ? config.chunkBytes() / 16
                : 8L * config.windowBytes());
  }

  @Override
  public @Nullable StateSnapshot openSnapshot() {
    if (!leader.isReplicating()) {
      return null;
    }
    StateSnapshot snapshot =
        leader.getLog().openSnapshot(Objects.requireNonNull(snapshotStart).offset());
    if (isRepeatedCopy) {
      repeatedSnapshotOffset = snapshot.getOffset();
    }
    return snapshot;
  }

  /**
   * Returns the batch end above which a compaction would leave gaps that end a repeated copy again,
   * or {@link Long#MAX_VALUE}. Without it, no copy that is slower than compaction finishes.
   */
  long getCompactionLimit() {
    return Math.max(repeatedSnapshotOffset, sentOffset);
  }

  @Override
  public boolean announceSnapshot(long offset) {
    ControlMessage.Start start = Objects.requireNonNull(snapshotStart);
    if (!leader.isReplicating()) {
      return false;
    }
    if (leader.isDamaged() && !wasLeaderDamaged) {
      // The follower must not discard its log on the strength of an outdated verification.
      abort();
      return false;
    }
    sentOffset = start.offset();
    if (reopenIfBehindLogStart()) {
      return false;
    }
    sendStart(start.withSnapshot(offset, leader.getStoredFeatureLevel()));
    return true;
  }

  @Override
  public void handleSnapshotSent() {
    startEntries();
  }

  private void cancelSnapshot() {
    if (state == State.SENDING_SNAPSHOT) {
      link.getSnapshotTransfers().cancelTransfer(this);
    }
  }

  private void sendStart(ControlMessage.Start start) {
    isStarted = true;
    follower.setAwaitingStart(false);
    ignoredEntryCount = unackedEntryCount;
    sentOffset = start.offset();
    caughtUpOffset = start.caughtUpOffset();
    link.sendControl(start);
    sendRemoteSummary();
  }

  void sendRemoteSummary() {
    RemoteSummary summary = log.getRemoteSummary();
    if (isStarted && summary != null) {
      link.sendRemoteSummary(id, summary);
    }
  }

  private void startEntries() {
    // Writes wait for an ISR member, so its backlog is live traffic.
    state =
        follower.isInMaximalIsr() || sentOffset == caughtUpOffset ? State.LIVE : State.CATCHING_UP;
    ackNeeded = true;
    enqueueEntry();
  }

  private void enqueueEntry() {
    if (!queued) {
      queued = true;
      link.getPushStream().enqueueSession(this);
    }
  }
}
