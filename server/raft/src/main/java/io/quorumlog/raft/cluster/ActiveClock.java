package io.quorumlog.raft.cluster;

import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Timer;
import org.jspecify.annotations.Nullable;

/**
 * Monotonic time that nearly stands still while the event loop does not run. A node that was paused
 * has heard nothing from its peers, which must not count as their silence.
 */
public final class ActiveClock {
  /** A tick's lateness counts up to this many periods. */
  private static final int MAX_LATE_TICK_COUNT = 2;

  private final EventLoop loop;
  private final long tickNanos;
  private long lastTickLoopNanos;
  private long lastTickActiveNanos = 1;
  private Runnable onTick = () -> {};
  private @Nullable Timer timer;
  private int skippedTickCount;

  public ActiveClock(EventLoop loop, long tickNanos) {
    this.loop = loop;
    this.tickNanos = tickNanos;
    this.lastTickLoopNanos = loop.getNanos();
  }

  /** Starts the clock, which then calls {@code onTick} once per tick. */
  public void startTicks(Runnable onTick) {
    this.onTick = onTick;
    scheduleTick(0);
  }

  /** Omits the ticks before the next multiple of {@code tickCount} periods. Call it in a tick. */
  public void skipTicks(int tickCount) {
    scheduleTick(tickCount - 1);
  }

  /** Undoes {@link #skipTicks}. */
  public void resumeTicks() {
    if (skippedTickCount > 0) {
      advanceClock();
    }
  }

  /** Returns a positive time. */
  public long getNanos() {
    return lastTickActiveNanos
        + Math.min(
            loop.getNanos() - lastTickLoopNanos,
            (skippedTickCount + 1 + MAX_LATE_TICK_COUNT) * tickNanos);
  }

  private void advanceClock() {
    lastTickActiveNanos = getNanos();
    lastTickLoopNanos = loop.getNanos();
    scheduleTick(0);
  }

  private void scheduleTick(int skippedTickCount) {
    if (timer != null) {
      timer.cancel();
    }
    this.skippedTickCount = skippedTickCount;
    timer =
        loop.scheduleAligned(
            (skippedTickCount + 1) * tickNanos,
            () -> {
              advanceClock();
              onTick.run();
            });
  }
}
