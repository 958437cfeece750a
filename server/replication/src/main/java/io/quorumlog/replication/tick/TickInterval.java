package io.quorumlog.replication.tick;

import io.quorumlog.common.Timing;
import io.quorumlog.replication.ReplicationConfig;
import io.quorumlog.runtime.LoopLoad;
import java.util.function.Supplier;

/**
 * The interval between the ticks of {@link FlushScheduler}. It is what {@link CpuPressure} asks
 * for, here or at a peer, within a limit. That is 0 under light load, where a tick would gather
 * nothing, and grows with the append rate in powers of two, so the ticks of a busier broker are
 * also ticks of its peers. On a saturated machine it also grows with the wait for a core. At the
 * limit it is stretched further while the peers are slow to acknowledge, so that a shortage of CPU
 * time makes batches larger (journal/messages-per-record.md). Fetches slow down before writes do,
 * and a leader change shortens the ticks of writes for a moment (journal/tick-length.md).
 */
public final class TickInterval {
  /** The share of the busy rate below which the interval is 0. */
  private static final double LIGHT_LOAD = 0.15;

  /** A tick costs four messages per peer, so with more peers than this the interval is doubled. */
  private static final int MAX_NOMINAL_PEER_COUNT = 2;

  /** A producer that waits for each acknowledgement stays below this, whatever the interval. */
  private static final int MIN_APPENDS_PER_TICK = 4;

  private static final int MAX_HALVING_COUNT = 6;
  private static final int SYNC_DELAY_DIVISOR = 4;
  private static final int INPUT_STEP_DIVISOR = 2;

  /** Bounds the interval while acknowledgements are slow, as a multiple of that for the load. */
  private static final int MAX_STRETCH = 4;

  /** A stretch ends below this share of the latency at which it began. */
  private static final double HYSTERESIS = 0.7;

  private final CpuPressure pressure;
  private final long nominalNanos;
  private final int busyAppendsPerSecond;
  private long unstretchedNanos;
  private int stretch = 1;
  private int fetchStretch = 1;
  private long fetchTickNanos;

  /** Until when the clients of a local replica may be looking for its new leader. */
  private long reroutingEndNanos = Long.MIN_VALUE;

  private long intervalNanos;
  private long appendCount;
  private long sampleStartNanos;
  private double appendsPerSecond;
  private long latencySumNanos;
  private int latencyCount;
  private double meanLatencyNanos;

  public TickInterval(ReplicationConfig config, long nowNanos, Supplier<LoopLoad> loadSampler) {
    this.pressure = new CpuPressure(config.maxTickNanos(), loadSampler);
    this.nominalNanos = config.maxTickNanos();
    this.busyAppendsPerSecond = config.busyAppendsPerSecond();
    this.sampleStartNanos = nowNanos;
  }

  public long getNanos() {
    return intervalNanos;
  }

  /** Returns the multiple of the interval that paces fetches, which are most of the messages. */
  public long getFetchTickNanos() {
    return fetchTickNanos;
  }

  /** Returns how long a sync waits for the frames of further peers. */
  long getSyncDelayNanos() {
    return Math.min(intervalNanos, nominalNanos) / SYNC_DELAY_DIVISOR;
  }

  /**
   * Returns how long a sync waits while no peer's frame has arrived. Its batches cannot commit
   * before the peers have acknowledged them, so half of that time is free.
   */
  long getLeaderSyncDelayNanos() {
    return Math.clamp((long) meanLatencyNanos / 2, getSyncDelayNanos(), intervalNanos / 2);
  }

  /**
   * Returns the time between two reads of the paced connections. It divides the interval, and
   * bounds the delay of a request that waits for no tick, such as a Metadata request in a failover.
   */
  long getInputStepNanos() {
    return Math.min(intervalNanos, getMaxInputStepNanos());
  }

  /** Counts one append to a log toward the load. */
  void countAppend() {
    appendCount++;
  }

  void recordAckLatency(long latencyNanos) {
    latencySumNanos += Math.min(latencyNanos, 2 * MAX_STRETCH * nominalNanos);
    latencyCount++;
  }

  /** Returns the last multiple of the interval that is not after {@code timeNanos}. */
  long roundDown(long timeNanos) {
    return roundDown(timeNanos, intervalNanos);
  }

  /** Returns when a peer with the same load and prompt acknowledgements has last ticked. */
  long roundDownUnstretched(long timeNanos) {
    return roundDown(timeNanos, unstretchedNanos);
  }

