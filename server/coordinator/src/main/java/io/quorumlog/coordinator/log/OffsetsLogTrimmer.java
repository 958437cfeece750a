package io.quorumlog.coordinator.log;

import io.quorumlog.coordinator.group.BackgroundWork;
import io.quorumlog.coordinator.state.GroupStore;
import io.quorumlog.replication.Replica;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;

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
  static final int GROWTH_FACTOR = 4;

  private final NodeRuntime runtime;
  private final BackgroundWork background;
  private final Replica replica;
  private final OffsetsLogReader reader;
  private final OffsetsLogWriter writer;
  private final CheckpointWriter checkpointWriter;
  private final int intervalBytes;
  private boolean writing;
  private boolean deleting;

  public OffsetsLogTrimmer(
      NodeRuntime runtime,
      EventLoop loop,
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
    checkpointWriter = new CheckpointWriter(runtime, loop, background.slices(), writer, limits);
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
              store.captureCheckpoint(writer.getClusterLevel()),
              checkpoint ->
                  checkpointWriter.writeCheckpoint(
                      checkpoint, checkpointOffset, chunk -> chunk, () -> writing = false));
    }
  }

  private boolean isDeletionDue() {
    return !deleting
        && reader.getReplay().getLastCheckpointOffset() > replica.getLog().getStartOffset();
  }

  private boolean isCheckpointDue() {
    LogReplay replay = reader.getReplay();
    // An earlier version may have deleted the log behind an incomplete checkpoint.
    boolean lacksCheckpoint = replay.getLastCheckpointOffset() < replica.getLog().getStartOffset();
    return !writing
        && (lacksCheckpoint
            || replay.getBytesSinceCheckpoint()
                >= Math.max(intervalBytes, GROWTH_FACTOR * replay.getLastCheckpointBytes()));
  }
}
