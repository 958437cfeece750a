package io.quorumlog.storage.engine;

import io.quorumlog.common.PartitionId;
import io.quorumlog.storage.state.LogState;
import io.quorumlog.storage.wal.SyncedFrame;
import io.quorumlog.storage.wal.WalCursor;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A checkpoint whose WAL position is fixed, while the batches below it are being committed. One
 * that a log has committed, and still has at its position, was never truncated. So the checkpoint
 * may count it as committed, although the WAL records that only later.
 */
final class PendingCheckpoint {
  private final WalCursor end;
  private final List<SyncedFrame> knownFrames;
  private final Set<PartitionId> partitionIds;
  private final ArrayDeque<PartitionId> awaitedPartitionIds;
  private final Function<PartitionId, @Nullable LogState> stateFinder;

  /** Only the logs of {@code partitionIds} are awaited. */
  PendingCheckpoint(
      WalCursor end,
      List<SyncedFrame> knownFrames,
      Set<PartitionId> partitionIds,
      Function<PartitionId, @Nullable LogState> stateFinder) {
    this.end = end;
    this.knownFrames = knownFrames;
    this.partitionIds = partitionIds;
    this.awaitedPartitionIds = new ArrayDeque<>(partitionIds);
    this.stateFinder = stateFinder;
  }

  WalCursor getEnd() {
    return end;
  }

  List<SyncedFrame> getKnownFrames() {
    return knownFrames;
  }

  boolean areBatchesCommitted() {
    while (!awaitedPartitionIds.isEmpty()) {
      LogState log = stateFinder.apply(awaitedPartitionIds.element());
      if (log != null
          && log.tail.findBatch(log.highWatermark) < log.tail.countBatchesBefore(end.position())) {
        return false;
      }
      awaitedPartitionIds.remove();
    }
    return true;
  }

  /** Returns the end of each log's last committed batch below the checkpoint's position. */
  Map<PartitionId, Long> collectCommittedOffsets() {
    Map<PartitionId, Long> offsets = new TreeMap<>();
    for (PartitionId partitionId : partitionIds) {
      LogState log = stateFinder.apply(partitionId);
      if (log != null) {
        int committedCount =
            Math.min(
                log.tail.findBatch(log.highWatermark), log.tail.countBatchesBefore(end.position()));
        if (committedCount > 0) {
          offsets.put(partitionId, log.tail.getEndOffset(committedCount - 1));
        }
      }
    }
    return offsets;
  }
}
