package io.quorumlog.bench.lean;

import io.netty.channel.EventLoop;
import io.quorumlog.bench.load.LatencySeries;
import io.quorumlog.bench.load.Traffic;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/** One event loop and what its clients share. */
record LeanLoop(
    EventLoop eventLoop,
    Traffic traffic,
    LeaderTable leaders,
    LatencySeries.Meter produceMeter,
    LatencySeries.Meter endToEndMeter,
    SplittableRandom random) {
  static final int RETRY_BACKOFF_MILLIS = 20;

  void scheduleTask(long delayMillis, Runnable task) {
    if (!eventLoop.isShuttingDown()) {
      var _ = eventLoop.schedule(() -> runTask(task), delayMillis, TimeUnit.MILLISECONDS);
    }
  }

  /** An exception fails the run, because Netty would only store it in a future. */
  void runTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException e) {
      traffic.violations.addViolation(
          "lean client failed: " + e + " at " + Arrays.stream(e.getStackTrace()).limit(2).toList());
    }
  }
}
