package io.quorumlog.convert;

import io.quorumlog.common.PartitionId;
import java.util.List;

/** Versions 3 to 5 of a checkpoint in {@code records/}. The files that it lists need no change. */
@SuppressWarnings("ArrayRecordComponent") // Never compared; the arrays are the stored form.
final class CheckpointConversions {
  static final List<FileConversion> ALL =
      List.of(
          FileConversion.fromVersion(
              3, CheckpointV3.class, CheckpointV4.class, CheckpointV3::convertCheckpoint),
          FileConversion.fromVersion(
              4, CheckpointV4.class, CheckpointV5.class, CheckpointV4::convertCheckpoint),
          FileConversion.fromVersion(
              5, CheckpointV5.class, CheckpointV6.class, CheckpointV5::convertCheckpoint));

  private static final int UNREADABLE_RANGE_CODE = 2;
  private static final int NO_SPILL_NUMBER = Integer.MAX_VALUE;

  private CheckpointConversions() {}

  /** It holds all producers, and dates them by wall clock. */
  private record CheckpointV3(
      int number,
      WalCursor walStart,
      boolean hasUnacknowledgedLoss,
      List<Segment> segments,
      List<WalFrame> tailFrames,
      List<LogV3> logs) {
    CheckpointV4 convertCheckpoint() {
      return new CheckpointV4(
          new Store(
              number,
              /* runningMillis= */ 0,
              walStart,
              hasUnacknowledgedLoss,
              segments,
              new SpilledProducers(List.of(), new long[0]),
              tailFrames),
          logs.stream().map(LogV3::convertLog).toList());
    }
  }

  private record CheckpointV4(Store store, List<LogV4> logs) {
    CheckpointV5 convertCheckpoint() {
      return new CheckpointV5(store, logs.stream().map(LogV4::convertLog).toList());
    }
  }

  private record CheckpointV5(Store store, List<LogV5> logs) {
    CheckpointV6 convertCheckpoint() {
      return new CheckpointV6(
          store, logs.stream().map(log -> new LogV6(log, /* lastGapEndOffset= */ 0)).toList());
    }
  }

  private record CheckpointV6(Store store, List<LogV6> logs) {}

  private record Store(
      int number,
      long runningMillis,
      WalCursor walStart,
      boolean hasUnacknowledgedLoss,
      List<Segment> segments,
      SpilledProducers spilledProducers,
      List<WalFrame> tailFrames) {}

  private record LogV3(
      LogOffsets offsets,
      int damageCode,
      boolean hasLostTail,
      List<EpochStart> epochs,
      long maxForgottenProducerId,
      List<ProducerV3> producers,
      LogData data) {
    LogV4 convertLog() {
      return new LogV4(
          offsets,
          damageCode,
          hasLostTail,
          epochs,
          new SpillState(NO_SPILL_NUMBER, 0),
          producers.stream()
              .map(producer -> producer.convertProducer(maxForgottenProducerId))
              .toList(),
          data);
    }
  }

  /** It has one mark for an unreadable range and for lost producers, so both are assumed. */
  private record LogV4(
      LogOffsets offsets,
      int damageCode,
      boolean hasLostTail,
      List<EpochStart> epochs,
      SpillState spill,
      List<ProducerV4> producers,
      LogData data) {
    LogV5 convertLog() {
      boolean isMarked = damageCode == UNREADABLE_RANGE_CODE;
      return new LogV5(
          offsets,
          hasLostTail,
          isMarked,
          isMarked && spill.firstFileNumber() != NO_SPILL_NUMBER ? spill.firstFileNumber() : 0,
          epochs,
          spill,
          producers,
          data);
    }
  }

  private record LogV5(
      LogOffsets offsets,
      boolean hasLostTail,
      boolean hasUnreadableRange,
      int lostSpillNumber,
      List<EpochStart> epochs,
      SpillState spill,
      List<ProducerV4> producers,
      LogData data) {}

  private record LogV6(LogV5 base, long lastGapEndOffset) {}

  private record LogOffsets(
      PartitionId partitionId,
      long startOffset,
      long endOffset,
      long highWatermark,
      int caughtUpEpoch) {}

  private record LogData(
      List<Extent> extents,
      long tailStartOffset,
      long[] tailFields,
      TombstoneState tombstones,
      long inheritedHorizon) {}

  private record ProducerV3(long producerId, long lastAppendMillis, long[] batchFields) {
    /** The producer's age restarts, because the clock that dated it may have been wrong. */
    ProducerV4 convertProducer(long maxForgottenProducerId) {
      // The low half of the third of a batch's four fields.
      int newestBaseSequence = (int) batchFields[batchFields.length - 2];
      return new ProducerV4(
          producerId, 0, producerId > maxForgottenProducerId ? 0 : newestBaseSequence, batchFields);
    }
  }

  private record ProducerV4(
      long producerId, long lastAppendMillis, int firstSequence, long[] batchFields) {}

  private record WalCursor(int generation, long fileOffset, long position) {}

  private record WalFrame(WalCursor start, long sizeBytes) {}

  private record Segment(
      int fileNumber,
      int firstCheckpoint,
      int lastCheckpoint,
      long indexFileOffset,
      int blockCount) {}

  private record SpilledProducers(List<ProducerFile> files, long[] maxProducerIds) {}

  private record ProducerFile(
      int number,
      int lastSpillNumber,
      long indexFileOffset,
      int blockCount,
      long maxAppendMillis) {}

  private record SpillState(int firstFileNumber, long endOffset) {}

  private record EpochStart(int leaderEpoch, long startOffset) {}

  private record Extent(
      long startOffset,
      long endOffset,
      int firstCheckpoint,
      int lastCheckpoint,
      long sizeBytes,
      long maxTimestampMillis) {}

  private record TombstoneState(long removedOffset, long pendingOffset, long pendingMillis) {}
}
