package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.PartitionState;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Brokers 1, 2 and 3 start on unconfirmed copies of their disks, and then on the sources again. */
class RepeatedDiskCopyTest {
  private static final List<Integer> BROKER_IDS = List.of(1, 2, 3);

  private final Scenario scenario = new Scenario(RecoveryScenario.createBuilder());
  private final RecoveryScenario recovery = new RecoveryScenario(scenario);

  @Test
  void electsReturningDisksThatAreOriginals() {
    scenario.produceValues("first");

    startOnCopiesAndReturnTo("volume");

    assertElectsLeader();
  }

  @Test
  @ExpectedToFail(
      value =
          "a second detached process erases the incarnation id that a returning disk must match",
      withExceptions = AssertionError.class)
  void electsReturningDisksThatAreCaughtUpCopies() {
    scenario.produceValues("first");
    for (int brokerId : BROKER_IDS) {
      scenario.runForMillis(5000);
      recovery.losePower(brokerId);
      scenario.getDisk(brokerId).setVolumeIds(List.of("first-copy"));
      scenario.startBrokers(brokerId);
      scenario.runForMillis(5000);
      scenario.waitForIsr(1, 2, 3);
    }

    startOnCopiesAndReturnTo("first-copy");

    assertElectsLeader();
  }

  private void startOnCopiesAndReturnTo(String volumeId) {
    scenario.runForMillis(5000);
    scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());
    var sources = BROKER_IDS.stream().map(id -> scenario.getDisk(id).takeSnapshot()).toList();
    startOnVolume("unconfirmed-copy");
    scenario.assertStaysLeaderless();

    recovery.losePower(1, 2, 3);
    BROKER_IDS.forEach(id -> scenario.getDisk(id).restoreSnapshot(sources.get(id - 1)));
    startOnVolume(volumeId);
  }

  private void startOnVolume(String volumeId) {
    BROKER_IDS.forEach(id -> scenario.getDisk(id).setVolumeIds(List.of(volumeId)));
    scenario.startStoppedNodes();
    recovery.waitUntilServingClients(1, 2, 3);
  }

  private void assertElectsLeader() {
    scenario.runForMillis(15_000);
    assertThat(scenario.getState().leaderId())
        .as("the leader after the return")
        .isNotEqualTo(PartitionState.NO_LEADER);
    scenario.assertReplicasHold("first");
  }
}
