package io.quorumlog.raft.observer;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.config.Settings;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.raft.RaftSettings;
import io.quorumlog.raft.cluster.ActiveClock;
import io.quorumlog.raft.cluster.VoterReport;
import io.quorumlog.raft.log.CommitListener;
import io.quorumlog.raft.log.EntryBuffer;
import io.quorumlog.raft.log.LogEntry;
import io.quorumlog.raft.log.LogPosition;
import io.quorumlog.raft.log.Snapshot;
import io.quorumlog.raft.log.SnapshotChunk;
import io.quorumlog.raft.observer.FetchMessage.Chunk;
import io.quorumlog.raft.observer.FetchMessage.Entries;
import io.quorumlog.raft.observer.FetchMessage.Fetch;
import io.quorumlog.raft.observer.FetchMessage.ObserverStatus;
import io.quorumlog.raft.observer.FetchMessage.SourceStatus;
import io.quorumlog.raft.observer.FetchMessage.WitnessQuery;
import io.quorumlog.raft.observer.FetchMessage.WitnessReport;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.Service;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves the committed log to observers from its own view of it, on its own loop. Public methods
 * may be called from any thread.
 */
public final class FetchServer implements CommitListener {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long SESSION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long TRANSFER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long NO_RETAINED_OFFSET = Long.MAX_VALUE;

  /**
   * Larger responses are encoded into the connection: lagging observers each need another one, and
   * their copies would fill the heap.
   */
  private static final int MAX_SHARED_BYTES = 64 * 1024;

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final ActiveClock clock;
  private final Consumer<ObserverStatus> onFirstStatus;
  private final Consumer<WitnessReport> onWitnessReport;
  private final IntConsumer onPromisedEpoch;
  private final LongConsumer onStableOffset;
  private final int maxMessageBytes;
  private final int maxTransferCount;
  private final long snapshotIntervalBytes;
  private final EntryBuffer entries = new EntryBuffer(LogPosition.EMPTY);
  private final StabilityTracker stability = new StabilityTracker(entries);
  private final Set<Session> sessions = new LinkedHashSet<>();

  /** The sessions with an unanswered fetch, oldest first. */
  private final Set<Session> waitingSessions = new LinkedHashSet<>();

  private @Nullable UUID clusterId;
  private Snapshot snapshot = Snapshot.EMPTY;
  private @Nullable WitnessQuery witnessQuery;
  private @Nullable VoterReport voters;

  /** The epoch of the current leader, or empty without one. */
  private OptionalInt leaderEpoch = OptionalInt.empty();

  private int transferCount;
  private int highestPromisedEpoch;

  /** The response with the latest entries, which all observers at {@link #sharedOffset} receive. */
  private byte[] sharedResponse = new byte[0];

  private long sharedOffset = -1;

  /** Starts serving. The callbacks run on the server's loop. */
  public FetchServer(
      NodeRuntime runtime,
      Settings settings,
      Consumer<ObserverStatus> onFirstStatus,
      Consumer<WitnessReport> onWitnessReport,
      IntConsumer onPromisedEpoch,
      LongConsumer onStableOffset) {
    this.onFirstStatus = onFirstStatus;
    this.onStableOffset = onStableOffset;
    this.onPromisedEpoch = onPromisedEpoch;
    this.runtime = runtime;
    this.onWitnessReport = onWitnessReport;
    maxMessageBytes = settings.get(RaftSettings.MAX_MESSAGE_BYTES);
    maxTransferCount = settings.get(RaftSettings.MAX_SNAPSHOT_TRANSFERS);
    snapshotIntervalBytes = settings.get(RaftSettings.SNAPSHOT_INTERVAL_BYTES);
    loop = runtime.createEventLoop("metadata-fetch");
    clock = new ActiveClock(loop, TICK_NANOS);
    clock.startTicks(this::expireSessions);
    loop.getNetwork().serve(Service.METADATA_FETCH, this::openSession);
  }

  @Override
  public void handleClusterId(UUID newClusterId) {
    loop.execute(
        () -> {
          clusterId = newClusterId;
          sessions.forEach(Session::sendStatus);
        });
  }

  @Override
  public void handleSnapshot(Snapshot newSnapshot) {
    loop.execute(
        () -> {
          snapshot = newSnapshot;
          entries.resetTo(newSnapshot.position());
          stability.advanceStableOffset(newSnapshot.getEndOffset());
          answerFetches();
        });
  }

  @Override
  public void handleEntries(List<LogEntry> newEntries) {
    loop.execute(
        () -> {
          newEntries.forEach(entries::appendEntry);
          sharedOffset = -1;
          answerFetches();
        });
  }

