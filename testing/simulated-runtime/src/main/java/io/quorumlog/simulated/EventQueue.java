package io.quorumlog.simulated;

import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Simulated time and the actions scheduled in it. Actions with equal times run in scheduling order.
 */
final class EventQueue {
  private record Event(long timeNanos, long sequence, Runnable action)
      implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeNanos != other.timeNanos
          ? Long.compare(timeNanos, other.timeNanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  /** About 36 years. Longer delays are clamped so that times cannot overflow. */
  static final long MAX_DELAY_NANOS = 1L << 60;

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long nowNanos;
  private long nextSequence;

  long getNanos() {
    return nowNanos;
  }

  void schedule(long delayNanos, Runnable action) {
    events.add(
        new Event(nowNanos + Math.clamp(delayNanos, 0, MAX_DELAY_NANOS), nextSequence++, action));
  }

  /**
   * Advances time to the next action and returns it, or advances to {@code deadlineNanos} and
   * returns null.
   */
  @Nullable Runnable pollAction(long deadlineNanos) {
    Event next = events.peek();
    if (next == null || next.timeNanos > deadlineNanos) {
      nowNanos = Math.max(nowNanos, deadlineNanos);
      return null;
    }
    events.poll();
    nowNanos = next.timeNanos;
    return next.action;
  }
}
