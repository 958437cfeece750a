package io.quorumlog.replication.link;

import static io.quorumlog.replication.link.LiveWindow.PERIOD_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LiveWindowTest {
  private final LiveWindow window = new LiveWindow(1000);

  @Test
  void growsToTheBytesOfOnePeriodUpToItsLimit() {
    window.recordAck(0, 900);
    assertThat(window.computeSizeBytes(0)).isEqualTo(1000);

    window.recordAck(1, 1600);
    assertThat(window.computeSizeBytes(PERIOD_NANOS)).isEqualTo(2500);

    window.recordAck(PERIOD_NANOS, 9000);
    assertThat(window.computeSizeBytes(PERIOD_NANOS)).isEqualTo(4000);
  }

  @Test
  void keepsConfiguredSizeForPeerThatAcknowledgesOneWindowPerPeriod() {
    for (long period = 0; period < 10; period++) {
      window.recordAck(period * PERIOD_NANOS, 1000);
      assertThat(window.computeSizeBytes(period * PERIOD_NANOS)).isEqualTo(1000);
    }
  }

  @Test
  void returnsToConfiguredSizeAfterPeriodWithoutAcknowledgement() {
    window.recordAck(0, 3000);

    assertThat(window.computeSizeBytes(2 * PERIOD_NANOS)).isEqualTo(1000);
  }
}
