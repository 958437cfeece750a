package io.quorumlog.simulation.run.fault;

import static io.quorumlog.simulation.run.fault.RandomDraws.drawElement;

import io.quorumlog.broker.BrokerNode;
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

  /** {@code maxWalPosition} is an upper bound of the position that a broker recovers from it. */
  private record DiskImage(SimulatedDisk.Snapshot snapshot, long maxWalPosition) {}

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final Supervisor supervisor;
  private final DiskFaultBudget budget;
  private final RandomGenerator random;
  private final Map<ClusterNode, DiskImage> snapshots = new HashMap<>();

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
    for (ClusterNode victim : nodes) {
      if (random.nextInt(3) != 0 && budget.mayLoseData(victim)) {
        destroyData(
            victim,
            Duration.ofMillis(random.nextLong(maxDowntime.toMillis())),
            random.nextBoolean());
      }
    }
  }

  /** Takes the image to which the next rollback of {@code node} returns. */
  public void saveImage(ClusterNode node) {
    snapshots.put(node, takeImage(node));
  }

  public void restoreImageIfAllowed(ClusterNode node) {
    if (budget.mayLoseData(node)) {
      destroyData(node, Duration.ZERO, false);
    }
  }

  void beginMetadataFork() {
    new MetadataForkFault(cluster, supervisor, budget, random).start();
  }

  /** Wipes the disk, or exchanges it with its copy from the previous rollback. */
  void destroyData(ClusterNode node, Duration downtime, boolean prefersWipe) {
    DiskImage image = Objects.requireNonNull(snapshots.get(node));
    boolean isRecent =
        cluster.getBrokers().contains(node)
            && !budget.isRollbackNoticed(node, image.maxWalPosition());
    boolean wipes =
        prefersWipe || !(isRecent ? budget.mayRollBackUnnoticed(node) : budget.mayRollBack(node));
    LOG.info("{} the disk of {}", wipes ? "Wiping" : "Rolling back", node);
    if (wipes) {
      budget.recordDataLoss(node);
    } else if (isRecent) {
      budget.recordRecentRollback(node);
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
      disk.restoreSnapshot(image.snapshot());
    }
  }

  /**
   * Takes an image of one broker and crashes another, which leaves the ISRs. Moments later all
   * brokers lose power, the image is restored, and one other broker stays down for longer than the
   * controller waits for it.
   */
  void beginRecentRollback() {
    ClusterNode victim = drawElement(random, cluster.getBrokers());
    SimulatedDisk disk = victim.getMachine().getDisk();
    SimulatedDisk.Snapshot image = disk.takeSnapshot();
    Duration imageAge = Duration.ofMillis(1 + random.nextInt(300));
    List<ClusterNode> others =
        cluster.getBrokers().stream().filter(broker -> !broker.equals(victim)).toList();
    int formerMemberIndex = random.nextInt(others.size());
    ClusterNode lateBroker = others.get((formerMemberIndex + 1) % others.size());
    crashNodes(List.of(others.get(formerMemberIndex)), imageAge);
    simulator.schedule(
        imageAge,
        () -> {
          if (!budget.mayRollBackUnnoticed(victim)) {
            return;
          }
          LOG.info("Rolling back the disk of {} by {} ms", victim, imageAge.toMillis());
          simulator.countEvent("fault.recent_image_restored");
          budget.recordRecentRollback(victim);
          // A crash is detected at once, so the controller's wait starts early enough to expire.
          lateBroker.getMachine().crash();
          for (ClusterNode broker : cluster.getBrokers()) {
            supervisor.keepDown(
                broker.getMachine(),
                broker.equals(lateBroker)
                    ? FaultScheduler.MAX_FAULT_DURATION.minus(imageAge)
                    : Duration.ZERO);
            broker.getMachine().losePower();
          }
          disk.restoreSnapshot(image);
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
    ClusterNode victim = controllers.get(minoritySize);
    Duration imageAge = Duration.ofMillis(random.nextInt(100, 1000));
    saveImage(victim);
    crashNodes(controllers.subList(0, minoritySize), imageAge);
    simulator.schedule(
        imageAge,
        () -> {
          if (budget.mayLoseData(victim)) {
            crashNodes(
                controllers.subList(minoritySize + 1, controllers.size()),
                FaultScheduler.MAX_FAULT_DURATION.minus(imageAge));
            destroyData(victim, Duration.ZERO, false);
          }
        });
  }

  private void crashNodes(List<ClusterNode> victims, Duration downtime) {
    for (ClusterNode victim : victims) {
      supervisor.keepDown(victim.getMachine(), downtime);
      victim.getMachine().crash();
    }
  }

  private static DiskImage takeImage(ClusterNode node) {
    BrokerNode broker = node.findBrokerNode();
    return new DiskImage(
        node.getMachine().getDisk().takeSnapshot(),
        broker != null && node.getMachine().isRunning()
            ? broker.getLogStore().getAppendedPosition()
            : Long.MAX_VALUE);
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
