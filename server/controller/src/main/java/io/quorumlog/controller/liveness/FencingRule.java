package io.quorumlog.controller.liveness;

import io.quorumlog.controllerclient.message.Observation;
import io.quorumlog.controllerclient.message.Observation.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The pure function that decides whether a broker has failed. docs/failure-detection.md states the
 * same rule for operators.
 *
 * <p>Failures are rare, so this code runs cold. It uses loops, because each stream and lambda takes
 * milliseconds to link.
 */
final class FencingRule {
  /** A stall counts only if it is this many times as long as the delays of comparable brokers. */
  private static final int STALL_PER_SHARED_DELAY = 8;

  /**
   * What is known about one unfenced broker.
   *
   * @param controllers the observation of each controller that has reported, this one included
   * @param peers the observation of each live replication peer
   * @param refusesConnections whether its port has refused this controller, or belongs to another
   *     process
   * @param hasAnnouncedExit whether it has asked to shut down, or a live process claims its id
   * @param sessionTimeoutNanos derived from the broker's own heartbeats
   * @param stall null unless its heartbeats report one
   */
  record BrokerReports(
      List<Observation> controllers,
      List<Observation> peers,
      boolean refusesConnections,
      boolean hasAnnouncedExit,
      long sessionTimeoutNanos,
      @Nullable Stall stall) {
    /** Returns the reports as if the controllers' silence had begun {@code nanos} earlier. */
    BrokerReports addSilence(long nanos) {
      List<Observation> agedControllers = new ArrayList<>();
      for (Observation observation : controllers) {
        agedControllers.add(observation.addAge(nanos));
      }
      return new BrokerReports(
          agedControllers, peers, refusesConnections, hasAnnouncedExit, sessionTimeoutNanos, stall);
    }
  }

  /**
   * A stall that a broker reports.
   *
   * @param sharedDelayNanos the lower median of the work delays of its peers, or of all brokers if
   *     it has none. The upper median of two peers would let two stalled brokers excuse each other.
   */
  record Stall(long delayNanos, long sharedDelayNanos) {}

  /**
   * The controllers' contact with the brokers as a whole. Without it, the fault may be theirs.
   *
   * @param reachesMostBrokers whether most unfenced brokers have been alive throughout the maximum
   *     session timeout
   * @param reachesAnyBroker the same for at least one broker, or true if only one is unfenced
   */
  record Fleet(
      int voterCount,
      long maxSessionTimeoutNanos,
      boolean reachesMostBrokers,
      boolean reachesAnyBroker) {}

  private FencingRule() {}

  /** Returns the reason to fence the broker, or null if it stays unfenced. */
  static @Nullable String findFailure(BrokerReports broker, Fleet fleet) {
    if (countStatus(broker.controllers(), Status.ALIVE) > 0) {
      Stall stall = broker.stall();
      return stall != null && stall.delayNanos() > STALL_PER_SHARED_DELAY * stall.sharedDelayNanos()
          ? "it reports a stalled event loop or disk"
          : null;
    }
    if (2 * broker.controllers().size() <= fleet.voterCount()) {
      return null;
    }
    long silenceNanos = Long.MAX_VALUE;
    for (Observation controller : broker.controllers()) {
      silenceNanos = Math.min(silenceNanos, controller.silenceNanos());
    }
    if (hasCrashed(broker, fleet, silenceNanos)) {
      return "its connections closed and its process no longer listens on its internal port";
    }
    if (silenceNanos < broker.sessionTimeoutNanos()) {
      return null;
    }
    int peerBalance = computePeerBalance(broker);
    if (peerBalance < 0) {
      return describeSilence(silenceNanos, "and most of its peers cannot reach it");
    }
    if (peerBalance == 0 && broker.hasAnnouncedExit()) {
      return describeSilence(silenceNanos, "and it was shutting down or has a successor");
    }
    if (!fleet.reachesMostBrokers()) {
      // Without a controller, the broker cannot remove that peer from an ISR, so its writes wait.
      return silenceNanos >= fleet.maxSessionTimeoutNanos()
              && isMissedByAnyPeer(broker, fleet.maxSessionTimeoutNanos())
          ? describeSilence(silenceNanos, "and one of its peers cannot reach it")
          : null;
    }
    if (peerBalance == 0) {
      return describeSilence(silenceNanos, "while most brokers are alive");
    }
    return silenceNanos < fleet.maxSessionTimeoutNanos()
        ? null
        : describeSilence(silenceNanos, "although its peers reach it");
  }

  private static boolean hasCrashed(BrokerReports broker, Fleet fleet, long silenceNanos) {
    int disconnectedCount = countStatus(broker.controllers(), Status.DISCONNECTED);
    int unconnectedCount = countStatus(broker.controllers(), Status.UNCONNECTED);
    if (!broker.refusesConnections()
        || 2 * (disconnectedCount + unconnectedCount) <= fleet.voterCount()) {
      return false;
    }
    if (broker.hasAnnouncedExit()) {
      return true;
    }
    boolean hasMajorityDisconnected = 2 * disconnectedCount > fleet.voterCount();
    int disconnectedPeerCount = countStatus(broker.peers(), Status.DISCONNECTED);
    // A firewall that rejects connections looks like a crash to a controller, but not to a peer.
    if (disconnectedPeerCount > 0) {
      return hasMajorityDisconnected
          || 2 * disconnectedPeerCount > broker.peers().size()
          || silenceNanos >= broker.sessionTimeoutNanos();
    }
    // A live broker that lacks most controllers connects to the others within its session timeout.
    return broker.peers().isEmpty()
        && fleet.reachesAnyBroker()
        && (hasMajorityDisconnected || silenceNanos >= broker.sessionTimeoutNanos());
  }

  /**
   * Returns the number of peers that have received a frame within the session timeout, minus the
   * number that miss one. A peer with an idle link, on which no frame is due, abstains.
   */
  private static int computePeerBalance(BrokerReports broker) {
    int balance = 0;
    for (Observation peer : broker.peers()) {
      if (peer.silenceNanos() < broker.sessionTimeoutNanos()) {
        balance += peer.status() == Status.DISCONNECTED ? 0 : 1;
      } else if (peer.status() != Status.ALIVE) {
        balance--;
      }
    }
    return balance;
  }

  private static boolean isMissedByAnyPeer(BrokerReports broker, long timeoutNanos) {
    for (Observation peer : broker.peers()) {
      if (peer.status() != Status.ALIVE && peer.silenceNanos() >= timeoutNanos) {
        return true;
      }
    }
    return false;
  }

  static int countStatus(List<Observation> observations, Status status) {
    int matchCount = 0;
    for (Observation observation : observations) {
      matchCount += observation.status() == status ? 1 : 0;
    }
    return matchCount;
  }

  private static String describeSilence(long silenceNanos, String detail) {
    return "its heartbeats to all controllers are overdue by %d ms %s"
        .formatted(TimeUnit.NANOSECONDS.toMillis(silenceNanos), detail);
  }
}
