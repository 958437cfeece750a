package io.quorumlog.storage.engine;

import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.PauseAwareClock;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The time by which producers age. It follows the monotonic clock while the broker runs and stands
 * still while it is down or paused, so no wall clock can expire a producer early.
 */
final class RunningClock {
  /** A pause counts for at most two ticks. */
  private static final int TICKS_PER_EXPIRATION = 1000;

  private static final long MIN_TICK_MILLIS = 100;
  private static final long MAX_TICK_MILLIS = TimeUnit.HOURS.toMillis(1);

  private final EventLoop loop;
  private final PauseAwareClock clock;
  private final long tickNanos;
  private final long startMillis;

  /** Continues from {@code startMillis}, the time of the recovered checkpoint. */
  RunningClock(EventLoop loop, long startMillis, Duration producerExpiration) {
    this.loop = loop;
    this.startMillis = startMillis;
    this.tickNanos =
        TimeUnit.MILLISECONDS.toNanos(
            Math.clamp(
                producerExpiration.toMillis() / TICKS_PER_EXPIRATION,
                MIN_TICK_MILLIS,
                MAX_TICK_MILLIS));
    this.clock = new PauseAwareClock(loop, tickNanos);
    recordTick();
  }

  long getMillis() {
    return startMillis + TimeUnit.NANOSECONDS.toMillis(clock.getNanos());
  }

  private void recordTick() {
    clock.recordTick(tickNanos);
    loop.schedule(tickNanos, this::recordTick);
  }
}
