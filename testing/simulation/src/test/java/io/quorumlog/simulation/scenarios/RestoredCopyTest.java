package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.broker.BrokerNode;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.simulation.ClusterNode;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** A backup has its brokers unfenced, at the addresses of the original cluster. */
class RestoredCopyTest {
  private final Scenario scenario = new Scenario(Scenario.createBuilder().brokerCount(12));
  private final List<ClusterNode> controllers = scenario.cluster.getControllers();

  @Test
  void listsNoBrokerOfTheOriginal() {
    scenario.produceValues("before");
    scenario.cluster.getNodes().forEach(node -> node.getMachine().crash());
    String voters =
        controllers.stream()
            .map(node -> "%d@%s:9094".formatted(node.getId(), node.getMachine().getHost()))
            .collect(Collectors.joining(","));
    scenario
        .cluster
        .getNodes()
        .forEach(node -> node.setSetting("controller.quorum.voters", voters));

    assertFirstBrokerListsOnlyItself();
  }

  /** The controllers' addresses may be loopback ones, or names that each site resolves itself. */
  @Test
  void listsNoBrokerOfTheOriginalIfControllersKeepTheirAddresses() {
    scenario.produceValues("before");
    scenario.cluster.getNodes().forEach(node -> node.getMachine().crash());
    scenario.cluster.getBroker(1).setSetting("advertised.listeners", "PLAINTEXT://copy-1:9092");

    assertFirstBrokerListsOnlyItself();
  }

  @Test
  void fencesNoOtherBrokerWhenOneChangesItsAddress() {
    scenario.getMachine(1).crash();
    controllers.forEach(node -> node.getMachine().crash());
    scenario.cluster.getBroker(1).setSetting("advertised.listeners", "PLAINTEXT://moved-1:9092");
    long unfencedCount = scenario.getEventCount("controller.broker_unfenced");

    controllers.forEach(scenario::startNode);
    scenario.startBrokers(1);
    scenario.runForMillis(10_000);

    assertThat(scenario.getEventCount("controller.broker_unfenced")).isEqualTo(unfencedCount + 1);
  }

  private void assertFirstBrokerListsOnlyItself() {
    controllers.forEach(scenario::startNode);
    scenario.startBrokers(1);
    ClusterNode first = scenario.cluster.getBroker(1);
    scenario.cluster.waitUntil(
        "broker 1 serves",
        () -> first.getNode() instanceof BrokerNode broker && broker.isServingClients());

    assertThat(first.getImage().getBrokers())
        .filteredOn(broker -> broker.state() != BrokerRegistration.State.FENCED)
        .extracting(BrokerRegistration::brokerId)
        .containsExactly(1);
    scenario.startStoppedNodes();
    scenario.assertReplicasHold("before");
  }

  @Test
  void fencesNobodyWhenControllersRestartAtTheirAddresses() {
    controllers.forEach(node -> node.getMachine().crash());

    controllers.forEach(scenario::startNode);
    scenario.waitForActiveController();
    scenario.runForMillis(5000);

    assertThat(scenario.getEventCount("controller.broker_fenced")).isZero();
  }
}
