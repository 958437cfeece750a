package io.quorumlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A sync takes 1 ms, plus a fixed time for each concurrent read. */
class ReadConcurrencyTest {
  private static final long SYNC_NANOS = 1_000_000;

  private final ReadConcurrency concurrency = new ReadConcurrency(8);
  private long nowNanos = 1;

  @ParameterizedTest
  @CsvSource({"100, 8, 8", "300, 2, 4", "5000, 1, 1"})
  void limitFollowsDelayOfSyncs(long microsPerRead, int minLimit, int maxLimit) {
    runSyncs(100, 0);
    runSyncs(100, 1000 * microsPerRead);

    for (int round = 0; round < 100; round++) {
      runSyncs(7, 1000 * microsPerRead);
      assertThat(concurrency.getLimit(nowNanos)).isBetween(minLimit, maxLimit);
    }
  }

  @Test
  void limitIsLiftedWithoutWrites() {
    runSyncs(100, 0);
    runSyncs(100, 5_000_000);

    assertThat(concurrency.getLimit(nowNanos + 2_000_000_000)).isEqualTo(8);
  }

  private void runSyncs(int syncCount, long nanosPerRead) {
    for (int count = 0; count < syncCount; count++) {
      long durationNanos = SYNC_NANOS + nanosPerRead * concurrency.getLimit(nowNanos);
      nowNanos += durationNanos + 1;
      concurrency.recordSync(nowNanos, durationNanos, nanosPerRead > 0);
    }
  }
}
