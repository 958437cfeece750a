package io.quorumlog.broker.fetch;

import io.quorumlog.broker.load.LoadMeter;
import io.quorumlog.broker.request.LeaderHint;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.ReadableLog;
import io.quorumlog.storage.ReadableLog.EpochEnd;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * One partition's part of a Fetch response. At most one of the last three components is present.
 */
record PartitionResult(
    SessionPartition partition,
    Errors error,
    long highWatermark,
    long startOffset,
    @Nullable LogSlice records,
    @Nullable EpochEnd divergingEpoch,
    @Nullable LeaderHint leaderHint) {

  static PartitionResult ofRecords(
      SessionPartition partition, ReadableLog log, @Nullable LogSlice records) {
    return new PartitionResult(
        partition, Errors.NONE, log.getHighWatermark(), log.getStartOffset(), records, null, null);
  }

  static PartitionResult ofDivergence(
      SessionPartition partition, ReadableLog log, EpochEnd divergingEpoch) {
    return new PartitionResult(
        partition,
        Errors.NONE,
        log.getHighWatermark(),
        log.getStartOffset(),
        null,
        divergingEpoch,
        null);
  }

  static PartitionResult ofError(
      SessionPartition partition, Errors error, @Nullable LeaderHint leaderHint) {
    return new PartitionResult(partition, error, -1, -1, null, null, leaderHint);
  }

  int getRecordBytes() {
    return records == null ? 0 : records.getSizeBytes();
  }

  /** Counts this result, which is being sent, in the load report or the error metrics. */
  void recordTraffic(RequestContext context, LoadMeter loadMeter) {
    if (records != null) {
      loadMeter.recordRead(
          context.getClientIdentity(),
          partition.getPartitionId(),
          records.getEndOffset() - partition.fetchOffset,
          records.getSizeBytes());
    } else if (error != Errors.NONE) {
      context.countError(error);
    }
  }
}
