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

  private record Waiter(long endOffset, Runnable callback) {}

  private final EventLoop loop;
  private final MetadataLog log;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

  /** The highest end offsets whose timeout has started, and has expired. */
  private long awaitedEndOffset;

  private long timedOutEndOffset;

  SyncWaiters(EventLoop loop, MetadataLog log) {
    this.loop = loop;
    this.log = log;
  }

  /** Runs {@code callback} once the present entries are synced, or after the timeout. */
  void addWaiter(Runnable callback) {
    long endOffset = log.getEntries().getEndOffset();
    if (endOffset > Math.max(awaitedEndOffset, log.getSyncedEndOffset())) {
      awaitedEndOffset = endOffset;
      loop.schedule(
          TIMEOUT_NANOS,
          () -> {
            timedOutEndOffset = endOffset;
            releaseWaiters();
          });
      log.requestWrite();
    }
    waiters.add(new Waiter(endOffset, callback));
    releaseWaiters();
  }

  void releaseWaiters() {
    long releasedEndOffset = Math.max(timedOutEndOffset, log.getSyncedEndOffset());
    while (!waiters.isEmpty() && waiters.element().endOffset() <= releasedEndOffset) {
      waiters.remove().callback().run();
    }
  }
}
