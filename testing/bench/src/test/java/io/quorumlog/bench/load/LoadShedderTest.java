package io.quorumlog.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoadShedderTest {
  private static final long MAX_WAIT_NANOS = LoadShedder.MAX_WAIT.toNanos();

  private final LoadShedder shedder = new LoadShedder();

  @Test
  void shedsAndCountsOnlyRecordsBeyondMaxWait() {
    assertThat(shedder.shedRecord(MAX_WAIT_NANOS)).isFalse();
    assertThat(shedder.shedRecord(MAX_WAIT_NANOS + 1)).isTrue();
    assertThat(shedder.getShedCount()).isOne();
  }

  @Test
  void shedsNothingOnceDisabled() {
    shedder.disableShedding();

    assertThat(shedder.shedRecord(Long.MAX_VALUE)).isFalse();
    assertThat(shedder.getShedCount()).isZero();
  }
}
