package io.quorumlog.raft.log;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Joins the chunks of one transfer. Two nodes may encode the same state differently, so the owner
 * calls {@link #discardChunks} when the sender changes.
 */
public final class SnapshotAssembler {
  private LogPosition position = LogPosition.EMPTY;
  private final List<byte[]> parts = new ArrayList<>();
  private int receivedByteCount;

  public int getReceivedByteCount() {
    return receivedByteCount;
  }

  /**
   * Returns the snapshot if {@code chunk} completes it. A chunk out of sequence ends the transfer.
   */
  public @Nullable Snapshot addChunk(SnapshotChunk chunk) {
    if (chunk.startIndex() != receivedByteCount || !chunk.position().equals(position)) {
      discardChunks();
      if (chunk.startIndex() != 0) {
        return null;
      }
      position = chunk.position();
    }
    parts.add(chunk.bytes());
    receivedByteCount += chunk.bytes().length;
    EpochHistory history = chunk.history();
    if (history == null) {
      return null;
    }
    ByteBuffer bytes = ByteBuffer.allocate(receivedByteCount);
    parts.forEach(bytes::put);
    Snapshot snapshot = new Snapshot(position, history, chunk.voters(), bytes.array());
    discardChunks();
    return snapshot;
  }

  public void discardChunks() {
    position = LogPosition.EMPTY;
    parts.clear();
    receivedByteCount = 0;
  }
}
