package io.quorumlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/**
 * Compares the store with a list-based model. {@code -Dstorage.firstSeed} and {@code
 * -Dstorage.seedCount} select other seeds.
 */
class WalLogStoreModelTest {
  private static final int FIRST_SEED = Integer.getInteger("storage.firstSeed", 0);
  private static final int SEED_COUNT = Integer.getInteger("storage.seedCount", 100);

  /**
   * Synced mutations survive a crash, an I/O error or a power loss at any disk operation, and none
   * of these looks like damage.
   */
  @Test
  void recoversPrefixOfMutationsAfterAnyCrash() {
    Map<String, Long> eventCounts = runSeeds(seed -> new ModelRun(seed, false));
    // A fault at a random time hits the cleaner only about once in 100 seeds.
    runSeeds(SEED_COUNT / 4, seed -> new ModelRun(seed, false).withCleanerFaults())
        .forEach((name, count) -> eventCounts.merge(name, count, Long::sum));

    assertThat(eventCounts)
        .containsOnlyKeys(
            "storage.checkpoint_failed",
            "storage.cleaner_failed",
            "storage.checkpoint_written",
            "storage.producer_files_merged",
            "storage.producer_lookup",
            "storage.segments_rewritten",
            "test.recovery_interrupted");
  }

  /**
   * A flipped bit or a truncated or missing file is reported, or is harmless, and never yields
   * wrong data.
   */
  @Test
  void reportsDamageAndNeverServesIt() {
    assertThat(runSeeds(seed -> new ModelRun(seed, true)))
        .containsKeys("storage.wal_damage_found", "storage.unreadable_range_found");
  }

  @Test
  void keepsEveryMutationWhileTheDiskFillsAndEmpties() {
    assertThat(runSeeds(seed -> new ModelRun(seed, false).withFullDisk()))
        .containsKeys(
            "storage.checkpoint_failed", "storage.cleaner_failed", "storage.wal_awaits_disk_space");
  }

  @Test
  void keepsTheSamePropertiesWithSegmentClassesAndUnreadableRanges() {
    assertThat(runSeeds(seed -> new ModelRun(seed, seed % 2 == 0).withSegmentClasses()))
        .containsKeys("storage.segments_rewritten", "storage.unreadable_range_found");
  }

  @Test
  void recoversNoLaterHighWatermarkWithoutOpenSegments() {
    assertThat(
            runSeeds(
                seed ->
                    new ModelRun(seed, seed % 2 == 0).withSegmentClasses().withoutOpenSegments()))
        .doesNotContainKeys("storage.open_segment_completed", "storage.open_segment_copied");
  }

  @Test
  void keepsTheSamePropertiesWithOpenSegments() {
    assertThat(runSeeds(seed -> new ModelRun(seed, false).withOpenSegments()))
        .containsKeys("storage.open_segment_completed", "storage.open_segment_copied");
    assertThat(runSeeds(seed -> new ModelRun(seed, true).withOpenSegments()))
        .containsKeys("storage.wal_damage_found", "storage.unreadable_range_found");
    assertThat(runSeeds(seed -> new ModelRun(seed, false).withOpenSegments().withFullDisk()))
        .containsKeys("storage.checkpoint_failed", "storage.wal_awaits_disk_space");
  }

  private static Map<String, Long> runSeeds(IntFunction<ModelRun> runFactory) {
    return runSeeds(SEED_COUNT, runFactory);
  }

  private static Map<String, Long> runSeeds(int seedCount, IntFunction<ModelRun> runFactory) {
    Map<String, Long> eventCounts = new TreeMap<>();
    for (int seed = FIRST_SEED; seed < FIRST_SEED + seedCount; seed++) {
      try {
        runFactory
            .apply(seed)
            .runSteps(600)
            .forEach((name, count) -> eventCounts.merge(name, count, Long::sum));
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError(
            "reproduce with -Dstorage.firstSeed=%d -Dstorage.seedCount=1".formatted(seed), e);
      }
    }
    return eventCounts;
  }
}
