package io.quorumlog.simulation.run.fault;

import io.quorumlog.simulated.SimulatedNetwork;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.ClusterNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** The steps of one scripted fault, and the repairs that end it. */
final class FaultSequence {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(1);

  private final Simulator simulator;
  private final Runnable onFinished;
  private final List<Runnable> repairs = new ArrayList<>();
  private boolean finished;

  FaultSequence(Simulator simulator, Runnable onFinished) {
    this.simulator = simulator;
    this.onFinished = onFinished;
  }

  boolean isFinished() {
    return finished;
  }

  /** Runs {@code step} after {@code delayMillis}, unless the sequence has finished by then. */
  void scheduleStep(long delayMillis, Runnable step) {
    simulator.schedule(
        Duration.ofMillis(delayMillis),
        () -> {
          if (!finished) {
            step.run();
          }
        });
  }

  /** Runs {@code step} once {@code condition} holds, unless the sequence has finished by then. */
  void waitUntil(BooleanSupplier condition, Runnable step) {
    scheduleStep(
        POLL_INTERVAL.toMillis(),
        () -> {
          if (condition.getAsBoolean()) {
            step.run();
          } else {
            waitUntil(condition, step);
          }
        });
  }

  void addRepair(Runnable repair) {
    repairs.add(repair);
  }

  /**
   * Blocks both directions between {@code node} and each of {@code peers} until the next repair.
   */
  void cutLinks(ClusterNode node, List<ClusterNode> peers) {
    SimulatedNetwork network = simulator.getNetwork();
    for (ClusterNode peer : peers) {
      network.block(node.getMachine(), peer.getMachine());
      network.block(peer.getMachine(), node.getMachine());
      addRepair(
          () -> {
            network.unblock(node.getMachine(), peer.getMachine());
            network.unblock(peer.getMachine(), node.getMachine());
          });
    }
  }

  /** Ends the faults injected so far. */
  void repairFaults() {
    repairs.forEach(Runnable::run);
    repairs.clear();
  }

  /** Ends all faults and cancels the remaining steps. */
  void finish() {
    if (!finished) {
      finished = true;
      repairFaults();
      onFinished.run();
    }
  }
}
