package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.simulated.SimulatedDisk;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The replicas on brokers 1, 2 and 3 lose power, and return on copies of their disks. */
class CopiedDiskTest {
  enum Copy {
    FILES,
    VOLUME;

    void markDisk(SimulatedDisk disk) {
      switch (this) {
        case FILES -> disk.setCopyName("copy");
        case VOLUME -> disk.setVolumeIds(List.of("clone"));
      }
    }
  }

  private Scenario scenario = new Scenario(RecoveryScenario.createBuilder());
  private RecoveryScenario recovery = new RecoveryScenario(scenario);

  @ParameterizedTest
  @EnumSource
  void electsRecentImagesOfAllReplicasOnlyAfterConfirmation(Copy copy) {
    restoreRecentImages(copy);

    scenario.assertStaysLeaderless();
    recovery.losePower(1, 2, 3);
    scenario.startStoppedNodes();
    scenario.assertStaysLeaderless();

    recovery.confirmReplacedProcesses();
    scenario.assertReplicasHold("first");
  }

  @Test
  void remembersCopyWhoseFirstProcessHasNotRegistered() {
    scenario.produceValues("first");
    loseAllPower();
    changeDisks(Copy.FILES::markDisk);
    scenario.startBrokers(1, 2, 3);
    scenario.runForMillis(1000);
    IntStream.of(1, 2, 3).forEach(brokerId -> scenario.getMachine(brokerId).crash());

    scenario.startStoppedNodes();
    recovery.waitUntilServingClients(1, 2, 3);

    scenario.assertStaysLeaderless();
  }

  @Test
  void needsNoConfirmationIfOneReplicaHasItsOriginalDisk() {
    scenario.produceValues("first");
    loseAllPower();
    Copy.FILES.markDisk(scenario.getDisk(1));
    Copy.VOLUME.markDisk(scenario.getDisk(2));

    scenario.startStoppedNodes();

    scenario.assertReplicasHold("first");
  }

  @ParameterizedTest
  @EnumSource
  void needsNoConfirmationForCopiesOfCleanlyStoppedBrokers(Copy copy) {
    scenario.produceValues("first");
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      var broker = scenario.cluster.getBroker(brokerId);
      broker.shutDown();
      scenario.cluster.waitUntil("the broker has stopped", () -> !broker.getMachine().isRunning());
    }
    loseAllPower();
    changeDisks(copy::markDisk);
    scenario.startStoppedNodes();
    scenario.assertReplicasHold("first");

    loseAllPower();
    scenario.startStoppedNodes();

    scenario.assertReplicasHold("first");
    assertThat(scenario.cluster.getImage().getHandovers().detachedProcessesByBrokerId()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void needsNoConfirmationIfVolumeHasGrownOrReportsNoId(boolean hasIds) {
    scenario.produceValues("first");
    loseAllPower();
    changeDisks(disk -> disk.setVolumeIds(hasIds ? List.of("added", "volume") : List.of()));

    scenario.startStoppedNodes();

    scenario.assertReplicasHold("first");
  }

  @Test
  void presumesRestartBelowFeatureLevelOfFingerprints() {
    scenario =
        new Scenario(
            RecoveryScenario.createBuilder()
                .setting(
                    NodeSettings.SIMULATED_MAX_FEATURE_LEVEL.key(),
                    FeatureLevels.DISK_FINGERPRINTS - 1));
    recovery = new RecoveryScenario(scenario);
    scenario.produceValues("first");
    loseAllPower();
    changeDisks(Copy.FILES::markDisk);

    scenario.startStoppedNodes();

    scenario.assertReplicasHold("first");
  }

  /** No controller records a position after the images, which lack an acknowledged record. */
  private void restoreRecentImages(Copy copy) {
    scenario.produceValues("first");
    scenario.cluster.stopCheckingHistory();
    scenario.getControllerMachines().forEach(machine -> machine.losePower());
    List<SimulatedDisk.Snapshot> images =
        IntStream.of(1, 2, 3).mapToObj(id -> scenario.getDisk(id).takeSnapshot()).toList();
    scenario.produceValues("second");
    loseAllPower();
    IntStream.of(1, 2, 3).forEach(id -> scenario.getDisk(id).restoreSnapshot(images.get(id - 1)));
    changeDisks(copy::markDisk);
    scenario.startStoppedNodes();
    recovery.waitUntilServingClients(1, 2, 3);
  }

  private void changeDisks(Consumer<SimulatedDisk> change) {
    IntStream.of(1, 2, 3).mapToObj(scenario::getDisk).forEach(change);
  }

  private void loseAllPower() {
    scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());
  }
}
