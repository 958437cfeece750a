package io.quorumlog.simulation.run;

import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.check.DurableMetadataLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Checks that a majority of controllers that is free of faults is never without an active
 * controller for more than a second. The bound holds while the faulty brokers are all in one of at
 * least three racks, or are a minority of the witnesses. If the controllers' logs have named
 * different voters or witnesses during that second, the conditions must hold for each.
 */
final class TakeoverMonitor {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(10);
  private static final Duration MAX_TAKEOVER_TIME = Duration.ofSeconds(1);

  private record Members(List<Integer> voterIds, List<Integer> witnessIds) {}

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final List<ClusterNode> nodes;
  private final List<ClusterNode> controllers;
  private final Predicate<ClusterNode> isUnderFault;
  private final Map<ClusterNode, Long> lastFaultNanos = new HashMap<>();

  /** The disk replacement count of each node when it last caught up. */
  private final Map<ClusterNode, Integer> repairedReplacementCounts = new HashMap<>();

  private final Set<ClusterNode> damagedNodes = new HashSet<>();

  /** When each set was last the newest of a log while no controller was active. */
  private final Map<Members, Long> lastSeenNanos = new HashMap<>();

  /** The set before the last change of the witnesses, which a quorum needs until that commits. */
  private Members replacedMembers = new Members(List.of(), List.of());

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
      ClusterNode leader = getCurrentNode();
      DurableMetadataLog log =
          leader.readMetadataLog().withSnapshotVoters(leader.getMachine().getDisk());
      replacedMembers = new Members(log.voterIds(), log.witnessIds());
      replacementOffset = log.voterIds().isEmpty() ? -1 : log.getEndOffset();
    } else if (eventName.equals("raft.voter_verified")
        || eventName.equals("raft.observer_caught_up")) {
      ClusterNode node = getCurrentNode();
      damagedNodes.remove(node);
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
      if (cluster.getImage().getEndOffset() <= replacementOffset) {
        lastSeenNanos.put(replacedMembers, simulator.getNanos());
      }
      for (DurableMetadataLog log : cluster.listVoterLogs()) {
        lastSeenNanos.put(new Members(log.voterIds(), log.witnessIds()), simulator.getNanos());
      }
    }
    long windowStartNanos = simulator.getNanos() - MAX_TAKEOVER_TIME.toNanos();
    if (lastServedNanos < windowStartNanos) {
      Set<Integer> healthyIds = new TreeSet<>();
      nodes.stream()
          .filter(node -> lastFaultNanos.getOrDefault(node, 0L) < windowStartNanos)
          .forEach(node -> healthyIds.add(node.getId()));
      lastSeenNanos.values().removeIf(seenNanos -> seenNanos < windowStartNanos);
      if (!lastSeenNanos.isEmpty()
          && lastSeenNanos.keySet().stream().allMatch(members -> mustElect(members, healthyIds))) {
        throw simulator.createFailure(
            "no active controller for 1 s, although nodeIds=%s were connected"
                .formatted(healthyIds),
            null);
      }
    }
    simulator.schedule(CHECK_INTERVAL, this::checkQuorum);
  }

  private boolean mustElect(Members members, Set<Integer> healthyIds) {
    List<List<ClusterNode>> racks = cluster.getTopology().racks();
    List<ClusterNode> faultyBrokers =
        cluster.getBrokers().stream().filter(node -> !healthyIds.contains(node.getId())).toList();
    return isMajority(members.voterIds(), healthyIds)
        && (faultyBrokers.isEmpty()
            || (racks.size() >= 3
                && racks.stream().anyMatch(rack -> rack.containsAll(faultyBrokers)))
            || isMajority(members.witnessIds(), healthyIds));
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
