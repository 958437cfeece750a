package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The return of leaderships to their preferred replicas. */
class FailbackScenarioTest {
  @Test
  void waitsUntilPreferredReplicaReachesEveryFollower() {
    var scenario =
        new Scenario(
            Scenario.createBuilder()
                .setting("min.insync.replicas", 3)
                .setting("leader.failback.delay.ms", 1000));
    scenario.produceValues("before");
    scenario.cutLink(1, 2);
    scenario.startProduce(1, "unacknowledged");
    scenario.cluster.waitUntil("broker 3 leads", () -> scenario.getState().leaderId() == 3);
    scenario.waitForIsr(1, 2, 3);
    // The leader applies the ISR after the controller.
    scenario.runForMillis(100);
    int leaderEpoch = scenario.getState().leaderEpoch();

    for (String value : Scenario.createValues("during", 40)) {
      scenario.produceValues(value);
      scenario.runForMillis(500);
    }

    assertThat(scenario.getState().leaderEpoch()).isEqualTo(leaderEpoch);
    scenario.network.heal();
    scenario.cluster.waitUntil("broker 1 leads", () -> scenario.getState().leaderId() == 1);
  }
}
