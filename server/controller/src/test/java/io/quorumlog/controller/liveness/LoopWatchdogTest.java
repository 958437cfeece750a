package io.quorumlog.controller.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.PauseAwareClock;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.Simulator;
import java.time.Duration;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class LoopWatchdogTest {
  private static final Duration TICK = Duration.ofMillis(25);

  private final Simulator simulator = new Simulator(1);
  private final SimulatedMachine machine = simulator.addMachine("controller");
  private final NodeRuntime runtime = Objects.requireNonNull(machine.start(process -> process));
  private final EventLoop loop = runtime.createEventLoop("heartbeat");
  private final PauseAwareClock clock = new PauseAwareClock(loop, TICK.toNanos());
  private final LoopWatchdog watchdog =
      new LoopWatchdog(
          loop, runtime.createEventLoop("watched"), clock, TICK.multipliedBy(10).toNanos());

  @Test
  void reportsUnansweredProbeOnlyOnceProgressEnds() {
    machine.stallEventLoop("watched", Duration.ofHours(1));

    int tickCount = 0;
    for (; !watchdog.detectStall() && tickCount < 1000; tickCount++) {
      simulator.runFor(TICK);
      clock.recordTick(TICK.toNanos());
      if (tickCount < 100 && tickCount % 5 == 4) {
        watchdog.recordProgress();
      }
    }
    assertThat(tickCount).isBetween(109, 111);
  }

  @Test
  void doublesTimeoutUntilRepeatedComputationFitsAndThenRestoresIt() {
    assertThat(countStallReports(35, 50)).isEqualTo(3);
    assertThat(countStallReports(35, 50)).isOne();
    assertThat(countStallReports(35, 1000)).isZero();

    assertThat(countStallReports(15, 50)).isOne();
  }

  @Test
  void appliesWholeTimeoutToThreadThatWaitsForCore() {
    machine.starveEventLoop("watched", Duration.ofHours(1));

    assertThat(countStallReports(9)).isZero();
    assertThat(countStallReports(3)).isOne();
  }

  private int countStallReports(int stalledTickCount, int tickCount) {
    machine.stallEventLoop("watched", TICK.multipliedBy(stalledTickCount));
    return countStallReports(tickCount);
  }

  private int countStallReports(int tickCount) {
    int reportCount = 0;
    for (int index = 0; index < tickCount; index++) {
      reportCount += watchdog.detectStall() ? 1 : 0;
      simulator.runFor(TICK);
      clock.recordTick(TICK.toNanos());
    }
    return reportCount;
  }
}
