package io.quorumlog.controllerclient;

import java.util.Arrays;

/**
 * The latency that a broker's machine adds to each write, over the last ten heartbeat intervals.
 *
 * <p>A lack of CPU time also lengthens round trips and syncs, and moving work off an overloaded
 * broker would only overload another. A slow network or disk raises even the fastest operations, so
 * the meter takes a low quantile. The main event loop measures the syncs, so the meter also deducts
 * that loop's queueing from them. It deducts nothing from the round trips, which the heartbeat loop
 * measures: that would hide a slow network on a busy machine.
 */
final class LatencyMeter {
  private static final int SAMPLE_COUNT = 10;
  private static final int LOW_RANK = 2;
  private static final int MEDIAN_RANK = SAMPLE_COUNT / 2;

  /** A sync waits for a CPU about this many times before the main event loop has its result. */
  private static final int CPU_WAIT_COUNT = 4;

  private final long[] roundTripNanos = new long[SAMPLE_COUNT];
  private final long[] syncNanos = new long[SAMPLE_COUNT];
  private final long[] queueingNanos = new long[SAMPLE_COUNT];
  private final long[] pauseNanos = new long[SAMPLE_COUNT];
  private int nextIndex;
  private long latencyNanos;
  private long writeLatencyNanos;

  /** The shortest sync of the latest window that had any. */
  private long minSyncNanos;

  /**
   * Records one heartbeat interval.
   *
   * @param roundTrip the network round trip time
   * @param sync the WAL sync time
   * @param queueing by how much a timer of the main event loop was late
   * @param pause for how long the whole process did not run
   */
  void recordSample(long roundTrip, long sync, long queueing, long pause) {
    roundTripNanos[nextIndex] = roundTrip;
    syncNanos[nextIndex] = sync;
    queueingNanos[nextIndex] = queueing;
    pauseNanos[nextIndex] = pause;
    nextIndex = (nextIndex + 1) % SAMPLE_COUNT;
    long cpuWaitNanos = CPU_WAIT_COUNT * selectRank(queueingNanos, MEDIAN_RANK);
    long diskNanos = Math.max(0, selectRank(syncNanos, LOW_RANK) - cpuWaitNanos);
    latencyNanos =
        Math.max(
            selectRank(pauseNanos, LOW_RANK), selectRank(roundTripNanos, LOW_RANK) + diskNanos);
    int idleCount = 0;
    for (long sampleNanos : syncNanos) {
      idleCount += sampleNanos == 0 ? 1 : 0;
    }
    if (idleCount < SAMPLE_COUNT) {
      minSyncNanos = selectRank(syncNanos, idleCount);
    }
    writeLatencyNanos =
        selectRank(roundTripNanos, LOW_RANK) + Math.max(0, minSyncNanos - cpuWaitNanos);
  }

  /** Returns the latency without the intervals that had no sync. It may rest on one sample. */
  long getWriteLatencyNanos() {
    return writeLatencyNanos;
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
