package io.quorumlog.coordinator.log;

import io.quorumlog.coordinator.state.GroupStore;
import io.quorumlog.coordinator.state.OffsetsLogRecord;
import io.quorumlog.replication.Replica;
import io.quorumlog.runtime.NodeRuntime;
import java.util.Arrays;

/**
 * Keeps an offsets log bounded: the leader writes the committed state into the log, and deletes the
 * records that this checkpoint replaces.
 *
 * <p>Invariant: the log starts at 0 or at the offset of a complete, committed checkpoint that it
 * contains. Both steps are derived from the applied log, so a new leader finishes what its
 * predecessor began.
 */
public final class OffsetsLogTrimmer {
  /** Limits checkpoints to a fifth of the bytes written. */
  private static final int GROWTH_FACTOR = 4;

  private static final int MAX_CHUNK_BYTES = 256 << 10;

  private final NodeRuntime runtime;
  private final Replica replica;
  private final OffsetsLogReader reader;
  private final OffsetsLogWriter writer;
  private final int intervalBytes;
  private boolean writing;
  private boolean deleting;

  public OffsetsLogTrimmer(
      NodeRuntime runtime,
      Replica replica,
      OffsetsLogReader reader,
      OffsetsLogWriter writer,
      LogLimits limits) {
    this.runtime = runtime;
    this.replica = replica;
    this.reader = reader;
    this.writer = writer;
    intervalBytes = limits.checkpointIntervalBytes();
  }

  /** Returns whether {@link #trimLog} has work to do. */
  public boolean isTrimDue() {
    return isDeletionDue() || isCheckpointDue();
  }

  /** Starts whichever step is due. A failed step is repeated by a later call. */
  public void trimLog() {
    if (isDeletionDue()) {
      deleting = true;
      replica.deleteRecordsBefore(
          reader.getReplay().getLastCheckpointOffset(), _ -> deleting = false);
    }
    GroupStore store = reader.getStore();
    if (store != null && isCheckpointDue()) {
      writeCheckpoint(store.encodeCheckpoint(), reader.getAppliedOffset());
    }
  }

  private boolean isDeletionDue() {
    return !deleting
        && reader.getReplay().getLastCheckpointOffset() > replica.getLog().getStartOffset();
  }

  private boolean isCheckpointDue() {
    LogReplay replay = reader.getReplay();
    return !writing
        && replay.getBytesSinceCheckpoint()
            >= Math.max(intervalBytes, GROWTH_FACTOR * replay.getLastCheckpointBytes());
  }

  private void writeCheckpoint(byte[] checkpoint, long checkpointOffset) {
    runtime.countEvent("coordinator.checkpoint_started");
    writing = true;
    // A small interval also gives small chunks, so that simulations cover incomplete checkpoints.
    int chunkBytes =
        Math.min(
            MAX_CHUNK_BYTES,
            Math.max(intervalBytes / GROWTH_FACTOR, Math.ceilDiv(checkpoint.length, 16)));
    int chunkCount = Math.ceilDiv(checkpoint.length, chunkBytes);
    for (int chunkIndex = 0; chunkIndex < chunkCount; chunkIndex++) {
      int startIndex = chunkIndex * chunkBytes;
      byte[] bytes =
          Arrays.copyOfRange(
              checkpoint, startIndex, Math.min(checkpoint.length, startIndex + chunkBytes));
      boolean isLastChunk = chunkIndex == chunkCount - 1;
      writer.writeRecord(
          new OffsetsLogRecord.CheckpointChunk(checkpointOffset, chunkIndex, chunkCount, bytes),
          _ -> {
            if (isLastChunk) {
              writing = false;
            }
          });
    }
  }
}
