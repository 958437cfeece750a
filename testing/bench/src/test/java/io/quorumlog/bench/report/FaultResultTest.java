package io.quorumlog.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class FaultResultTest {
  @Test
  void mergesScheduledFaultByLongestTimeAndSumOfCounts() {
    assertThat(
            FaultResult.mergeFaults(
                List.of(createFault(10, 80, 3), createFault(20, 50, 1), createFault(10, 120, 4))))
        .containsExactly(createFault(10, 120, 7), createFault(20, 50, 1));
  }

  @Test
  void keepsUnscheduledFaultsSeparate() {
    List<FaultResult> faults = List.of(createFault(null, 80, 3), createFault(null, 120, 4));
    assertThat(FaultResult.mergeFaults(faults)).isEqualTo(faults);
  }

  private static FaultResult createFault(
      @Nullable Integer atSeconds, double writableMillis, double leaderEpochChanges) {
    return new FaultResult(
        "kill-broker",
        List.of(1),
        Map.of(
            FaultMeasure.WRITABLE_MS,
            writableMillis,
            FaultMeasure.LEADER_EPOCH_CHANGES,
            leaderEpochChanges),
        atSeconds,
        null);
  }
}
