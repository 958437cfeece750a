package io.quorumlog.recovery;

import io.quorumlog.common.PartitionId;
import io.quorumlog.storage.ReadableLog;
import io.quorumlog.storage.ReadableLog.EpochEnd;
import java.util.List;

/**
 * One broker's log of a partition, without its records.
 *
 * @param startOffset the earliest offset, which a deletion raises and an eviction does not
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
    if (other.startOffset == other.endOffset && startOffset >= other.startOffset) {
      return true;
    }
    // An emptied log keeps its last epoch, which shows whose records it has deleted. A copy of one
    // may know no epoch, and then a log of an earlier leader may have other records there.
    if (other.epochEnds.isEmpty()) {
      return endOffset >= other.endOffset && getLatestEpoch() >= other.getLatestEpoch();
    }
    int lastEpoch = other.epochEnds.getLast().leaderEpoch();
    return epochEnds.stream()
        .anyMatch(end -> end.leaderEpoch() == lastEpoch && end.endOffset() >= other.endOffset);
  }
}
