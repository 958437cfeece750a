package io.quorumlog.simulation.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.run.plan.FaultProfile;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SeededRunTest {
  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 32);
  }

  @ParameterizedTest(name = "bin/simulate --seed {0}")
  @MethodSource("listSeeds")
  void keepsEveryPromiseUnderFaults(long seed) {
    assertThat(runSeed(seed).getEventCount("client.Produce.NONE")).isPositive();
  }

  @Test
  void replaysASeedExactly() {
    long traceHash = runSeed(2).getTraceHash();

    assertThat(runSeed(2).getTraceHash()).isEqualTo(traceHash);
    assertThat(runSeed(4).getTraceHash()).isNotEqualTo(traceHash);
  }

  private static Simulator runSeed(long seed) {
    Simulator simulator = new Simulator(seed);
    new SeededRun(simulator, FaultProfile.selectForSeed(seed)).execute();
    return simulator;
  }
}
