package io.quorumlog.bench.load;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLongArray;
import org.HdrHistogram.Histogram;

/**
 * The latencies of one kind of operation. Each thread records through its own {@link Meter}, so
 * threads do not contend.
 */
public final class LatencySeries {
  private static final int SIGNIFICANT_DIGITS = 2;

  private final List<Meter> meters = new CopyOnWriteArrayList<>();
  private final AtomicLongArray maxMicrosByPartition;

  /** The operations that completed between two calls of {@link #closeWindow}, in microseconds. */
  public record Window(Histogram histogram, long[] maxMicrosByPartition) {}

  public LatencySeries(int partitionCount) {
    maxMicrosByPartition = new AtomicLongArray(partitionCount);
  }

  public static Histogram createHistogram() {
    return new Histogram(SIGNIFICANT_DIGITS);
  }

  public Meter createMeter() {
    Meter meter = new Meter();
    meters.add(meter);
    return meter;
  }

  public long getTotalCount() {
    return meters.stream().mapToLong(Meter::getTotalCount).sum();
  }

  /** Returns the highest latency since the previous call. It is independent of the windows. */
  public long drainMaxMicros() {
    return meters.stream().mapToLong(Meter::drainMaxMicros).max().orElse(0);
  }

  public Window closeWindow() {
    Histogram histogram = createHistogram();
    meters.forEach(meter -> meter.drainHistogram(histogram));
    long[] maxima = new long[maxMicrosByPartition.length()];
    Arrays.setAll(maxima, index -> maxMicrosByPartition.getAndSet(index, 0));
    return new Window(histogram, maxima);
  }

  /** One thread's part of the series. */
  public final class Meter {
    private final Histogram histogram = createHistogram();
    private long totalCount;
    private long maxMicros;

    public synchronized void recordLatency(int partitionIndex, long latencyNanos) {
      long micros = Math.max(0, latencyNanos / 1000);
      histogram.recordValue(micros);
      totalCount++;
      maxMicros = Math.max(maxMicros, micros);
      if (micros > maxMicrosByPartition.get(partitionIndex)) {
        maxMicrosByPartition.accumulateAndGet(partitionIndex, micros, Math::max);
      }
    }

    private synchronized long getTotalCount() {
      return totalCount;
    }

    private synchronized long drainMaxMicros() {
      long result = maxMicros;
      maxMicros = 0;
      return result;
    }

    private synchronized void drainHistogram(Histogram sum) {
      sum.add(histogram);
      histogram.reset();
    }
  }
}
