package io.quorumlog.controller.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.PauseAwareClock;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.Simulator;
import java.time.Duration;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class LoopWatchdogTest {
  private static final Duration TICK = Duration.ofMillis(25);

  @Test
  void reportsUnansweredProbeOnlyOnceProgressEnds() {
    Simulator simulator = new Simulator(1);
    SimulatedMachine machine = simulator.addMachine("controller");
    var runtime = Objects.requireNonNull(machine.start(process -> process));
    EventLoop loop = runtime.createEventLoop("heartbeat");
    var clock = new PauseAwareClock(loop, TICK.toNanos());
    var watchdog =
        new LoopWatchdog(
            loop, runtime.createEventLoop("watched"), clock, TICK.multipliedBy(10).toNanos());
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
}
