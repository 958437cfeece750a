package io.quorumlog.fuzz;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.simulated.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResourceLimitsTest {
  private final Simulator simulator = ResourceLimits.applyTo(new Simulator(1));
  private final List<byte[]> allocations = new ArrayList<>();

  @Test
  void detectsLargeAllocation() {
    // The first event may be attributed to class loading.
    for (int index = 0; index < 4; index++) {
      simulator.schedule(Duration.ZERO, () -> allocations.add(new byte[50 << 20]));
    }
    assertThatThrownBy(() -> simulator.runFor(Duration.ofSeconds(1)))
        .hasMessageContaining("allocated");
  }

  @Test
  void detectsEndlessSequenceOfEvents() {
    rescheduleForever();
    assertThatThrownBy(() -> simulator.runFor(Duration.ofSeconds(1)))
        .hasMessageContaining("event number 2000001");
  }

  private void rescheduleForever() {
    simulator.schedule(Duration.ZERO, this::rescheduleForever);
  }
}
