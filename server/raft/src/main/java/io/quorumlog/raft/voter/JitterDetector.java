package io.quorumlog.raft.voter;

import io.quorumlog.raft.cluster.ActiveClock;
import io.quorumlog.raft.election.VoterTiming;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Notices that heartbeats are often late, as with packet loss or busy CPUs. A short pause of the
 * leader can then add up to the election timeout.
 */
final class JitterDetector {
  /** Fewer late heartbeats are individual faults, which must not slow down a failover. */
  private static final int MIN_LATE_COUNT = 8;

  private static final long WINDOW_NANOS = TimeUnit.MINUTES.toNanos(2);

  private final ActiveClock clock;
  private final VoterTiming timing;

  /** The arrival times of the latest late heartbeats. */
  private final ArrayDeque<Long> lateArrivalNanos = new ArrayDeque<>();

  JitterDetector(ActiveClock clock, VoterTiming timing) {
    this.clock = clock;
    this.timing = timing;
  }

  /**
   * Records a heartbeat or response from a peer whose previous one arrived at {@code
   * previousNanos}.
   */
  void recordArrival(long previousNanos) {
    long gapNanos = clock.getNanos() - previousNanos;
    if (gapNanos >= 2 * timing.getHeartbeatIntervalNanos()
        && gapNanos < timing.electionTimeoutNanos()) {
      lateArrivalNanos.addLast(clock.getNanos());
      if (lateArrivalNanos.size() > MIN_LATE_COUNT) {
        lateArrivalNanos.removeFirst();
      }
    }
  }

  /** Returns the time to add to the election timeout. It keeps a failover below 500 ms. */
  long getAllowanceNanos() {
    boolean isJitterHigh =
        lateArrivalNanos.size() == MIN_LATE_COUNT
            && clock.getNanos() - lateArrivalNanos.getFirst() < WINDOW_NANOS;
    return isJitterHigh ? timing.electionTimeoutNanos() / 3 : 0;
  }

  void clearArrivals() {
    lateArrivalNanos.clear();
  }
}
