package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulation.client.Outcome;
import java.time.Duration;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.ElectLeadersResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Requests for all partitions or topics to broker 5, whose metadata lags. */
class LaggingBrokerAdminTest {
  private final Scenario scenario = new Scenario();

  @BeforeEach
  void blockMetadata() {
    scenario
        .getControllerMachines()
        .forEach(machine -> scenario.network.block(machine, scenario.getMachine(5)));
  }

  @Test
  void electsPartitionsThatOnlyCurrentMetadataShows() {
    scenario.crashAndFence(1);
    scenario.startBrokers(1);
    scenario.waitForIsr(1, 2, 3);
    assertThat(scenario.getState().leaderId()).isNotEqualTo(1);
    var election = startElection();
    scenario.runForMillis(500);
    scenario.network.heal();

    assertThat(election.waitForResult().getResult().replicaElectionResults())
        .anyMatch(result -> result.topic().equals("orders"));
    assertThat(scenario.getState().leaderId()).isEqualTo(1);
  }

  @Test
  void failsElectionWithoutCurrentMetadata() {
    assertThat(startElection().waitForResult().getResult().errorCode())
        .isEqualTo(Errors.REQUEST_TIMED_OUT.code());
  }

  private Pending<Outcome<ElectLeadersResponseData>> startElection() {
    var request = new ElectLeadersRequestData().setTopicPartitions(null).setTimeoutMs(15_000);
    var client = scenario.cluster.createClient(Duration.ofSeconds(20));
    return scenario.startOperation(
        callback -> client.sendRequest(5, request, 2, ElectLeadersResponseData.class, callback));
  }
}
