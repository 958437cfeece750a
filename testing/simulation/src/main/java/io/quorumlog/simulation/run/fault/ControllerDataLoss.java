package io.quorumlog.simulation.run.fault;

import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.check.DurableMetadataLog;
import io.quorumlog.simulation.check.MetadataLogParser;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Wipes or rolls back the disks of several controllers at once, in the situations that
 * docs/guarantees.md lists as repaired. These depend on the other controllers running or returning,
 * so no other fault may be in progress.
 */
public final class ControllerDataLoss {
  private static final Logger LOG = LoggerFactory.getLogger(ControllerDataLoss.class);

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final Map<ClusterNode, SimulatedDisk.Snapshot> snapshots = new HashMap<>();

  /** Schedules the disk images for the rollbacks, at random times within {@code snapshotPeriod}. */
  public ControllerDataLoss(SimulatedCluster cluster, Duration snapshotPeriod) {
    this.cluster = cluster;
    Simulator simulator = cluster.getSimulator();
    this.random = simulator.createRandom();
    for (ClusterNode controller : cluster.getControllers()) {
      simulator.schedule(
          Duration.ofNanos(random.nextLong(snapshotPeriod.toNanos())),
          () -> snapshots.put(controller, controller.getMachine().getDisk().takeSnapshot()));
    }
  }

  /**
   * Injects the fault, unless a controller's disk may have unnoticed corruption. The supervisor
   * restarts the nodes.
   */
  public void injectFault() {
    List<ClusterNode> candidates = new ArrayList<>(cluster.getControllers());
    if (candidates.stream().anyMatch(node -> node.getMachine().getDisk().wasCorrupted())) {
      return;
    }
    Collections.shuffle(candidates, random);
    if (random.nextBoolean()) {
      cluster.getSimulator().countEvent("fault.controller_minority_without_data");
      candidates.subList(0, candidates.size() / 2).forEach(this::destroyData);
    } else {
      cluster.getSimulator().countEvent("fault.controller_majority_without_data");
      LOG.info("Cutting the power of all nodes");
      cluster.getNodes().forEach(node -> node.getMachine().losePower());
      cluster.getNodes().forEach(node -> node.getMachine().powerOn());
      // The most recent log has every committed entry (Raft section 5.4.1).
      candidates.remove(
          Collections.max(
              candidates,
              Comparator.comparing(
                  ControllerDataLoss::readLog, DurableMetadataLog.BY_END_POSITION)));
      candidates
          .subList(0, random.nextInt(candidates.size() / 2, candidates.size()) + 1)
          .forEach(this::destroyData);
    }
  }

  private void destroyData(ClusterNode controller) {
    SimulatedMachine machine = controller.getMachine();
    machine.crash();
    if (random.nextBoolean()) {
      LOG.info("Wiping the disk of {}", controller);
      machine.getDisk().wipe();
    } else {
      LOG.info("Rolling back the disk of {}", controller);
      machine.getDisk().restoreSnapshot(Objects.requireNonNull(snapshots.get(controller)));
    }
  }

  private static DurableMetadataLog readLog(ClusterNode controller) {
    return new MetadataLogParser()
        .parseFile(controller.getMachine().getDisk().readDurableBytes(DurableMetadataLog.PATH));
  }
}
