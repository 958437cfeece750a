package io.quorumlog.broker.fetch;

import io.quorumlog.replication.Replica;
import io.quorumlog.runtime.DiskReadBudget;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.ReadableLog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The disk reads of one Fetch request. They start in queue order, as many at once as fit into one
 * reservation of the {@link DiskReadBudget}.
 */
final class DiskReads {
  /**
   * Bounds the time that one request takes from the disk. Its other partitions are left to later
   * requests.
   */
  private static final int MAX_READ_COUNT = 64;

  /**
   * Bounds the time for which one response occupies the event loop, and keeps it within one pooled
   * network buffer.
   */
  private static final int MAX_READ_BYTES = 960 * 1024;

  /** A partition whose next batch is not in memory. */
  record Target(SessionPartition partition, Replica replica) {}

  /** A finished read. {@code records} is null if the range was deleted or found damaged. */
  record Result(Replica replica, long tombstoneHorizon, @Nullable LogSlice records) {
    /** A later horizon may have removed aborted transactions that are in the records. */
    boolean isValidFor(Replica currentReplica) {
      return replica.equals(currentReplica)
          && replica.getLog().getTombstoneHorizon() == tombstoneHorizon;
    }
  }

  private final DiskReadBudget budget;
  private final List<Target> targets;
  private final int reservationBytes;
  private final Runnable onComplete;
  private final Map<PartitionKey, Result> results = new HashMap<>();
  private int nextTargetIndex;
  private int runningReadCount;

  /** The size of the finished reads plus the limits of the running ones. */
  private long claimedBytes;

  private boolean reserved;
  private boolean closed;

  /**
   * {@code onComplete} runs in a task after {@link #start}, unless {@link #close} is called first.
   */
  DiskReads(DiskReadBudget budget, List<Target> targets, int maxBytes, Runnable onComplete) {
    this.budget = budget;
    this.targets = targets.subList(0, Math.min(targets.size(), MAX_READ_COUNT));
    this.onComplete = onComplete;
    long requestedBytes = 0;
    for (Target target : this.targets) {
      requestedBytes += target.partition().maxBytes;
    }
    reservationBytes = Math.clamp(requestedBytes, 1, Math.clamp(maxBytes, 1, MAX_READ_BYTES));
  }

  void start() {
    budget.reserveBytes(
        reservationBytes,
        () -> {
          reserved = true;
          continueReading();
        });
  }

  @Nullable Result getResult(SessionPartition partition) {
    return results.get(partition.key);
  }

  /** Releases the records and the reservation, as soon as no read is running. */
  void close() {
    closed = true;
    if (reserved && runningReadCount == 0) {
      reserved = false;
      for (Result result : results.values()) {
        if (result.records() != null) {
          result.records().release();
        }
      }
      results.clear();
      budget.releaseBytes(reservationBytes);
    }
  }

  private void continueReading() {
    if (closed) {
      close();
      return;
    }
    while (nextTargetIndex < targets.size()) {
      Target target = targets.get(nextTargetIndex);
      if (!isReadable(target)) {
        nextTargetIndex++;
        continue;
      }
      int maxBytes =
          target
              .replica()
              .getLog()
              .computeReadLimitBytes(
                  target.partition().fetchOffset,
                  Math.clamp(target.partition().maxBytes, 1, reservationBytes));
      long freeBytes = reservationBytes - claimedBytes;
      if (2 * freeBytes < maxBytes) {
        break;
      }
      nextTargetIndex++;
      startRead(target, target.partition().fetchOffset, (int) Math.min(maxBytes, freeBytes));
    }
    if (runningReadCount == 0) {
      onComplete.run();
    }
  }

  /** The replica may have changed while the request waited for memory. */
  private static boolean isReadable(Target target) {
    ReadableLog log = target.replica().getLog();
    long fetchOffset = target.partition().fetchOffset;
    return (!FetchPass.isFollower(target.replica()) || target.replica().admitFollowerRead())
        && fetchOffset >= log.getStartOffset()
        && fetchOffset < target.partition().getVisibleEndOffset(log);
  }

  private void startRead(Target target, long fromOffset, int maxBytes) {
    ReadableLog log = target.replica().getLog();
    runningReadCount++;
    claimedBytes += maxBytes;
    long endOffset = target.partition().getVisibleEndOffset(log);
    long tombstoneHorizon = log.getTombstoneHorizon();
    log.readFromDisk(
        fromOffset,
        endOffset,
        maxBytes,
        records -> {
          runningReadCount--;
          claimedBytes -= maxBytes;
          if (!closed && records != null && FetchPass.isSkippable(records, endOffset)) {
            records.release();
            startRead(target, records.getEndOffset(), maxBytes);
            return;
          }
          claimedBytes += records == null ? 0 : records.getSizeBytes();
          results.put(
              target.partition().key, new Result(target.replica(), tombstoneHorizon, records));
          continueReading();
        });
  }
}
