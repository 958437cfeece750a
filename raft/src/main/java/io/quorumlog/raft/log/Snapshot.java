package io.quorumlog.raft.log;

import java.util.Arrays;

/** The state after the committed entries up to {@code position}. */
public record Snapshot(LogPosition position, EpochHistory history, byte[] bytes) {
  /** The state before the first entry. It is never stored, sent or loaded. */
  public static final Snapshot EMPTY =
      new Snapshot(LogPosition.EMPTY, EpochHistory.EMPTY, new byte[0]);

  public long getEndOffset() {
    return position.endOffset();
  }

  /** Returns the chunk of at most {@code maxBytes} that starts at {@code startIndex}. */
  public SnapshotChunk createChunk(int startIndex, int maxBytes) {
    int endIndex = startIndex + Math.min(maxBytes, bytes.length - startIndex);
    return new SnapshotChunk(
        position,
        endIndex == bytes.length ? history : null,
        startIndex,
        Arrays.copyOfRange(bytes, startIndex, endIndex));
  }
}
