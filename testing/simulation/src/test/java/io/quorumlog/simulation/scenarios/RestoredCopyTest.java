package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.broker.BrokerNode;
import io.quorumlog.common.Endpoint;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.protocol.admin.OperationsQuery;
import io.quorumlog.protocol.admin.ProcessInventory;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.SimulatedClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.junit.jupiter.api.Test;

/** A backup has its brokers unfenced, at the addresses of the original cluster. */
class RestoredCopyTest {
  private final Scenario scenario = new Scenario(Scenario.createBuilder().brokerCount(12));
  private final List<ClusterNode> controllers = scenario.cluster.getControllers();

  @Test
  void listsNoBrokerOfTheOriginal() {
    moveControllers();

    assertFirstBrokerListsOnlyItself();
  }

  /** A command passes that host to the operator's restart command. */
  @Test
  void reportsNoHostOfTheOriginalToCommands() {
    moveControllers();
    controllers.forEach(scenario::startNode);
    scenario.startBrokers(1);
    new RecoveryScenario(scenario).waitUntilServingClients(1);

    assertThat(readHost(1)).isEqualTo("broker-1");
    assertThat(readHost(2)).isEqualTo(Endpoint.UNKNOWN.host());
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();
    scenario.crashAndFence(2);
    assertThat(readHost(2)).isEqualTo("broker-2");
  }

  private String readHost(int brokerId) {
    var query = new OperationsQuery(OperationsQuery.Kind.PROCESS_INVENTORY, new TreeSet<>());
    var request = new DescribeConfigsRequestData();
    request
        .resources()
        .add(
            new DescribeConfigsRequestData.DescribeConfigsResource()
                .setResourceType(OperationsQuery.RESOURCE_TYPE.id())
                .setResourceName(query.formatName()));
    SimulatedClient client = scenario.cluster.createClient(Duration.ofSeconds(10));
    Outcome<DescribeConfigsResponseData> outcome =
        scenario.callClient(
            callback ->
                client.sendRequest(1, request, 4, DescribeConfigsResponseData.class, callback));
    Map<String, String> entries = new TreeMap<>();
    outcome
        .getResult()
        .results()
        .getFirst()
        .configs()
        .forEach(entry -> entries.put(entry.name(), entry.value()));
    return ProcessInventory.parseEntries(entries).nodesById().get(brokerId).host();
  }

  private void moveControllers() {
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
