package io.quorumlog.controller.liveness;

import io.quorumlog.controllerclient.message.LivenessMessage.Heartbeat;
import io.quorumlog.controllerclient.message.Observation;
import io.quorumlog.controllerclient.message.Observation.Status;
import io.quorumlog.controllerclient.message.PeerObservation;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.BrokerRegistration.State;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.runtime.PauseAwareClock;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Collects the observations of each suspected broker, and applies the {@link FencingRule}. */
final class FailureDetector {
  /**
   * The result of one pass over the brokers.
   *
   * @param awaitsReports whether reports on a broker that has just disconnected are still due
   */
  record Evaluation(FencingDecision decision, boolean awaitsReports) {}

  private record Suspect(BrokerRegistration broker, FencingRule.BrokerReports reports) {}

  private final PauseAwareClock clock;
  private final LivenessTimeouts timeouts;
  private final HeartbeatTable table;
  private final Standbys standbys;
  private final CrashDetector crashDetector;

  /** For each fenced broker, an offset that it must have applied to be unfenced. */
  private final Map<Integer, Long> fencingOffsets = new TreeMap<>();

  private ClusterImage image;
  private List<BrokerRegistration> brokers = List.of();
  private List<BrokerRegistration> unfencedBrokers = List.of();
  private Map<String, List<BrokerRegistration>> brokersByHost = Map.of();

  /** The last times at which at most half of the unfenced brokers, and no broker, was alive. */
  private long lastMinorityAliveNanos;

  private long lastNoneAliveNanos;

  FailureDetector(
      PauseAwareClock clock,
      LivenessTimeouts timeouts,
      HeartbeatTable table,
      Standbys standbys,
      CrashDetector crashDetector,
      ClusterImage image) {
    this.clock = clock;
    this.timeouts = timeouts;
    this.table = table;
    this.standbys = standbys;
    this.crashDetector = crashDetector;
    this.image = image;
  }

  ClusterImage getImage() {
    return image;
  }

  /** See {@link HeartbeatTable#listUnhealthyBrokers}. Fenced brokers are included. */
  List<BrokerRegistration> listUnhealthyBrokers() {
    return table.listUnhealthyBrokers(brokers);
  }

  void applyDelta(MetadataDelta delta) {
    image = delta.image();
    if (delta.changedBrokerIds().isEmpty()) {
      return;
    }
    for (int brokerId : delta.changedBrokerIds()) {
      BrokerRegistration broker = image.getBroker(brokerId);
      if (broker != null && broker.state() == State.FENCED) {
        fencingOffsets.put(brokerId, image.getEndOffset());
      } else {
        fencingOffsets.remove(brokerId);
      }
    }
    brokers = List.copyOf(image.getBrokers());
    unfencedBrokers = new ArrayList<>();
    brokersByHost = new HashMap<>();
    for (BrokerRegistration broker : brokers) {
      if (broker.state() != State.FENCED) {
        unfencedBrokers.add(broker);
      }
      brokersByHost
          .computeIfAbsent(broker.internalEndpoint().host(), _ -> new ArrayList<>())
          .add(broker);
    }
  }

  /** Returns null if no heartbeat of the registered incarnation has arrived. */
  @Nullable BrokerContact getContact(BrokerRegistration broker) {
    return table.getContact(broker.incarnationId(), isAlive(broker));
  }

  /** Tracks the contact with the fleet. Standbys do so too, because they may take over. */
  void observeFleet(List<BrokerRegistration> unhealthyBrokers) {
    int aliveCount = unfencedBrokers.size();
    for (BrokerRegistration broker : unhealthyBrokers) {
      if (broker.state() != State.FENCED && !isAlive(broker) && !awaitsStandbys(broker)) {
        aliveCount--;
      }
    }
    if (2 * aliveCount <= unfencedBrokers.size() && !unfencedBrokers.isEmpty()) {
      lastMinorityAliveNanos = clock.getNanos();
    }
    if (aliveCount == 0 && unfencedBrokers.size() > 1 && !table.hasLiveProcess()) {
      lastNoneAliveNanos = clock.getNanos();
    }
  }

