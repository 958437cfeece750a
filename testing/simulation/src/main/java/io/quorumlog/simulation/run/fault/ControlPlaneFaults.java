package io.quorumlog.simulation.run.fault;

import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.SimulatedNetwork;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Faults that depend on the state of the controller quorum. A returned action ends its fault. */
final class ControlPlaneFaults {
  private static final Logger LOG = LoggerFactory.getLogger(ControlPlaneFaults.class);

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final SimulatedNetwork network;
  private final RandomGenerator random;
  private final BiConsumer<ClusterNode, Duration> faultMarker;
  private @Nullable ClusterNode isolatedLeader;
  private int remainingIsolationCount;

  /** {@code faultMarker} is told of each node that a fault affects, and for how much longer. */
  ControlPlaneFaults(SimulatedCluster cluster, BiConsumer<ClusterNode, Duration> faultMarker) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.network = simulator.getNetwork();
    this.random = simulator.createRandom();
    this.faultMarker = faultMarker;
    simulator.addEventListener(this::handleEvent);
    simulator.addInvariantCheck(
        () -> {
          if (isolatedLeader != null) {
            faultMarker.accept(isolatedLeader, Duration.ZERO);
          }
        });
  }

  /**
   * Cuts the active controller off from the other voters, and then each of a few successors at the
   * instant of its election, when its predecessor is reconnected. Their logs end in different
   * epochs that no other voter has, as in figure 8 of the Raft paper.
   */
  Runnable isolateElectedLeaders() {
    remainingIsolationCount = random.nextInt(1, 5);
    findActiveController().ifPresent(this::replaceIsolatedLeader);
    return () -> {
      remainingIsolationCount = 0;
      replaceIsolatedLeader(null);
    };
  }

  /**
   * Holds what the brokers send to the active controller on their open connections. They repeat
   * their requests on new ones, and the first copies arrive after later requests.
   */
  Runnable delayRequests(Duration duration) {
    findActiveController()
        .ifPresent(
            controller -> {
              faultMarker.accept(controller, duration);
              cluster
                  .getBrokers()
                  .forEach(
                      broker ->
                          network.delayConnections(
                              broker.getMachine(), controller.getMachine(), duration));
            });
    return () -> {};
  }

  /**
   * For the longest fault duration, lets entries reach a bare majority of voters and no witness, so
   * that none commits.
   */
  void stallCommits() {
    List<ClusterNode> voters = cluster.getVoters();
    voters.stream()
        .filter(voter -> !voter.isActiveController())
        .limit((voters.size() - 1) / 2)
        .forEach(voter -> stallEventLoop(voter, "raft", FaultScheduler.MAX_FAULT_DURATION));
    cluster
        .getControllers()
        .forEach(node -> stallEventLoop(node, "metadata-fetch", FaultScheduler.MAX_FAULT_DURATION));
  }

  /** Blocks one event loop of {@code node} while its other threads run. */
  Runnable stallEventLoop(ClusterNode node, Duration duration) {
    List<String> loopNames =
        cluster.getControllers().contains(node)
            ? List.of("controller", "raft", "metadata-fetch", "heartbeat")
            : List.of("broker", "heartbeat");
    stallEventLoop(node, loopNames.get(random.nextInt(loopNames.size())), duration);
    return () -> {};
  }

  private void stallEventLoop(ClusterNode node, String loopName, Duration duration) {
    faultMarker.accept(node, duration);
    if (node.getMachine().isRunning()) {
      LOG.info("Stalling the {} loop of {}", loopName, node);
      node.getMachine().stallEventLoop(loopName, duration);
    }
  }

  /**
   * Calls {@code injector} between two chunks of a snapshot, with the receiver or a possible
   * sender, up to four times.
   */
  void interruptSnapshotTransfers(Consumer<ClusterNode> injector) {
    List<ClusterNode> controllers = cluster.getControllers();
    simulator.addEventListener(
        eventName -> {
          if (eventName.equals("raft.snapshot_chunk_buffered")
              && simulator.getEventCount("fault.inside_snapshot_transfer") < 4
              && random.nextInt(16) == 0) {
            simulator.countEvent("fault.inside_snapshot_transfer");
            ClusterNode node =
                random.nextBoolean()
                    ? getCurrentNode()
                    : controllers.get(random.nextInt(controllers.size()));
            simulator.schedule(Duration.ZERO, () -> injector.accept(node));
          }
        });
  }

  private ClusterNode getCurrentNode() {
    return cluster.getNodes().stream()
        .filter(node -> node.getMachine().equals(simulator.getCurrentMachine()))
        .findFirst()
        .orElseThrow();
  }

  private void handleEvent(String eventName) {
    if (remainingIsolationCount > 0 && eventName.startsWith("raft.elected_by_")) {
      remainingIsolationCount--;
      simulator.countEvent("fault.elected_leader_isolated");
      replaceIsolatedLeader(getCurrentNode());
    }
  }

  private void replaceIsolatedLeader(@Nullable ClusterNode leader) {
    if (isolatedLeader != null) {
      changeVoterLinks(isolatedLeader, network::unblock);
    }
    isolatedLeader = leader;
    if (leader != null) {
      LOG.info("Cutting {} off from the other voters", leader);
      changeVoterLinks(leader, network::block);
    }
  }

  private void changeVoterLinks(
      ClusterNode voter, BiConsumer<SimulatedMachine, SimulatedMachine> change) {
    for (ClusterNode other : cluster.getControllers()) {
      change.accept(voter.getMachine(), other.getMachine());
      change.accept(other.getMachine(), voter.getMachine());
    }
  }

  private Optional<ClusterNode> findActiveController() {
    return cluster.getControllers().stream().filter(ClusterNode::isActiveController).findFirst();
  }
}
