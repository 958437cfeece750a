package io.quorumlog.raft.log;

/** A part of the snapshot at {@code position}, from byte {@code startIndex}. */
public record SnapshotChunk(LogPosition position, int startIndex, byte[] bytes, boolean isLast) {
  public int getEndIndex() {
    return startIndex + bytes.length;
  }
}