  /**
   * Judges {@code suspectedBrokers}, which are unhealthy and unfenced. Reports on one are awaited
   * for {@code reportTimeoutNanos} after it has disconnected.
   */
  Evaluation evaluateBrokers(List<BrokerRegistration> suspectedBrokers, long reportTimeoutNanos) {
    var fleet =
        new FencingRule.Fleet(
            standbys.getVoterCount(),
            timeouts.maxSessionNanos(),
            clock.hasElapsed(lastMinorityAliveNanos, timeouts.maxSessionNanos()),
            clock.hasElapsed(lastNoneAliveNanos, timeouts.maxSessionNanos()));
    Int2ObjectMap<List<Observation>> peerObservations = collectPeerObservations(suspectedBrokers);
    IntSet idsWithSuccessor =
        suspectedBrokers.isEmpty() ? IntSet.of() : table.findIdsWithLiveSuccessor(image);
    var hostTimeouts = new HostTimeouts(table, timeouts, brokersByHost);
    List<Suspect> suspects = new ArrayList<>();
    Set<String> silentRacks = new HashSet<>();
    for (BrokerRegistration broker : suspectedBrokers) {
      FencingRule.BrokerReports reports =
          collectReports(
              broker,
              peerObservations.get(broker.brokerId()),
              idsWithSuccessor.contains(broker.brokerId()),
              hostTimeouts);
      suspects.add(new Suspect(broker, reports));
      if (isOverdue(broker) && FencingRule.findFailure(reports, fleet) != null) {
        silentRacks.add(broker.rack());
      }
    }
    Set<Integer> suspectedBrokerIds = new HashSet<>();
    List<FencingDecision.Failure> failures = new ArrayList<>();
    boolean awaitsReports = false;
    for (Suspect suspect : suspects) {
      BrokerRegistration broker = suspect.broker();
      Heartbeat heartbeat = table.getHeartbeat(broker.incarnationId());
      FencingRule.BrokerReports reports = suspect.reports();
      String reason = FencingRule.findFailure(reports, fleet);
      // The last heartbeats of brokers that fell silent together are up to one interval apart.
      if (reason == null && heartbeat != null && silentRacks.contains(broker.rack())) {
        long creditNanos =
            Math.min(heartbeat.timing().intervalNanos(), timeouts.sessionNanos() / 3);
        if (FencingRule.findFailure(reports.addSilence(creditNanos), fleet) != null) {
          reason =
              "its heartbeats to all controllers are overdue, and another broker of its rack has failed";
        }
      }
      if (reason == null) {
        suspectedBrokerIds.add(broker.brokerId());
      } else {
        failures.add(
            new FencingDecision.Failure(
                broker, heartbeat == null ? 0 : heartbeat.walPosition(), reason));
      }
      awaitsReports |=
          table.hasJustDisconnected(broker.incarnationId(), reportTimeoutNanos)
              && !crashDetector.hasAnswered(broker.incarnationId())
              && (reason == null || lacksReports(reports));
    }
    return new Evaluation(
        new FencingDecision(failures, findRecoveredBrokers(), suspectedBrokerIds, Map.of()),
        awaitsReports);
  }

  private boolean isOverdue(BrokerRegistration broker) {
    return table.getOverdueNanos(broker.incarnationId()) >= timeouts.sessionNanos();
  }

  /** Returns whether the broker has only just become late, so that no standby has reported. */
  private boolean awaitsStandbys(BrokerRegistration broker) {
    return table.observeProcess(broker.incarnationId()).status() == Status.SILENT
        && table.getOverdueNanos(broker.incarnationId()) < 2 * timeouts.getSuspicionNanos();
  }

  private boolean isAlive(BrokerRegistration broker) {
    return table.observeProcess(broker.incarnationId()).status() == Status.ALIVE
        || standbys.findObserver(broker.incarnationId()) != null;
  }

  /** Returns, for each of {@code suspectedBrokers}, the observations of its healthy peers. */
  private Int2ObjectMap<List<Observation>> collectPeerObservations(
      List<BrokerRegistration> suspectedBrokers) {
    Int2ObjectMap<List<Observation>> observations = new Int2ObjectOpenHashMap<>();
    for (BrokerRegistration broker : suspectedBrokers) {
      observations.put(broker.brokerId(), new ArrayList<>());
    }
    if (observations.isEmpty()) {
      return observations;
    }
    for (BrokerRegistration observer : brokers) {
      Heartbeat heartbeat = table.getHeartbeat(observer.incarnationId());
      BrokerContact contact =
          heartbeat != null && observesAnyBroker(heartbeat, observations.keySet())
              ? getContact(observer)
              : null;
      if (contact != null && contact.isHealthy()) {
        long ageNanos = contact.silenceNanos() + contact.heartbeat().timing().sampleAgeNanos();
        for (PeerObservation peer : contact.heartbeat().peers()) {
          List<Observation> peers = observations.get(peer.brokerId());
          if (peers != null) {
            peers.add(peer.observation().addAge(ageNanos));
          }
        }
      }
    }
    return observations;
  }

