package io.quorumlog.broker.fetch;

import io.quorumlog.broker.request.LeaderLookup;
import io.quorumlog.replication.Replica;
import io.quorumlog.runtime.DiskReadBudget;
import io.quorumlog.runtime.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The asynchronous lookups of one Fetch request: backlog reads, whether the image is current, and
 * whether leaders still lead. Each kind runs at most once, so a request ends in bounded time.
 */
final class FetchLookups {
  private final EventLoop loop;
  private final LeaderLookup leaders;
  private final DiskReadBudget diskReadBudget;
  private final Runnable onCompleted;
  private final Map<PartitionKey, Boolean> leadershipConfirmations = new HashMap<>();
  private @Nullable BacklogReads backlogReads;
  private boolean metadataRequested;
  private boolean metadataCurrent;
  private int runningTaskCount;
  private int completedTaskCount;

  /**
   * {@code onCompleted} runs whenever the last running task ends, which may be inside the call that
   * starts it.
   */
  FetchLookups(
      EventLoop loop, LeaderLookup leaders, DiskReadBudget diskReadBudget, Runnable onCompleted) {
    this.loop = loop;
    this.leaders = leaders;
    this.diskReadBudget = diskReadBudget;
    this.onCompleted = onCompleted;
  }

  boolean hasRunningTasks() {
    return runningTaskCount > 0;
  }

  int getCompletedTaskCount() {
    return completedTaskCount;
  }

  /** Returns whether the image is known to be current, and starts finding out on the first call. */
  boolean checkMetadataCurrent() {
    if (!metadataRequested) {
      metadataRequested = true;
      runningTaskCount++;
      leaders.waitForCurrentMetadata(
          current -> {
            metadataCurrent = current;
            finishTask();
          });
    }
    return metadataCurrent;
  }

  /**
   * Returns whether the followers have confirmed {@code leader}, and asks them on the first call.
   */
  boolean checkLeadershipConfirmed(PartitionKey key, Replica leader) {
    if (leadershipConfirmations.putIfAbsent(key, false) == null) {
      runningTaskCount++;
      leader.confirmLeadership(
          confirmed -> {
            leadershipConfirmations.put(key, confirmed);
            finishTask();
          });
    }
    return leadershipConfirmations.getOrDefault(key, false);
  }

  boolean hasStartedBacklogReads() {
    return backlogReads != null;
  }

  void startBacklogReads(List<BacklogReads.Target> targets, int maxBytes) {
    runningTaskCount++;
    backlogReads = new BacklogReads(loop, diskReadBudget, targets, maxBytes, this::finishTask);
    backlogReads.start();
  }

  BacklogReads.@Nullable Target findBacklogRead(SessionPartition partition, Replica replica) {
    return backlogReads == null ? null : backlogReads.findResult(partition, replica);
  }

  void close() {
    if (backlogReads != null) {
      backlogReads.close();
    }
  }

  private void finishTask() {
    completedTaskCount++;
    if (--runningTaskCount == 0) {
      onCompleted.run();
    }
  }
}
