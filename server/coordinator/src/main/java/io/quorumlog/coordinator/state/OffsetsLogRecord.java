package io.quorumlog.coordinator.state;

import io.quorumlog.common.wire.WireTag;

/**
 * The value of one record in an offsets partition. The tag is its version: a new layout gets a new
 * tag.
 */
public sealed interface OffsetsLogRecord
    permits GroupRecord,
        TransactionRecord,
        OffsetsLogRecord.CheckpointChunk,
        OffsetsLogRecord.ReplacementChunk {
  /**
   * A part of an encoded {@link GroupStore}.
   *
   * @param checkpointOffset the checkpoint holds the effect of exactly the records below this
   *     offset. It precedes the chunk's own offset by the writes that were uncommitted at the time.
   */
  @WireTag(1)
  record CheckpointChunk(long checkpointOffset, int chunkIndex, int chunkCount, byte[] bytes)
      implements OffsetsLogRecord {}

  /** A part of a salvaged state. Once complete, it replaces any state that a replica has. */
  @WireTag(14)
  record ReplacementChunk(CheckpointChunk chunk) implements OffsetsLogRecord {}
}
