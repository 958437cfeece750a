package io.quorumlog.raft.log;

import io.quorumlog.raft.cluster.VoterSet;
import org.jspecify.annotations.Nullable;

/** A part of the snapshot at {@code position}, from byte {@code startIndex}. */
public record SnapshotChunk(
    LogPosition position,
    @Nullable EpochHistory history,
    @Nullable VoterSet voters,
    int startIndex,
    byte[] bytes) {
  /** Only the last chunk carries the history and the voters. */
  public boolean isLast() {
    return history != null;
  }

  public int getEndIndex() {
    return startIndex + bytes.length;
  }
}
