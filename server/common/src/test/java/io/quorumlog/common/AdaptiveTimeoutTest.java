package io.quorumlog.common;

import static io.quorumlog.common.AdaptiveTimeout.PAUSE_WINDOW_NANOS;
import static io.quorumlog.common.DelayHistory.WINDOW_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdaptiveTimeoutTest {
  private final AdaptiveTimeout timeout = new AdaptiveTimeout();

  @Test
  void scalesTimeoutWithLongestDelayWithinBounds() {
    assertThat(timeout.getTimeoutNanos(1, 350, 3000)).isEqualTo(350);
    timeout.recordDelay(2, 200);
    timeout.recordDelay(3, 10);
    assertThat(timeout.getTimeoutNanos(4, 350, 3000)).isEqualTo(800);
    timeout.recordDelay(5, 1000);
    assertThat(timeout.getTimeoutNanos(6, 350, 3000)).isEqualTo(3000);
    assertThat(timeout.getTimeoutNanos(2 * WINDOW_NANOS, 350, 3000)).isEqualTo(350);
  }

  @ParameterizedTest
  @CsvSource({"30, 300, 300", "100, 800, 800", "500, 2000, 900"})
  void remembersPauseForLongerWithLowerBound(
      long pauseNanos, long expectedFirstNanos, long expectedLaterNanos) {
    timeout.recordPause(1, pauseNanos);

    assertThat(timeout.getTimeoutNanos(2, 300, 3000)).isEqualTo(expectedFirstNanos);
    assertThat(timeout.getTimeoutNanos(PAUSE_WINDOW_NANOS, 300, 3000))
        .isEqualTo(expectedLaterNanos);
    assertThat(timeout.getTimeoutNanos(2 * PAUSE_WINDOW_NANOS, 300, 3000)).isEqualTo(300);
  }
}
