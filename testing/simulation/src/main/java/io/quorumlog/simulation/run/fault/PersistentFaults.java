package io.quorumlog.simulation.run.fault;

import static io.quorumlog.simulation.run.fault.RandomDraws.drawElement;
import static io.quorumlog.simulation.run.fault.RandomDraws.drawSubset;

import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.SimulatedNetwork;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Injects a few faults that destroy no synced data, and keeps them until {@link #endFaults}. */
public final class PersistentFaults {
  /** All faults begin within this time. */
  public static final Duration INJECTION_PERIOD = Duration.ofMillis(600);

  private static final Logger LOG = LoggerFactory.getLogger(PersistentFaults.class);

  private enum Kind {
    BROKER_FAILURE,
    HOST_FAILURE,
    RACK_FAILURE,
    CONTROLLER_FAILURE,
    BROKER_RESTART,
    BROKER_LINK_CUTS,
    CONTROLLER_LINK_CUTS,
    ACTIVE_CONTROLLER_CUT
  }

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final SimulatedNetwork network;
  private final Supervisor supervisor;
  private final RandomGenerator random;
  private final List<ClusterNode> stoppedNodes = new ArrayList<>();

  PersistentFaults(SimulatedCluster cluster, Supervisor supervisor) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.network = simulator.getNetwork();
    this.supervisor = supervisor;
    this.random = simulator.createRandom();
  }

  /** Schedules one to four faults, half of them at the same instant. */
  public void beginFaults() {
    for (int count = random.nextInt(1, 5); count > 0; count--) {
      Kind kind = drawElement(random, List.of(Kind.values()));
      simulator.schedule(
          Duration.ofNanos(random.nextBoolean() ? 0 : random.nextLong(INJECTION_PERIOD.toNanos())),
          () -> injectFault(kind));
    }
  }

  public void endFaults() {
    LOG.info("Ending the persistent faults");
    network.heal();
    for (ClusterNode node : stoppedNodes) {
      node.getMachine().resume();
      supervisor.keepDown(node.getMachine(), Duration.ofMillis(random.nextInt(300)));
    }
    stoppedNodes.clear();
  }

  private void injectFault(Kind kind) {
    LOG.info("Injecting the persistent fault {}", kind);
    simulator.countEvent("fault.persistent_" + kind.name().toLowerCase(Locale.ROOT));
    List<ClusterNode> brokers = cluster.getBrokers();
    List<ClusterNode> controllers = cluster.getControllers();
    List<List<ClusterNode>> hosts = cluster.getTopology().hosts();
    List<List<ClusterNode>> racks = cluster.getTopology().racks();
    ClusterNode broker = drawElement(random, brokers);
    ClusterNode activeController =
        controllers.stream()
            .filter(ClusterNode::isActiveController)
            .findFirst()
            .orElse(controllers.getFirst());
    switch (kind) {
      case BROKER_FAILURE -> failNodes(List.of(broker));
      case HOST_FAILURE -> failNodes(drawElement(random, hosts));
      case RACK_FAILURE -> failNodes(drawElement(random, racks.isEmpty() ? hosts : racks));
      case CONTROLLER_FAILURE ->
          failNodes(
              List.of(random.nextBoolean() ? activeController : drawElement(random, controllers)));
      case BROKER_RESTART -> {
        if (!stoppedNodes.contains(broker)) {
          LOG.info("Restarting {}", broker);
          supervisor.keepDown(broker.getMachine(), Duration.ofMillis(random.nextInt(300)));
          broker.getMachine().crash();
        }
      }
      case BROKER_LINK_CUTS -> cutLinks(List.of(broker), drawSubset(random, brokers));
      case CONTROLLER_LINK_CUTS ->
          cutLinks(
              random.nextBoolean() ? List.of(broker) : drawSubset(random, brokers),
              drawSubset(random, controllers));
      case ACTIVE_CONTROLLER_CUT -> cutLinks(List.of(activeController), brokers);
    }
  }

  /** Crashes, powers off, pauses or isolates all of {@code nodes}. */
  private void failNodes(List<ClusterNode> nodes) {
    int mode = random.nextInt(4);
    if (mode == 0) {
      cutLinks(nodes, cluster.getNodes().stream().filter(node -> !nodes.contains(node)).toList());
      return;
    }
    LOG.info("{} {}", List.of("Crashing", "Powering off", "Pausing").get(mode - 1), nodes);
    for (ClusterNode node : nodes) {
      SimulatedMachine machine = node.getMachine();
      stoppedNodes.add(node);
      supervisor.keepDown(machine, Duration.ofDays(1));
      switch (mode) {
        case 1 -> machine.crash();
        case 2 -> machine.losePower();
        default -> machine.pause();
      }
    }
  }

  /**
   * Rejects the connections between the groups, or drops their packets in one or both directions.
   */
  private void cutLinks(List<ClusterNode> left, List<ClusterNode> right) {
    int mode = random.nextInt(4);
    LOG.info("Cutting {} {} {}", left, List.of("rejects", "<->", "->", "<-").get(mode), right);
    List<SimulatedMachine> first = left.stream().map(ClusterNode::getMachine).toList();
    List<SimulatedMachine> second = right.stream().map(ClusterNode::getMachine).toList();
    switch (mode) {
      case 0 -> network.reject(first, second);
      case 1 -> network.partition(first, second);
      case 2 -> first.forEach(source -> second.forEach(target -> network.block(source, target)));
      default -> second.forEach(source -> first.forEach(target -> network.block(source, target)));
    }
  }
}
