package io.quorumlog.replication.retention;

import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.replication.ClockRange;
import io.quorumlog.runtime.EventLoop;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * The time by which records expire: this broker's wall clock, but no later than a second source
 * confirms. A clock that jumps forward on one broker therefore deletes nothing early.
 *
 * <p>The other sources are the replication peers. A broker without any has the controllers, which
 * may share its machine and its clock, and so needs the monotonic clock to agree as well.
 */
public final class RetentionClock {
  /** The time if no other source has reported its clock. No record is older. */
  static final long UNKNOWN = 0;

  /** Without peers, the wall clock may gain one part in this many on the monotonic clock. */
  private static final int MAX_DRIFT_DIVISOR = 100;

  private record Reading(long wallClockMillis, long nanos) {}

  private final EventLoop loop;
  private final ControllerSession session;
  private final Map<Integer, Reading> readingsByPeerId = new TreeMap<>();
  private Reading ownReading;

  public RetentionClock(EventLoop loop, ControllerSession session) {
    this.loop = loop;
    this.session = session;
    this.ownReading = new Reading(loop.getWallClockMillis(), loop.getNanos());
  }

  public void recordPeerClock(int peerId, long wallClockMillis) {
    readingsByPeerId.put(peerId, new Reading(wallClockMillis, loop.getNanos()));
  }

  /** Returns the time that a second source confirms. */
  long getConfirmedMillis(int[] peerIds) {
    long confirmedMillis = estimateOtherClocks(peerIds).max().orElse(UNKNOWN);
    if (peerIds.length == 0) {
      long elapsedMillis = getElapsedMillis(ownReading);
      confirmedMillis =
          Math.min(
              confirmedMillis,
              ownReading.wallClockMillis() + elapsedMillis + elapsedMillis / MAX_DRIFT_DIVISOR);
    }
    long ownMillis = loop.getWallClockMillis();
    if (ownMillis <= confirmedMillis && ownMillis >= getMonotonicMillis()) {
      ownReading = new Reading(ownMillis, loop.getNanos());
    }
    return Math.min(ownMillis, confirmedMillis);
  }

  /**
   * Returns the latest time that this broker or another source shows. It dates the start of a
   * retention period, which a clock that is behind must not shorten.
   */
  long getLatestMillis(int[] peerIds) {
    return Math.max(
        Math.max(loop.getWallClockMillis(), getMonotonicMillis()),
        estimateOtherClocks(peerIds).max().orElse(UNKNOWN));
  }

  /**
   * Returns the timestamp for a batch: {@code ownMillis}, but no earlier than all other sources
   * show. Retention would delete a batch early that a clock which is behind has dated.
   */
  public long getAppendTimeMillis(long ownMillis, int[] peerIds) {
    long earliestMillis = estimateOtherClocks(peerIds).min().orElse(getMonotonicMillis());
    return Math.max(
        Math.max(ownMillis, earliestMillis), peerIds.length == 0 ? getMonotonicMillis() : UNKNOWN);
  }

  public ClockRange getRange(int[] peerIds) {
    long confirmedMillis = getConfirmedMillis(peerIds);
    return confirmedMillis == UNKNOWN
        ? ClockRange.UNKNOWN
        : new ClockRange(confirmedMillis, getLatestMillis(peerIds));
  }

  private LongStream estimateOtherClocks(int[] peerIds) {
    if (peerIds.length == 0) {
      return session.estimateControllerClocks();
    }
    return Arrays.stream(peerIds)
        .mapToObj(readingsByPeerId::get)
        .filter(Objects::nonNull)
        .mapToLong(reading -> reading.wallClockMillis() + getElapsedMillis(reading));
  }

  /** Returns the last confirmed reading of this broker's wall clock, plus the time since. */
  private long getMonotonicMillis() {
    return ownReading.wallClockMillis() + getElapsedMillis(ownReading);
  }

  private long getElapsedMillis(Reading reading) {
    return TimeUnit.NANOSECONDS.toMillis(loop.getNanos() - reading.nanos());
  }
}
