package io.quorumlog.replication.link;

import io.netty.util.collection.LongObjectHashMap;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.replication.ReplicationEnvironment;
import io.quorumlog.runtime.CompositeOutput;
import io.quorumlog.runtime.PauseAwareClock;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The leader's half of a link: fills frames from the sessions that have something to send, within a
 * window, and turns cumulative acknowledgements into per-partition progress. Batches that do not
 * fit the window stay in the log, so a slow follower costs no further memory.
 */
public final class PushStream {

  private record SentFrame(int sizeBytes, long confirmationNumber, long sendNanos) {}

  private record SentEntry(long sequence, SendSession session, long startOffset, long endOffset) {}

  private final ReplicationEnvironment environment;
  private final PeerLink link;
  private final LongObjectHashMap<SendSession> sessionsById = new LongObjectHashMap<>();
  private final ArrayDeque<SendSession> readySessions = new ArrayDeque<>();
  private final ArrayDeque<SentFrame> unackedFrames = new ArrayDeque<>();
  private final ArrayDeque<SentEntry> unackedEntries = new ArrayDeque<>();

  /**
   * The sessions whose {@link ControlMessage.Open} waits for capacity in the window of openings.
   */
  private final SequencedSet<SendSession> unopenedSessions = new LinkedHashSet<>();

  private int unansweredOpenCount;
  private int meanCopiedBytes;
  private long ackedSequence;
  private long unackedBytes;
  private boolean ackRequested;
  private long lastProgressNanos;
  private long windowFullSinceNanos = PauseAwareClock.NEVER;

  PushStream(ReplicationEnvironment environment, PeerLink link) {
    this.environment = environment;
    this.link = link;
  }

  /**
   * Adds a session. Unless {@code isUrgent}, it is opened within a window, so that thousands of
   * them delay neither the peer's loop nor the writes that share the link.
   */
  public void openSession(SendSession session, boolean isUrgent) {
    sessionsById.put(session.getId(), session);
    if (unansweredOpenCount < environment.config().slicePartitionCount() || isUrgent) {
      sendOpen(session);
    } else {
      environment.runtime().countEvent("replication.session_deferred");
      unopenedSessions.add(session);
    }
  }

  /** Opens {@code session} now if it still waits for the window, because a request needs it. */
  public void expediteOpen(SendSession session) {
    if (unopenedSessions.remove(session)) {
      sendOpen(session);
    }
  }

  /**
   * Called when {@code session} stops waiting for its first position.
   *
   * @return whether the peer was told of the session
   */
  public boolean finishOpen(SendSession session) {
    if (unopenedSessions.remove(session)) {
      return false;
    }
    unansweredOpenCount--;
    if (unansweredOpenCount < environment.config().slicePartitionCount()
        && !unopenedSessions.isEmpty()) {
      sendOpen(unopenedSessions.removeFirst());
    }
    return true;
  }

  private void sendOpen(SendSession session) {
    unansweredOpenCount++;
    session.sendOpen();
    // Also repeats a leadership confirmation that was lost with the previous link.
    ackRequested = true;
  }

  public void removeSession(SendSession session) {
    sessionsById.remove(session.getId());
  }

  /** Lets {@code session} write an entry into the next frame. A session is queued at most once. */
  public void enqueueSession(SendSession session) {
    readySessions.add(session);
  }

  /** Makes the peer acknowledge a frame that is sent after this call. */
  void requestAck() {
    ackRequested = true;
    link.requestFlush();
  }

  void resumeSending() {
    if (!hasSendableEntries()) {
      return;
    }
    if (windowFullSinceNanos == PauseAwareClock.NEVER) {
      link.requestFlush();
    } else {
      link.resumeFlush();
    }
  }

  boolean hasSendableEntries() {
    return (ackRequested || !readySessions.isEmpty()) && isWindowOpen();
  }

  /**
   * Returns whether the peer has made no progress for {@code timeoutNanos}, or has been behind for
   * the maximum lag time.
   */
  boolean isStalled(long timeoutNanos) {
    long maxLagNanos = link.getPeer().getHealth().getMaxLagNanos();
    return getNanosWithoutProgress() > timeoutNanos
        || hasFrameOlderThan(maxLagNanos)
        || environment.clock().hasElapsed(windowFullSinceNanos, maxLagNanos);
  }

  /** Returns whether a frame has been unacknowledged for {@code ageNanos}. */
  boolean hasFrameOlderThan(long ageNanos) {
    SentFrame oldest = unackedFrames.peek();
    return oldest != null && environment.clock().hasElapsed(oldest.sendNanos, ageNanos);
  }

