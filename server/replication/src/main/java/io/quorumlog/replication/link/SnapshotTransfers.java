package io.quorumlog.replication.link;

import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.replication.ReplicationEnvironment;
import io.quorumlog.storage.StateSnapshot;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Sends the state snapshots of one link, one at a time. A follower frees the leader's window only
 * while its checkpoints keep up with the producer state that it has gained.
 */
public final class SnapshotTransfers {
  /** A producer takes about ten bytes in a chunk, and ten times that on the follower's heap. */
  private static final int WINDOW_BYTES = 32 * 1024;

  /** The session that a snapshot precedes. */
  public interface Source {
    long getId();

    /** Captures the snapshot, or returns null if it is no longer needed. */
    @Nullable StateSnapshot openSnapshot();

    /** Runs before the first chunk is sent. Returns false if the session has ended instead. */
    boolean announceSnapshot(long offset);

    void handleSnapshotSent();

    /** Ends the session because the snapshot cannot be read. */
    void abort();
  }

  private final ReplicationEnvironment environment;
  private final PeerLink link;
  private final ArrayDeque<Source> waitingSources = new ArrayDeque<>();
  private @Nullable Transfer current;
  private int unackedSentBytes;
  private int unackedReceivedBytes;

  SnapshotTransfers(ReplicationEnvironment environment, PeerLink link) {
    this.environment = environment;
    this.link = link;
  }

  public void enqueueTransfer(Source source) {
    waitingSources.add(source);
    scheduleRead();
  }

  /** Must be called when the session of an unfinished transfer ends. */
  public void cancelTransfer(Source source) {
    waitingSources.remove(source);
    if (current != null && current.source.equals(source)) {
      current.close();
    }
  }

  void handleAck(ControlMessage.SnapshotAck ack) {
    if (ack.sizeBytes() <= 0 || ack.sizeBytes() > unackedSentBytes) {
      throw new MalformedMessageException(
          "acknowledged sizeBytes=%d of snapshot chunks is outside 1 to %d"
              .formatted(ack.sizeBytes(), unackedSentBytes));
    }
    unackedSentBytes -= ack.sizeBytes();
    scheduleRead();
  }

  /** Called after {@code data} was stored, or skipped because its session has ended. */
  void recordReceipt(ControlMessage.SnapshotData data) {
    unackedReceivedBytes += data.chunk().length;
    sendAckIfAccepting();
  }

  void sendAckIfAccepting() {
    if (unackedReceivedBytes > 0 && environment.store().isAcceptingNewProducers()) {
      link.sendControl(new ControlMessage.SnapshotAck(unackedReceivedBytes));
      unackedReceivedBytes = 0;
    }
  }

  /** Each chunk gets a task of its own, so that live writes run in between. */
  private void scheduleRead() {
    environment.loop().execute(this::readNextChunk);
  }

  private void readNextChunk() {
    if (unackedSentBytes >= WINDOW_BYTES) {
      return;
    }
    while (current == null && !waitingSources.isEmpty()) {
      Source source = waitingSources.remove();
      StateSnapshot snapshot = source.openSnapshot();
      current = snapshot == null ? null : new Transfer(source, snapshot);
    }
    if (current != null && !current.isReading) {
      current.isReading = true;
      current.snapshot.readChunk(current::sendChunk);
    }
  }

  private final class Transfer {
    final Source source;
    final StateSnapshot snapshot;
    boolean isReading;
    private boolean isAnnounced;

    Transfer(Source source, StateSnapshot snapshot) {
      this.source = source;
      this.snapshot = snapshot;
    }

    void sendChunk(byte @Nullable [] chunk) {
      isReading = false;
      if (current != this) {
        return;
      }
      if (chunk == null) {
        close();
        source.abort();
        return;
      }
      if (!isAnnounced && !source.announceSnapshot(snapshot.getOffset())) {
        close();
        return;
      }
      isAnnounced = true;
      unackedSentBytes += chunk.length;
      link.sendControl(new ControlMessage.SnapshotData(source.getId(), chunk));
      if (snapshot.hasMoreChunks()) {
        scheduleRead();
      } else {
        close();
        environment.runtime().countEvent("replication.snapshot_sent");
        source.handleSnapshotSent();
      }
    }

    void close() {
      snapshot.close();
      current = null;
      scheduleRead();
    }
  }
}
