package io.quorumlog.broker.produce;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DecompressionBudgetTest {
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final long BATCH_NANOS = 20_000;

  @ParameterizedTest
  @CsvSource({"1000000, 1000", "20000, 5100"})
  void admitsBatchesUpToTenPercentOfTheTime(long intervalNanos, int expectedCount) {
    var budget = new DecompressionBudget();
    int admittedCount = 0;
    for (long nowNanos = 0; nowNanos < SECOND_NANOS; nowNanos += intervalNanos) {
      if (budget.isAvailable(nowNanos)) {
        budget.chargeTime(nowNanos, nowNanos + BATCH_NANOS);
        admittedCount++;
      }
    }
    assertThat(admittedCount).isEqualTo(expectedCount);
  }
}
