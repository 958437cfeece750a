package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.PartitionState;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulation.ClusterNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Brokers that run and send their heartbeats, but delay every write. */
class SlowMachineTest {
  private static final Duration ADDED_LATENCY = Duration.ofMillis(100);
  private static final int WRITE_INTERVAL_MILLIS = 50;

  enum Cause {
    NETWORK,
    DISK
  }

  private final Scenario scenario =
      new Scenario(
          Scenario.createBuilder()
              .brokerCount(6)
              .setting("leader.failback.delay.ms", 1000)
              .setting("log.wal.file.bytes", 4 << 20)
              .setting("log.checkpoint.bytes", 4 << 20));

  private final PartitionState initialState = scenario.getState();
  private int expectedFencingCount;

  @BeforeEach
  void waitForEndOfWarmup() {
    scenario.runForMillis(7000);
  }

  @AfterEach
  void checkFencingCount() {
    assertThat(scenario.getEventCount("controller.broker_fenced")).isEqualTo(expectedFencingCount);
  }

  @ParameterizedTest
  @CsvSource({"NETWORK, 1", "NETWORK, 2", "DISK, 1", "DISK, 2"})
  void avoidsSlowBrokerWithinThreeSecondsUntilItRecovers(Cause cause, int brokerId) {
    setLatency(cause, ADDED_LATENCY, brokerId);
    produceForMillis(3000);
    PartitionState state = scenario.getState();
    assertThat(state.isInSync(brokerId)).isFalse();
    assertThat(measureWriteNanos()).isLessThan(Duration.ofMillis(10).toNanos());

    produceForMillis(30_000);
    assertThat(scenario.getState().isrMask()).isEqualTo(state.isrMask());
    assertThat(scenario.getState().leaderEpoch()).isEqualTo(state.leaderEpoch());

    setLatency(cause, Duration.ZERO, brokerId);
    produceForMillis(10_000);
    assertThat(scenario.getState().isrMask()).isEqualTo(initialState.isrMask());
    assertThat(scenario.getState().leaderId()).isEqualTo(1);
    assertThat(scenario.getEventCount("controller.broker_slow")).isOne();
  }

  @ParameterizedTest
  @EnumSource
  void ignoresSlownessThatMostBrokersShare(Cause cause) {
    setLatency(cause, ADDED_LATENCY, 1, 2, 3, 4);
    produceForMillis(15_000);

    assertThat(scenario.getEventCount("controller.broker_slow")).isZero();
    assertThat(scenario.getState()).isEqualTo(initialState);
  }

  /** One controller is near broker 1, and another one is near the other brokers. */
  @Test
  void ignoresCrashOfNearestControllerButDetectsLaterSlowness() {
    ClusterNode active = scenario.waitForActiveController();
    List<SimulatedMachine> standbys = new ArrayList<>(scenario.getControllerMachines());
    standbys.remove(active.getMachine());
    active.getMachine().setSendDelay(Duration.ofMillis(60));
    standbys.subList(2, 4).forEach(machine -> machine.setSendDelay(Duration.ofMillis(60)));
    scenario.network.partition(List.of(standbys.get(1)), List.of(scenario.getMachine(1)));
    scenario.crashAndFence(1);
    expectedFencingCount = 1;
    scenario.startBrokers(1);
    scenario.runForMillis(12_000);

    standbys.getFirst().crash();
    produceForMillis(10_000);
    assertThat(scenario.getEventCount("controller.broker_slow")).isZero();

    setLatency(Cause.NETWORK, ADDED_LATENCY, 1);
    produceForMillis(3000);
    assertThat(scenario.getEventCount("controller.broker_slow")).isOne();
  }

  @Test
  void ignoresSlowControllers() {
    scenario.getControllerMachines().stream()
        .limit(4)
        .forEach(machine -> machine.setSendDelay(Duration.ofMillis(60)));
    produceForMillis(10_000);

    assertThat(scenario.getEventCount("controller.broker_slow")).isZero();
  }

  @Test
  void ignoresOverloadedEventLoop() {
    for (int count = 0; count < 100; count++) {
      scenario.getMachine(1).stallEventLoop("broker", Duration.ofMillis(70));
      scenario.startProduce(1, "value-" + count);
      scenario.runForMillis(71);
    }

    assertThat(scenario.getEventCount("controller.broker_slow")).isZero();
  }

  /** Its packets queue in the kernel, and its threads wait for a CPU. */
  @Test
  void ignoresMachineWhoseCpusAreSaturated() {
    scenario.getMachine(1).setSendDelay(Duration.ofMillis(40));
    scenario.getMachine(1).setThreadStalls(0.8, Duration.ofMillis(40));
    produceForMillis(20_000);

    assertThat(scenario.getEventCount("controller.broker_slow")).isZero();
  }

  /**
   * On a saturated machine the main event loop is late by tens of milliseconds, while the heartbeat
   * loop's round trips are not.
   */
  @Test
  void avoidsBrokerWithSlowNetworkAndOverloadedEventLoop() {
    setLatency(Cause.NETWORK, ADDED_LATENCY, 1);

    for (int count = 0; count < 300; count++) {
      scenario.getMachine(1).stallEventLoop("broker", Duration.ofMillis(70));
      scenario.startProduce(scenario.getState().leaderId(), "value-" + count);
      scenario.runForMillis(71);
      if (count >= 50) {
        assertThat(getSlowBrokerIds()).containsExactly(1);
      }
    }

    assertThat(scenario.getState().isInSync(1)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"2, 3", "3, 2"})
  void movesLeadershipToReplicaThatHasNotBeenLate(int lateBrokerId, int expectedLeaderId) {
    suspendRepeatedly(2, 200, 300, lateBrokerId);

    setLatency(Cause.NETWORK, ADDED_LATENCY, 1);
    produceForMillis(3000);

    assertThat(scenario.getState().leaderId()).isEqualTo(expectedLeaderId);
  }

