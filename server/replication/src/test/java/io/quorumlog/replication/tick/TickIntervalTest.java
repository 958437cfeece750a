package io.quorumlog.replication.tick;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.config.Settings;
import io.quorumlog.replication.ReplicationConfig;
import io.quorumlog.runtime.LoopLoad;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TickIntervalTest {
  private static final long SATURATED_WAIT_MICROS = 5000;

  private LoopLoad load = new LoopLoad(0, 0, 0, 0, 0, 0, 0);
  private int machineIdlePercent = 100;
  private int peerPressureGrade;

  @ParameterizedTest
  @CsvSource({
    "0, 2, 0",
    "1200, 8, 0",
    "3000, 2, 1000",
    "5000, 2, 4000",
    "6500, 2, 8000",
    "100000, 2, 8000",
    "5000, 4, 8000",
    "100000, 3, 16000"
  })
  void growsInPowersOfTwoWithLoadAndPeerCount(
      int appendsPerSecond, int peerCount, long expectedMicros) {
    var interval = createInterval();

    for (long second = 1; second <= 10; second++) {
      for (int count = 0; count < appendsPerSecond; count++) {
        interval.countAppend();
      }
      advanceSecond(interval, peerCount, 0, SATURATED_WAIT_MICROS);
    }

    assertThat(interval.getNanos()).isEqualTo(expectedMicros * 1000);
  }

  @ParameterizedTest
  @CsvSource({
    "100000, 4, 4, 16, 16",
    "100000, 7, 7, 16, 16",
    "100000, 9, 9, 16, 32",
    "100000, 9, 6, 16, 32",
    "100000, 9, 5, 16, 16",
    "100000, 15, 15, 16, 32",
    "100000, 17, 12, 32, 32",
    "100000, 17, 11, 16, 32",
    "100000, 30, 30, 32, 32",
    "100000, 40, 25, 32, 64",
    "100000, 50, 35, 64, 64",
    "100000, 500, 500, 64, 64",
    "3000, 500, 500, 8, 8",
    "1000, 500, 500, 0, 0"
  })
  void stretchesWithAckLatencyAndShrinksWithHysteresis(
      int appendsPerSecond,
      long firstLatencyMillis,
      long lastLatencyMillis,
      long expectedMillis,
      long expectedFetchMillis) {
    var interval = createInterval();

    for (long second = 1; second <= 100; second++) {
      for (int count = 0; count < appendsPerSecond; count++) {
        interval.countAppend();
      }
      interval.recordAckLatency(
          1_000_000 * (second <= 50 ? firstLatencyMillis : lastLatencyMillis));
      advanceSecond(interval, 4, 0, SATURATED_WAIT_MICROS);
    }

    assertThat(interval.getNanos()).isEqualTo(expectedMillis * 1_000_000);
    assertThat(interval.getFetchTickNanos()).isEqualTo(expectedFetchMillis * 1_000_000);
  }

  @ParameterizedTest
  @CsvSource({
    "0.2, 10, 1, 0",
    "0.4, 10, 1, 16",
    "0.9, 10, 1, 16",
    "0.2, 100, 1, 4",
    "0.2, 10, 7, 0",
    "0.2, 100, 12, 4"
  })
  void shrinksOnlyWithoutPressure(
      double utilization, long coreWaitMicros, long ackLatencyMillis, long expectedMillis) {
    TickInterval interval = createInterval();
    runBusySeconds(interval, 0.9, 20, 1);
    assertThat(interval.getNanos()).isEqualTo(16_000_000);
    runBusySeconds(interval, utilization, coreWaitMicros, ackLatencyMillis);
    assertThat(interval.getNanos()).isEqualTo(expectedMillis * 1_000_000);
  }

  @Test
  void isZeroAfterLeaderChangeUntilPressureIsMeasuredAgain() {
    TickInterval interval = createInterval();
    runBusySeconds(interval, 0, SATURATED_WAIT_MICROS, 1);
    interval.handleLeaderChange(load.elapsedNanos());
    assertThat(interval.getNanos()).isZero();
    runBusySecond(interval, 0, SATURATED_WAIT_MICROS, 1);
    assertThat(interval.getNanos()).isZero();
    runBusySecond(interval, 0, SATURATED_WAIT_MICROS, 1);
    assertThat(interval.getNanos()).isEqualTo(16_000_000);
  }

  @ParameterizedTest
  @CsvSource({"40, 40, 16", "40, 60, 16", "60, 60, 0", "40, 70, 0"})
  void keepsFetchTickThroughLeaderChangeOnBusyMachine(
      int firstIdlePercent, int lastIdlePercent, long expectedMillis) {
    TickInterval interval = createInterval();
    machineIdlePercent = firstIdlePercent;
    runBusySeconds(interval, 0.1, 10, 1);
    machineIdlePercent = lastIdlePercent;
    runBusySeconds(interval, 0.1, 10, 1);
    interval.handleLeaderChange(load.elapsedNanos());
    assertThat(interval.getFetchTickNanos()).isEqualTo(expectedMillis * 1_000_000);
  }

  @ParameterizedTest
  @CsvSource({"1, 16", "20, 32", "60, 64"})
  void isQuarteredWhileClientsRerouteOnBusyMachine(long ackLatencyMillis, long fullMillis) {
    TickInterval interval = createInterval();
    machineIdlePercent = 20;
    runBusySeconds(interval, 0.1, 500, ackLatencyMillis);

    interval.handleLeaderChange(load.elapsedNanos());
    assertThat(interval.getNanos()).isEqualTo(fullMillis * 1_000_000 / 4);
    interval.adaptToLoad(load.elapsedNanos() + 200_000_000, 4, 0);
    assertThat(interval.getNanos()).isEqualTo(fullMillis * 1_000_000 / 4);

    runBusySecond(interval, 0.1, 500, ackLatencyMillis);
    assertThat(interval.getNanos()).isEqualTo(fullMillis * 1_000_000);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "1, 1", "3, 4", "5, 16", "7, 16"})
  void followsPressureOfPeerWithoutReportingItBack(int grade, long expectedMillis) {
    TickInterval interval = createInterval();
    peerPressureGrade = grade;
    runBusySeconds(interval, 0.1, 10, 1);
    assertThat(interval.getNanos()).isEqualTo(expectedMillis * 1_000_000);
    assertThat(interval.getPressureGrade()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "1000, 20, 300, 16",
    "1000, 20, 150, 8",
    "1000, 20, 20, 0",
    "1000, 80, 300, 0",
    "200, 20, 5000, 0",
    "5000, 20, 20, 8"
  })
  void followsCoreWaitBeyondTheLimitOfTheRateOnABusyMachine(
      int appendsPerSecond, int idlePercent, long coreWaitMicros, long expectedMillis) {
    TickInterval interval = createInterval();
    machineIdlePercent = idlePercent;

    for (int second = 0; second < 30; second++) {
      for (int count = 0; count < appendsPerSecond; count++) {
        interval.countAppend();
      }
      advanceSecond(interval, 4, 0.1, coreWaitMicros);
    }

    assertThat(interval.getNanos()).isEqualTo(expectedMillis * 1_000_000);
  }

  @ParameterizedTest
  @CsvSource({"10, 0", "40, 1", "150, 3", "5000, 5"})
  void reportsItsOwnPressure(long coreWaitMicros, int expectedGrade) {
    TickInterval interval = createInterval();
    runBusySeconds(interval, 0.1, coreWaitMicros, 1);
    assertThat(interval.getPressureGrade()).isEqualTo(expectedGrade);
  }

  private TickInterval createInterval() {
    return new TickInterval(ReplicationConfig.parseSettings(new Settings(Map.of())), 0, () -> load);
  }

  private void runBusySeconds(
      TickInterval interval, double utilization, long coreWaitMicros, long ackLatencyMillis) {
    for (int second = 0; second < 30; second++) {
      runBusySecond(interval, utilization, coreWaitMicros, ackLatencyMillis);
    }
  }

  private void runBusySecond(
      TickInterval interval, double utilization, long coreWaitMicros, long ackLatencyMillis) {
    for (int count = 0; count < 100_000; count++) {
      interval.countAppend();
    }
    interval.recordAckLatency(ackLatencyMillis * 1_000_000);
    advanceSecond(interval, 4, utilization, coreWaitMicros);
  }

  private void advanceSecond(
      TickInterval interval, int peerCount, double utilization, long coreWaitMicros) {
    load =
        new LoopLoad(
            load.elapsedNanos() + 1_000_000_000,
            load.busyNanos() + (long) (utilization * 1e9),
            load.coreWaitNanos() + 100 * coreWaitMicros * 1000,
            load.timeSliceCount() + 100,
            load.machineTime() + 100,
            load.machineIdleTime() + machineIdlePercent,
            0);
    interval.adaptToLoad(load.elapsedNanos(), peerCount, peerPressureGrade);
  }
}
