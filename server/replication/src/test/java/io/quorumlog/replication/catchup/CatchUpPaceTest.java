package io.quorumlog.replication.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CatchUpPaceTest {
  private static final long NORMAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final CatchUpPace pace = new CatchUpPace();

  @BeforeEach
  void learnBaseline() {
    addSamples(300, NORMAL_NANOS, false);
  }

  @Test
  void acceleratesUntilLatencyRises() {
    addSamples(40, NORMAL_NANOS, true);
    assertThat(pace.getFactor()).isEqualTo(32);

    addSamples(10, 2 * NORMAL_NANOS, true);
    assertThat(pace.getFactor()).isEqualTo(1);
  }

  @Test
  void keepsLatencyThatGrowsWithTheFactorBelowTwiceTheBaseline() {
    for (int index = 0; index < 100_000; index++) {
      long latencyNanos = (long) (NORMAL_NANOS * (1 + pace.getFactor() / 10));
      assertThat(latencyNanos).isLessThan(2 * NORMAL_NANOS);
      pace.addSample(latencyNanos, true);
    }

    assertThat(pace.getFactor()).isGreaterThan(4);
  }

  @Test
  void adoptsLatencyThatPersistsAtTheMinimum() {
    addSamples(300, 5 * NORMAL_NANOS, true);

    assertThat(pace.getFactor()).isEqualTo(32);
  }

  @Test
  void startsEachBacklogAtTheMinimum() {
    addSamples(40, 0, true);
    addSamples(1, 0, false);

    assertThat(pace.getFactor()).isEqualTo(1);
  }

  private void addSamples(int count, long latencyNanos, boolean hasBacklog) {
    for (int index = 0; index < count; index++) {
      pace.addSample(latencyNanos, hasBacklog);
    }
  }
}