  private static long roundDown(long timeNanos, long stepNanos) {
    return stepNanos == 0 ? timeNanos : timeNanos - Math.floorMod(timeNanos, stepNanos);
  }

  /** Returns the grade of this broker's own pressure, so that a peer's does not return to it. */
  int getPressureGrade() {
    return pressure.getGrade();
  }

  /**
   * Derives the interval from the load since the previous call.
   *
   * @param peerPressureGrade the highest {@link #getPressureGrade} of the peers
   */
  public void adaptToLoad(long nowNanos, int peerCount, int peerPressureGrade) {
    double sampleRate = appendCount * 1e9 / Math.max(1, nowNanos - sampleStartNanos);
    appendsPerSecond = (appendsPerSecond + sampleRate) / 2;
    appendCount = 0;
    sampleStartNanos = nowNanos;
    double load =
        Math.clamp(
            (appendsPerSecond / busyAppendsPerSecond - LIGHT_LOAD) / (1 - LIGHT_LOAD), 0.0, 1.0);
    // The square keeps the interval short for a single producer, whose rate the round trip limits.
    long halvingCount = Math.round(-Math.log(load * load) / Math.log(2));
    long fullNanos = peerCount > MAX_NOMINAL_PEER_COUNT ? 2 * nominalNanos : nominalNanos;
    if (latencyCount > 0) {
      meanLatencyNanos += ((double) latencySumNanos / latencyCount - meanLatencyNanos) / 8;
    }
    latencySumNanos = 0;
    latencyCount = 0;
    long maxNanos = halvingCount > MAX_HALVING_COUNT ? 0 : fullNanos >> halvingCount;
    long saturatedNanos = pressure.getSaturatedNanos(fullNanos);
    if (gathersAppends(saturatedNanos)) {
      maxNanos = Math.max(maxNanos, saturatedNanos);
    }
    if (maxNanos > 0 || gathersAppends(fullNanos)) {
      pressure.adaptInterval(nowNanos, maxNanos);
    } else {
      pressure.suspendSampling();
    }
    long peerNanos = Math.min(maxNanos, pressure.convertGradeToNanos(peerPressureGrade));
    long baseNanos = Math.max(pressure.getIntervalNanos(), peerNanos);
    if (baseNanos == maxNanos) {
      fetchStretch = computeStretch(fetchStretch, nominalNanos, 4 * nominalNanos);
      stretch = Math.min(fetchStretch, computeStretch(stretch, fullNanos, 3 * fullNanos));
    } else {
      fetchStretch = 1;
      stretch = 1;
    }
    setIntervals(nowNanos, baseNanos);
  }

  private void setIntervals(long nowNanos, long baseNanos) {
    fetchTickNanos = fetchStretch * baseNanos;
    unstretchedNanos =
        nowNanos < reroutingEndNanos ? Math.min(baseNanos, getMaxInputStepNanos()) : baseNanos;
    intervalNanos = stretch * unstretchedNanos;
  }

  private long getMaxInputStepNanos() {
    return Math.max(1, nominalNanos / INPUT_STEP_DIVISOR);
  }

  private boolean gathersAppends(long tickNanos) {
    return appendsPerSecond * tickNanos / 1e9 >= MIN_APPENDS_PER_TICK;
  }

  /**
   * Drops the interval, or shortens it on a busy machine, because producers now retry their batches
   * one per round trip.
   */
  void handleLeaderChange(long nowNanos) {
    pressure.reset();
    reroutingEndNanos = nowNanos + Timing.CLIENT_REROUTING_NANOS;
    setIntervals(nowNanos, pressure.getIntervalNanos());
  }

  /**
   * Returns 2 once acknowledgements take {@code doublingNanos}, and {@link #MAX_STRETCH} from
   * {@code maxStretchNanos}. Further ticks would only queue on the machines that delay a round, and
   * take their CPU time.
   */
  private int computeStretch(int oldStretch, long doublingNanos, long maxStretchNanos) {
    if (meanLatencyNanos >= (oldStretch == MAX_STRETCH ? HYSTERESIS : 1) * maxStretchNanos) {
      return MAX_STRETCH;
    }
    return meanLatencyNanos >= (oldStretch > 1 ? HYSTERESIS : 1) * doublingNanos ? 2 : 1;
  }
}
