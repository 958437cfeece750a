package io.quorumlog.simulation.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.run.plan.ClusterSize;
import io.quorumlog.simulation.run.plan.FaultProfile;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class SeededRunTest {
  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 32);
  }

  @ParameterizedTest(name = "bin/simulate --seed {0}")
  @MethodSource("listSeeds")
  void keepsEveryPromiseUnderFaults(long seed) {
    assertThat(runSeed(seed).getEventCount("client.Produce.NONE")).isPositive();
  }

  @ParameterizedTest(name = "bin/simulate --seed {0} --profile recovery")
  @MethodSource("listSeeds")
  void keepsAcknowledgedRecordsAcrossOutagesAndOperatorElections(long seed) {
    Simulator simulator = new Simulator(seed);
    new SeededRun(simulator, FaultProfile.RECOVERY, ClusterSize.SMALL).execute();

    assertThat(simulator.getEventCount("client.Produce.NONE")).isPositive();
  }

  @Test
  void passesSeedInWhichRejectedControllerFencedLiveBroker() {
    assertThat(runSeed(520_773).getEventCount("client.Produce.NONE")).isPositive();
  }

  @Test
  void replaysASeedExactly() {
    long traceHash = runSeed(2).getTraceHash();

    assertThat(runSeed(2).getTraceHash()).isEqualTo(traceHash);
    assertThat(runSeed(4).getTraceHash()).isNotEqualTo(traceHash);
  }

  @ParameterizedTest(name = "bin/simulate --seed {0} --size large")
  @ValueSource(longs = {4, 11})
  void keepsEveryPromiseInLargeCluster(long seed) {
    assertThat(runSeed(seed, ClusterSize.LARGE).getEventCount("client.Produce.NONE")).isPositive();
  }

  private static Simulator runSeed(long seed) {
    return runSeed(seed, ClusterSize.SMALL);
  }

  private static Simulator runSeed(long seed, ClusterSize size) {
    Simulator simulator = new Simulator(seed);
    new SeededRun(simulator, FaultProfile.selectForSeed(seed), size).execute();
    return simulator;
  }
}
