package io.quorumlog.bench.report;

import io.quorumlog.bench.load.LatencySeries;
import io.quorumlog.bench.load.Traffic;
import java.io.Closeable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Samples the load at fixed intervals on its own thread, and collects events. */
public final class Timeline implements Closeable {
  public static final int INTERVAL_MILLIS = 100;

  /**
   * What happened. A fault and its undo are the benchmark's actions; the others are observations.
   */
  public enum EventKind {
    FAULT,
    UNDO,
    ELECTION,
    FENCING,
    UNFENCING
  }

  /** An event at {@code seconds} after the start of the load. */
  public record Event(double seconds, EventKind kind, String description) {}

  /**
   * The operations that completed in one interval. Counts cover both drivers, and the highest
   * latencies only the stock clients.
   *
   * @param slowestPartition the partition of {@code produceMaxMs}
   */
  public record Sample(
      long acknowledged,
      long consumed,
      double produceMaxMs,
      double endToEndMaxMs,
      @Nullable String slowestPartition) {
    Sample mergeWith(Sample other) {
      return new Sample(
          acknowledged + other.acknowledged,
          consumed + other.consumed,
          Math.max(produceMaxMs, other.produceMaxMs),
          Math.max(endToEndMaxMs, other.endToEndMaxMs),
          produceMaxMs >= other.produceMaxMs ? slowestPartition : other.slowestPartition);
    }
  }

  private final long startNanos = System.nanoTime();
  private final List<Sample> samples = new ArrayList<>();
  private final List<Event> events = new ArrayList<>();
  private final Thread thread;

  public Timeline(Traffic stock, Traffic lean) {
    thread = Thread.ofPlatform().name("timeline").daemon().start(() -> takeSamples(stock, lean));
  }

  /** Returns the time since the start of the load. */
  public double getSeconds() {
    return Math.rint((System.nanoTime() - startNanos) / 1e6) / 1e3;
  }

  public synchronized void addEvent(EventKind kind, String description) {
    events.add(new Event(getSeconds(), kind, description));
  }

  public synchronized List<Event> getEvents() {
    return List.copyOf(events);
  }

  public synchronized List<Sample> getSamples() {
    return List.copyOf(samples);
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private synchronized void addSample(Sample sample) {
    samples.add(sample);
  }

  private void takeSamples(Traffic stock, Traffic lean) {
    long previousAcknowledged = 0;
    long previousConsumed = 0;
    try {
      for (long sampleCount = 1; ; sampleCount++) {
        Thread.sleep(
            Duration.ofMillis(sampleCount * INTERVAL_MILLIS)
                .minusNanos(System.nanoTime() - startNanos));
        long acknowledged =
            stock.produceLatencies.getTotalCount() + lean.produceLatencies.getTotalCount();
        long consumed =
            stock.endToEndLatencies.getTotalCount() + lean.endToEndLatencies.getTotalCount();
        LatencySeries.Maximum slowestWrite = stock.produceLatencies.drainMaximum();
        addSample(
            new Sample(
                acknowledged - previousAcknowledged,
                consumed - previousConsumed,
                slowestWrite.micros() / 1e3,
                stock.endToEndLatencies.drainMaximum().micros() / 1e3,
                slowestWrite.micros() == 0
                    ? null
                    : stock.topics.getTopicPartition(slowestWrite.partitionIndex()).toString()));
        previousAcknowledged = acknowledged;
        previousConsumed = consumed;
      }
    } catch (InterruptedException e) {
      // Closed.
    }
  }
}