  private static boolean observesAnyBroker(Heartbeat heartbeat, IntSet brokerIds) {
    for (PeerObservation peer : heartbeat.peers()) {
      if (brokerIds.contains(peer.brokerId())) {
        return true;
      }
    }
    return false;
  }

  private FencingRule.BrokerReports collectReports(
      BrokerRegistration broker,
      List<Observation> peers,
      boolean hasLiveSuccessor,
      HostTimeouts hostTimeouts) {
    UUID incarnationId = broker.incarnationId();
    List<Observation> controllers = standbys.collectObservations(incarnationId);
    // A standby gets few heartbeats, so the timeout runs from when this controller expected one.
    controllers.add(
        new Observation(
            table.observeProcess(incarnationId).status(), table.getOverdueNanos(incarnationId)));
    return new FencingRule.BrokerReports(
        controllers,
        peers,
        crashDetector.hasRefused(incarnationId),
        broker.state() == State.SHUTTING_DOWN || (hasLiveSuccessor && !isAlive(broker)),
        getSessionTimeoutNanos(broker, hostTimeouts),
        findStall(broker));
  }

  private long getSessionTimeoutNanos(BrokerRegistration broker, HostTimeouts hostTimeouts) {
    UUID incarnationId = broker.incarnationId();
    if (table.hasPauseReport(incarnationId) && !crashDetector.hasRefused(incarnationId)) {
      return timeouts.maxSessionNanos();
    }
    return Math.max(
        table.getSessionTimeoutNanos(incarnationId),
        hostTimeouts.getTimeoutNanos(broker.internalEndpoint().host()));
  }

  private FencingRule.@Nullable Stall findStall(BrokerRegistration broker) {
    BrokerContact contact = getContact(broker);
    // The delay lets the reports of other brokers with the same cause arrive.
    if (contact == null || contact.stallReportNanos() < 2 * timeouts.getSuspicionNanos()) {
      return null;
    }
    Set<Integer> peerIds = new HashSet<>();
    contact.heartbeat().peers().forEach(peer -> peerIds.add(peer.brokerId()));
    long[] delaysNanos =
        unfencedBrokers.stream()
            .filter(other -> other.brokerId() != broker.brokerId())
            .filter(other -> peerIds.isEmpty() || peerIds.contains(other.brokerId()))
            .map(this::getContact)
            .filter(other -> other != null && other.silenceNanos() < timeouts.maxSessionNanos())
            .mapToLong(other -> Objects.requireNonNull(other).heartbeat().timing().workDelayNanos())
            .sorted()
            .toArray();
    return delaysNanos.length == 0
        ? null
        : new FencingRule.Stall(
            contact.heartbeat().timing().workDelayNanos(),
            delaysNanos[(delaysNanos.length - 1) / 2]);
  }

  /**
   * A missing standby could contradict, and by the time that half of the peers have reported, the
   * ISR proposals of most have arrived.
   */
  private boolean lacksReports(FencingRule.BrokerReports reports) {
    return reports.controllers().size() <= standbys.countResponsive()
        || 2 * FencingRule.countStatus(reports.peers(), Status.ALIVE) > reports.peers().size();
  }

  private List<BrokerRegistration> findRecoveredBrokers() {
    List<BrokerRegistration> recoveredBrokers = new ArrayList<>();
    fencingOffsets.forEach(
        (brokerId, fencingOffset) -> {
          BrokerRegistration broker = Objects.requireNonNull(image.getBroker(brokerId));
          BrokerContact contact = getContact(broker);
          // The offset excludes heartbeats that were sent before the fencing.
          if (contact != null
              && contact.isHealthy()
              && contact.heartbeat().requestsUnfencing()
              && contact.heartbeat().appliedOffset() >= fencingOffset) {
            recoveredBrokers.add(broker);
          }
        });
    return recoveredBrokers;
  }
}
