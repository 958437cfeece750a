package io.quorumlog.coordinator.partition;

import io.quorumlog.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Measures the time for which the event loop has run. The monotonic clock also advances while the
 * process or its machine is paused. Of each pause, this clock counts at most one tick.
 */
public final class RunningClock {
  private static final long TICK_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop loop;
  private long lastTickNanos;
  private long runningNanosAtLastTick;

  public RunningClock(EventLoop loop) {
    this.loop = loop;
    startTick();
  }

  long getNanos() {
    return runningNanosAtLastTick + Math.min(TICK_NANOS, loop.getNanos() - lastTickNanos);
  }

  private void startTick() {
    lastTickNanos = loop.getNanos();
    loop.schedule(
        TICK_NANOS,
        () -> {
          runningNanosAtLastTick = getNanos();
          startTick();
        });
  }
}
