package io.quorumlog.raft.voter;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.raft.log.LogPosition;
import io.quorumlog.raft.log.MetadataLog;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.SharedMemory;
import java.util.UUID;
import java.util.function.LongConsumer;

/**
 * Keeps the synced end of a voter's log in {@link SharedMemory}, which no disk image includes. A
 * restarted voter whose log has that position has lost no entry.
 */
final class RestartProof {
  private static final long NO_PROOF = 0;

  private final NodeRuntime runtime;
  private final MetadataLog log;
  private final LongConsumer writer;

  /** Whether the log is known to be complete, and each synced position is therefore recorded. */
  private boolean isProven;

  /** Blocks. An unproven log removes the entry, or the next restart could pass it. */
  RestartProof(NodeRuntime runtime, MetadataLog log, UUID directoryId) {
    this.runtime = runtime;
    this.log = log;
    SharedMemory memory = runtime.getSharedMemory();
    SharedMemory.Entry entry = memory.readEntry(directoryId);
    long value = entry == null ? NO_PROOF : entry.value();
    LogPosition position = decodePosition(value);
    isProven =
        value != NO_PROOF
            && !log.getState().hasLostData()
            && position.endOffset() >= log.getEntries().getStartOffset()
            && log.getEntries().containsPosition(position);
    writer =
        memory.createEntry(
            directoryId, new SharedMemory.Entry(directoryId, isProven ? value : NO_PROOF));
  }

  boolean isProven() {
    return isProven;
  }

  /** Must run between each sync and its acknowledgement. */
  void recordSyncedPosition(boolean isVerified) {
    // An earlier release would leave the entry behind the log, so no rollback may be possible.
    isProven |= isVerified && runtime.getFeatureLevel() >= FeatureLevels.VOTER_RESTART_PROOFS;
    if (isProven && log.getSyncedEndOffset() >= log.getEntries().getStartOffset()) {
      writer.accept(encodePosition(log.getEntries().getPosition(log.getSyncedEndOffset())));
    }
  }

  private static long encodePosition(LogPosition position) {
    return position.endOffset() >>> Integer.SIZE == 0
        ? (long) position.epoch() << Integer.SIZE | position.endOffset()
        : NO_PROOF;
  }

  private static LogPosition decodePosition(long value) {
    return new LogPosition((int) (value >>> Integer.SIZE), Integer.toUnsignedLong((int) value));
  }
}
