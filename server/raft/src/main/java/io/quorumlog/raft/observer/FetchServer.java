package io.quorumlog.raft.observer;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.config.Settings;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.raft.RaftSettings;
import io.quorumlog.raft.cluster.ActiveClock;
import io.quorumlog.raft.cluster.VoterReport;
import io.quorumlog.raft.cluster.VoterSet;
import io.quorumlog.raft.log.CommitListener;
import io.quorumlog.raft.log.EntryBuffer;
import io.quorumlog.raft.log.LogEntry;
import io.quorumlog.raft.log.LogPosition;
import io.quorumlog.raft.log.Snapshot;
import io.quorumlog.raft.log.SnapshotChunk;
import io.quorumlog.raft.message.FetchMessage;
import io.quorumlog.raft.message.FetchMessage.Chunk;
import io.quorumlog.raft.message.FetchMessage.Entries;
import io.quorumlog.raft.message.FetchMessage.Fetch;
import io.quorumlog.raft.message.FetchMessage.ObserverStatus;
import io.quorumlog.raft.message.FetchMessage.SourceStatus;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.Service;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves the committed log to observers from its own view of it, on its own loop. Public methods
 * may be called from any thread.
 */
public final class FetchServer implements CommitListener {

  private static final int NO_OBSERVER_ID = -1;
  private static final long NO_RETAINED_OFFSET = Long.MAX_VALUE;

  /** The size of all responses that are copied into their connections, if every observer lags. */
  private static final int MAX_TOTAL_COPIED_BYTES = 32 << 20;

  /** Receives what the observers report. */
  public interface Listener {
    /** An observer has connected. {@code clusterId} is null if it has joined no cluster. */
    void handleObserver(int observerId, @Nullable UUID clusterId);

    /**
     * Reports the end of the longest log of a connected observer, at least whenever that is beyond
     * the delivered entries. It precedes that observer's responses as a witness.
     */
    void handleObservedPosition(LogPosition position);

    /** An observer has committed a later voter set than those in the delivered entries. */
    void handleLaterVoterSet(int observerId, int voterSetVersion);

    void handleWitnessVote(int witnessId, FetchMessage.WitnessVoteResponse response);

    void handleWitnessAppend(int witnessId, FetchMessage.WitnessAppendResponse response);
  }

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final ActiveClock clock;
  private final EventLoop listenerLoop;
  private final Listener listener;
  private final int maxMessageBytes;
  private final int maxTransferCount;
  private final long snapshotIntervalBytes;
  private final EntryBuffer entries = new EntryBuffer(LogPosition.EMPTY);
  private final Set<Session> sessions = new LinkedHashSet<>();

  /** The sessions with an unanswered fetch, in the order in which they are answered. */
  private final SequencedSet<Session> waitingSessions = new LinkedHashSet<>();

  private @Nullable UUID clusterId;
  private Snapshot snapshot = Snapshot.EMPTY;
  private @Nullable VoterReport voters;

  private int transferCount;
  private LogPosition observedPosition = LogPosition.EMPTY;

  /** The response with the latest entries, which all observers at {@link #sharedOffset} receive. */
  private byte[] sharedResponse = new byte[0];

  private long sharedOffset = -1;

  /** The responses that observers are receiving whose only entry is too large for a copy each. */
  private final Map<Long, byte[]> largeResponsesByOffset = new HashMap<>();

  /** Starts serving. {@code listener} is called on {@code listenerLoop}. */
  public FetchServer(
      NodeRuntime runtime, Settings settings, EventLoop listenerLoop, Listener listener) {
    this.runtime = runtime;
    this.listenerLoop = listenerLoop;
    this.listener = listener;
    maxMessageBytes = settings.get(RaftSettings.MAX_MESSAGE_BYTES);
    maxTransferCount = settings.get(RaftSettings.MAX_SNAPSHOT_TRANSFERS);
    snapshotIntervalBytes = settings.get(RaftSettings.SNAPSHOT_INTERVAL_BYTES);
    loop = runtime.createEventLoop("metadata-fetch");
    clock = new ActiveClock(loop, FetchProtocol.TICK_NANOS);
    clock.startTicks(this::expireSessions);
    loop.getNetwork().serve(Service.METADATA_FETCH, this::openSession);
  }

