package io.quorumlog.simulation.run;

import io.quorumlog.common.AdaptiveTimeout;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks that a silent broker is fenced within its own session timeout, while the heartbeats of
 * other brokers are late again and again.
 */
final class FencingTimeCheck {
  private static final Logger LOG = LoggerFactory.getLogger(FencingTimeCheck.class);

  /**
   * A heartbeat interval and the minimum session timeout are 400 ms. The rest is for the reports of
   * the standbys and the commit, with the slowest network and disks of a run.
   */
  private static final Duration MAX_FENCING_TIME = Duration.ofMillis(650);

  /** The delays that earlier faults caused are forgotten after this time. */
  private static final Duration PREPARATION_TIME =
      Duration.ofNanos(2 * AdaptiveTimeout.PAUSE_WINDOW_NANOS);

  /** Gives a late broker a session timeout of up to 1 s, and gets it fenced at no time. */
  private static final Duration PAUSE_DURATION = Duration.ofMillis(250);

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final RandomGenerator random;
  private boolean isFinished;

  FencingTimeCheck(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.random = simulator.createRandom();
  }

  /** Requires a cluster without faults, and leaves none behind. */
  void checkFencingTime() {
    List<ClusterNode> brokers = new ArrayList<>(cluster.getBrokers());
    Collections.shuffle(brokers, random);
    ClusterNode silentBroker = brokers.removeLast();
    List<ClusterNode> lateBrokers = brokers.subList(0, random.nextInt(brokers.size() / 2) + 1);
    lateBrokers.forEach(broker -> schedulePause(broker.getMachine()));
    simulator.runFor(PREPARATION_TIME.plusMillis(random.nextInt(1000)));

    LOG.info("Pausing {} while {} are late", silentBroker, lateBrokers);
    silentBroker.getMachine().pause();
    if (!simulator.runUntil(MAX_FENCING_TIME, () -> cluster.isFenced(silentBroker.getId()))) {
      throw simulator.createFailure(
          "%s is not fenced %d ms after it fell silent, while %s were late"
              .formatted(silentBroker, MAX_FENCING_TIME.toMillis(), lateBrokers),
          null);
    }
    simulator.countEvent("availability.fenced_beside_late_brokers");
    isFinished = true;
    cluster.getBrokers().forEach(broker -> broker.getMachine().resume());
  }

  private void schedulePause(SimulatedMachine machine) {
    simulator.schedule(
        PAUSE_DURATION.plusMillis(random.nextInt(100, 1000)),
        () -> {
          if (!isFinished) {
            machine.pause();
            simulator.schedule(PAUSE_DURATION, machine::resume);
            schedulePause(machine);
          }
        });
  }
}