  /**
   * Replaces the entries below {@code startOffset} with a snapshot of delivered entries, except
   * those that an observer needs after its snapshot transfer.
   */
  public void trimEntries(Snapshot newSnapshot, long startOffset) {
    loop.execute(
        () -> {
          snapshot = newSnapshot;
          entries.removeEntriesBefore(
              entries.findTrimOffset(
                  Math.max(startOffset, entries.getStartOffset()),
                  sessions.stream().mapToLong(session -> session.retainedOffset),
                  Math.max(snapshotIntervalBytes, snapshot.bytes().length)));
        });
  }

  /** Announces that the delivered entries below {@code stableOffset} are stable. */
  public void advanceStableOffset(long stableOffset) {
    loop.execute(
        () -> {
          if (stability.advanceStableOffset(stableOffset)) {
            sessions.forEach(Session::sendStatusIfMoreIsStable);
          }
          countWitnesses();
        });
  }

  public void setLeaderEpoch(OptionalInt newLeaderEpoch) {
    loop.execute(
        () -> {
          leaderEpoch = newLeaderEpoch;
          countWitnesses();
        });
  }

  /** Records the witnesses of the state after the entries below {@code endOffset}. */
  public void recordWitnesses(long endOffset, Set<Integer> witnessIds) {
    loop.execute(
        () -> {
          stability.recordWitnesses(endOffset, witnessIds);
          countWitnesses();
        });
  }

  /**
   * Tells the observers of {@code newVoters} before they commit, since any of them may need
   * witnesses.
   */
  public void setVoters(@Nullable VoterReport newVoters) {
    loop.execute(
        () -> {
          voters = newVoters;
          sessions.forEach(Session::sendVoters);
        });
  }

  /** Sends {@code query} to every observer, and to those that connect until the next call. */
  public void setWitnessQuery(@Nullable WitnessQuery query) {
    loop.execute(
        () -> {
          witnessQuery = query;
          sessions.forEach(Session::sendWitnessQuery);
        });
  }

  private Session openSession(Connection connection) {
    Session session = new Session(connection);
    sessions.add(session);
    return session;
  }

  private void countWitnesses() {
    // An election may have dropped this log, unless it ends with an entry of the current leader.
    if (leaderEpoch.isPresent()
        && leaderEpoch.getAsInt() == entries.getEndPosition().epoch()
        && stability.advanceByWitnesses()) {
      runtime.countEvent("raft.stable_by_witnesses");
      sessions.forEach(Session::sendStatusIfMoreIsStable);
      onStableOffset.accept(stability.getStableOffset());
    }
  }

  private void answerFetches() {
    waitingSessions.removeIf(Session::answerFetch);
  }

  private void expireSessions() {
    long nowNanos = clock.getNanos();
    for (Session session : List.copyOf(sessions)) {
      if (nowNanos - session.lastFrameNanos > SESSION_TIMEOUT_NANOS) {
        session.connection.close();
        session.removeSession();
      } else if (nowNanos - session.lastChunkNanos > TRANSFER_TIMEOUT_NANOS
          && transferCount == maxTransferCount) {
        session.endTransfer();
      }
    }
    answerFetches();
  }

  private int getCommittedEpoch() {
    return entries.getEndPosition().epoch();
  }

  /** One observer's connection. With one fetch outstanding, it buffers at most one response. */
  private final class Session implements ConnectionHandler {
    private final Connection connection;
    private boolean hasReceivedStatus;
    private @Nullable UUID observerClusterId;
    private Fetch fetch = new Fetch(0, 0, 0);
    private @Nullable WitnessQuery sentWitnessQuery;
    private @Nullable VoterReport sentVoters;

    /** Stays the same during a transfer, even if a newer snapshot appears. */
    private @Nullable Snapshot transferredSnapshot;

    /**
     * The next entry that the observer needs, from the start of a transfer until it has caught up.
     */
    private long retainedOffset = NO_RETAINED_OFFSET;

    /** The observer has, or has been sent, the entries below this offset. */
    private long heldEndOffset;

    private long sentStableOffset;
    private int transferredByteCount;
    private long lastChunkNanos;
    private long lastFrameNanos = clock.getNanos();