  /** Returns 0 if the peer has acknowledged everything. */
  long getNanosWithoutProgress() {
    return unackedFrames.isEmpty() ? 0 : environment.clock().getNanos() - lastProgressNanos;
  }

  /** Records that the peer has acknowledged a frame, or reports that it is working on one. */
  void recordProgress() {
    link.getPeer().getHealth().recordDelay(getNanosWithoutProgress());
    lastProgressNanos = environment.clock().getNanos();
  }

  public long getUnackedBytes() {
    return unackedBytes;
  }

  /** Appends entries to a frame, and returns its flags. */
  int writeEntries(CompositeOutput output) {
    if (!isWindowOpen()) {
      return 0;
    }
    int startIndex = output.getSizeBytes();
    int bufferStartIndex = output.getBuffer().writerIndex();
    int previousEntryCount = unackedEntries.size();
    // A buffer that grows entry by entry is copied each time.
    output
        .getBuffer()
        .ensureWritable(
            (int)
                Math.min(
                    environment.config().chunkBytes(),
                    (long) readySessions.size() * meanCopiedBytes));
    while (!readySessions.isEmpty()
        && output.getSizeBytes() - startIndex < environment.config().chunkBytes()) {
      readySessions.remove().writeLiveEntry(output, environment.config().chunkBytes());
    }
    if (readySessions.isEmpty()) {
      windowFullSinceNanos = PauseAwareClock.NEVER;
    } else if (windowFullSinceNanos == PauseAwareClock.NEVER) {
      windowFullSinceNanos = environment.clock().getNanos();
    }
    boolean needsSync = unackedEntries.size() > previousEntryCount;
    if (!needsSync && !ackRequested) {
      return 0;
    }
    ackRequested = false;
    if (unackedFrames.isEmpty()) {
      lastProgressNanos = environment.clock().getNanos();
    }
    int sizeBytes = output.getSizeBytes() - startIndex;
    unackedFrames.add(
        new SentFrame(
            sizeBytes, link.getPeer().getLastRequestNumber(), environment.clock().getNanos()));
    unackedBytes += sizeBytes;
    if (needsSync) {
      meanCopiedBytes =
          (output.getBuffer().writerIndex() - bufferStartIndex)
              / (unackedEntries.size() - previousEntryCount);
    }
    return PeerLink.ACK_REQUESTED | (needsSync ? PeerLink.SYNC_REQUESTED : 0);
  }

  /**
   * Notes the offsets that the follower has synced once it acknowledges the frame being written.
   */
  public void trackEntry(SendSession session, long startOffset, long endOffset) {
    unackedEntries.add(
        new SentEntry(ackedSequence + unackedFrames.size() + 1, session, startOffset, endOffset));
  }

  void handleAck(long sequence) {
    if (sequence == ackedSequence) {
      return;
    }
    if (sequence < ackedSequence || sequence > ackedSequence + unackedFrames.size()) {
      throw new MalformedMessageException(
          "acknowledged sequence=%d is outside %d to %d"
              .formatted(sequence, ackedSequence, ackedSequence + unackedFrames.size()));
    }
    recordProgress();
    link.recordAckLatency(environment.clock().getNanos() - unackedFrames.element().sendNanos);
    while (ackedSequence < sequence) {
      SentFrame frame = unackedFrames.remove();
      ackedSequence++;
      unackedBytes -= frame.sizeBytes;
      link.getPeer().recordConfirmation(frame.confirmationNumber);
    }
    resumeSending();
    while (!unackedEntries.isEmpty() && unackedEntries.element().sequence <= sequence) {
      SentEntry entry = unackedEntries.remove();
      entry.session.handleAck(entry.sequence, entry.startOffset, entry.endOffset);
    }
  }

  void handlePosition(ControlMessage.Position position) {
    SendSession session = sessionsById.get(position.sessionId());
    if (session != null) {
      session.handlePosition(position);
    }
  }

  void handleAccept(ControlMessage.Accept accept) {
    SendSession session = sessionsById.get(accept.sessionId());
    if (session != null) {
      session.handleAccept();
    }
  }

  void handleReaderNotice(ControlMessage.ReaderNotice notice) {
    SendSession session = sessionsById.get(notice.sessionId());
    if (session != null) {
      session.handleReaderNotice();
    }
  }

  void handleClose(ControlMessage.Close close) {
    SendSession session = sessionsById.get(close.sessionId());
    if (session != null) {
      session.handleClose(close);
    }
  }

  private boolean isWindowOpen() {
    return unackedBytes < environment.config().windowBytes()
        && unackedFrames.size() < AckQueue.MAX_FRAME_COUNT
        && link.isWritable();
  }
}
