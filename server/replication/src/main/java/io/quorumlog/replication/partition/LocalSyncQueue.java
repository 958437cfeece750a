package io.quorumlog.replication.partition;

import io.quorumlog.replication.tick.FlushScheduler;
import io.quorumlog.storage.LogStore;
import io.quorumlog.storage.ReadableLog;
import java.util.ArrayDeque;

/** Tells leaders and other waiters which local mutations are durable, as the WAL is synced. */
public final class LocalSyncQueue {
  private record Entry(long walPosition, LeaderState leader, long startOffset, long endOffset) {}

  private record Waiter(long walPosition, Runnable callback) {}

  private final LogStore store;
  private final FlushScheduler scheduler;

  /** Bounded by the store, which stops accepting appends while too much is unwritten. */
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();

  /** One per controller probe. Probes end when a stalled WAL gets this broker fenced. */
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

  public LocalSyncQueue(LogStore store, FlushScheduler scheduler) {
    this.store = store;
    this.scheduler = scheduler;
  }

  /** Reports the current offsets of the log of {@code leader} to it once they are durable. */
  void trackMutation(LeaderState leader) {
    ReadableLog log = leader.getLog();
    entries.add(
        new Entry(
            store.getAppendedPosition(), leader, log.getEarliestOffset(), log.getEndOffset()));
    scheduler.requestSync();
  }

  /** Runs {@code callback} once the WAL is synced to its current appended position. */
  public void waitForSync(Runnable callback) {
    long walPosition = store.getAppendedPosition();
    if (walPosition <= store.getSyncedPosition()) {
      callback.run();
    } else {
      waiters.add(new Waiter(walPosition, callback));
      scheduler.requestSync();
    }
  }

  public void handleSync() {
    long syncedPosition = store.getSyncedPosition();
    while (!entries.isEmpty() && entries.element().walPosition <= syncedPosition) {
      Entry entry = entries.remove();
      entry.leader.handleLocalSync(entry.startOffset, entry.endOffset);
    }
    while (!waiters.isEmpty() && waiters.element().walPosition <= syncedPosition) {
      waiters.remove().callback.run();
    }
  }
}
