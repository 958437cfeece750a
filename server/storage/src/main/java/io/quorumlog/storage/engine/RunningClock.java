package io.quorumlog.storage.engine;

import io.quorumlog.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * The time by which producers age. It follows the monotonic clock while the broker runs and stands
 * still while it is down, so no wall clock can expire a producer early.
 */
final class RunningClock {
  private final EventLoop loop;
  private final long startMillis;
  private final long startNanos;

  /** Continues from {@code startMillis}, the time of the recovered checkpoint. */
  RunningClock(EventLoop loop, long startMillis) {
    this.loop = loop;
    this.startMillis = startMillis;
    this.startNanos = loop.getNanos();
  }

  long getMillis() {
    return startMillis + TimeUnit.NANOSECONDS.toMillis(loop.getNanos() - startNanos);
  }
}
