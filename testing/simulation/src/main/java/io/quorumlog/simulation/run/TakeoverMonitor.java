package io.quorumlog.simulation.run;

import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.check.DurableMetadataLog;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Checks that a majority of controllers that is free of faults is never without an active
 * controller for more than a second. A bare majority also needs most of the witnesses, unless the
 * faulty brokers are all in one of at least three racks. Only the logs of the fault-free voters
 * determine the voters and witnesses.
 */
final class TakeoverMonitor {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(10);
  private static final Duration MAX_TAKEOVER_TIME = Duration.ofSeconds(1);

  /** The default of {@code controller.quorum.witness.connect.wait.ms}. */
  private static final Duration WITNESS_CONNECT_WAIT = Duration.ofSeconds(2);

  /**
   * The state at a check that found no active controller.
   *
   * @param committedWitnessIds the witnesses that an uncommitted entry replaces, or none
   */
  private record Sample(
      long nanos,
      Map<Integer, DurableMetadataLog> logsByNodeId,
      List<Integer> committedWitnessIds) {}

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final List<ClusterNode> nodes;
  private final List<ClusterNode> controllers;
  private final Predicate<ClusterNode> isUnderFault;
  private final Map<ClusterNode, Long> lastFaultNanos = new HashMap<>();

  /** The disk replacement count of each node when it last caught up. */
  private final Map<ClusterNode, Integer> repairedReplacementCounts = new HashMap<>();

  private final Set<ClusterNode> damagedNodes = new HashSet<>();

  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  /** When each restarted controller stops waiting for witnesses that may have a longer log. */
  private final Map<Integer, Long> witnessWaitEndNanos = new HashMap<>();

  /** The set before the last change of the witnesses, which a quorum needs until that commits. */
  private List<Integer> replacedWitnessIds = List.of();

  /** At most the offset of that change, or -1. */
  private long replacementOffset = -1;

  private long lastServedNanos;
  private boolean isStopped;

