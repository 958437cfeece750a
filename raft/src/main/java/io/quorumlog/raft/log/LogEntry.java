package io.quorumlog.raft.log;

/** One atomic batch. The quorum's own entries have an empty {@code payload}. */
public record LogEntry(int epoch, byte[] payload) {
  public LogEntry {
    if (epoch < 0) {
      throw new IllegalArgumentException("negative epoch=%d".formatted(epoch));
    }
  }

  /** Returns the size in the log file, which also bounds the size in a message. */
  public int getSizeBytes() {
    return LogFile.ENTRY_HEADER_BYTES + payload.length;
  }
}
