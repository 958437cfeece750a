package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFile;
import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulation.ClusterNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The procedures in docs/emergencies.md for faults that the cluster cannot repair by itself. */
class OperatorRecoveryTest {
  private static final String METADATA_DIRECTORY = "metadata";

  private final Scenario scenario = new Scenario();
  private final List<ClusterNode> controllers = scenario.cluster.getControllers();

  @Test
  void restoresAllControllersFromBrokerMetadata() throws IOException {
    scenario.produceValues("before");
    wipeControllers();
    scenario.produceValues("without-controllers");

    restoreControllersFromBroker(5);

    scenario.assertReplicasHold("before", "without-controllers");
  }

  @Test
  void electsNoControllerFromCopyThatIsBehindAnotherBroker() throws IOException {
    scenario.crashAndFence(5);
    scenario.runForMillis(100);
    wipeControllers();

    restoreControllersFromBroker(5);

    assertThat(
            scenario.simulator.runUntil(
                Duration.ofSeconds(10),
                () -> controllers.stream().anyMatch(ClusterNode::isActiveController)))
        .isFalse();
    wipeControllers();
    restoreControllersFromBroker(4);
    scenario.waitUntilConverged();
  }

  @Test
  void namesLostMetadataWhenOneBrokerMissesTheRestore() {
    scenario.cluster.stopCheckingHistory();
    List<ClusterNode> restoredNodes =
        scenario.cluster.getNodes().stream()
            .filter(node -> !node.equals(scenario.cluster.getBroker(5)))
            .toList();
    cutPowerOfAllNodes();
    List<SimulatedDisk.Snapshot> backups =
        restoredNodes.stream().map(node -> node.getMachine().getDisk().takeSnapshot()).toList();
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();
    for (int index = 0; index < 30; index++) {
      scenario.cluster.createPartition("lost-" + index, List.of(3, 4, 5));
    }
    scenario.runForMillis(1000);
    cutPowerOfAllNodes();
    for (int index = 0; index < backups.size(); index++) {
      restoredNodes.get(index).getMachine().getDisk().restoreSnapshot(backups.get(index));
    }
    restoredNodes.forEach(scenario::startNode);
    scenario.waitForActiveController();
    scenario.simulator.allowHalts(halt -> halt.machine().equals(scenario.getMachine(5)));

    scenario.startStoppedNodes();
    scenario.runForMillis(5000);

    assertThat(scenario.simulator.getHalts().getFirst().cause())
        .hasMessageContaining("the controllers have lost committed metadata");
  }

  private void cutPowerOfAllNodes() {
    scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());
  }

  private void wipeControllers() {
    for (ClusterNode controller : controllers) {
      controller.getMachine().losePower();
      controller.getMachine().getDisk().wipe();
    }
  }

  private void restoreControllersFromBroker(int brokerId) throws IOException {
    scenario.getMachine(brokerId).crash();
    Disk source = scenario.getDisk(brokerId).openRoot().openDirectory(METADATA_DIRECTORY);
    for (ClusterNode controller : controllers) {
      Disk target = controller.getMachine().getDisk().openRoot().openDirectory(METADATA_DIRECTORY);
      for (String name : source.listFiles()) {
        try (DiskFile original = source.openFile(name);
            DiskFile copy = target.openFile(name)) {
          ByteBuffer contents = ByteBuffer.allocate(Math.toIntExact(original.getSizeBytes()));
          original.read(0, contents);
          copy.write(0, contents.flip());
        }
      }
    }
    scenario.startStoppedNodes();
  }
}