  @Test
  void readmitsSlowBrokerThatMinimumIsrNeeds() {
    setLatency(Cause.NETWORK, ADDED_LATENCY, 2);
    produceForMillis(3000);
    assertThat(scenario.getState().isInSync(2)).isFalse();

    scenario.crashAndFence(3);
    expectedFencingCount = 1;
    produceForMillis(1000);

    assertThat(scenario.getState().isInSync(2)).isTrue();
    assertThat(getSlowBrokerIds()).containsExactly(2);
    scenario.produceValues("after");
  }

  /** A window of 4 KiB in each round trip is far less than the producer could write. */
  @Test
  void delaysNoWriteForSlowFollowerAndReadmitsItAfterCatchUp() {
    var limited =
        new Scenario(
            Scenario.createBuilder()
                .brokerCount(6)
                .setting("log.wal.file.bytes", 4 << 20)
                .setting("log.checkpoint.bytes", 4 << 20)
                .setting("replica.window.bytes", 4096)
                .setting("replica.chunk.bytes", 512));
    limited.runForMillis(7000);
    limited.getMachine(2).setSendDelay(ADDED_LATENCY);
    limited.waitForIsr(1, 3);

    for (String value : Scenario.createValues("value", 2000)) {
      long startNanos = limited.simulator.getNanos();
      limited.produceValues(value);
      assertThat(Duration.ofNanos(limited.simulator.getNanos() - startNanos))
          .isLessThan(Duration.ofMillis(20));
    }
    assertThat(limited.getLog(1).getHighWatermark() - limited.getLog(2).getEndOffset())
        .isGreaterThan(200);
    assertThat(limited.getState().isInSync(2)).isFalse();

    limited.crashAndFence(3);
    limited.waitForIsr(1, 2);
    limited.runForMillis(10);
    limited.produceValues("after");
  }

  @Test
  void stopsAvoidingBrokerThatIsSlowRepeatedly() {
    for (int round = 0; round < 12; round++) {
      setLatency(Cause.NETWORK, ADDED_LATENCY, 1);
      produceForMillis(3000);
      setLatency(Cause.NETWORK, Duration.ZERO, 1);
      produceForMillis(7000);
    }

    assertThat(scenario.getEventCount("controller.broker_slow")).isOne();
    assertThat(scenario.getState().isrMask()).isEqualTo(initialState.isrMask());
  }

  @Test
  void keepsSlowBrokerAcrossControllerFailover() {
    setLatency(Cause.NETWORK, ADDED_LATENCY, 1);
    produceForMillis(3000);

    scenario.waitForActiveController().getMachine().crash();
    produceForMillis(10_000);

    assertThat(getSlowBrokerIds()).containsExactly(1);
    assertThat(scenario.getEventCount("controller.broker_slow")).isOne();
  }

  /** No single pause reaches the session timeout. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void avoidsBrokerThatIsSuspendedForMostOfTheTime(int brokerId) {
    scenario.produceValues("before");
    suspendRepeatedly(10, 190, 10, brokerId);
    assertThat(scenario.getState().isInSync(brokerId)).isFalse();

    suspendRepeatedly(100, 190, 10, brokerId);
    assertThat(scenario.getState().isInSync(brokerId)).isFalse();
    assertThat(scenario.getEventCount("controller.broker_slow")).isOne();

    scenario.produceValues("after");
    scenario.assertReplicasHold("before", "after");
  }

  @ParameterizedTest
  @CsvSource({"200, 300", "50, 50"})
  void keepsBrokerThatRunsForAtLeastHalfOfTheTime(int pauseMillis, int runMillis) {
    suspendRepeatedly(50, pauseMillis, runMillis, 1);
    assertThat(scenario.getState()).isEqualTo(initialState);
  }

  @Test
  void keepsSuspendedBrokerThatMinimumIsrNeeds() {
    scenario.crashAndFence(3);
    expectedFencingCount = 1;
    suspendRepeatedly(50, 190, 10, 2);
    assertThat(scenario.getState().isInSync(2)).isTrue();
  }

  @Test
  void changesNothingWhileHalfOfTheBrokersAreSuspended() {
    suspendRepeatedly(50, 190, 10, 1, 2, 3);
    scenario.runForMillis(3000);
    assertThat(scenario.getState()).isEqualTo(initialState);
  }

  private Set<Integer> getSlowBrokerIds() {
    return scenario.cluster.getImage().getSlowBrokerIds();
  }

  private void setLatency(Cause cause, Duration latency, int... brokerIds) {
    for (int brokerId : brokerIds) {
      if (cause == Cause.NETWORK) {
        scenario.getMachine(brokerId).setSendDelay(latency);
      } else {
        scenario
            .getDisk(brokerId)
            .setSyncLatency(latency.plusNanos(100_000), latency.plusMillis(1));
      }
    }
  }

  private void produceForMillis(int durationMillis) {
    for (int count = 0; count < durationMillis / WRITE_INTERVAL_MILLIS; count++) {
      scenario.startProduce(
          scenario.getState().leaderId(), "value-" + scenario.simulator.getNanos());
      scenario.runForMillis(WRITE_INTERVAL_MILLIS);
    }
  }

  private long measureWriteNanos() {
    long startNanos = scenario.simulator.getNanos();
    scenario.produceValues("measured");
    return scenario.simulator.getNanos() - startNanos;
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
