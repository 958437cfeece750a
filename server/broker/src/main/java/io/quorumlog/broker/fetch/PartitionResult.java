package io.quorumlog.broker.fetch;

import io.quorumlog.broker.load.LoadMeter;
import io.quorumlog.broker.request.LeaderHint;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.replication.Replica;
import io.quorumlog.storage.AbortedTransaction;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.ReadableLog;
import io.quorumlog.storage.ReadableLog.EpochEnd;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * One partition's part of a Fetch response. At most one of the last four components is present.
 *
 * @param readReplicaId the broker that the consumer is redirected to, or {@link Replica#NO_BROKER}
 */
record PartitionResult(
    SessionPartition partition,
    Errors error,
    long highWatermark,
    long stableOffset,
    long startOffset,
    List<AbortedTransaction> abortedTransactions,
    @Nullable LogSlice records,
    @Nullable EpochEnd divergingEpoch,
    @Nullable LeaderHint leaderHint,
    int readReplicaId) {

  static PartitionResult ofRecords(
      SessionPartition partition, ReadableLog log, @Nullable LogSlice records) {
    return ofLog(partition, log, records, null, Replica.NO_BROKER);
  }

  static PartitionResult ofDivergence(
      SessionPartition partition, ReadableLog log, EpochEnd divergingEpoch) {
    return ofLog(partition, log, null, divergingEpoch, Replica.NO_BROKER);
  }

  static PartitionResult ofRedirectToFollower(
      SessionPartition partition, ReadableLog log, int followerId) {
    return ofLog(partition, log, null, null, followerId);
  }

  static PartitionResult ofRedirectToLeader(SessionPartition partition, int leaderId) {
    return new PartitionResult(
        partition, Errors.NONE, -1, -1, -1, List.of(), null, null, null, leaderId);
  }

  static PartitionResult ofError(
      SessionPartition partition, Errors error, @Nullable LeaderHint leaderHint) {
    return new PartitionResult(
        partition, error, -1, -1, -1, List.of(), null, null, leaderHint, Replica.NO_BROKER);
  }

  private static PartitionResult ofLog(
      SessionPartition partition,
      ReadableLog log,
      @Nullable LogSlice records,
      @Nullable EpochEnd divergingEpoch,
      int readReplicaId) {
    return new PartitionResult(
        partition,
        Errors.NONE,
        log.getHighWatermark(),
        log.getStableOffset(),
        log.getEarliestOffset(),
        partition.listAbortedTransactions(log, records),
        records == null ? null : NonEmptyBatches.omitEmptyBatches(records),
        divergingEpoch,
        null,
        readReplicaId);
  }

  boolean isRedirectToFollower() {
    return readReplicaId != Replica.NO_BROKER && highWatermark >= 0;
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
