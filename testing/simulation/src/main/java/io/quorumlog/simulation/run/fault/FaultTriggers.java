package io.quorumlog.simulation.run.fault;

import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Injects faults right after events that open a dangerous window, which random times rarely hit.
 */
final class FaultTriggers {
  private static final List<String> EVENT_NAMES =
      List.of(
          "controller.activated",
          "controller.broker_fenced",
          "controller.failback",
          "controller.recovery_election",
          "coordinator.checkpoint_started",
          "raft.election_started",
          "raft.snapshot_installed",
          "raft.snapshot_written",
          "raft.voter_verified",
          "raft.voter_set_appended",
          "raft.handover_for_removal",
          "replication.expansion_proposed",
          "replication.handover_proposed",
          "replication.log_reset",
          "replication.log_truncated",
          "replication.shrink_proposed",
          "storage.checkpoint_written",
          "storage.wal_damage_found",
          "raft.source_changed");

  private FaultTriggers() {}

  /**
   * Calls {@code injector} with the node on which one of a few randomly chosen events has just
   * occurred, up to six times.
   */
  static void install(SimulatedCluster cluster, Consumer<ClusterNode> injector) {
    Simulator simulator = cluster.getSimulator();
    RandomGenerator random = simulator.createRandom();
    List<String> eventNames = EVENT_NAMES.stream().filter(_ -> random.nextInt(5) == 0).toList();
    simulator.addEventListener(
        eventName -> {
          if (!eventNames.contains(eventName)
              || simulator.getEventCount("fault.triggered") >= 6
              || random.nextInt(4) != 0) {
            return;
          }
          SimulatedMachine machine = simulator.getCurrentMachine();
          cluster.getNodes().stream()
              .filter(node -> node.getMachine().equals(machine))
              .findFirst()
              .ifPresent(
                  node -> {
                    simulator.countEvent("fault.triggered");
                    // Up to 67 ms, with every order of magnitude from 1 microsecond equally likely.
                    simulator.schedule(
                        Duration.ofNanos(random.nextLong(1L << random.nextInt(10, 27))),
                        () -> injector.accept(node));
                  });
        });
  }
}
