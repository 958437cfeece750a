package io.quorumlog.bench.load;

import java.util.Arrays;
import java.util.Comparator;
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

  /** The slowest operation of an interval. Without any operation, {@code micros} is 0. */
  public record Maximum(long micros, int partitionIndex) {}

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
  public Maximum drainMaximum() {
    return meters.stream()
        .map(Meter::drainMaximum)
        .max(Comparator.comparingLong(Maximum::micros))
        .orElse(new Maximum(0, 0));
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
    private int slowestPartitionIndex;

    public synchronized void recordLatency(int partitionIndex, long latencyNanos) {
      long micros = Math.max(0, latencyNanos / 1000);
      histogram.recordValue(micros);
      totalCount++;
      if (micros > maxMicros) {
        maxMicros = micros;
        slowestPartitionIndex = partitionIndex;
      }
      if (micros > maxMicrosByPartition.get(partitionIndex)) {
        maxMicrosByPartition.accumulateAndGet(partitionIndex, micros, Math::max);
      }
    }

    private synchronized long getTotalCount() {
      return totalCount;
    }

    private synchronized Maximum drainMaximum() {
      Maximum result = new Maximum(maxMicros, slowestPartitionIndex);
      maxMicros = 0;
      return result;
    }

    private synchronized void drainHistogram(Histogram sum) {
      sum.add(histogram);
      histogram.reset();
    }
  }
}
