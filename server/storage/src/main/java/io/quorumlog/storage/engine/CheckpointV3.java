package io.quorumlog.storage.engine;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.wire.StoredLevels;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.storage.PartitionLog.Damage;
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

/**
 * The {@link Checkpoint} of release 0.1.0, which held all producers and dated them by wall clock.
 */
record CheckpointV3(
    int number,
    WalCursor walStart,
    boolean hasUnacknowledgedLoss,
    List<Segment> segments,
    List<WalFrame> tailFrames,
    List<Log> logs) {
  static final int FORMAT_VERSION = 3;

  private static final WireCodec<CheckpointV3> CODEC = WireCodec.forType(CheckpointV3.class);

  @SuppressWarnings("ArrayRecordComponent") // Never compared; the array is the stored form.
  record Log(
      PartitionId partitionId,
      long startOffset,
      long endOffset,
      long highWatermark,
      int caughtUpEpoch,
      Damage damage,
      boolean hasLostTail,
      List<EpochHistory.EpochStart> epochs,
      long maxForgottenProducerId,
      List<Producer> producers,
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
          damage == Damage.UNREADABLE_RANGE,
          0,
          epochs,
          SpillState.NONE,
          producers.stream()
              .map(producer -> producer.convertProducer(maxForgottenProducerId))
              .toList(),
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

  @SuppressWarnings("ArrayRecordComponent") // Never compared; the array is the stored form.
  record Producer(long producerId, long lastAppendMillis, long[] batchFields) {
    /** The producer's age restarts, because the clock that dated it may have been wrong. */
    private StoredProducer convertProducer(long maxForgottenProducerId) {
      var complete = new StoredProducer(producerId, 0, 0, batchFields);
      return producerId > maxForgottenProducerId
          ? complete
          : new StoredProducer(producerId, 0, complete.getNewestBaseSequence(), batchFields);
    }
  }

  static Checkpoint decodeCheckpoint(ByteBuf input) {
    CheckpointV3 stored = CODEC.decodeFully(input, StoredLevels.IMPLICIT_LEVEL);
    return new Checkpoint(
        stored.number,
        StoredLevels.IMPLICIT_LEVEL,
        0,
        stored.walStart,
        stored.hasUnacknowledgedLoss,
        stored.segments,
        SpilledProducers.NONE,
        stored.tailFrames,
        stored.logs.stream().map(Log::convertLog).toList());
  }
}
