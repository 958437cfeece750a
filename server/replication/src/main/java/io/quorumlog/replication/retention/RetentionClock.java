package io.quorumlog.replication.retention;

import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.replication.ClockRange;
import io.quorumlog.replication.link.Peers;
import io.quorumlog.runtime.EventLoop;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * The time by which records expire: this broker's wall clock, but no later than a connected
 * replication peer, most controllers and most of all these clocks confirm. A clock that jumps
 * forward therefore deletes nothing early, even if the nodes of one machine share it.
 *
 * <p>The controllers may share this broker's machine too, so without a peer the monotonic clock
 * must agree. It counts from both this broker's and the controllers' time at start-up, so one of
 * the two may have been wrong and be corrected later.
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

  /** The earlier and the later of the times at start-up. A later confirmed time replaces each. */
  private Reading lowerReading;

  private Reading upperReading;
  private boolean hasControllerReading;

  public RetentionClock(EventLoop loop, ControllerSession session) {
    this.loop = loop;
    this.session = session;
    this.lowerReading = new Reading(loop.getWallClockMillis(), loop.getNanos());
    this.upperReading = lowerReading;
  }

  public void recordPeerClock(int peerId, long wallClockMillis) {
    readingsByPeerId.put(peerId, new Reading(wallClockMillis, loop.getNanos()));
  }

  /** Takes the controllers' time at start-up, once this broker has registered with them. */
  public void handleMonitorRun() {
    if (hasControllerReading || session.getBrokerEpoch() == ControllerSession.UNREGISTERED) {
      return;
    }
    long[] clocksMillis = session.estimateControllerClocks().sorted().toArray();
    if (clocksMillis.length > 0) {
      hasControllerReading = true;
      var median = new Reading(clocksMillis[clocksMillis.length / 2], loop.getNanos());
      if (median.wallClockMillis() < extrapolateMillis(lowerReading)) {
        lowerReading = median;
      } else if (median.wallClockMillis() > extrapolateMillis(upperReading)) {
        upperReading = median;
      }
    }
  }

  /**
   * Returns the time that most controllers, most of all clocks, and either a peer or the monotonic
   * clock confirm.
   */
  long getConfirmedMillis(Peers peers) {
    long ownMillis = loop.getWallClockMillis();
    long confirmedMillis =
        Math.min(
            estimatePeerClocks(peers).max().orElseGet(this::getMonotonicLimit),
            Math.min(
                findControllerRange().earliestMillis(),
                findMajorityMillis(estimateAllClocks(ownMillis, peers))));
    if (ownMillis <= confirmedMillis) {
      var reading = new Reading(ownMillis, loop.getNanos());
      lowerReading = ownMillis >= extrapolateMillis(lowerReading) ? reading : lowerReading;
      upperReading = ownMillis >= extrapolateMillis(upperReading) ? reading : upperReading;
    }
    return Math.min(ownMillis, confirmedMillis);
  }

  /**
   * Returns the latest time that this broker or another source shows. It dates the start of a
   * retention period, which a clock that is behind must not shorten.
   */
  long getLatestMillis(Peers peers) {
    long otherMillis =
        estimatePeerClocks(peers)
            .max()
            .orElseGet(() -> session.estimateControllerClocks().max().orElse(UNKNOWN));
    return Math.max(
        Math.max(
            getAppendTimeMillis(loop.getWallClockMillis(), peers), extrapolateMillis(lowerReading)),
        otherMillis);
  }

  /**
   * Returns the timestamp for a batch: {@code ownMillis}, but no earlier than the median of this
   * broker, its connected peers and the controllers. Retention would delete a batch early that a
   * clock which is behind has dated, so a backward step needs a peer and most of all controllers.
   */
  public long getAppendTimeMillis(long ownMillis, Peers peers) {
    long[] clocksMillis = estimateAllClocks(ownMillis, peers).sorted().toArray();
    long appendMillis = Math.max(ownMillis, clocksMillis[clocksMillis.length / 2]);
    long limitMillis =
        estimatePeerClocks(peers).findAny().isEmpty()
            ? Long.MAX_VALUE
            : findControllerRange().latestMillis();
    return Math.max(appendMillis, Math.min(limitMillis, extrapolateMillis(lowerReading)));
  }

  /**
   * Returns the timestamp for a marker: the time that most of all clocks have reached. One in the
   * future would stop retention and compaction, and an early one removes no record before it.
   */
  public long getMarkerTimeMillis(Peers peers) {
    return findMajorityMillis(estimateAllClocks(loop.getWallClockMillis(), peers));
  }

  public ClockRange getRange(Peers peers) {
    long confirmedMillis = getConfirmedMillis(peers);
    return confirmedMillis == UNKNOWN
        ? ClockRange.UNKNOWN
        : new ClockRange(confirmedMillis, getLatestMillis(peers));
  }

  /**
   * Returns the times that a majority of all controllers has reached, and has not passed. Most of
   * those that answer can be a minority on one machine.
   */
  private ClockRange findControllerRange() {
    long[] sortedMillis = session.estimateControllerClocks().sorted().toArray();
    int majorityCount = session.getClockMajorityCount();
    return sortedMillis.length == 0
        ? new ClockRange(UNKNOWN, UNKNOWN)
        : new ClockRange(
            sortedMillis[sortedMillis.length - majorityCount], sortedMillis[majorityCount - 1]);
  }

  /** Returns the latest time that more than half of {@code clocksMillis} have reached. */
  private static long findMajorityMillis(LongStream clocksMillis) {
    long[] sortedMillis = clocksMillis.sorted().toArray();
    return sortedMillis.length == 0 ? UNKNOWN : sortedMillis[(sortedMillis.length - 1) / 2];
  }

  private LongStream estimateAllClocks(long ownMillis, Peers peers) {
    return LongStream.concat(
        LongStream.of(ownMillis),
        LongStream.concat(estimatePeerClocks(peers), session.estimateControllerClocks()));
  }

  /** The reading of a disconnected peer does not count, because no later one could correct it. */
  private LongStream estimatePeerClocks(Peers peers) {
    return readingsByPeerId.entrySet().stream()
        .filter(entry -> peers.findLink(entry.getKey()) != null)
        .mapToLong(entry -> extrapolateMillis(entry.getValue()));
  }

  /** Returns the latest time that the monotonic clock confirms. */
  private long getMonotonicLimit() {
    return extrapolateMillis(upperReading) + getElapsedMillis(upperReading) / MAX_DRIFT_DIVISOR;
  }

  /** Returns the time of {@code reading}, plus what the monotonic clock has counted since. */
  private long extrapolateMillis(Reading reading) {
    return reading.wallClockMillis() + getElapsedMillis(reading);
  }

  private long getElapsedMillis(Reading reading) {
    return TimeUnit.NANOSECONDS.toMillis(loop.getNanos() - reading.nanos());
  }
}
