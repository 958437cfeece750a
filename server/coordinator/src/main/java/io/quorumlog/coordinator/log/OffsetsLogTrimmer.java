package io.quorumlog.coordinator.log;

import io.quorumlog.coordinator.group.BackgroundWork;
import io.quorumlog.coordinator.state.GroupStore;
import io.quorumlog.coordinator.state.OffsetsLogRecord;
import io.quorumlog.replication.Replica;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.SliceScheduler;
import java.util.Arrays;
import java.util.stream.IntStream;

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
  private final BackgroundWork background;
  private final Replica replica;
  private final OffsetsLogReader reader;
  private final OffsetsLogWriter writer;
  private final int intervalBytes;
  private boolean writing;
  private boolean deleting;

  public OffsetsLogTrimmer(
      NodeRuntime runtime,
      BackgroundWork background,
      Replica replica,
      OffsetsLogReader reader,
      OffsetsLogWriter writer,
      LogLimits limits) {
    this.runtime = runtime;
    this.background = background;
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
      runtime.countEvent("coordinator.checkpoint_started");
      writing = true;
      long checkpointOffset = reader.getAppliedOffset();
      background
          .worker()
          .computeResult(
              store.captureCheckpoint(),
              checkpoint -> writeCheckpoint(checkpoint, checkpointOffset));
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
    // A small interval also gives small chunks, so that simulations cover incomplete checkpoints.
    int chunkBytes =
        Math.min(
            MAX_CHUNK_BYTES,
            Math.max(intervalBytes / GROWTH_FACTOR, Math.ceilDiv(checkpoint.length, 16)));
    int chunkCount = Math.ceilDiv(checkpoint.length, chunkBytes);
    background
        .slices()
        .<Integer>processItems(
            IntStream.range(0, chunkCount).boxed().toList(),
            chunkIndex -> {
              int startIndex = chunkIndex * chunkBytes;
              byte[] bytes =
                  Arrays.copyOfRange(
                      checkpoint, startIndex, Math.min(checkpoint.length, startIndex + chunkBytes));
              writer.writeRecord(
                  new OffsetsLogRecord.CheckpointChunk(
                      checkpointOffset, chunkIndex, chunkCount, bytes),
                  _ -> {
                    if (chunkIndex == chunkCount - 1) {
                      writing = false;
                    }
                  });
              return SliceScheduler.UNITS_PER_SLICE * bytes.length / MAX_CHUNK_BYTES;
            },
            () -> {});
  }
}
