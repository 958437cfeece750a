package io.quorumlog.common;

import static io.quorumlog.common.DelayHistory.WINDOW_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DelayHistoryTest {
  private final DelayHistory history = new DelayHistory();

  @Test
  void scalesTimeoutWithLongestDelayWithinBounds() {
    assertThat(history.getTimeoutNanos(1, 350, 3000)).isEqualTo(350);
    history.recordDelay(2, 200);
    history.recordDelay(3, 10);
    assertThat(history.getTimeoutNanos(4, 350, 3000)).isEqualTo(800);
    history.recordDelay(5, 1000);
    assertThat(history.getTimeoutNanos(6, 350, 3000)).isEqualTo(3000);
  }

  @Test
  void forgetsDelayAfterOneToTwoWindows() {
    history.recordDelay(WINDOW_NANOS - 1, 200);
    assertThat(history.getMaxDelayNanos(2 * WINDOW_NANOS - 1)).isEqualTo(200);
    assertThat(history.getMaxDelayNanos(2 * WINDOW_NANOS)).isZero();

    history.recordDelay(2 * WINDOW_NANOS, 300);
    assertThat(history.getMaxDelayNanos(4 * WINDOW_NANOS)).isZero();
  }
}