  @Override
  public void handleClusterId(UUID newClusterId) {
    loop.execute(
        () -> {
          clusterId = newClusterId;
          updateObservedPosition();
          sessions.forEach(Session::sendStatus);
        });
  }

  @Override
  public void handleSnapshot(Snapshot newSnapshot) {
    loop.execute(
        () -> {
          snapshot = newSnapshot;
          entries.resetTo(newSnapshot.position());
          largeResponsesByOffset.clear();
          answerFetches();
        });
  }

  @Override
  public void handleEntries(List<LogEntry> newEntries) {
    loop.execute(
        () -> {
          int previousEpoch = getCommittedEpoch();
          newEntries.forEach(entries::appendEntry);
          if (getCommittedEpoch() != previousEpoch) {
            largeResponsesByOffset.clear();
          }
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

  /** Sends {@code request} to those of {@code witnessIds} that are connected and keep reading. */
  public void sendToWitnesses(Set<Integer> witnessIds, FetchMessage request) {
    loop.execute(
        () -> {
          for (Session session : sessions) {
            if (witnessIds.contains(session.observerId) && acceptsWitnessRequest(session)) {
              session.sendMessage(request);
            }
          }
        });
  }

  /** Reports on this server's loop those of {@code witnessIds} that would get no request. */
  public void selectUnconnected(List<Integer> witnessIds, Consumer<List<Integer>> callback) {
    loop.execute(
        () -> {
          Set<Integer> unconnectedIds = new LinkedHashSet<>(witnessIds);
          sessions.stream()
              .filter(FetchServer::acceptsWitnessRequest)
              .forEach(session -> unconnectedIds.remove(session.observerId));
          callback.accept(List.copyOf(unconnectedIds));
        });
  }

  private static boolean acceptsWitnessRequest(Session session) {
    return session.isSameCluster() && session.connection.isWritable();
  }

  private Session openSession(Connection connection) {
    Session session = new Session(connection);
    sessions.add(session);
    return session;
  }

  private void updateObservedPosition() {
    LogPosition position =
        sessions.stream()
            .filter(Session::isSameCluster)
            .map(session -> session.observerPosition)
            .max(Comparator.naturalOrder())
            .orElse(LogPosition.EMPTY);
    if (!position.equals(observedPosition)) {
      observedPosition = position;
      listenerLoop.execute(() -> listener.handleObservedPosition(position));
    }
  }

  private void answerFetches() {
    waitingSessions.removeIf(Session::answerFetch);
  }

  private void expireSessions() {
    long nowNanos = clock.getNanos();
    for (Session session : List.copyOf(sessions)) {
      if (nowNanos - session.lastFrameNanos > FetchProtocol.SESSION_TIMEOUT_NANOS) {
        session.connection.close();
        session.removeSession();
      } else if (nowNanos - session.lastChunkNanos > FetchProtocol.LINK.timeoutNanos()
          && transferCount == maxTransferCount) {
        session.endTransfer();
      }
    }
    largeResponsesByOffset
        .keySet()
        .removeIf(
            offset -> sessions.stream().noneMatch(session -> session.fetch.offset() == offset));
    answerFetches();
  }

  private int getCommittedVoterSetVersion() {
    VoterSet committed = entries.findVoters(entries.getEndOffset());
    if (committed == null) {
      committed = snapshot.voters();
    }
    return committed == null ? 0 : committed.version();
  }

  private int getCommittedEpoch() {
    return entries.getEndPosition().epoch();
  }

  /** One observer's connection. With one fetch outstanding, it buffers at most one response. */
  private final class Session implements ConnectionHandler {
    private final Connection connection;
    private int observerId = NO_OBSERVER_ID;
    private LogPosition observerPosition = LogPosition.EMPTY;
    private @Nullable UUID observerClusterId;
    private Fetch fetch = new Fetch(0, 0, 0);
    private @Nullable VoterReport sentVoters;

    /** Stays the same during a transfer, even if a newer snapshot appears. */
    private @Nullable Snapshot transferredSnapshot;

    /**
     * The next entry that the observer needs, from the start of a transfer until it has caught up.
     */
    private long retainedOffset = NO_RETAINED_OFFSET;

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
        case ObserverStatus status -> handleStatus(status);
        case Fetch request when isSameCluster() -> handleFetch(request);
        case FetchMessage.PrioritizeFetch _ -> {
          if (waitingSessions.contains(this)) {
            waitingSessions.addFirst(this);
          }
        }
        case FetchMessage.CancelTransfer _ -> {
          endTransfer();
          answerFetches();
        }
        case FetchMessage.WitnessVoteResponse response when isSameCluster() ->
            notifyListener(witnessId -> listener.handleWitnessVote(witnessId, response));
        case FetchMessage.WitnessAppendResponse response when isSameCluster() ->
            notifyListener(witnessId -> listener.handleWitnessAppend(witnessId, response));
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

    @Override
    public void handleWritable() {
      if (waitingSessions.contains(this) && answerFetch()) {
        waitingSessions.remove(this);
      }
    }

    private boolean isSameCluster() {
      return clusterId != null && clusterId.equals(observerClusterId);
    }

    private int getMessageLevel() {
      return Math.min(connection.getFeatureLevel(), FetchProtocol.MAX_MESSAGE_LEVEL);
    }

    private void sendMessage(FetchMessage message) {
      connection.sendFrame(
          output -> FetchMessage.CODEC.encodeMessage(message, getMessageLevel(), output));
    }

    private void sendVoters() {
      if (voters != null && !voters.equals(sentVoters)) {
        sentVoters = voters;
        sendMessage(new FetchMessage.Voters(voters));
      }
    }

    private void sendStatus() {
      sendVoters();
      sendMessage(
          new SourceStatus(
              clusterId,
              entries.getEndPosition(),
              getCommittedVoterSetVersion(),
              entries.findEpochId(getCommittedEpoch(), snapshot)));
    }

    private void handleStatus(ObserverStatus status) {
      if (observerId == NO_OBSERVER_ID) {
        observerId = status.observerId();
        notifyListener(id -> listener.handleObserver(id, status.clusterId()));
      }
      observerClusterId = status.clusterId();
      observerPosition = status.committedPosition();
      if (observerPosition.compareTo(entries.getEndPosition()) > 0
          && observerPosition.compareTo(observedPosition) > 0) {
        updateObservedPosition();
      }
      if (isSameCluster() && status.voterSetVersion() > getCommittedVoterSetVersion()) {
        notifyListener(id -> listener.handleLaterVoterSet(id, status.voterSetVersion()));
      }
      sendStatus();
    }

    /** Runs {@code task} with this observer's id on the listener's loop. */
    private void notifyListener(IntConsumer task) {
      int id = observerId;
      listenerLoop.execute(() -> task.accept(id));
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

    /**
     * Returns false if the fetch has to wait for a commit, for its connection, or for another
     * transfer to end.
     */
    private boolean answerFetch() {
      if (getCommittedEpoch() < fetch.minSourceEpoch() || !connection.isWritable()) {
        return false;
      }
      if (fetch.offset() < entries.getStartOffset()) {
        return sendChunk();
      }
      if (fetch.offset() >= entries.getEndOffset()) {
        return false;
      }
      sendEntries(fetch.offset());
      return true;
    }

    private void sendEntries(long offset) {
      if (offset != sharedOffset) {
        int maxCopiedBytes = Math.min(maxMessageBytes, MAX_TOTAL_COPIED_BYTES / sessions.size());
        List<LogEntry> batch = entries.readBatch(offset, maxCopiedBytes);
        LogPosition previous = entries.getPosition(offset);
        var response =
            new Entries(
                getCommittedEpoch(),
                previous,
                batch,
                entries.findEpochId(previous.epoch(), snapshot));
        long endOffset = offset + batch.size();
        if (entries.getSizeBytes(offset, endOffset) > maxCopiedBytes) {
          connection.sendSharedFrame(
              List.of(
                  largeResponsesByOffset.computeIfAbsent(
                      offset, _ -> FetchMessage.CODEC.encodeToBytes(response, getMessageLevel()))));
          return;
        }
        if (endOffset < entries.getEndOffset()) {
          sendMessage(response);
          return;
        }
        sharedOffset = offset;
        sharedResponse = FetchMessage.CODEC.encodeToBytes(response, getMessageLevel());
      }
      connection.sendSharedFrame(List.of(sharedResponse));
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
      sendMessage(new Chunk(getCommittedEpoch(), chunk));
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
      if (observerPosition.compareTo(observedPosition) >= 0) {
        updateObservedPosition();
      }
    }
  }
}
