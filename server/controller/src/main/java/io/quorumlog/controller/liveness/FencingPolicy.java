package io.quorumlog.controller.liveness;

import io.quorumlog.controllerclient.message.SilenceReport;
import io.quorumlog.metadata.BrokerRegistration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Decides from heartbeats, probes and the standbys' reports which brokers to fence. */
final class FencingPolicy {
  /** CPU starvation delays a long task more than it delays a heartbeat. */
  private static final int STALL_EXTENSION_FACTOR = 4;

  /** The work of a failover is expected to last for up to this many session timeouts. */
  private static final int FAILOVER_SESSION_COUNT = 2;

  private final ObservedClock clock;
  private final LivenessTimeouts timeouts;
  private final IntSupplier voterCount;
  private final HeartbeatServer heartbeats;
  private final CrashDetector crashDetector;

  /** The last observed time at which at most half of the unfenced brokers were heard. */
  private long lastMinorityHeardNanos;

  /** When the last fencing was committed, or 0. */
  private long lastFencingNanos;

  FencingPolicy(
      ObservedClock clock,
      LivenessTimeouts timeouts,
      IntSupplier voterCount,
      HeartbeatServer heartbeats,
      CrashDetector crashDetector) {
    this.clock = clock;
    this.timeouts = timeouts;
    this.voterCount = voterCount;
    this.heartbeats = heartbeats;
    this.crashDetector = crashDetector;
  }

  /**
   * Notes whether most brokers are heard. Standbys call it too, because they may take over at any
   * time.
   */
  void observeFleet(FleetSurvey fleet) {
    if (!fleet.isMajorityHeard()) {
      lastMinorityHeardNanos = clock.getNanos();
    }
  }

  void recordFencing() {
    lastFencingNanos = clock.getNanos();
  }

  /** Returns whether most brokers have been heard throughout the warm-up timeout. */
  boolean isFleetStable() {
    return clock.getNanos() - lastMinorityHeardNanos >= timeouts.warmupNanos();
  }

  List<Verdict.Failure> findFailures(
      List<BrokerRegistration> unfencedBrokers, List<SilenceReport> standbyReports) {
    FleetSurvey fleet = new FleetSurvey(unfencedBrokers, heartbeats);
    observeFleet(fleet);
    // A stall of most brokers has a shared cause, and moving leaderships would not help.
    boolean mostBrokersStalled = !fleet.isHalfHealthy();
    long stallExtensionNanos =
        Math.min(
            STALL_EXTENSION_FACTOR * heartbeats.getWorkTimeoutExtensionNanos(),
            timeouts.getMaxOverloadExtensionNanos());
    Set<Integer> heardBrokerIds = heartbeats.collectHeardBrokerIds();
    List<Verdict.Failure> failures = new ArrayList<>();
    for (BrokerRegistration broker : unfencedBrokers) {
      BrokerContact contact = heartbeats.getContact(broker.incarnationId());
      String evidence;
      if (crashDetector.hasCrashed(broker.incarnationId())) {
        evidence =
            "its heartbeat connection closed and its process no longer listens on "
                + broker.internalEndpoint();
      } else if (contact != null && contact.heard()) {
        // The delay lets the reports of other brokers with the same cause arrive.
        boolean stalledAlone =
            contact.stallReportNanos() >= timeouts.getSuspicionNanos() + stallExtensionNanos
                && !mostBrokersStalled;
        evidence = stalledAlone ? "it reports a stalled event loop or disk" : null;
      } else {
        evidence =
            findSilenceEvidence(
                broker, contact, fleet, heardBrokerIds.contains(broker.brokerId()), standbyReports);
      }
      if (evidence != null) {
        failures.add(
            new Verdict.Failure(
                broker, contact == null ? 0 : contact.heartbeat().walPosition(), evidence));
      }
    }
    return failures;
  }

  private @Nullable String findSilenceEvidence(
      BrokerRegistration broker,
      @Nullable BrokerContact contact,
      FleetSurvey fleet,
      boolean isIdContested,
      List<SilenceReport> standbyReports) {
    long silenceNanos = heartbeats.getSilenceNanos(broker.incarnationId());
    long timeoutNanos =
        getExtensionNanos(clock.getNanos() - silenceNanos)
            + (contact == null || contact.heartbeat().warmingUp()
                ? timeouts.warmupNanos()
                : timeouts.sessionNanos());
    if (silenceNanos < timeoutNanos || !isSilenceConfirmed(broker, timeoutNanos, standbyReports)) {
      return null;
    }
    // The broker runs, and faults of the controllers may explain the silence.
    if (silenceNanos < timeouts.reachableNanos()
        && !isIdContested
        && fleet.isHeardByPeers(broker.brokerId())
        && !isSilenceUnanimous(broker, standbyReports)) {
      return null;
    }
    String silence =
        "no controller has heard it for %d ms"
            .formatted(TimeUnit.NANOSECONDS.toMillis(silenceNanos));
    // When a cut between the controllers and the fleet heals, brokers reconnect one by one.
    if (isFleetStable()) {
      return silence + " while most brokers are heard";
    }
    if (fleet.isUnreachableForPeers(broker.brokerId())) {
      return silence + " and most of its peers cannot reach it";
    }
    return isIdContested ? silence + " and another process uses its id" : null;
  }

  /**
   * A failover can saturate a machine before any heartbeat shows it, so a silence that starts
   * during one gets a second session. Brokers that fail together are silent before the first is
   * fenced.
   */
  private long getExtensionNanos(long silenceStartNanos) {
    long sinceFencingNanos = silenceStartNanos - lastFencingNanos;
    boolean startsDuringFailover =
        lastFencingNanos != 0
            && sinceFencingNanos > 0
            && sinceFencingNanos < FAILOVER_SESSION_COUNT * timeouts.sessionNanos();
    return Math.max(
        heartbeats.getTimeoutExtensionNanos(),
        startsDuringFailover ? Math.min(timeouts.sessionNanos(), timeouts.maxExtensionNanos()) : 0);
  }

  /** Returns whether every standby reports the silence while it hears the other brokers. */
  private boolean isSilenceUnanimous(
      BrokerRegistration broker, List<SilenceReport> standbyReports) {
    return standbyReports.stream()
            .filter(
                report ->
                    report.isFleetStable()
                        && report.silenceNanosByIncarnationId().containsKey(broker.incarnationId()))
            .count()
        == voterCount.getAsInt() - 1;
  }

  /**
   * Returns whether a majority of the controllers has observed the silence and none contradicts it.
   */
  private boolean isSilenceConfirmed(
      BrokerRegistration broker, long timeoutNanos, List<SilenceReport> standbyReports) {
    int confirmationCount = 1;
    for (SilenceReport report : standbyReports) {
      Long silenceNanos = report.silenceNanosByIncarnationId().get(broker.incarnationId());
      if (silenceNanos != null) {
        // A report is up to one tick old.
        if (silenceNanos < timeoutNanos - timeouts.getTickNanos()) {
          return false;
        }
        confirmationCount++;
      }
    }
    return 2 * confirmationCount > voterCount.getAsInt();
  }
}
