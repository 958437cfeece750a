package io.quorumlog.replication.catchup;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.common.wire.MessageLevels;
import io.quorumlog.common.wire.Varints;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.replication.ReplicationEnvironment;
import io.quorumlog.replication.link.AppendEntry;
import io.quorumlog.replication.link.Hello;
import io.quorumlog.replication.link.Peer;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.Service;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.ReadableLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends the backlogs of one peer's sessions over a connection of their own, in rotation and without
 * waiting for each chunk's acknowledgement. Sessions that block writes go first, and then those
 * with the fewest copies.
 *
 * <p>Each frame after the {@link Hello} is one {@link AppendEntry}. From {@link
 * FeatureLevels#CATCH_UP_FEEDBACK} on, the bytes that remain for the peer precede it as a varint,
 * and an acknowledgement ends with whether the peer's live writes are delayed.
 */
final class CatchUpSender implements ConnectionHandler {
  /** The running disk reads together have the size limit of this many full chunks. */
  private static final int READ_AHEAD_CHUNK_COUNT = 4;

  private static final int MAX_UNACKED_CHUNK_COUNT = 1024;

  private static final long ESTIMATE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record SentChunk(CatchUpSession session, int sizeBytes, boolean reachedEnd) {}

  private final ReplicationEnvironment environment;
  private final Peer peer;
  private final CatchUpThrottle throttle;
  private final CatchUpWindow window;

  /** The index is the number of nodes in the ISR, or 0 for the sessions that block writes. */
  private final List<ArrayDeque<CatchUpSession>> readyQueues =
      new ArrayList<>(List.of(new ArrayDeque<>()));

  /** All sessions with a backlog, and those that have ended since the last estimate. */
  private final Set<CatchUpSession> sessions = new LinkedHashSet<>();

  private final ArrayDeque<CatchUpSession> throttledSessions = new ArrayDeque<>();
  private final ArrayDeque<SentChunk> unackedChunks = new ArrayDeque<>();
  private @Nullable Connection connection;
  private long ackedSequence;
  private long unackedBytes;
  private int readCount;

  /** The sum of the size limits of the running disk reads, and its bound. */
  private long readingBytes;

  private long maxReadingBytes = 1;
  private long lastProgressNanos;
  private long remainingBytes;
  private long estimateNanos;
  private boolean isPeerDelayed;

  CatchUpSender(ReplicationEnvironment environment, Peer peer, CatchUpThrottle throttle) {
    this.environment = environment;
    this.peer = peer;
    this.window = new CatchUpWindow(environment, throttle::invalidateShares);
    this.throttle = throttle;
  }

  boolean hasBacklog() {
    return hasReadySessions()
        || !throttledSessions.isEmpty()
        || !unackedChunks.isEmpty()
        || readCount > 0;
  }

  long getUnackedBytes() {
    return unackedBytes;
  }

  void enqueueSession(CatchUpSession session) {
    if (!hasBacklog()) {
      window.handleCatchUpStart();
      isPeerDelayed = false;
      sessions.clear();
      remainingBytes = 0;
      estimateNanos = environment.clock().getNanos();
    }
    sessions.add(session);
    remainingBytes += estimateBacklogBytes(session);
    selectQueue(session).add(session);
    sendChunks();
  }

  @Override
  public void handleFrame(ByteBuf frame) {
    int level = MessageLevels.readLevel(frame);
    long sequence = Varints.readLong(frame);
    isPeerDelayed = level >= FeatureLevels.CATCH_UP_FEEDBACK && Varints.readLong(frame) != 0;
    if (sequence <= ackedSequence || sequence > ackedSequence + unackedChunks.size()) {
      throw new MalformedMessageException(
          "catch-up sequence=%d does not follow %d with %d chunks in flight"
              .formatted(sequence, ackedSequence, unackedChunks.size()));
    }
    lastProgressNanos = environment.clock().getNanos();
    while (ackedSequence < sequence) {
      SentChunk chunk = unackedChunks.remove();
      ackedSequence++;
      unackedBytes -= chunk.sizeBytes;
      if (chunk.reachedEnd && chunk.session.isCatchingUp()) {
        chunk.session.finishCatchUp();
      }
    }
    sendChunks();
  }

  @Override
  public void handleClose(CloseReason reason) {
    abortUnackedChunks();
  }

  /** Called once per monitor interval. */
  void adaptPace(boolean areLocalWritesDelayed) {
    if (!hasBacklog()) {
      sessions.clear();
      return;
    }
    boolean isDelayed =
        (areLocalWritesDelayed || isPeerDelayed) && readyQueues.getFirst().isEmpty();
    if (isDelayed) {
      environment.runtime().countEvent("replication.catch_up_slowed");
    }
    window.adaptSize(isDelayed, peer.isWarmingUp(), remainingBytes);
    if (environment.clock().hasElapsed(estimateNanos, ESTIMATE_INTERVAL_NANOS)) {
      estimateNanos = environment.clock().getNanos();
      sessions.removeIf(session -> !session.isCatchingUp());
      remainingBytes = sessions.stream().mapToLong(CatchUpSender::estimateBacklogBytes).sum();
    }
  }

  void checkTimeout() {
    if (!unackedChunks.isEmpty()
        && environment.clock().hasElapsed(lastProgressNanos, environment.config().maxLagNanos())) {
      abortUnackedChunks();
    }
    if (!throttledSessions.isEmpty()) {
      window.endSampleIfDue();
    }
    while (!throttledSessions.isEmpty()) {
      CatchUpSession session = throttledSessions.removeLast();
      selectQueue(session).addFirst(session);
    }
    sendChunks();
  }

  void close() {
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }

  private ArrayDeque<CatchUpSession> selectQueue(CatchUpSession session) {
    var state = session.getPartitionState();
    int index = session.isBlockingWrites() ? 0 : state.countNodes(state.isrMask());
    while (readyQueues.size() <= index) {
      readyQueues.add(new ArrayDeque<>());
    }
    return readyQueues.get(index);
  }

  private @Nullable ArrayDeque<CatchUpSession> findReadyQueue() {
    for (ArrayDeque<CatchUpSession> queue : readyQueues) {
      if (!queue.isEmpty()) {
        return queue;
      }
    }
    return null;
  }

  private static long estimateBacklogBytes(CatchUpSession session) {
    return session.getLog().estimateBytesFrom(session.getSentOffset());
  }

  private boolean hasReadySessions() {
    return findReadyQueue() != null;
  }

  private void abortUnackedChunks() {
    close();
    List<SentChunk> lostChunks = List.copyOf(unackedChunks);
    unackedChunks.clear();
    ackedSequence = 0;
    unackedBytes = 0;
    lostChunks.forEach(chunk -> chunk.session.abort());
    sendChunks();
  }

  private void sendChunks() {
    while (hasReadySessions()
        && readingBytes < maxReadingBytes
        && readCount + unackedChunks.size() < MAX_UNACKED_CHUNK_COUNT
        && unackedBytes + readingBytes < window.getSizeBytes()) {
      CatchUpSession session = Objects.requireNonNull(findReadyQueue()).remove();
      if (session.isCatchingUp() && !restartIfOvertaken(session)) {
        readChunk(session);
      }
    }
  }

  private boolean restartIfOvertaken(CatchUpSession session) {
    if (!session.reopenIfBehindLogStart()) {
      return false;
    }
    window.handleRetentionOvertake();
    return true;
  }

  private void readChunk(CatchUpSession session) {
    ReadableLog log = session.getLog();
    long endOffset = log.getEndOffset();
    if (session.getSentOffset() == endOffset) {
      session.finishCatchUp();
      return;
    }
    int chunkBytes = throttle.computeChunkBytes(session, window.getChunkBytes());
    if (chunkBytes == 0) {
      environment.runtime().countEvent("replication.catch_up_throttled");
      throttledSessions.add(session);
      return;
    }
    LogSlice slice = log.readFromMemory(session.getSentOffset(), endOffset, chunkBytes);
    if (slice != null) {
      sendChunk(session, slice, endOffset);
      return;
    }
    int limitBytes = log.computeReadLimitBytes(session.getSentOffset(), chunkBytes);
    readCount++;
    readingBytes += limitBytes;
    maxReadingBytes = (long) READ_AHEAD_CHUNK_COUNT * chunkBytes;
    long tombstoneHorizon = log.getTombstoneHorizon();
    environment.runtime().countEvent("replication.catch_up_disk_read");
    log.readFromDisk(
        session.getSentOffset(),
        endOffset,
        limitBytes,
        diskSlice -> {
          readCount--;
          readingBytes -= limitBytes;
          if (session.isCatchingUp() && !restartIfOvertaken(session)) {
            if (log.getTombstoneHorizon() == tombstoneHorizon) {
              sendChunk(session, diskSlice, endOffset);
            } else {
              // The slice may hold a record that the new horizon declares absent.
              selectQueue(session).add(session);
            }
          }
          if (diskSlice != null) {
            diskSlice.release();
          }
          sendChunks();
        });
  }

  private void sendChunk(CatchUpSession session, @Nullable LogSlice slice, long endOffset) {
    BrokerRegistration registration = peer.getRegistration();
    if (slice == null || slice.getSizeBytes() == 0) {
      session.handleReadFailure();
      return;
    }
    if (registration == null) {
      session.abort();
      return;
    }
    if (connection == null) {
      connection =
          environment
              .loop()
              .getNetwork()
              .connect(
                  peer.getBrokerId(),
                  registration.internalEndpoint(),
                  Service.REPLICATION_CATCH_UP,
                  this);
      connection.sendMessage(Hello.CODEC, Hello.createFor(environment, peer.getBrokerId()));
    }
    if (unackedChunks.isEmpty()) {
      lastProgressNanos = environment.clock().getNanos();
    }
    CatchUpRate rate = session.getCatchUpRate();
    int sizeBytes = slice.getSizeBytes();
    long startOffset = session.getSentOffset();
    window.recordChunk(
        sizeBytes, sizeBytes * rate.measureGrowth(startOffset, slice.getEndOffset(), endOffset));
    throttle.chargeChunk(
        session,
        sizeBytes,
        sizeBytes * rate.measureGain(startOffset, slice.getEndOffset(), endOffset));
    boolean reachedEnd = slice.getEndOffset() >= endOffset;
    if (!reachedEnd) {
      selectQueue(session).add(session);
    }
    unackedChunks.add(new SentChunk(session, sizeBytes, reachedEnd));
    unackedBytes += sizeBytes;
    boolean isLastChunk = !hasReadySessions() && throttledSessions.isEmpty() && readCount == 0;
    remainingBytes = isLastChunk ? 0 : Math.max(1, remainingBytes - sizeBytes);
    connection.sendFrame(
        output -> {
          int level = environment.runtime().getFeatureLevel();
          MessageLevels.writeLevel(output, level);
          if (level >= FeatureLevels.CATCH_UP_FEEDBACK) {
            Varints.writeLong(output, remainingBytes);
          }
          session.writeCatchUpEntry(output, slice);
        });
  }
}
