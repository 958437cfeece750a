package io.quorumlog.raft.log;

import io.netty.buffer.Unpooled;
import io.quorumlog.common.wire.Since;
import io.quorumlog.common.wire.StoredLevels;
import io.quorumlog.raft.cluster.VoterSet;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One atomic batch. The quorum's own entries have an empty {@code payload}, and may hold a new set
 * of {@code voters} or an {@code epochId}.
 *
 * @param epochId a random number in the first entry of an epoch, and otherwise {@link
 *     #NO_EPOCH_ID}. Restored controllers can win an epoch again, and then only its id tells the
 *     two logs apart.
 */
public record LogEntry(
    int epoch, byte[] payload, @Nullable VoterSet voters, @Since(7) long epochId) {
  public static final long NO_EPOCH_ID = 0;

  public LogEntry {
    if (epoch < 0) {
      throw new IllegalArgumentException("negative epoch=%d".formatted(epoch));
    }
    if (voters != null && payload.length > 0) {
      throw new IllegalArgumentException(
          "a voter set with payloadBytes=%d".formatted(payload.length));
    }
    if (epochId != NO_EPOCH_ID && (voters != null || payload.length > 0)) {
      throw new IllegalArgumentException("epochId=%d beside other contents".formatted(epochId));
    }
  }

  public LogEntry(int epoch, byte[] payload) {
    this(epoch, payload, null, NO_EPOCH_ID);
  }

  public static LogEntry forVoters(int epoch, @Nullable VoterSet voters) {
    return new LogEntry(epoch, new byte[0], voters, NO_EPOCH_ID);
  }

  public static LogEntry forEpochId(int epoch, long epochId) {
    return new LogEntry(epoch, new byte[0], null, epochId);
  }

  /** Returns whether two logs with these ids for one epoch are known to have different leaders. */
  public static boolean areEpochIdsDifferent(long firstId, long secondId) {
    return firstId != secondId && firstId != NO_EPOCH_ID && secondId != NO_EPOCH_ID;
  }

  /** Reverses {@link #encodeBody} for {@link #hasQuorumBody}. Any voter set exceeds eight bytes. */
  public static LogEntry decodeQuorumBody(int epoch, ByteBuffer body) {
    return body.remaining() == Long.BYTES
        ? forEpochId(epoch, body.getLong())
        : forVoters(
            epoch,
            VoterSet.CODEC.decodeFully(Unpooled.wrappedBuffer(body), StoredLevels.IMPLICIT_LEVEL));
  }

  boolean hasQuorumBody() {
    return voters != null || epochId != NO_EPOCH_ID;
  }

  /** Returns what the log file stores after the entry's header. */
  byte[] encodeBody() {
    if (epochId != NO_EPOCH_ID) {
      return ByteBuffer.allocate(Long.BYTES).putLong(epochId).array();
    }
    return voters == null ? payload : VoterSet.CODEC.encodeAtImplicitLevel(voters);
  }

  /** Returns the size in the log file, which also bounds the size in a message. */
  public int getSizeBytes() {
    return LogFile.ENTRY_HEADER_BYTES + encodeBody().length;
  }
}
