package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.PartitionState;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulation.ClusterNode;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Controller and network faults that have fenced healthy brokers in other systems. */
class FalseFencingTest {
  private final Scenario scenario = new Scenario();
  private final PartitionState initialState = scenario.getState();
  private final ClusterNode active = scenario.waitForActiveController();

  /** Brokers still reach a leader that the other voters have replaced (KAFKA-15489). */
  @Test
  void fencesNobodyWhenActiveControllerIsCutOffFromVotersOnly() {
    scenario.network.partition(List.of(active.getMachine()), scenario.getControllerMachines());

    scenario.simulator.waitUntil(
        "it has stepped down and been replaced",
        Duration.ofSeconds(1),
        () -> !active.isActiveController() && isAnotherControllerActive());
    scenario.runForMillis(5000);
    assertNobodyWasFenced();

    scenario.crashAndFence(1);
    scenario.produceValues("after");
  }

  /** One thread of the active controller is busy for many sessions (KAFKA-15019, KAFKA-17793). */
  @ParameterizedTest
  @ValueSource(strings = {"controller", "heartbeat", "raft", "metadata-fetch"})
  void fencesNobodyWhileOneControllerThreadIsBusy(String loopName) {
    active.getMachine().stallEventLoop(loopName, Duration.ofSeconds(5));

    for (String value : Scenario.createValues("during", 16)) {
      scenario.produceValues(value);
      scenario.runForMillis(500);
    }

    assertNobodyWasFenced();
  }

  /**
   * A controller decides to fence, freezes, is replaced, and wakes when the broker is healthy (etcd
   * issue 15247).
   */
  @Test
  void discardsFencingDecisionOfReplacedController() {
    scenario.getMachine(1).pause();
    scenario.waitForEvent("controller.broker_fenced");
    active.getMachine().pause();
    scenario.getMachine(1).resume();
    scenario.cluster.waitUntil("another controller is active", this::isAnotherControllerActive);
    scenario.runForMillis(1000);

    active.getMachine().resume();
    scenario.runForMillis(3000);

    scenario.waitUntilConverged();
    assertThat(scenario.getState()).isEqualTo(initialState);
    assertThat(scenario.getEventCount("controller.broker_fenced")).isOne();
  }

  /** Heartbeats are lost on the way to some controllers, or briefly to all (KAFKA-14392). */
  @ParameterizedTest
  @CsvSource({"1, 3000", "4, 1000", "5, 200"})
  void fencesNobodyForLostHeartbeats(int controllerCount, int durationMillis) {
    Stream.concat(Stream.of(active.getMachine()), scenario.getControllerMachines().stream())
        .distinct()
        .limit(controllerCount)
        .forEach(controller -> scenario.network.block(scenario.getMachine(1), controller));
    scenario.runForMillis(durationMillis);
    scenario.network.heal();
    scenario.runForMillis(2000);

    assertNobodyWasFenced();
  }

  /** Faults of several controllers can silence one broker's heartbeats on all its links. */
  @Test
  void fencesBrokerThatOnlyPeersReachAfterLongerTimeoutWhileControllerIsDown() {
    scenario.runForMillis(4000);
    scenario.getControllerMachines().stream()
        .filter(machine -> !machine.equals(active.getMachine()))
        .findFirst()
        .orElseThrow()
        .crash();
    scenario.network.partition(List.of(scenario.getMachine(1)), scenario.getControllerMachines());
    for (String value : Scenario.createValues("during", 5)) {
      scenario.runForMillis(500);
      scenario.produceValues(value);
    }
    assertNobodyWasFenced();

    scenario.waitForLeaderOtherThan(1);
  }

  /** Starved JVMs have paused for this long. A stopped one looks the same but for the report. */
  @ParameterizedTest
  @ValueSource(ints = {989, 2500})
  void fencesNobodyForFirstLongPause(int pauseMillis) {
    scenario.runForMillis(4000);
    scenario.getMachine(1).pauseRunnable();
    scenario.runForMillis(pauseMillis);
    scenario.getMachine(1).resume();
    scenario.runForMillis(1000);

    assertNobodyWasFenced();
  }

  @Test
  @ExpectedToFail("the watchdog is paused too, so this is indistinguishable from a power loss")
  void fencesNobodyForFirstLongPauseOfWholeMachine() {
    scenario.getMachine(1).pause();
    scenario.runForMillis(989);
    scenario.getMachine(1).resume();
    scenario.runForMillis(1000);

    assertNobodyWasFenced();
  }

  /** The work of a failover must not get a broker fenced whose machine is already busy. */
  @Test
  void toleratesLongerPauseOfBrokerThatHasBeenLate() {
    scenario.getMachine(1).pause();
    scenario.runForMillis(200);
    scenario.getMachine(1).resume();
    scenario.crashAndFence(5);
    scenario.runForMillis(100);

    scenario.getMachine(1).pause();
    scenario.runForMillis(500);
    scenario.getMachine(1).resume();
    scenario.runForMillis(1000);

    assertThat(scenario.getEventCount("controller.broker_fenced")).isOne();
  }

  /**
   * A controller failover costs every broker CPU time, which pauses some on saturated machines. The
   * successor has had too few heartbeats to know which brokers those are.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1500, 4000})
  void fencesNobodyForPauseAfterControllerFailover(int delayMillis) {
    scenario.runForMillis(4000);
    active.getMachine().crash();
    scenario.cluster.waitUntil("another controller is active", this::isAnotherControllerActive);
    scenario.runForMillis(10 + delayMillis);

    scenario.getMachine(1).pause();
    scenario.runForMillis(700);
    scenario.getMachine(1).resume();
    scenario.runForMillis(1000);

    assertNobodyWasFenced();
  }

  @Test
  void fencesBrokerThatLosesPowerWithActiveControllerWithinOneSecond() {
    scenario.runForMillis(4000);

    active.getMachine().losePower();
    scenario.getMachine(1).losePower();
    scenario.runForMillis(900);

    assertThat(scenario.getState().leaderId()).isIn(2, 3);
  }

  /** Pauses of 200 ms, busy CPUs, 50 ms syncs and 1% packet loss, on every node at once. */
  @Test
  void fencesNobodyUnderNoise() {
    List<ClusterNode> nodes = scenario.cluster.getNodes();
    scenario.network.setDelaySpikes(0.01, Duration.ofMillis(220));
    for (ClusterNode node : nodes) {
      node.getMachine().setThreadStalls(0.1, Duration.ofMillis(30));
      node.getMachine().getDisk().setSyncLatency(Duration.ofMillis(1), Duration.ofMillis(50));
    }
    RandomGenerator random = scenario.simulator.createRandom();
    for (int round = 0; round < 100; round++) {
      SimulatedMachine machine = nodes.get(random.nextInt(nodes.size())).getMachine();
      scenario.startProduce(scenario.getState().leaderId(), "value-" + round);
      machine.pause();
      scenario.runForMillis(200);
      machine.resume();
      scenario.runForMillis(random.nextInt(50, 2000));
    }

    assertThat(scenario.getEventCount("controller.broker_fenced")).isZero();
    assertThat(scenario.getEventCount("controller.broker_slow")).isZero();
  }

  private boolean isAnotherControllerActive() {
    return scenario.cluster.getControllers().stream()
        .anyMatch(controller -> !controller.equals(active) && controller.isActiveController());
  }

  private void assertNobodyWasFenced() {
    assertThat(scenario.getEventCount("controller.broker_fenced")).isZero();
    assertThat(scenario.getState()).isEqualTo(initialState);
  }
}
