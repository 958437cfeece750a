package io.quorumlog.raft.log;

import io.quorumlog.raft.cluster.VoterSet;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The state after the committed entries up to {@code position}. */
public record Snapshot(
    LogPosition position, EpochHistory history, @Nullable VoterSet voters, byte[] bytes) {
  /** The state before the first entry. It is never stored, sent or loaded. */
  public static final Snapshot EMPTY =
      new Snapshot(LogPosition.EMPTY, EpochHistory.EMPTY, null, new byte[0]);

  public long getEndOffset() {
    return position.endOffset();
  }

  /** Returns the chunk of at most {@code maxBytes} that starts at {@code startIndex}. */
  public SnapshotChunk createChunk(int startIndex, int maxBytes) {
    int endIndex = startIndex + Math.min(maxBytes, bytes.length - startIndex);
    return new SnapshotChunk(
        position,
        endIndex == bytes.length ? history : null,
        endIndex == bytes.length ? voters : null,
        startIndex,
        Arrays.copyOfRange(bytes, startIndex, endIndex));
  }
}
