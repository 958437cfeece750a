package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.client.Outcome;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.junit.jupiter.api.Test;

class ExchangedAddressTest {
  private final Scenario scenario = new Scenario(Scenario.createBuilder().voterCount(3));

  @Test
  void reachesSuccessorWhoseNameHasResolvedToAnotherController() {
    ClusterNode active = scenario.waitForActiveController();
    List<ClusterNode> standbys =
        scenario.cluster.getControllers().stream().filter(node -> !node.equals(active)).toList();
    scenario.network.setDnsRecord(
        standbys.getFirst().getMachine(), standbys.getLast().getMachine());
    scenario.network.setDnsRecord(
        standbys.getLast().getMachine(), standbys.getFirst().getMachine());
    standbys.forEach(node -> node.getMachine().crash());
    scenario.startStoppedNodes();
    scenario.runForMillis(3000);
    standbys.forEach(node -> scenario.network.setDnsRecord(node.getMachine(), node.getMachine()));
    scenario.runForMillis(5000);

    scenario.waitForActiveController().getMachine().crash();
    long startNanos = scenario.simulator.getNanos();
    var request = new CreateTopicsRequestData().setTimeoutMs(2000);
    request
        .topics()
        .add(
            new CreatableTopic()
                .setName("payments")
                .setNumPartitions(1)
                .setReplicationFactor((short) 3));
    Outcome<CreateTopicsResponseData> outcome =
        scenario.callClient(
            callback ->
                scenario.client.sendRequest(
                    1, request, 7, CreateTopicsResponseData.class, callback));

    assertThat(outcome.getResult().topics().find("payments").errorCode()).isZero();
    assertThat(Duration.ofNanos(scenario.simulator.getNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(1));
  }
}