  TakeoverMonitor(SimulatedCluster cluster, Predicate<ClusterNode> isUnderFault) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.nodes = cluster.getNodes();
    this.controllers = cluster.getControllers();
    this.isUnderFault = isUnderFault;
  }

  void start() {
    lastServedNanos = simulator.getNanos();
    simulator.addEventListener(this::handleEvent);
    checkQuorum();
  }

  void stop() {
    isStopped = true;
  }

  private void handleEvent(String eventName) {
    if (eventName.equals("raft.log_damaged")) {
      damagedNodes.add(getCurrentNode());
    } else if (eventName.equals("raft.witness_set_appended")) {
      DurableMetadataLog log = readLog(getCurrentNode());
      replacedWitnessIds = log.witnessIds();
      replacementOffset = log.voterIds().isEmpty() ? -1 : log.getEndOffset();
    } else if (eventName.equals("raft.voter_verified")
        || eventName.equals("raft.observer_caught_up")) {
      ClusterNode node = getCurrentNode();
      damagedNodes.remove(node);
      witnessWaitEndNanos.remove(node.getId());
      repairedReplacementCounts.put(node, node.getMachine().getDisk().getReplacementCount());
    }
  }

  private ClusterNode getCurrentNode() {
    return nodes.stream()
        .filter(node -> node.getMachine().equals(simulator.getCurrentMachine()))
        .findFirst()
        .orElseThrow();
  }

  private void checkQuorum() {
    if (isStopped) {
      return;
    }
    recordFaults();
    if (controllers.stream()
        .anyMatch(node -> node.isActiveController() && !node.getMachine().isPaused())) {
      lastServedNanos = simulator.getNanos();
    } else {
      samples.add(takeSample());
    }
    long windowStartNanos = simulator.getNanos() - MAX_TAKEOVER_TIME.toNanos();
    samples.removeIf(sample -> sample.nanos() < windowStartNanos);
    if (lastServedNanos < windowStartNanos) {
      Set<Integer> healthyIds = new TreeSet<>();
      nodes.stream()
          .filter(node -> lastFaultNanos.getOrDefault(node, 0L) < windowStartNanos)
          .forEach(node -> healthyIds.add(node.getId()));
      if (samples.stream().allMatch(sample -> mustElect(sample, healthyIds))) {
        throw simulator.createFailure(
            "no active controller for 1 s, although nodeIds=%s were connected"
                .formatted(healthyIds),
            null);
      }
    }
    simulator.schedule(CHECK_INTERVAL, this::checkQuorum);
  }

  private Sample takeSample() {
    Map<Integer, DurableMetadataLog> logsByNodeId = new TreeMap<>();
    controllers.forEach(node -> logsByNodeId.put(node.getId(), readLog(node)));
    logsByNodeId.values().removeIf(log -> log.voterIds().isEmpty());
    return new Sample(
        simulator.getNanos(),
        logsByNodeId,
        cluster.getImage().getEndOffset() <= replacementOffset ? replacedWitnessIds : List.of());
  }

  private static DurableMetadataLog readLog(ClusterNode node) {
    return node.readMetadataLog().withSnapshotVoters(node.getMachine().getDisk());
  }

  private boolean mustElect(Sample sample, Set<Integer> healthyIds) {
    Map<Integer, DurableMetadataLog> logs = new TreeMap<>(sample.logsByNodeId());
    logs.keySet().retainAll(healthyIds);
    if (logs.isEmpty()) {
      return false;
    }
    DurableMetadataLog latestLog =
        Collections.max(logs.values(), DurableMetadataLog.BY_END_POSITION);
    List<Integer> voterIds = latestLog.voterIds();
    // A voter that a change has not reached still uses the previous set.
    logs.keySet().retainAll(voterIds);
    return isMajority(voterIds, healthyIds)
        && logs.values().stream().allMatch(log -> isMajority(log.voterIds(), healthyIds))
        && (isSupermajority(voterIds, healthyIds, sample.nanos())
            || areFaultyBrokersInOneRack(healthyIds)
            || (isMajority(latestLog.witnessIds(), healthyIds)
                && (sample.committedWitnessIds().isEmpty()
                    || isMajority(sample.committedWitnessIds(), healthyIds))));
  }

  /**
   * Omits voters that wait for witnesses after a restart. That wait is an open defect, which {@code
   * WitnessTest.electsRestartedVotersPromptlyWhileMostWitnessesAreDown} shows.
   */
  private boolean isSupermajority(List<Integer> voterIds, Set<Integer> healthyIds, long nanos) {
    return voterIds.stream()
            .filter(
                id -> healthyIds.contains(id) && witnessWaitEndNanos.getOrDefault(id, 0L) <= nanos)
            .count()
        >= Math.min(voterIds.size(), voterIds.size() / 2 + 2);
  }

  private boolean areFaultyBrokersInOneRack(Set<Integer> healthyIds) {
    List<List<ClusterNode>> racks = cluster.getTopology().racks();
    List<ClusterNode> faultyBrokers =
        cluster.getBrokers().stream().filter(node -> !healthyIds.contains(node.getId())).toList();
    return faultyBrokers.isEmpty()
        || (racks.size() >= 3 && racks.stream().anyMatch(rack -> rack.containsAll(faultyBrokers)));
  }

  private static boolean isMajority(List<Integer> memberIds, Set<Integer> healthyIds) {
    return 2 * memberIds.stream().filter(healthyIds::contains).count() > memberIds.size();
  }

  /** A link that is down counts against both ends, unless one of them has a fault of its own. */
  private void recordFaults() {
    long retransmissionNanos = simulator.getNetwork().getMaxRetransmissionDelay().toNanos();
    List<ClusterNode> remaining = new ArrayList<>();
    for (ClusterNode node : nodes) {
      SimulatedMachine machine = node.getMachine();
      if (!machine.isRunning()) {
        witnessWaitEndNanos.put(
            node.getId(), simulator.getNanos() + WITNESS_CONNECT_WAIT.toNanos());
      }
      if (!machine.isRunning()
          || machine.isPaused()
          || isUnderFault.test(node)
          || hasDiskFault(node)) {
        // What was sent to a machine without power reaches it only with a retransmission.
        recordFault(node, machine.isPowered() ? 0 : retransmissionNanos);
      } else {
        remaining.add(node);
      }
    }
    for (ClusterNode controller : remaining.stream().filter(controllers::contains).toList()) {
      for (ClusterNode peer : remaining) {
        if (!simulator.getNetwork().isLinkUp(controller.getMachine(), peer.getMachine())) {
          recordFault(controller, retransmissionNanos);
          recordFault(peer, retransmissionNanos);
        }
      }
    }
  }

  private void recordFault(ClusterNode node, long tailNanos) {
    lastFaultNanos.merge(node, simulator.getNanos() + tailNanos, Math::max);
  }

  /** A loss of data lasts until the node has caught up. */
  private boolean hasDiskFault(ClusterNode node) {
    return damagedNodes.contains(node)
        || node.getMachine().getDisk().getReplacementCount()
            != repairedReplacementCounts.getOrDefault(node, 0);
  }
}
