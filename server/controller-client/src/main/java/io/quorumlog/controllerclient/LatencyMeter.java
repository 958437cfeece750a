package io.quorumlog.controllerclient;

import java.util.Arrays;

/**
 * The latency that a broker's machine adds to each write: the median, over the last few heartbeat
 * intervals, of its network round trip, its WAL sync time and the pauses of its process. It leaves
 * out the queueing in the main event loop, so that load alone does not make a broker look slow.
 */
final class LatencyMeter {
  private static final int SAMPLE_COUNT = 7;

  private final long[] samplesNanos = new long[SAMPLE_COUNT];
  private int nextIndex;

  void recordSample(long latencyNanos) {
    samplesNanos[nextIndex] = latencyNanos;
    nextIndex = (nextIndex + 1) % SAMPLE_COUNT;
  }

  long getLatencyNanos() {
    long[] sortedNanos = samplesNanos.clone();
    Arrays.sort(sortedNanos);
    return sortedNanos[SAMPLE_COUNT / 2];
  }
}
