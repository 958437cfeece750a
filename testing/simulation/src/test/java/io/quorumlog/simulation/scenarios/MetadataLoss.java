package io.quorumlog.simulation.scenarios;

import io.quorumlog.recovery.RecoveredImage;
import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.MetadataRecoveryProcedure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Rolls the controllers back, and follows "The controllers have lost metadata" in the manual. */
final class MetadataLoss {
  final List<String> warnings = new ArrayList<>();
  private final Scenario scenario;
  private final List<ClusterNode> controllers;
  private final List<SimulatedDisk.Snapshot> backups;

  /** Backs up the controllers' disks. */
  MetadataLoss(Scenario scenario) {
    this.scenario = scenario;
    controllers = scenario.cluster.getControllers();
    scenario.cluster.stopCheckingHistory();
    backups = controllers.stream().map(node -> node.getMachine().getDisk().takeSnapshot()).toList();
  }

  /** Stops the cluster once the running brokers have synced their metadata. */
  void emptyControllers() {
    scenario.runForMillis(2000);
    crashAllNodes();
    scenario.runForMillis(60_000);
    scenario.cluster.resetImage();
    controllers.forEach(node -> node.getMachine().getDisk().wipe());
  }

  /** The restored controllers run alone, which gives their outdated log the highest Raft epoch. */
  void restoreAndRunControllers() {
    emptyControllers();
    for (int index = 0; index < controllers.size(); index++) {
      controllers.get(index).getMachine().getDisk().restoreSnapshot(backups.get(index));
    }
    startControllers();
    scenario.waitForActiveController();
    scenario.runForMillis(1000);
  }

  /** Also installs the image on the brokers of {@code absentIds}, which have no inventory. */
  void recoverMetadata(Set<Integer> absentIds) throws IOException {
    crashAllNodes();
    List<ClusterNode> sources =
        scenario.cluster.getNodes().stream()
            .filter(node -> node.getMachine().getDisk().listPaths().contains("identity"))
            .filter(node -> !absentIds.contains(node.getId()))
            .toList();
    RecoveredImage image =
        MetadataRecoveryProcedure.recoverMetadata(
            scenario.cluster, sources, absentIds, warnings::add);
    for (int brokerId : absentIds) {
      image.installImage(scenario.getDisk(brokerId).openRoot());
    }
  }

  void startControllers() {
    controllers.forEach(scenario::startNode);
  }

  /** Removes a broker without replicas, so that its next start adds a new one. */
  static void forgetBroker(Scenario scenario, int brokerId) {
    scenario.crashAndFence(brokerId);
    new RecoveryScenario(scenario).confirmStoppedAndUnregister(brokerId);
    scenario.getDisk(brokerId).wipe();
  }

  private void crashAllNodes() {
    scenario.cluster.getNodes().stream()
        .filter(node -> node.getMachine().isRunning())
        .forEach(node -> node.getMachine().crash());
  }
}
