package io.quorumlog.storage.engine;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.wire.StoredLevels;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.storage.producer.SpilledProducers;
import io.quorumlog.storage.segment.Segment;
import io.quorumlog.storage.state.EpochHistory;
import io.quorumlog.storage.state.Extent;
import io.quorumlog.storage.state.LogState;
import io.quorumlog.storage.state.SpillState;
import io.quorumlog.storage.state.StoredProducer;
import io.quorumlog.storage.state.TombstoneState;
import io.quorumlog.storage.wal.WalCursor;
import io.quorumlog.storage.wal.WalFrame;
import java.util.List;

/** The {@link Checkpoint} without {@link LogState#lastGapEndOffset}. */
record CheckpointV5(
    int number,
    long runningMillis,
    WalCursor walStart,
    boolean hasUnacknowledgedLoss,
    List<Segment> segments,
    SpilledProducers spilledProducers,
    List<WalFrame> tailFrames,
    List<Log> logs) {
  static final int FORMAT_VERSION = 5;

  private static final WireCodec<CheckpointV5> CODEC = WireCodec.forType(CheckpointV5.class);

  @SuppressWarnings("ArrayRecordComponent") // Never compared; the array is the stored form.
  record Log(
      PartitionId partitionId,
      long startOffset,
      long endOffset,
      long highWatermark,
      int caughtUpEpoch,
      boolean hasLostTail,
      boolean hasUnreadableRange,
      int lostSpillNumber,
      List<EpochHistory.EpochStart> epochs,
      SpillState spill,
      List<StoredProducer> producers,
      List<Extent> extents,
      long tailStartOffset,
      long[] tailFields,
      TombstoneState tombstones,
      long inheritedHorizon) {

    private LogState.Stored convertLog() {
      return new LogState.Stored(
          partitionId,
          startOffset,
          endOffset,
          highWatermark,
          caughtUpEpoch,
          hasLostTail,
          hasUnreadableRange,
          lostSpillNumber,
          epochs,
          spill,
          producers,
          extents,
          tailStartOffset,
          tailFields,
          tombstones,
          inheritedHorizon,
          /* lastGapEndOffset= */ 0,
          /* snapshot= */ null,
          /* transactions= */ null);
    }
  }

  static Checkpoint decodeCheckpoint(ByteBuf input) {
    CheckpointV5 stored = CODEC.decodeFully(input, StoredLevels.IMPLICIT_LEVEL);
    return new Checkpoint(
        stored.number,
        StoredLevels.IMPLICIT_LEVEL,
        stored.runningMillis,
        stored.walStart,
        stored.hasUnacknowledgedLoss,
        stored.segments,
        stored.spilledProducers,
        stored.tailFrames,
        stored.logs.stream().map(Log::convertLog).toList());
  }
}
