package io.quorumlog.replication.retention;

import io.quorumlog.replication.ClockRange;
import io.quorumlog.runtime.EventLoop;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * The time by which records expire: this broker's wall clock, but no later than a second source
 * confirms. A clock that jumps forward on one broker therefore deletes nothing early.
 */
public final class RetentionClock {
  /** The time if no peer has reported its clock. No record is older. */
  static final long UNKNOWN = 0;

  /** Without peers, the wall clock may gain one part in this many on the monotonic clock. */
  private static final int MAX_DRIFT_DIVISOR = 100;

  private record Reading(long wallClockMillis, long nanos) {}

  private final EventLoop loop;
  private final Map<Integer, Reading> readingsByPeerId = new TreeMap<>();
  private Reading ownReading;

  public RetentionClock(EventLoop loop) {
    this.loop = loop;
    this.ownReading = new Reading(loop.getWallClockMillis(), loop.getNanos());
  }

  public void recordPeerClock(int peerId, long wallClockMillis) {
    readingsByPeerId.put(peerId, new Reading(wallClockMillis, loop.getNanos()));
  }

  /**
   * Returns the time that one of {@code peerIds} confirms, or the monotonic clock if there is none.
   */
  long getConfirmedMillis(int[] peerIds) {
    long confirmedMillis = UNKNOWN;
    if (peerIds.length == 0) {
      long elapsedMillis = getElapsedMillis(ownReading);
      confirmedMillis =
          ownReading.wallClockMillis() + elapsedMillis + elapsedMillis / MAX_DRIFT_DIVISOR;
    }
    for (int peerId : peerIds) {
      confirmedMillis = Math.max(confirmedMillis, estimatePeerMillis(peerId));
    }
    long ownMillis = loop.getWallClockMillis();
    if (ownMillis <= confirmedMillis
        && ownMillis >= ownReading.wallClockMillis() + getElapsedMillis(ownReading)) {
      ownReading = new Reading(ownMillis, loop.getNanos());
    }
    return Math.min(ownMillis, confirmedMillis);
  }

  /**
   * Returns the latest time that this broker or one of {@code peerIds} shows. It dates the start of
   * a retention period, which a clock that is behind must not shorten.
   */
  long getLatestMillis(int[] peerIds) {
    long latestMillis =
        Math.max(
            loop.getWallClockMillis(), ownReading.wallClockMillis() + getElapsedMillis(ownReading));
    for (int peerId : peerIds) {
      latestMillis = Math.max(latestMillis, estimatePeerMillis(peerId));
    }
    return latestMillis;
  }

  /**
   * Returns the timestamp for a batch: {@code ownMillis}, but no earlier than all of {@code
   * peerIds} show. Retention would delete a batch early that a clock which is behind has dated.
   */
  public long getAppendTimeMillis(long ownMillis, int[] peerIds) {
    long earliestMillis = Long.MAX_VALUE;
    for (int peerId : peerIds) {
      long peerMillis = estimatePeerMillis(peerId);
      earliestMillis =
          peerMillis == UNKNOWN ? earliestMillis : Math.min(earliestMillis, peerMillis);
    }
    return earliestMillis == Long.MAX_VALUE
        ? getLatestMillis(peerIds)
        : Math.max(ownMillis, earliestMillis);
  }

  public ClockRange getRange(int[] peerIds) {
    long confirmedMillis = getConfirmedMillis(peerIds);
    return confirmedMillis == UNKNOWN
        ? ClockRange.UNKNOWN
        : new ClockRange(confirmedMillis, getLatestMillis(peerIds));
  }

  private long estimatePeerMillis(int peerId) {
    Reading reading = readingsByPeerId.get(peerId);
    return reading == null ? UNKNOWN : reading.wallClockMillis() + getElapsedMillis(reading);
  }

  private long getElapsedMillis(Reading reading) {
    return TimeUnit.NANOSECONDS.toMillis(loop.getNanos() - reading.nanos());
  }
}
