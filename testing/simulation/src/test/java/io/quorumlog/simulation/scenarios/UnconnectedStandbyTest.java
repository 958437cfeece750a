package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulation.ClusterNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The active controller reaches only one of two standbys, to which the brokers have not connected
 * again yet.
 */
class UnconnectedStandbyTest {
  private final Scenario scenario =
      new Scenario(Scenario.createBuilder().voterCount(3).brokerCount(12));
  private final SimulatedMachine active = scenario.waitForActiveController().getMachine();
  private final List<SimulatedMachine> standbys =
      scenario.getControllerMachines().stream().filter(machine -> !machine.equals(active)).toList();

  /** How the standby has lost the brokers' connections. */
  enum Outage {
    RESTART,
    REJECTED_CONNECTIONS
  }

  @ParameterizedTest
  @EnumSource
  void fencesNoBrokerWhoseConnectionsFirewallRejects(Outage outage) {
    disconnectStandby(outage);

    scenario.network.reject(List.of(active), List.of(findBrokerWithoutPeers()));
    scenario.runForMillis(5000);

    assertThat(scenario.getEventCount("controller.broker_fenced")).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void fencesNoBrokerWhoseHeartbeatsFirewallDrops(Outage outage) {
    disconnectStandby(outage);

    scenario.network.partition(List.of(active), List.of(findBrokerWithoutPeers()));
    scenario.runForMillis(5000);

    assertThat(scenario.getEventCount("controller.broker_fenced")).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void fencesCrashedBrokerWithLivePeerWithoutTimeout(Outage outage) {
    disconnectStandby(outage);

    scenario.getMachine(1).crash();

    scenario.simulator.waitUntil(
        "the fencing is decided",
        Duration.ofMillis(50),
        () -> scenario.getEventCount("controller.broker_fenced") == 1);
  }

  @ParameterizedTest
  @EnumSource
  void fencesCrashedBrokerWithoutPeersAfterSessionTimeout(Outage outage) {
    disconnectStandby(outage);

    findBrokerWithoutPeers().crash();

    scenario.simulator.waitUntil(
        "the fencing is decided",
        Duration.ofMillis(400),
        () -> scenario.getEventCount("controller.broker_fenced") == 1);
  }

  @ParameterizedTest
  @EnumSource
  void fencesNoBrokerThatOneOfTwoPeersRejectsToo(Outage outage) {
    disconnectStandby(outage);
    scenario.produceValues("before");

    scenario.network.reject(
        List.of(active, scenario.getMachine(2)), List.of(scenario.getMachine(1)));
    scenario.runForMillis(5000);

    assertThat(scenario.getEventCount("controller.broker_fenced")).isZero();
  }

  private void disconnectStandby(Outage outage) {
    scenario.runForMillis(12_000);
    List<SimulatedMachine> brokers =
        scenario.cluster.getBrokers().stream().map(ClusterNode::getMachine).toList();
    switch (outage) {
      case RESTART -> {
        standbys.getFirst().crash();
        scenario.cluster.getControllers().stream()
            .filter(node -> node.getMachine().equals(standbys.getFirst()))
            .forEach(scenario::startNode);
      }
      case REJECTED_CONNECTIONS -> {
        scenario.network.reject(List.of(standbys.getFirst()), brokers);
        scenario.runForMillis(10);
        scenario.network.stopRejecting(List.of(standbys.getFirst()), brokers);
      }
    }
    scenario.runForMillis(200);
    scenario.network.reject(List.of(active), List.of(standbys.getLast()));
  }

  private SimulatedMachine findBrokerWithoutPeers() {
    return scenario.cluster.getBrokers().stream()
        .filter(node -> scenario.cluster.getImage().listPartitionsOfBroker(node.getId()).isEmpty())
        .findFirst()
        .orElseThrow()
        .getMachine();
  }
}
