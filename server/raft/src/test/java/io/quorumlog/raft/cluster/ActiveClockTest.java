package io.quorumlog.raft.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.runtime.EventLoop;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.Simulator;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ActiveClockTest {
  private static final long TICK_NANOS = 10_000_000;

  private final Simulator simulator = new Simulator(1);
  private final SimulatedMachine machine = simulator.addMachine("controller");
  private final EventLoop loop = machine.startProcess().createEventLoop("raft");
  private final ActiveClock clock = new ActiveClock(loop, TICK_NANOS);
  private int tickCount;

  @Test
  void skippedTicksCountAsActiveTimeButPauseDoesNot() {
    startSkippingTicks(5);

    simulator.runFor(Duration.ofSeconds(1));
    assertThat(tickCount).isBetween(20, 21);
    assertThat(clock.getNanos()).isBetween(99 * TICK_NANOS, 101 * TICK_NANOS);

    long beforePauseNanos = clock.getNanos();
    machine.pause();
    simulator.runFor(Duration.ofSeconds(1));
    assertThat(clock.getNanos() - beforePauseNanos).isLessThanOrEqualTo(7 * TICK_NANOS);
  }

  @Test
  void resumesWithinOneTick() {
    startSkippingTicks(100_000);
    simulator.runFor(Duration.ofMillis(100));
    assertThat(tickCount).isEqualTo(1);

    loop.execute(clock::resumeTicks);
    simulator.runFor(Duration.ofMillis(12));

    assertThat(tickCount).isEqualTo(2);
    assertThat(clock.getNanos()).isGreaterThan(11 * TICK_NANOS);
  }

  private void startSkippingTicks(int ticksPerCall) {
    clock.startTicks(
        () -> {
          tickCount++;
          clock.skipTicks(ticksPerCall);
        });
  }
}
