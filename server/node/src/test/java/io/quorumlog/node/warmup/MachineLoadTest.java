package io.quorumlog.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MachineLoadTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "an idle machine, 4, 10, 2, true, false",
    "a warm-up beside idle brokers, 4, 90, 70, false, false",
    "a warm-up that fills two cores alone, 2, 100, 90, false, false",
    "a warm-up beside six loaded brokers, 4, 99, 20, false, true",
    "eight warm-ups on a large machine, 32, 80, 9, false, false",
    "a saturated large machine, 32, 98, 5, false, true"
  })
  void warmupYieldsOnlyToOtherProcessesOfSaturatedMachine(
      String description,
      int coreCount,
      long busyPercent,
      long processPercent,
      boolean expectsAdmission,
      boolean expectsCancellation) {
    var load = new MachineLoad(100, busyPercent, processPercent);

    assertThat(load.admitsWarmup(coreCount)).as(description).isEqualTo(expectsAdmission);
    assertThat(load.cancelsWarmup(coreCount)).as(description).isEqualTo(expectsCancellation);
  }
}
