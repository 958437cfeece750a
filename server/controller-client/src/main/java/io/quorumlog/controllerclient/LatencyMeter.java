package io.quorumlog.controllerclient;

import java.util.Arrays;

/**
 * The latency that a broker's machine adds to each write, over the last ten heartbeat intervals.
 *
 * <p>A lack of CPU time also lengthens round trips and syncs, and moving work off an overloaded
 * broker would only overload another. Two things tell the cases apart. A slow network or disk
 * raises even the fastest operations, so the meter takes a low quantile. And it does not make the
 * main event loop late, so the meter deducts that loop's queueing.
 */
final class LatencyMeter {
  private static final int SAMPLE_COUNT = 10;
  private static final int LOW_RANK = 2;
  private static final int MEDIAN_RANK = SAMPLE_COUNT / 2;

  /** A round trip and a sync together wait for a CPU about this many times. */
  private static final int CPU_WAIT_COUNT = 4;

  private final long[] ioNanos = new long[SAMPLE_COUNT];
  private final long[] queueingNanos = new long[SAMPLE_COUNT];
  private final long[] pauseNanos = new long[SAMPLE_COUNT];
  private int nextIndex;
  private long latencyNanos;

  /**
   * Records one heartbeat interval.
   *
   * @param io the network round trip time plus the WAL sync time
   * @param queueing by how much a timer of the main event loop was late
   * @param pause for how long the whole process did not run
   */
  void recordSample(long io, long queueing, long pause) {
    ioNanos[nextIndex] = io;
    queueingNanos[nextIndex] = queueing;
    pauseNanos[nextIndex] = pause;
    nextIndex = (nextIndex + 1) % SAMPLE_COUNT;
    latencyNanos =
        Math.max(
            selectRank(pauseNanos, LOW_RANK),
            selectRank(ioNanos, LOW_RANK)
                - CPU_WAIT_COUNT * selectRank(queueingNanos, MEDIAN_RANK));
  }

  long getLatencyNanos() {
    return latencyNanos;
  }

  private static long selectRank(long[] samples, int rank) {
    long[] sortedSamples = samples.clone();
    Arrays.sort(sortedSamples);
    return sortedSamples[rank];
  }
}
