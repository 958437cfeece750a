package io.quorumlog.raft.voter;

import io.quorumlog.raft.cluster.DiskTrust;
import io.quorumlog.raft.log.EntryBuffer;
import io.quorumlog.raft.log.LogEntry;
import io.quorumlog.raft.log.LogPosition;
import io.quorumlog.raft.log.MetadataLog;
import io.quorumlog.raft.log.Snapshot;
import io.quorumlog.raft.log.SnapshotChunk;
import io.quorumlog.raft.message.VoterMessage.AppendRequest;
import io.quorumlog.raft.message.VoterMessage.AppendResponse;
import io.quorumlog.raft.message.VoterMessage.SnapshotRequest;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Pushes the leader's log over one connection, and tracks the process at its other end. A new
 * connection gets a new replicator, so nothing that an earlier process acknowledged is credited to
 * a later one.
 */
final class Replicator {
  private static final long NO_BARRIER = Long.MAX_VALUE;
  private static final int MAX_UNACKNOWLEDGED_MESSAGES = 8;

  private final VoterContext context;
  private final MetadataLog log;
  private final EntryBuffer entries;
  private final int peerId;
  private final LongSupplier nextSequence;

  private long nextOffset;

  /** Flow control counts the entries and bytes from this offset to {@link #nextOffset}. */
  private long windowStartOffset;

  /** The follower has synced the leader's entries below this offset. */
  private long matchedEndOffset;

  /** The end of the entries that the follower's application has applied, or 0 if unknown. */
  private long appliedEndOffset;

  private @Nullable Snapshot transferredSnapshot;
  private int transferredByteCount;

  private long sentSequence;

  /** Rejections up to this sequence were caused by requests that a rewind has already replaced. */
  private long rewindSequence;

  private long acknowledgedSequence;
  private long sentCommitOffset;
  private long heartbeatDueNanos;
  private long lastResponseNanos;
  private long barrierOffset = NO_BARRIER;
  private boolean isVerified;

  /** What the follower has last reported. */
  private DiskTrust reportedTrust = DiskTrust.LOST_DATA;

  private List<Integer> reachableIds = List.of();

  Replicator(VoterContext context, int peerId, LongSupplier nextSequence) {
    this.context = context;
    this.log = context.log();
    this.entries = log.getEntries();
    this.peerId = peerId;
    this.nextSequence = nextSequence;
    nextOffset = entries.getEndOffset();
    windowStartOffset = nextOffset;
  }

  int getPeerId() {
    return peerId;
  }

  long getMatchedEndOffset() {
    return matchedEndOffset;
  }

  /**
   * Returns the offset of the next entry to send, which may have to wait for a snapshot transfer.
   */
  long getRetainedOffset() {
    return transferredSnapshot == null ? nextOffset : transferredSnapshot.getEndOffset();
  }

  long getAppliedEndOffset() {
    return appliedEndOffset;
  }

  long getAcknowledgedSequence() {
    return acknowledgedSequence;
  }

  boolean hasUnansweredRequest() {
    return acknowledgedSequence < sentSequence;
  }

  long getLastResponseNanos() {
    return lastResponseNanos;
  }

  boolean isVerified() {
    return isVerified;
  }

  /** Returns whether the follower reports itself as verified, so its disk records no lost data. */
  boolean hasConfirmedVerification() {
    return reportedTrust == DiskTrust.VERIFIED;
  }

  DiskTrust getTrust() {
    return isVerified ? DiskTrust.VERIFIED : reportedTrust;
  }

  /**
   * Returns whether the follower is unverified and has no barrier yet; see {@link Verification}.
   */
  boolean needsBarrier() {
    return lastResponseNanos != 0 && !isVerified && barrierOffset == NO_BARRIER;
  }

  /** Returns the voters and witnesses that the follower has last reported as connected. */
  List<Integer> getReachableIds() {
    return reachableIds;
  }

  void setReachableIds(List<Integer> nodeIds) {
    reachableIds = nodeIds;
  }

