package io.quorumlog.raft.log;

import java.io.ByteArrayOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Joins the chunks of one transfer. Two nodes may encode the same state differently, so the owner
 * calls {@link #discardChunks} when the sender changes.
 */
public final class SnapshotAssembler {
  private LogPosition position = LogPosition.EMPTY;
  private ByteArrayOutputStream bytes = new ByteArrayOutputStream();

  public int getReceivedByteCount() {
    return bytes.size();
  }

  /**
   * Returns the snapshot if {@code chunk} completes it. A chunk out of sequence ends the transfer.
   */
  public @Nullable Snapshot addChunk(SnapshotChunk chunk) {
    if (chunk.startIndex() != bytes.size() || !chunk.position().equals(position)) {
      discardChunks();
      if (chunk.startIndex() != 0) {
        return null;
      }
      position = chunk.position();
    }
    bytes.writeBytes(chunk.bytes());
    EpochHistory history = chunk.history();
    if (history == null) {
      return null;
    }
    Snapshot snapshot = new Snapshot(position, history, chunk.voters(), bytes.toByteArray());
    discardChunks();
    return snapshot;
  }

  public void discardChunks() {
    position = LogPosition.EMPTY;
    bytes = new ByteArrayOutputStream();
  }
}
