package io.quorumlog.raft.cluster;

import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.PauseAwareClock;
import io.quorumlog.runtime.Timer;
import org.jspecify.annotations.Nullable;

/** A {@link PauseAwareClock} with its own timer, whose ticks an idle owner can skip. */
public final class ActiveClock {
  /** A tick's lateness counts up to this many periods. */
  private static final int MAX_LATE_TICK_COUNT = 2;

  private final EventLoop loop;
  private final long tickNanos;
  private final PauseAwareClock clock;
  private Runnable onTick = () -> {};
  private @Nullable Timer timer;
  private int skippedTickCount;

  public ActiveClock(EventLoop loop, long tickNanos) {
    this.loop = loop;
    this.tickNanos = tickNanos;
    clock = new PauseAwareClock(loop, MAX_LATE_TICK_COUNT * tickNanos);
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
      scheduleTick(0);
    }
  }

  /** Returns a positive time. */
  public long getNanos() {
    return clock.getNanos();
  }

  private void scheduleTick(int skippedTickCount) {
    if (timer != null) {
      timer.cancel();
    }
    this.skippedTickCount = skippedTickCount;
    clock.recordTick((skippedTickCount + 1) * tickNanos);
    timer =
        loop.scheduleAligned(
            (skippedTickCount + 1) * tickNanos,
            () -> {
              scheduleTick(0);
              onTick.run();
            });
  }
}
