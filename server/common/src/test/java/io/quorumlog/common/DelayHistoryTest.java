package io.quorumlog.common;

import static io.quorumlog.common.DelayHistory.WINDOW_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DelayHistoryTest {
  private final DelayHistory history = new DelayHistory();

  @Test
  void forgetsDelayAfterOneToTwoWindows() {
    history.recordDelay(WINDOW_NANOS - 1, 200);
    assertThat(history.getMaxDelayNanos(2 * WINDOW_NANOS - 1)).isEqualTo(200);
    assertThat(history.getMaxDelayNanos(2 * WINDOW_NANOS)).isZero();

    history.recordDelay(2 * WINDOW_NANOS, 300);
    assertThat(history.getMaxDelayNanos(4 * WINDOW_NANOS)).isZero();
  }
}
