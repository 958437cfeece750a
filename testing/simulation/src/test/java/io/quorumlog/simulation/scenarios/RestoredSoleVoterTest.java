package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.Outcome;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.junit.jupiter.api.Test;

/** One of three controllers leads alone, on an image from its time as the only voter. */
class RestoredSoleVoterTest {
  private final Scenario scenario =
      new Scenario(Scenario.createBuilder().voterCount(1).nonVoterCount(2));

  /** The first metadata connection would halt it, so only the brokers' other ones return. */
  @Test
  void acknowledgesOnlyChangesOfTheCurrentQuorum() {
    ClusterNode first = scenario.waitForActiveController();
    SimulatedDisk.Snapshot image = first.getMachine().getDisk().takeSnapshot();
    var requests = new AdminRequests(scenario.client, 1);
    for (ClusterNode added : scenario.cluster.getControllers().subList(1, 3)) {
      requests.addVoter(added.getId(), _ -> {});
      scenario.runForMillis(2000);
    }
    assertThat(scenario.cluster.getVoters()).hasSize(3);
    scenario.cluster.stopCheckingHistory();
    first.getMachine().crash();
    first.getMachine().getDisk().restoreSnapshot(image);
    scenario.network.isolate(first.getMachine());
    for (int electionCount = 0; electionCount < 4; electionCount++) {
      first.getMachine().crash();
      first.start();
      scenario.runForMillis(1000);
    }
    first.getMachine().stallEventLoop("metadata-fetch", Duration.ofHours(1));
    scenario.network.heal();
    scenario.network.partition(
        List.of(first.getMachine()), scenario.getControllerMachines().subList(1, 3));
    scenario.runForMillis(3000);
    assertThat(first.isActiveController()).isTrue();

    var topic =
        new CreatableTopic().setName("later").setNumPartitions(1).setReplicationFactor((short) 3);
    Outcome<String> outcome =
        scenario.callClient(callback -> requests.createTopic(topic, callback));

    assertThat(outcome.isSuccess()).isTrue();
    assertThat(scenario.cluster.getBroker(1).getImage().getTopic("later")).isNotNull();
  }
}
