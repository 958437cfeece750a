package io.quorumlog.runtime.system;

import io.quorumlog.runtime.Timer;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * The timers of one event loop. Cancelled timers stay in the heap until they make up half of it, so
 * cancelling takes amortized constant time.
 */
final class TimerQueue {
  private static final int MIN_PURGE_COUNT = 64;

  private final PriorityQueue<Entry> entries = new PriorityQueue<>();
  private long nextSequence;
  private int cancelledCount;

  Timer add(long deadlineNanos, Runnable task) {
    Entry entry = new Entry(deadlineNanos, nextSequence++, task);
    entries.add(entry);
    return entry;
  }

  /** Returns the earliest deadline, or {@link Long#MAX_VALUE} if there is no timer. */
  long getNextDeadlineNanos() {
    while (!entries.isEmpty() && entries.element().task == null) {
      entries.remove();
      cancelledCount--;
    }
    return entries.isEmpty() ? Long.MAX_VALUE : entries.element().deadlineNanos;
  }

  /** Removes and returns the earliest task whose deadline is before {@code nowNanos}. */
  @Nullable Runnable pollExpired(long nowNanos) {
    if (getNextDeadlineNanos() >= nowNanos) {
      return null;
    }
    Entry entry = entries.remove();
    Runnable task = entry.task;
    entry.task = null;
    return task;
  }

  private final class Entry implements Timer, Comparable<Entry> {
    private final long deadlineNanos;
    private final long sequence;
    private @Nullable Runnable task;

    Entry(long deadlineNanos, long sequence, Runnable task) {
      this.deadlineNanos = deadlineNanos;
      this.sequence = sequence;
      this.task = task;
    }

    @Override
    public void cancel() {
      if (task == null) {
        return;
      }
      task = null;
      if (++cancelledCount > MIN_PURGE_COUNT && cancelledCount > entries.size() / 2) {
        entries.removeIf(entry -> entry.task == null);
        cancelledCount = 0;
      }
    }

    @Override
    public int compareTo(Entry other) {
      return deadlineNanos != other.deadlineNanos
          ? Long.compare(deadlineNanos, other.deadlineNanos)
          : Long.compare(sequence, other.sequence);
    }
  }
}
