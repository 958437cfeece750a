package io.quorumlog.simulation.run.fault;

import static io.quorumlog.simulation.run.fault.RandomDraws.drawElement;

import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The faults that destroy synced data: wipes, rollbacks and corruption. */
public final class DataLossFaults {
  private static final Logger LOG = LoggerFactory.getLogger(DataLossFaults.class);

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final Supervisor supervisor;
  private final DiskFaultBudget budget;
  private final RandomGenerator random;
  private final Map<ClusterNode, SimulatedDisk.Snapshot> snapshots = new HashMap<>();

  DataLossFaults(
      SimulatedCluster cluster,
      Supervisor supervisor,
      DiskFaultBudget budget,
      RandomGenerator random) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.supervisor = supervisor;
    this.budget = budget;
    this.random = random;
    cluster.getNodes().forEach(this::saveImage);
  }

  /** Destroys the data of about two thirds of {@code nodes}, as far as the budget allows. */
  void destroyDataOfMany(List<ClusterNode> nodes, Duration maxDowntime) {
    for (ClusterNode faultedNode : nodes) {
      if (random.nextInt(3) != 0 && budget.mayLoseData(faultedNode)) {
        destroyData(
            faultedNode,
            Duration.ofMillis(random.nextLong(maxDowntime.toMillis())),
            random.nextBoolean());
      }
    }
  }

  /** Takes the image to which the next rollback of {@code node} returns. */
  public void saveImage(ClusterNode node) {
    snapshots.put(node, node.getMachine().getDisk().takeSnapshot());
  }

  public void restoreImageIfAllowed(ClusterNode node) {
    if (budget.mayLoseData(node)) {
      destroyData(node, Duration.ZERO, false);
    }
  }

  void beginBareMajorityRollback() {
    new BareMajorityRollback(cluster, supervisor, budget, random).start();
  }

  /** Wipes the disk, or exchanges it with its copy from the previous rollback. */
  void destroyData(ClusterNode node, Duration downtime, boolean prefersWipe) {
    SimulatedDisk.Snapshot image = Objects.requireNonNull(snapshots.get(node));
    boolean wipes = prefersWipe || !budget.mayRollBack(node);
    LOG.info("{} the disk of {}", wipes ? "Wiping" : "Rolling back", node);
    if (wipes) {
      budget.recordDataLoss(node);
    } else {
      budget.recordRollback(node);
    }
    SimulatedDisk disk = node.getMachine().getDisk();
    if (wipes) {
      crashNodes(List.of(node), downtime);
      disk.wipe();
    } else {
      saveImage(node);
      crashNodes(List.of(node), downtime);
      disk.restoreSnapshot(image);
      if (random.nextBoolean()) {
        node.getMachine().getSharedMemory().clear();
      }
    }
  }

  /**
   * Takes images of all brokers but one, and may crash one of them, which leaves the ISRs. Moments
   * later all brokers fail, the images are restored, and the intact broker stays down.
   */
  void beginRecentRollback() {
    ClusterNode intactBroker = drawElement(random, cluster.getBrokers());
    List<ClusterNode> faultedNodes =
        cluster.getBrokers().stream().filter(broker -> !broker.equals(intactBroker)).toList();
    faultedNodes.forEach(this::saveImage);
    Duration imageAge = Duration.ofMillis(1 + random.nextInt(300));
    if (random.nextBoolean()) {
      crashNodes(List.of(drawElement(random, faultedNodes)), imageAge);
    }
    simulator.schedule(
        imageAge,
        () -> {
          // A crash is detected at once, so an election has the whole downtime to go wrong.
          crashNodes(List.of(intactBroker), FaultScheduler.MAX_FAULT_DURATION.minus(imageAge));
          boolean losesPower = random.nextInt(4) != 0;
          for (ClusterNode faultedNode : faultedNodes) {
            supervisor.keepDown(faultedNode.getMachine(), Duration.ZERO);
            if (losesPower) {
              faultedNode.getMachine().losePower();
            } else {
              faultedNode.getMachine().crash();
            }
            if (budget.mayRollBack(faultedNode)) {
              LOG.info("Rolling back the disk of {} by {} ms", faultedNode, imageAge.toMillis());
              simulator.countEvent("fault.recent_image_restored");
              budget.recordRollback(faultedNode);
              faultedNode
                  .getMachine()
                  .getDisk()
                  .restoreSnapshot(Objects.requireNonNull(snapshots.get(faultedNode)));
            }
          }
        });
  }

  /**
   * Takes an image of one controller while a bare majority that includes it commits. Then the image
   * is restored and the rest of that majority stays down, so that only the brokers know what the
   * returning controllers lack.
   */
  void beginForgottenCommits() {
    List<ClusterNode> controllers = new ArrayList<>(cluster.getVoters());
    Collections.shuffle(controllers, random);
    int minoritySize = controllers.size() / 2;
    ClusterNode faultedNode = controllers.get(minoritySize);
    Duration imageAge = Duration.ofMillis(random.nextInt(100, 1000));
    saveImage(faultedNode);
    crashNodes(controllers.subList(0, minoritySize), imageAge);
    simulator.schedule(
        imageAge,
        () -> {
          if (budget.mayLoseData(faultedNode)) {
            crashNodes(
                controllers.subList(minoritySize + 1, controllers.size()),
                FaultScheduler.MAX_FAULT_DURATION.minus(imageAge));
            destroyData(faultedNode, Duration.ZERO, false);
          }
        });
  }

  private void crashNodes(List<ClusterNode> faultedNodes, Duration downtime) {
    for (ClusterNode faultedNode : faultedNodes) {
      supervisor.keepDown(faultedNode.getMachine(), downtime);
      faultedNode.getMachine().crash();
    }
  }

  void corruptFile(SimulatedMachine machine, BiConsumer<String, Long> corruption) {
    SimulatedDisk disk = machine.getDisk();
    List<String> paths =
        disk.listPaths().stream().filter(path -> disk.getWrittenBytes(path) > 0).toList();
    if (!paths.isEmpty()) {
      String path = drawElement(random, paths);
      long position = random.nextLong(disk.getWrittenBytes(path));
      LOG.info(
          "Corrupting {} on {} at position {} of {}",
          path,
          machine,
          position,
          disk.getWrittenBytes(path));
      supervisor.expectCorruption(machine);
      corruption.accept(path, position);
    }
  }
}
