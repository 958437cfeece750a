package io.quorumlog.simulation.run.fault;

import io.quorumlog.broker.BrokerNode;
import io.quorumlog.common.StartupException;
import io.quorumlog.simulated.Halt;
import io.quorumlog.simulated.ProcessKilledError;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The init system and the operator: restarts nodes that are down, and replaces a disk that a node
 * refuses as damaged. It also decides which halts are justified by an injected fault; any other
 * fails the run.
 */
final class Supervisor {
  private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(10);

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final List<ClusterNode> nodes;
  private final List<ClusterNode> controllers;
  private final Map<SimulatedMachine, Long> earliestStartNanos = new HashMap<>();
  private final Set<SimulatedMachine> corruptedMachines = new HashSet<>();

  Supervisor(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.controllers = cluster.getControllers();
    this.simulator = cluster.getSimulator();
    this.nodes = cluster.getNodes();
    simulator.allowHalts(this::isJustified);
    restartNodes();
  }

  /** Delays the next start of {@code machine} until {@code downtime} from now. */
  void keepDown(SimulatedMachine machine, Duration downtime) {
    earliestStartNanos.put(machine, simulator.getNanos() + downtime.toNanos());
  }

  /** Notes that {@code machine} may find synced bytes changed or missing. */
  void expectCorruption(SimulatedMachine machine) {
    corruptedMachines.add(machine);
  }

  private void restartNodes() {
    for (ClusterNode node : nodes) {
      SimulatedMachine machine = node.getMachine();
      if (!machine.isRunning()
          && simulator.getNanos() >= earliestStartNanos.getOrDefault(machine, 0L)) {
        keepDown(machine, Duration.ofMillis(200));
        startNode(node);
      }
    }
    simulator.schedule(CHECK_INTERVAL, this::restartNodes);
  }

  private void startNode(ClusterNode node) {
    LOG.info("Starting {}", node);
    try {
      node.start();
      checkRecovery(node);
    } catch (ProcessKilledError _) {
      simulator.countEvent("supervisor.killed_during_startup");
    } catch (StartupException e) {
      LOG.info("{} refuses to start: {}", node, e.getMessage());
      if (isInjectedError(e)) {
        simulator.countEvent("supervisor.startup_failed_on_io_error");
      } else if (corruptedMachines.contains(node.getMachine())) {
        simulator.countEvent("supervisor.damaged_disk_replaced");
        node.getMachine().getDisk().wipe();
      } else {
        throw simulator.createFailure(node + " refuses to start: " + e.getMessage(), e);
      }
    }
  }

  /** Replication would repair the loss, and so hide it from the clients. */
  private void checkRecovery(ClusterNode node) {
    BrokerNode broker = node.findBrokerNode();
    if (broker != null
        && broker.getLogStore().hasLostSyncedData()
        && !corruptedMachines.contains(node.getMachine())) {
      throw simulator.createFailure(node + " has lost synced data, but was never corrupted", null);
    }
  }

  private boolean isJustified(Halt halt) {
    LOG.info("{} halted: {}", halt.machine(), halt.cause().toString());
    simulator.countEvent("supervisor.halted");
    // The quorum cannot know of a controller without a vote that is down when the level is raised.
    if (String.valueOf(halt.cause().getMessage()).contains("but this node supports levels")) {
      return controllers.stream()
          .anyMatch(
              node ->
                  node.getMachine().equals(halt.machine()) && !cluster.getVoters().contains(node));
    }
    return isInjectedError(halt.cause())
        || (corruptedMachines.contains(halt.machine())
            && listCauses(halt.cause()).anyMatch(IOException.class::isInstance));
  }

  private static boolean isInjectedError(Throwable failure) {
    return listCauses(failure)
        .anyMatch(cause -> String.valueOf(cause.getMessage()).contains("(injected "));
  }

  private static Stream<Throwable> listCauses(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause);
  }
}
