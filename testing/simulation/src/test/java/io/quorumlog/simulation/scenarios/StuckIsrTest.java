package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.simulated.SimulatedMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** ISR changes that have stalled partitions in other systems. */
class StuckIsrTest {
  /** How the controller that a proposal is sent to fails. */
  enum ControllerFault {
    CRASH,
    POWER_LOSS,
    /** It still receives requests, and considers itself active for a while. */
    CUT_OFF_FROM_VOTERS
  }

  /**
   * A proposal is lost with its controller (KAFKA-14010) or reaches a deposed one (KAFKA-14154).
   */
  @ParameterizedTest
  @EnumSource
  void completesShrinkAndExpansionAcrossControllerFailover(ControllerFault fault) {
    // Without other replicated partitions, every proposal concerns this one.
    var scenario =
        new Scenario(Scenario.createBuilder().setting("offsets.topic.replication.factor", 1));
    List<Long> brokerEpochs = listBrokerEpochs(scenario);
    for (int delayMicros = 0; delayMicros <= 200; delayMicros += 100) {
      scenario.cutLink(1, 3);
      failControllerAfterEvent(scenario, "replication.shrink_proposed", delayMicros, fault);
      assertThat(scenario.getState().isInSync(3)).isTrue();
      scenario.waitForIsr(1, 2);

      scenario.startStoppedNodes();
      scenario.network.heal();
      failControllerAfterEvent(scenario, "replication.expansion_proposed", delayMicros, fault);
      assertThat(scenario.getState().isInSync(3)).isFalse();
      scenario.waitForIsr(1, 2, 3);

      scenario.startStoppedNodes();
      scenario.network.heal();
      scenario.waitUntilConverged();
      scenario.runForMillis(2000);
    }

    assertThat(listBrokerEpochs(scenario)).isEqualTo(brokerEpochs);
    scenario.produceValues("after");
  }

  /** No later request or acknowledgement prompts the leader to look again (KAFKA-13091). */
  @Test
  void releasesWaitingWriteByTheShrinkAlone() {
    var scenario = new Scenario();
    scenario.cutLink(1, 3);
    var append = scenario.startProduce(1, "waiting");
    scenario.waitForIsr(1, 2);
    assertThat(append.isDone()).isFalse();

    scenario.simulator.waitUntil("the write is answered", Duration.ofMillis(10), append::isDone);

    assertThat(append.waitForResult().isSuccess()).isTrue();
    assertThat(scenario.cluster.isFenced(3)).isFalse();
  }

  /** A follower that is shutting down must not hold the high watermark (KAFKA-15021). */
  @Test
  void delaysNoWriteDuringRollingRestart() {
    var scenario = new Scenario();
    List<String> acknowledgedValues = new ArrayList<>();
    for (int brokerId : List.of(3, 2, 1)) {
      scenario.cluster.getBroker(brokerId).shutDown();
      produceUntil(
          scenario,
          acknowledgedValues,
          () -> scenario.cluster.isFenced(brokerId) && !scenario.getMachine(brokerId).isRunning());
      assertThat(scenario.getState().isInSync(brokerId)).isFalse();
      scenario.startBrokers(brokerId);
      produceUntil(scenario, acknowledgedValues, () -> scenario.getState().isInSync(brokerId));
    }

    assertThat(scenario.cluster.readCommittedValues(scenario.partition))
        .containsSubsequence(acknowledgedValues);
  }

  private static void produceUntil(
      Scenario scenario, List<String> acknowledgedValues, BooleanSupplier condition) {
    for (int attempt = 0; !condition.getAsBoolean(); attempt++) {
      assertThat(attempt).isLessThan(5000);
      String value = "sent-at-" + scenario.simulator.getNanos();
      var append = scenario.startProduce(scenario.waitForLeader(), value);
      scenario.simulator.waitUntil(value + " is answered", Duration.ofMillis(100), append::isDone);
      assertThat(append.waitForResult().error()).isIn(Errors.NONE, Errors.NOT_LEADER_OR_FOLLOWER);
      if (append.waitForResult().isSuccess()) {
        acknowledgedValues.add(value);
      }
    }
  }

  private static List<Long> listBrokerEpochs(Scenario scenario) {
    return scenario.cluster.getImage().getBrokers().stream()
        .map(BrokerRegistration::brokerEpoch)
        .toList();
  }

  private static void failControllerAfterEvent(
      Scenario scenario, String eventName, int delayMicros, ControllerFault fault) {
    scenario.waitForEvent(eventName);
    scenario.simulator.runFor(Duration.ofNanos(delayMicros * 1000L));
    SimulatedMachine active = scenario.waitForActiveController().getMachine();
    switch (fault) {
      case CRASH -> active.crash();
      case POWER_LOSS -> active.losePower();
      case CUT_OFF_FROM_VOTERS ->
          scenario.network.partition(List.of(active), scenario.getControllerMachines());
    }
  }
}
