package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Broker 2 returns on an overloaded machine, and takes seconds to acknowledge each frame. */
class LaggingReturnTest {
  private static final Duration SYNC_LATENCY = Duration.ofMillis(1400);

  @ParameterizedTest
  @ValueSource(ints = {0, 50})
  void delaysNoWriteUntilFollowerKeepsUp(int slowLatencyMillis) {
    Scenario scenario = startLaggingFollower(slowLatencyMillis);

    assertThat(produceForSeconds(scenario, 45)).isLessThan(Duration.ofMillis(100));

    scenario.getDisk(2).setSyncLatency(Duration.ofNanos(100_000), Duration.ofMillis(1));
    produceForSeconds(scenario, 12);
    assertThat(scenario.getState().isInSync(2)).isTrue();
  }

  @Test
  void admitsLaggingFollowerThatMinimumIsrNeeds() {
    Scenario scenario = startLaggingFollower(0);
    produceForSeconds(scenario, 5);

    scenario.crashAndFence(3);

    scenario.waitForIsr(1, 2);
  }

  private static Scenario startLaggingFollower(int slowLatencyMillis) {
    var scenario =
        new Scenario(
            Scenario.createBuilder()
                .setting("broker.slow.latency.ms", slowLatencyMillis)
                .setting("log.cache.bytes", 4 << 20)
                .setting("log.wal.file.bytes", 4 << 20)
                .setting("log.checkpoint.bytes", 4 << 20));
    scenario.crashAndFence(2);
    scenario.startBrokers(2);
    scenario.cluster.waitUntil("broker 2 is unfenced", () -> !scenario.cluster.isFenced(2));
    scenario.getDisk(2).setSyncLatency(SYNC_LATENCY, SYNC_LATENCY.plusMillis(1));
    return scenario;
  }

  /** Returns the longest latency of a write. */
  private static Duration produceForSeconds(Scenario scenario, int durationSeconds) {
    long maxNanos = 0;
    for (int count = 0; count < 20 * durationSeconds; count++) {
      long startNanos = scenario.simulator.getNanos();
      scenario.startProduce(1, "value-" + startNanos).waitForResult();
      maxNanos = Math.max(maxNanos, scenario.simulator.getNanos() - startNanos);
      scenario.runForMillis(50);
    }
    return Duration.ofNanos(maxNanos);
  }
}
