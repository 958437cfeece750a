package io.quorumlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.TestBatch;
import io.quorumlog.storage.file.FileNames;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Retention by time ends at the last expired record, not at the first unexpired one. */
class ExpirySearchTest {
  private static final long NO_TIMESTAMP = -1;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsUndatedRecordsUntilALaterRecordExpires(boolean isCheckpointed) {
    StoreHarness harness = new StoreHarness(1);
    harness.startStore();
    PartitionLog log = harness.openLog(0);
    appendBatch(log, 0, List.of(NO_TIMESTAMP, NO_TIMESTAMP, 100L, NO_TIMESTAMP, 200L));
    harness.syncStore();
    if (isCheckpointed) {
      harness.waitForCheckpoint();
    }

    assertThat(findExpiredOffset(harness, log, 100)).isZero();
    assertThat(findExpiredOffset(harness, log, 101)).isEqualTo(3);
    assertThat(findExpiredOffset(harness, log, 201)).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expiresUnreadableNewestBatchOnceTheDamageIsReported(boolean isSegmentMissing) {
    StoreHarness harness = new StoreHarness(1);
    harness.startStore();
    for (long offset = 0; offset < 3; offset++) {
      appendBatch(harness.openLog(0), offset, List.of(100 + offset));
      harness.waitForCheckpoint();
    }
    String path = harness.listPaths(FileNames.SEGMENT_PREFIX).getLast();
    appendBatch(harness.openLog(0), 3, List.of(NO_TIMESTAMP));
    harness.waitForCheckpoint();
    harness.restartAfterPowerLoss();
    if (isSegmentMissing) {
      harness.deleteFile(path);
    } else {
      harness.disk.flipBit(path, 100);
    }
    PartitionLog log = harness.openLog(0);

    assertThat(findExpiredOffset(harness, log, 200)).isZero();
    assertThat(log.hasUnreadableRange()).isTrue();
    assertThat(findExpiredOffset(harness, log, 102)).isLessThan(3);
    assertThat(findExpiredOffset(harness, log, 200)).isEqualTo(3);
  }

  @Test
  void agreesWithLinearSearchOverGapsAndUndatedRecords() {
    for (int seed = 0; seed < 20; seed++) {
      RandomGenerator random = new SplittableRandom(seed);
      StoreHarness harness = new StoreHarness(seed);
      harness.startStore();
      PartitionLog log = harness.openLog(0);
      NavigableMap<Long, Long> timestampsByOffset = new TreeMap<>();
      for (int round = 0; round < 40; round++) {
        long baseOffset = log.getEndOffset() + (random.nextBoolean() ? 0 : random.nextInt(1000));
        List<Long> timestamps = new ArrayList<>();
        for (int count = random.nextInt(1, 5); count > 0; count--) {
          long timestamp = random.nextInt(3) == 0 ? NO_TIMESTAMP : 10L * round + random.nextInt(30);
          timestampsByOffset.put(baseOffset + timestamps.size(), timestamp);
          timestamps.add(timestamp);
        }
        appendBatch(log, baseOffset, timestamps);
        harness.syncStore();
        if (random.nextInt(5) == 0) {
          harness.waitForCheckpoint();
        }
        long cutoffMillis = random.nextLong(1, 10L * round + 40);

        long offset = Math.max(log.getStartOffset(), findExpiredOffset(harness, log, cutoffMillis));

        assertThat(offset)
            .as("seed=%d, round=%d", seed, round)
            .isEqualTo(searchLinearly(timestampsByOffset, log.getStartOffset(), cutoffMillis));
        if (random.nextBoolean()) {
          log.advanceStartOffset(offset);
        }
      }
    }
  }

  private static long searchLinearly(
      NavigableMap<Long, Long> timestampsByOffset, long startOffset, long cutoffMillis) {
    return timestampsByOffset.tailMap(startOffset).entrySet().stream()
        .takeWhile(entry -> entry.getValue() < cutoffMillis)
        .filter(entry -> entry.getValue() != NO_TIMESTAMP)
        .mapToLong(entry -> entry.getKey() + 1)
        .max()
        .orElse(startOffset);
  }

  private static void appendBatch(PartitionLog log, long baseOffset, List<Long> timestamps) {
    log.appendBatches(new TestBatch(baseOffset, 0, -1, (short) -1, -1, timestamps, 2000).encode());
    log.advanceHighWatermark(log.getEndOffset());
  }

  private static long findExpiredOffset(StoreHarness harness, PartitionLog log, long cutoffMillis) {
    return harness.<Long>waitForResult(
        callback -> log.findExpiredOffset(cutoffMillis, callback::accept));
  }
}
