package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulation.client.OffsetRequests;
import io.quorumlog.simulation.client.SimulatedClient.Leader;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A Java consumer that is sent to a crashed coordinator sleeps, and fetches nothing meanwhile. */
class CoordinatorLookupTest {
  private static final String GROUP_ID = "group";

  private final Scenario scenario = new Scenario();

  @Test
  void namesTheSuccessorOfACoordinatorThatHasJustCrashed() {
    int crashedId = scenario.cluster.getCoordinatorId(GROUP_ID);
    var requests = createRequests(crashedId % 3 + 1);
    assertThat(findCoordinatorId(requests)).isEqualTo(crashedId);

    scenario.getMachine(crashedId).crash();
    scenario.runForMillis(1);
    assertThat(scenario.cluster.isFenced(crashedId)).isFalse();

    assertThat(findCoordinatorId(requests))
        .isNotEqualTo(crashedId)
        .isEqualTo(scenario.cluster.getCoordinatorId(GROUP_ID));
  }

  @Test
  void namesTheCoordinatorWithoutControllers() {
    int coordinatorId = scenario.cluster.getCoordinatorId(GROUP_ID);
    scenario.getControllerMachines().forEach(machine -> machine.crash());

    assertThat(findCoordinatorId(createRequests(coordinatorId % 3 + 1))).isEqualTo(coordinatorId);
  }

  private OffsetRequests createRequests(int brokerId) {
    return new OffsetRequests(scenario.cluster.createClient(Duration.ofSeconds(5)), brokerId);
  }

  private int findCoordinatorId(OffsetRequests requests) {
    return scenario
        .<Leader>callClient(callback -> requests.findCoordinator(GROUP_ID, callback))
        .getResult()
        .brokerId();
  }
}