    Session(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void handleFrame(ByteBuf frame) {
      lastFrameNanos = clock.getNanos();
      switch (FetchMessage.CODEC.decodeFully(frame)) {
        case ObserverStatus status -> {
          if (!hasReceivedStatus) {
            hasReceivedStatus = true;
            onFirstStatus.accept(status);
          }
          observerClusterId = status.clusterId();
          if (isSameCluster() && status.promisedEpoch() > highestPromisedEpoch) {
            highestPromisedEpoch = status.promisedEpoch();
            onPromisedEpoch.accept(highestPromisedEpoch);
          }
          heldEndOffset = Math.max(heldEndOffset, status.syncedPosition().endOffset());
          sendStatus();
          sendWitnessQuery();
          if (isSameCluster() && status.isWitness()) {
            stability.recordSyncedPosition(status.observerId(), status.syncedPosition());
            countWitnesses();
          }
        }
        case Fetch request when isSameCluster() -> handleFetch(request);
        case WitnessReport report when isSameCluster() -> onWitnessReport.accept(report);
        case FetchMessage other ->
            throw new MalformedMessageException(
                "unexpected %s from an observer with clusterId=%s"
                    .formatted(other.getClass().getSimpleName(), observerClusterId));
      }
    }

    @Override
    public void handleClose(CloseReason reason) {
      removeSession();
    }

    private boolean isSameCluster() {
      return clusterId != null && clusterId.equals(observerClusterId);
    }

    private void sendVoters() {
      if (voters != null && !voters.equals(sentVoters)) {
        sentVoters = voters;
        connection.sendMessage(FetchMessage.CODEC, new FetchMessage.Voters(voters));
      }
    }

    private void sendStatus() {
      sendVoters();
      sentStableOffset = getHeldStableOffset();
      LogPosition stablePosition =
          sentStableOffset < entries.getStartOffset()
              ? LogPosition.EMPTY
              : entries.getPosition(sentStableOffset);
      connection.sendMessage(
          FetchMessage.CODEC,
          new SourceStatus(clusterId, entries.getEndPosition(), stablePosition));
    }

    private void sendStatusIfMoreIsStable() {
      if (getHeldStableOffset() > sentStableOffset) {
        sendStatus();
      }
    }

    private long getHeldStableOffset() {
      return Math.min(heldEndOffset, stability.getStableOffset());
    }

    private void sendWitnessQuery() {
      if (witnessQuery != null && !witnessQuery.equals(sentWitnessQuery) && isSameCluster()) {
        sentWitnessQuery = witnessQuery;
        connection.sendMessage(FetchMessage.CODEC, witnessQuery);
      }
    }

    private void handleFetch(Fetch request) {
      int previousTransferCount = transferCount;
      fetch = request;
      retainedOffset =
          request.offset() >= entries.getEndOffset()
              ? NO_RETAINED_OFFSET
              : Math.max(retainedOffset, request.offset());
      if (request.snapshotByteCount() != transferredByteCount) {
        endTransfer();
      }
      if (!answerFetch()) {
        waitingSessions.add(this);
      }
      if (transferCount < previousTransferCount) {
        answerFetches();
      }
    }

    /** Returns false if the fetch has to wait for a commit or for another transfer to end. */
    private boolean answerFetch() {
      if (getCommittedEpoch() < fetch.promisedEpoch()) {
        return false;
      }
      if (fetch.offset() < entries.getStartOffset()) {
        return sendChunk();
      }
      if (fetch.offset() >= entries.getEndOffset()) {
        return false;
      }
      heldEndOffset = Math.max(heldEndOffset, sendEntries(fetch.offset()));
      sendStatusIfMoreIsStable();
      return true;
    }

    /** Returns the end offset of the sent entries. */
    private long sendEntries(long offset) {
      if (offset != sharedOffset) {
        List<LogEntry> batch = entries.readBatch(offset, maxMessageBytes);
        var response = new Entries(getCommittedEpoch(), entries.getPosition(offset), batch);
        long endOffset = offset + batch.size();
        if (endOffset < entries.getEndOffset()
            || entries.getSizeBytes(offset, endOffset) > MAX_SHARED_BYTES) {
          connection.sendMessage(FetchMessage.CODEC, response);
          return endOffset;
        }
        sharedOffset = offset;
        sharedResponse = FetchMessage.CODEC.encodeToBytes(response);
      }
      byte[] bytes = sharedResponse;
      connection.sendFrame(output -> output.writeBytes(bytes));
      return entries.getEndOffset();
    }

    private boolean sendChunk() {
      if (transferredSnapshot == null) {
        if (transferCount == maxTransferCount) {
          runtime.countEvent("raft.snapshot_transfer_deferred");
          return false;
        }
        transferCount++;
        transferredSnapshot = snapshot;
        retainedOffset = snapshot.getEndOffset();
      }
      SnapshotChunk chunk = transferredSnapshot.createChunk(transferredByteCount, maxMessageBytes);
      connection.sendMessage(FetchMessage.CODEC, new Chunk(getCommittedEpoch(), chunk));
      transferredByteCount = chunk.getEndIndex();
      lastChunkNanos = clock.getNanos();
      if (chunk.isLast()) {
        endTransfer();
      }
      return true;
    }

    private void endTransfer() {
      if (transferredSnapshot != null) {
        transferredSnapshot = null;
        transferredByteCount = 0;
        transferCount--;
      }
    }

    private void removeSession() {
      endTransfer();
      sessions.remove(this);
      waitingSessions.remove(this);
    }
  }
}
