package io.quorumlog.raft.observer;

import io.quorumlog.raft.log.MetadataLog;
import io.quorumlog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/** The acknowledgements that wait until an observer has synced their entries. */
final class SyncWaiters {
  /**
   * A full or hung disk must not block administration. The other observers have started their lazy
   * writes 300 ms before this timeout ends.
   */
  private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private record Waiter(long endOffset, long deadlineNanos, Runnable callback) {}

  private final EventLoop loop;
  private final MetadataLog log;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

  /** The end of the log at the latest wait, and when the first wait for that end times out. */
  private long lastEndOffset;

  private long lastDeadlineNanos;

  SyncWaiters(EventLoop loop, MetadataLog log) {
    this.loop = loop;
    this.log = log;
  }

  /** Runs {@code callback} once the present entries are synced, or after the timeout. */
  void addWaiter(Runnable callback) {
    long endOffset = log.getEntries().getEndOffset();
    if (endOffset > lastEndOffset && endOffset > log.getSyncedEndOffset()) {
      lastEndOffset = endOffset;
      lastDeadlineNanos = loop.getNanos() + TIMEOUT_NANOS;
      loop.schedule(TIMEOUT_NANOS, this::releaseWaiters);
      log.requestWrite();
    }
    waiters.add(new Waiter(endOffset, lastDeadlineNanos, callback));
    releaseWaiters();
  }

  void releaseWaiters() {
    while (!waiters.isEmpty()
        && (waiters.element().endOffset() <= log.getSyncedEndOffset()
            || waiters.element().deadlineNanos() <= loop.getNanos())) {
      waiters.remove().callback().run();
    }
  }
}
