package io.quorumlog.replication;

import io.quorumlog.storage.LogStore;
import io.quorumlog.storage.ReadableLog;
import java.util.ArrayDeque;

/** Tells each leader how much of its own log is durable, as the shared WAL is synced. */
final class LocalSyncQueue {
  private record Entry(long walPosition, LeaderState leader, long startOffset, long endOffset) {}

  private final LogStore store;
  private final FlushScheduler scheduler;

  /** Bounded by the store, which stops accepting appends while too much is unwritten. */
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();

  LocalSyncQueue(LogStore store, FlushScheduler scheduler) {
    this.store = store;
    this.scheduler = scheduler;
  }

  /** Reports the current offsets of the log of {@code leader} to it once they are durable. */
  void trackMutation(LeaderState leader) {
    ReadableLog log = leader.getLog();
    entries.add(
        new Entry(store.getAppendedPosition(), leader, log.getStartOffset(), log.getEndOffset()));
    scheduler.requestSync();
  }

  void handleSync() {
    long syncedPosition = store.getSyncedPosition();
    while (!entries.isEmpty() && entries.element().walPosition <= syncedPosition) {
      Entry entry = entries.remove();
      entry.leader.handleLocalSync(entry.startOffset, entry.endOffset);
    }
  }
}
