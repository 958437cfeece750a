package io.quorumlog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/**
 * Seeded fault runs. {@code -Dreplication.firstSeed} and {@code -Dreplication.seedCount} select
 * others.
 */
class RandomFaultTest {
  @Test
  void keepsPromisesAndRecoversUnderRandomFaults() {
    long firstSeed = Long.getLong("replication.firstSeed", 0);
    Map<String, Long> eventCounts = new TreeMap<>();
    for (long seed = firstSeed;
        seed < firstSeed + Long.getLong("replication.seedCount", 30);
        seed++) {
      try {
        new RandomFaultRun(seed)
            .execute()
            .getEventCounts()
            .forEach((name, count) -> eventCounts.merge(name, count, Long::sum));
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("failed with -Dreplication.firstSeed=" + seed, e);
      }
    }
    assertThat(eventCounts)
        .containsKeys(
            "test.append_acknowledged",
            "replication.log_truncated",
            "replication.log_reset",
            "replication.duplicate_batch",
            "replication.shrink_proposed",
            "replication.catch_up_disk_read",
            "replication.leader_drained");
  }

  @Test
  void repeatsRunForSameSeed() {
    assertThat(new RandomFaultRun(1).execute().getTraceHash())
        .isEqualTo(new RandomFaultRun(1).execute().getTraceHash());
  }
}
