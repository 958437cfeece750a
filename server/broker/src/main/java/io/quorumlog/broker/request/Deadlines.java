package io.quorumlog.broker.request;

import io.quorumlog.runtime.EventLoop;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Request timeouts that start and stop in constant time, with no allocation or timer per request.
 *
 * <p>A deadline is rounded up by at most a sixteenth of its timeout. Requests with the same rounded
 * deadline form a circular list that has one timer, so each distinct timeout keeps at most 33
 * timers.
 */
public final class Deadlines {
  private static final int MAX_ERROR_DIVISOR = 16;

  private final EventLoop loop;
  private final Long2ObjectMap<Bucket> bucketsByDeadline = new Long2ObjectOpenHashMap<>();

  public Deadlines(EventLoop loop) {
    this.loop = loop;
  }

  /**
   * Calls {@link Entry#handleTimeout} after {@code timeoutMillis}, unless the entry is cancelled
   * first.
   */
  public void startTimeout(Entry entry, int timeoutMillis) {
    long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(Math.max(1, timeoutMillis));
    long granularityNanos = Long.highestOneBit(timeoutNanos / MAX_ERROR_DIVISOR);
    long nowNanos = loop.getNanos();
    long deadlineNanos = (nowNanos + timeoutNanos + granularityNanos - 1) & -granularityNanos;
    Entry bucket = bucketsByDeadline.get(deadlineNanos);
    if (bucket == null) {
      Bucket created = new Bucket(deadlineNanos);
      bucketsByDeadline.put(deadlineNanos, created);
      loop.schedule(deadlineNanos - nowNanos, created::handleTimeout);
      bucket = created;
    }
    entry.cancelTimeout();
    entry.previous = bucket.previous;
    entry.next = bucket;
    bucket.previous.next = entry;
    bucket.previous = entry;
  }

  /** An operation that can time out. */
  public abstract static class Entry {
    private Entry previous = this;
    private Entry next = this;

    protected abstract void handleTimeout();

    /** Stops the timeout, if one is running. */
    protected final void cancelTimeout() {
      previous.next = next;
      next.previous = previous;
      previous = this;
      next = this;
    }
  }

  /** The sentinel of one list. */
  private final class Bucket extends Entry {
    private final long deadlineNanos;

    Bucket(long deadlineNanos) {
      this.deadlineNanos = deadlineNanos;
    }

    @Override
    protected void handleTimeout() {
      bucketsByDeadline.remove(deadlineNanos);
      Entry sentinel = this;
      while (!sentinel.next.equals(sentinel)) {
        Entry expired = sentinel.next;
        expired.cancelTimeout();
        expired.handleTimeout();
      }
    }
  }
}
