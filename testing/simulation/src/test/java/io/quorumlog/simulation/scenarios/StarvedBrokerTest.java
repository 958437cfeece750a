package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Brokers that are suspended repeatedly, each time for less than the session timeout. */
class StarvedBrokerTest {
  private final Scenario scenario = new Scenario();

  @BeforeEach
  void waitForEndOfWarmup() {
    scenario.runForMillis(4000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void fencesStarvedBrokerOnceAndUnfencesItWhenItRecovers(int brokerId) {
    scenario.produceValues("before");
    suspendRepeatedly(10, 190, 10, brokerId);
    assertThat(scenario.getState().isInSync(brokerId)).isFalse();
    assertThat(scenario.getState().leaderId()).isNotEqualTo(brokerId);

    suspendRepeatedly(100, 190, 10, brokerId);
    assertThat(scenario.getState().isInSync(brokerId)).isFalse();
    assertThat(scenario.getEventCount("controller.broker_fenced")).isOne();

    scenario.produceValues("after");
    scenario.waitUntilConverged();
    scenario.assertReplicasHold("before", "after");
  }

  @ParameterizedTest
  @CsvSource({"200, 300", "50, 50"})
  void keepsBrokerThatRunsForAtLeastHalfOfTheTime(int pauseMillis, int runMillis) {
    suspendRepeatedly(50, pauseMillis, runMillis, 1);
    assertThat(scenario.getEventCount("controller.broker_fenced")).isZero();
  }

  @Test
  void keepsStarvedBrokerThatMinimumIsrNeeds() {
    scenario.crashAndFence(3);
    suspendRepeatedly(50, 190, 10, 2);
    assertThat(scenario.getState().isInSync(2)).isTrue();
    assertThat(scenario.getEventCount("controller.broker_fenced")).isOne();
  }

  @Test
  void fencesNobodyWhileSeveralBrokersAreStarved() {
    suspendRepeatedly(50, 190, 10, 1, 2, 3);
    scenario.runForMillis(3000);
    assertThat(scenario.getEventCount("controller.broker_fenced")).isZero();
  }

  private void suspendRepeatedly(int pauseCount, int pauseMillis, int runMillis, int... brokerIds) {
    for (int index = 0; index < pauseCount; index++) {
      for (int brokerId : brokerIds) {
        scenario.getMachine(brokerId).pause();
      }
      scenario.runForMillis(pauseMillis);
      for (int brokerId : brokerIds) {
        scenario.getMachine(brokerId).resume();
      }
      scenario.runForMillis(runMillis);
    }
  }
}
