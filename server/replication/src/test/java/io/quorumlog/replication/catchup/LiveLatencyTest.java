package io.quorumlog.replication.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LiveLatencyTest {
  private final LiveLatency latency = new LiveLatency();

  @Test
  void keepsBaselineWhileCopyRaisesLatencyGradually() {
    addSamples(100, 10, false);

    addSamples(10_000, 15, true);
    assertThat(latency.isDelayed()).isFalse();

    addSamples(1, 18, true);
    assertThat(latency.isDelayed()).isTrue();
  }

  @Test
  void adoptsLatencyThatPersistsAtMinimumPace() {
    addSamples(100, 10, false);

    addSamples(12, 40, true);
    assertThat(latency.isDelayed()).isTrue();

    addSamples(100, 40, true);
    assertThat(latency.isDelayed()).isFalse();
  }

  @Test
  void reportsNoDelayWithoutLiveWrites() {
    addSamples(100, 10, false);
    addSamples(1, 40, true);

    addSamples(1, 0, true);

    assertThat(latency.isDelayed()).isFalse();
  }

  private void addSamples(int sampleCount, long peakMillis, boolean isCopying) {
    for (int index = 0; index < sampleCount; index++) {
      latency.addSample(peakMillis * 1_000_000, isCopying);
    }
  }
}
