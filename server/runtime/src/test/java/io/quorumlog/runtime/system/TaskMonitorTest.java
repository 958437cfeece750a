package io.quorumlog.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class TaskMonitorTest {
  private static final long MINUTE_NANOS = Duration.ofMinutes(1).toNanos();

  @Test
  void reportsTheLongestTaskForAtLeastOneMinuteAndAtMostTwo() {
    var monitor = new TaskMonitor("broker", () -> 0);
    long startNanos = 100 * MINUTE_NANOS;
    monitor.recordTask(() -> {}, startNanos, startNanos + 900);
    monitor.recordTask(() -> {}, startNanos + 1_000, startNanos + 1_200);
    monitor.recordTask(() -> {}, startNanos + MINUTE_NANOS, startNanos + MINUTE_NANOS + 300);

    assertThat(monitor.getLongestNanos(startNanos + MINUTE_NANOS + 300)).isEqualTo(900);
    assertThat(monitor.getLongestNanos(startNanos + 2 * MINUTE_NANOS)).isEqualTo(300);
    assertThat(monitor.getLongestNanos(startNanos + 3 * MINUTE_NANOS)).isZero();
  }
}