  void setBarrierOffset(long offset) {
    barrierOffset = offset;
  }

  void verifyIfBarrierPassed() {
    if (!isVerified
        && Verification.isBarrierPassed(barrierOffset, matchedEndOffset, log.getCommitOffset())) {
      isVerified = true;
      requestHeartbeat();
    }
  }

  void requestHeartbeat() {
    heartbeatDueNanos = 0;
  }

  void handleResponse(AppendResponse response) {
    lastResponseNanos = context.clock().getNanos();
    acknowledgedSequence = Math.max(acknowledgedSequence, response.sequence());
    reportedTrust = response.trust();
    appliedEndOffset = response.appliedEndOffset();
    isVerified |= hasConfirmedVerification();
    long offset = Math.min(response.offset(), entries.getEndOffset());
    if (response.isAccepted()) {
      matchedEndOffset = Math.max(matchedEndOffset, offset);
      nextOffset = Math.max(nextOffset, offset);
      windowStartOffset = Math.max(windowStartOffset, offset);
    } else if (response.sequence() > rewindSequence) {
      rewindSequence = sentSequence;
      nextOffset = offset;
      windowStartOffset = offset;
      requestHeartbeat();
    }
  }

  /**
   * Sends what flow control permits, and a heartbeat if one is due or the commit offset has
   * advanced.
   */
  void sendRequests() {
    if (!context.transport().isConnected(peerId)) {
      return;
    }
    while (context.transport().isWritable(peerId)) {
      if (needsSnapshot()) {
        sendChunk();
      } else if (nextOffset < entries.getEndOffset() && isWindowOpen()) {
        sendEntries(entries.readBatch(nextOffset, context.maxMessageBytes()));
      } else {
        break;
      }
    }
    if (!needsSnapshot()
        && (sentCommitOffset < log.getCommitOffset()
            || context.clock().getNanos() >= heartbeatDueNanos)) {
      sendEntries(List.of());
    }
  }

  private boolean needsSnapshot() {
    return nextOffset < entries.getStartOffset();
  }

  /**
   * The follower syncs at most one window at a time. An entry above the maximum message size counts
   * as one message, so that it does not fill the window alone.
   */
  private boolean isWindowOpen() {
    return nextOffset - windowStartOffset < MAX_UNACKNOWLEDGED_MESSAGES
        || entries.getSizeBytes(windowStartOffset, nextOffset)
            < (long) MAX_UNACKNOWLEDGED_MESSAGES * context.maxMessageBytes();
  }

  private void sendEntries(List<LogEntry> batch) {
    LogPosition previous = entries.getPosition(nextOffset);
    transferredSnapshot = null;
    sentSequence = nextSequence.getAsLong();
    sentCommitOffset = log.getCommitOffset();
    heartbeatDueNanos =
        context.clock().getNanos()
            + context.timing().getHeartbeatIntervalNanos()
            - context.timing().getTickNanos() / 2;
    context
        .transport()
        .sendRequest(
            peerId,
            new AppendRequest(
                context.getEpoch(),
                sentSequence,
                previous,
                batch,
                sentCommitOffset,
                isVerified,
                log.findEpochId(previous.epoch())));
    nextOffset += batch.size();
  }

  private void sendChunk() {
    if (transferredSnapshot == null) {
      transferredSnapshot = log.getSnapshot();
      transferredByteCount = 0;
    }
    SnapshotChunk chunk =
        transferredSnapshot.createChunk(transferredByteCount, context.maxMessageBytes());
    sentSequence = nextSequence.getAsLong();
    context
        .transport()
        .sendRequest(peerId, new SnapshotRequest(context.getEpoch(), sentSequence, chunk));
    transferredByteCount = chunk.getEndIndex();
    if (chunk.isLast()) {
      transferredSnapshot = null;
      nextOffset = Math.max(nextOffset, chunk.position().endOffset());
      windowStartOffset = nextOffset;
    }
  }
}
