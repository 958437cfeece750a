package io.quorumlog.recovery;

import io.quorumlog.common.PartitionId;
import io.quorumlog.storage.ReadableLog;
import io.quorumlog.storage.ReadableLog.EpochEnd;
import java.util.List;

/**
 * One broker's log of a partition, without its records.
 *
 * @param epochEnds the end offset of each leader epoch that has a batch, oldest first
 */
public record LogInventory(
    PartitionId partitionId,
    int caughtUpEpoch,
    long startOffset,
    long endOffset,
    List<EpochEnd> epochEnds,
    boolean isDamaged) {
  static LogInventory createEmpty(PartitionId partitionId) {
    return new LogInventory(partitionId, ReadableLog.NO_EPOCH, 0, 0, List.of(), false);
  }

  /** Returns the latest leader epoch that the log has caught up in or holds a batch of. */
  int getLatestEpoch() {
    return epochEnds.isEmpty()
        ? caughtUpEpoch
        : Math.max(caughtUpEpoch, epochEnds.getLast().leaderEpoch());
  }

  /** Returns whether {@code other} is a prefix of this log, if deleted records are disregarded. */
  boolean containsLog(LogInventory other) {
    if (other.epochEnds.isEmpty() || other.startOffset == other.endOffset) {
      return endOffset >= other.endOffset;
    }
    int lastEpoch = other.epochEnds.getLast().leaderEpoch();
    return epochEnds.stream()
        .anyMatch(end -> end.leaderEpoch() == lastEpoch && end.endOffset() >= other.endOffset);
  }
}
