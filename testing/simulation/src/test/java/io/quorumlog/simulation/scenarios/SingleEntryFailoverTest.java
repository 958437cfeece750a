package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.PartitionState;
import io.quorumlog.runtime.Service;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A fencing releases the fenced replica only if the others have outlived it (spec/release.pml). */
class SingleEntryFailoverTest {
  private final Scenario scenario = new Scenario();

  @BeforeEach
  void produceFirstValue() {
    scenario.produceValues("a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void releasesFailedLeaderInTheEntryThatFencesIt(boolean losesPower) {
    if (losesPower) {
      scenario.getMachine(1).losePower();
    } else {
      scenario.getMachine(1).crash();
    }

    PartitionState state = waitForFencedState();

    assertThat(state.selectReplicas(state.isrMask())).containsExactly(2, 3);
    assertThat(state.elrMask()).isZero();
    assertThat(state.selectReplicas(state.getFormerMemberMask())).containsExactly(1);
    scenario.produceValues("b");
    scenario.startStoppedNodes();
    scenario.assertReplicasHold("a", "b");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void keepsCrashedLeaderInElrIfOneMemberFellSilentWithIt(int silentId) {
    scenario.getMachine(silentId).losePower();
    scenario.getMachine(1).crash();

    PartitionState state = waitForFencedState();

    assertThat(state.selectReplicas(state.elrMask())).contains(1);
  }

  @Test
  void letsFirstFencedReplicaLeadAloneAfterAllHaveFailedTogether() {
    List.of(2, 3).forEach(brokerId -> scenario.getMachine(brokerId).losePower());
    scenario.getMachine(1).crash();
    scenario.cluster.waitUntil("the ISR is empty", () -> scenario.getState().isrMask() == 0);

    scenario.startBrokers(1);

    assertThat(scenario.waitForLeader()).isEqualTo(1);
  }

  @Test
  void ignoresEchoesFromBeforeTheLeaderMadeContactAgain() {
    scenario
        .getControllerMachines()
        .forEach(
            controller -> scenario.network.resetConnections(controller, scenario.getMachine(1)));
    scenario.simulator.runFor(Duration.ofMillis(1500));
    List.of(2, 3).forEach(brokerId -> scenario.getMachine(brokerId).losePower());
    scenario.getMachine(1).crash();

    PartitionState state = waitForFencedState();

    assertThat(state.selectReplicas(state.elrMask())).contains(1);
  }

  /** The delays are below and above the lifetime of a nonce that no decision waits for. */
  @ParameterizedTest
  @ValueSource(ints = {60, 120})
  void waitsForLateEchoIfManyBrokersCrashTogether(int echoDelayMillis) {
    var fleet = new Scenario(Scenario.createBuilder().brokerCount(100));
    fleet.produceValues("a");
    fleet.network.delayService(
        fleet.getMachine(2),
        fleet.waitForActiveController().getMachine(),
        Service.HEARTBEAT,
        Duration.ofMillis(echoDelayMillis));

    fleet.getMachine(1).crash();
    IntStream.rangeClosed(62, 100).forEach(brokerId -> fleet.getMachine(brokerId).crash());
    fleet.cluster.waitUntil("broker 1 is fenced", () -> fleet.cluster.isFenced(1));

    PartitionState state = fleet.getState();
    assertThat(state.selectReplicas(state.isrMask())).containsExactly(2, 3);
    assertThat(state.elrMask()).isZero();
  }

  /** The standbys report the closed connections as recent for only 75 ms. */
  @Test
  void fencesCrashedBrokerOnFirstReportOfLostLinkEvenIfThatIsLate() {
    scenario.simulator.runFor(Duration.ofSeconds(4));
    scenario.getMachine(2).stallEventLoop("broker", Duration.ofMillis(100));
    for (int brokerId = 3; brokerId <= 5; brokerId++) {
      scenario.getMachine(brokerId).stallEventLoop("broker", Duration.ofSeconds(1));
    }

    scenario.getMachine(1).crash();

    scenario.simulator.waitUntil(
        "broker 1 is fenced", Duration.ofMillis(150), () -> scenario.cluster.isFenced(1));
  }

  @Test
  void fencesOtherCrashedBrokersWhileOneWaitsForLateEcho() {
    var fleet = new Scenario(Scenario.createBuilder().brokerCount(100));
    fleet.produceValues("a");
    fleet.network.delayService(
        fleet.getMachine(2),
        fleet.waitForActiveController().getMachine(),
        Service.HEARTBEAT,
        Duration.ofMillis(120));

    fleet.getMachine(1).crash();
    IntStream.rangeClosed(62, 100).forEach(brokerId -> fleet.getMachine(brokerId).crash());
    fleet.simulator.runFor(Duration.ofMillis(50));

    assertThat(fleet.cluster.isFenced(1)).isFalse();
    assertThat(IntStream.rangeClosed(62, 100).filter(fleet.cluster::isFenced))
        .hasSizeGreaterThan(30);
  }

  private PartitionState waitForFencedState() {
    scenario.cluster.waitUntil("broker 1 is fenced", () -> scenario.cluster.isFenced(1));
    return scenario.getState();
  }
}
