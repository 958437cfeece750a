package io.quorumlog.tier;

import io.quorumlog.runtime.EventLoop;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;

/** Runs the tasks of a bounded number of partitions at once, round robin. */
final class TransferQueue {
  private final EventLoop loop;
  private final int maxRunningCount;
  private final SequencedSet<PartitionTransfers> waiting = new LinkedHashSet<>();
  private final Set<PartitionTransfers> running = new HashSet<>();
  private boolean isStartScheduled;

  TransferQueue(EventLoop loop, int maxRunningCount) {
    this.loop = loop;
    this.maxRunningCount = maxRunningCount;
  }

  /** The partition stays in the queue until it has no task that is due. */
  void enqueuePartition(PartitionTransfers transfers) {
    if (!running.contains(transfers)) {
      waiting.add(transfers);
    }
    scheduleStart();
  }

  private void scheduleStart() {
    if (!isStartScheduled && !waiting.isEmpty() && running.size() < maxRunningCount) {
      isStartScheduled = true;
      loop.executeAfterFlush(this::startTasks);
    }
  }

  private void startTasks() {
    isStartScheduled = false;
    for (int count = 0;
        count < TierSweep.PARTITIONS_PER_TASK
            && !waiting.isEmpty()
            && running.size() < maxRunningCount;
        count++) {
      PartitionTransfers transfers = waiting.removeFirst();
      Runnable onComplete =
          () -> {
            running.remove(transfers);
            enqueuePartition(transfers);
          };
      if (transfers.startNextTask(onComplete)) {
        running.add(transfers);
      }
    }
    scheduleStart();
  }
}
