package io.quorumlog.controller.liveness;

import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Spaces the entries that register or unfence brokers, so that those of a returning rack share
 * them. Every broker fetches and applies each entry, so the interval grows with the broker count.
 * The first entry after a pause is not delayed. Confined to its loop.
 */
public final class EntryPacer {
  /** About twice the CPU time in which a controller sends an entry and reads the next fetch. */
  private static final long NANOS_PER_BROKER = TimeUnit.MICROSECONDS.toNanos(50);

  private final EventLoop loop;
  private final Runnable dueListener;
  private long nextEntryNanos = Long.MIN_VALUE;
  private boolean isTimerScheduled;

  /** {@code dueListener} runs when the interval ends for which {@link #deferEntry} was true. */
  public EntryPacer(EventLoop loop, Runnable dueListener) {
    this.loop = loop;
    this.dueListener = dueListener;
  }

  /** Returns whether the next entry must wait for the listener. */
  public boolean deferEntry() {
    long nowNanos = loop.getNanos();
    if (nowNanos >= nextEntryNanos) {
      return false;
    }
    if (!isTimerScheduled) {
      isTimerScheduled = true;
      loop.schedule(
          nextEntryNanos - nowNanos,
          () -> {
            isTimerScheduled = false;
            dueListener.run();
          });
    }
    return true;
  }

  /** Starts the interval after an entry for the brokers of {@code image}. */
  public void recordEntry(ClusterImage image) {
    nextEntryNanos = loop.getNanos() + NANOS_PER_BROKER * image.getBrokers().size();
  }
}
