package io.quorumlog.coordinator.log;

import io.quorumlog.common.Timing;
import io.quorumlog.coordinator.state.OffsetsLogRecord;
import io.quorumlog.coordinator.state.OffsetsLogRecord.CheckpointChunk;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.SliceScheduler;
import java.util.Arrays;
import java.util.function.Function;

/**
 * Appends an encoded state in chunks. A chunk is appended only after all its predecessors: a
 * refused one is repeated until the writer closes.
 */
final class CheckpointWriter {
  private static final int MAX_CHUNK_BYTES = 256 << 10;

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final SliceScheduler slices;
  private final OffsetsLogWriter writer;

  /** A small interval also gives small chunks, so that simulations cover incomplete checkpoints. */
  private final int preferredChunkBytes;

  CheckpointWriter(
      NodeRuntime runtime,
      EventLoop loop,
      SliceScheduler slices,
      OffsetsLogWriter writer,
      LogLimits limits) {
    this.runtime = runtime;
    this.loop = loop;
    this.slices = slices;
    this.writer = writer;
    preferredChunkBytes = limits.checkpointIntervalBytes() / OffsetsLogTrimmer.GROWTH_FACTOR;
  }

  /**
   * Runs {@code onComplete} once the last chunk is applied or its write has failed, unless the
   * writer closes before it is appended.
   *
   * @param recordFactory returns the record that holds a chunk
   */
  void writeCheckpoint(
      byte[] checkpoint,
      long checkpointOffset,
      Function<CheckpointChunk, OffsetsLogRecord> recordFactory,
      Runnable onComplete) {
    new Transfer(checkpoint, checkpointOffset, recordFactory, onComplete).resumeWriting();
  }

  private final class Transfer {
    private final byte[] checkpoint;
    private final long checkpointOffset;
    private final Function<CheckpointChunk, OffsetsLogRecord> recordFactory;
    private final Runnable onComplete;
    private final int chunkBytes;
    private final int chunkCount;
    private int appendedCount;

    Transfer(
        byte[] checkpoint,
        long checkpointOffset,
        Function<CheckpointChunk, OffsetsLogRecord> recordFactory,
        Runnable onComplete) {
      this.checkpoint = checkpoint;
      this.checkpointOffset = checkpointOffset;
      this.recordFactory = recordFactory;
      this.onComplete = onComplete;
      chunkBytes =
          Math.min(
              MAX_CHUNK_BYTES, Math.max(preferredChunkBytes, Math.ceilDiv(checkpoint.length, 16)));
      chunkCount = Math.ceilDiv(checkpoint.length, chunkBytes);
    }

    void resumeWriting() {
      slices.runSlices(this::appendSlice);
    }

    /** Returns false if another slice must follow at once. */
    private boolean appendSlice() {
      for (int sliceBytes = 0; sliceBytes < MAX_CHUNK_BYTES; sliceBytes += chunkBytes) {
        if (writer.isClosed() || appendedCount == chunkCount) {
          return true;
        }
        if (!appendChunk(appendedCount)) {
          runtime.countEvent("coordinator.checkpoint_chunk_refused");
          loop.schedule(Timing.RETRY_BACKOFF_NANOS, this::resumeWriting);
          return true;
        }
        appendedCount++;
      }
      return false;
    }

    private boolean appendChunk(int chunkIndex) {
      int startIndex = chunkIndex * chunkBytes;
      byte[] bytes =
          Arrays.copyOfRange(
              checkpoint, startIndex, Math.min(checkpoint.length, startIndex + chunkBytes));
      return writer.writeRecord(
          recordFactory.apply(new CheckpointChunk(checkpointOffset, chunkIndex, chunkCount, bytes)),
          _ -> {
            if (chunkIndex == chunkCount - 1 && appendedCount == chunkCount) {
              onComplete.run();
            }
          });
    }
  }
}
