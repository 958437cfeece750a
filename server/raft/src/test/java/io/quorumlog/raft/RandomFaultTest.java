package io.quorumlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Seeded fault runs. {@code -Draft.firstSeed} and {@code -Draft.seedCount} select other seeds. */
class RandomFaultTest {
  static LongStream listSeeds() {
    long firstSeed = Long.getLong("raft.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("raft.seedCount", 150));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void staysSafeUnderFaultsAndConverges(long seed) {
    assertThat(new RandomFaultRun(seed).runToConvergence().getEventCount("raft.voter_verified"))
        .isPositive();
  }

  @Test
  void repeatsRunWithSameSeed() {
    assertThat(new RandomFaultRun(3).runToConvergence().getTraceHash())
        .isEqualTo(new RandomFaultRun(3).runToConvergence().getTraceHash());
  }
}
