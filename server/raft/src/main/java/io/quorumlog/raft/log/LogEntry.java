package io.quorumlog.raft.log;

import io.quorumlog.raft.cluster.VoterSet;
import org.jspecify.annotations.Nullable;

/**
 * One atomic batch. The quorum's own entries have an empty {@code payload}, and may hold a new set
 * of {@code voters}.
 */
public record LogEntry(int epoch, byte[] payload, @Nullable VoterSet voters) {
  public LogEntry {
    if (epoch < 0) {
      throw new IllegalArgumentException("negative epoch=%d".formatted(epoch));
    }
    if (voters != null && payload.length > 0) {
      throw new IllegalArgumentException(
          "a voter set with payloadBytes=%d".formatted(payload.length));
    }
  }

  public LogEntry(int epoch, byte[] payload) {
    this(epoch, payload, null);
  }

  /** Returns what the log file stores after the entry's header. */
  byte[] encodeBody() {
    return voters == null ? payload : VoterSet.CODEC.encodeAtImplicitLevel(voters);
  }

  /** Returns the size in the log file, which also bounds the size in a message. */
  public int getSizeBytes() {
    return LogFile.ENTRY_HEADER_BYTES + encodeBody().length;
  }
}
