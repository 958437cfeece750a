package io.quorumlog.controllerclient;

import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.LoopLoad;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * The share of the machine's CPU time that its hypervisor has withheld in the last four seconds.
 */
final class StealMeter {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int WINDOW_INTERVAL_COUNT = 4;

  private final EventLoop loop;
  private final ArrayDeque<LoopLoad> samples = new ArrayDeque<>();
  private long nextSampleNanos;
  private int stealPercent;

  StealMeter(EventLoop loop) {
    this.loop = loop;
  }

  /** Takes a sample if one is due. Returns 0 until the window is full. */
  int measureStealPercent() {
    if (loop.getNanos() >= nextSampleNanos) {
      nextSampleNanos = loop.getNanos() + SAMPLE_INTERVAL_NANOS;
      samples.add(loop.sampleLoad());
      if (samples.size() > WINDOW_INTERVAL_COUNT) {
        stealPercent = samples.getLast().subtract(samples.removeFirst()).getMachineStealPercent();
      }
    }
    return stealPercent;
  }
}
