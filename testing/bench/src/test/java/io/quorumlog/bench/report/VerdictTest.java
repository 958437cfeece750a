package io.quorumlog.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VerdictTest {
  @Test
  void passesOnlyWithoutViolationsAndShedRecords() {
    assertThat(Verdict.judgeRun(0, 0, List.of())).isEqualTo(Verdict.PASSED);
    assertThat(Verdict.judgeRun(0, 1, List.of())).isEqualTo(Verdict.OVERLOADED);
    assertThat(Verdict.judgeRun(1, 1, List.of())).isEqualTo(Verdict.FAILED);
  }

  @ParameterizedTest
  @CsvSource({"40000, 2000, true", "40000, 39000, false", "2, 1, false", "0, 0, false"})
  void detectsOverloadFromRates(double offeredRate, double achievedRate, boolean expected) {
    var latencies = new Latencies(0, 0, 0, 0, 0, "");
    var driver =
        new StepResult.DriverResult(offeredRate, achievedRate, latencies, latencies, 0, 0, false);

    assertThat(driver.isOverloaded(8)).isEqualTo(expected);
  }
}
