package io.quorumlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.PartitionLog.SequenceCheck;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.TestBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Log 0 gets each batch before its commit. Log 1 gets most of them later, without a snapshot. */
class CommittedRunTest {
  private static final int SHARED_BATCH_COUNT = 30;

  private final StoreHarness harness = new StoreHarness(1);
  private final List<TestBatch> batches = new ArrayList<>();

  @BeforeEach
  void startStore() {
    harness.setValue(StorageSettings.INDEX_INTERVAL_BYTES, 4096);
    harness.setValue(StorageSettings.CACHE_BYTES, 1 << 20);
    harness.startStore();
    harness.store.raiseFeatureLevel(FeatureLevels.LATEST);
  }

  @ParameterizedTest
  @ValueSource(strings = {"memory", "WAL", "segment"})
  void answersRetriesLikeItsSource(String location) {
    createBatches(400);
    appendToSource();
    copyBatches(batches.size(), 100);
    if (location.equals("segment")) {
      harness.waitForCheckpoint();
    }
    if (!location.equals("memory")) {
      harness.restartAfterPowerLoss();
    }

    assertThat(harness.simulator.getEventCount("storage.block_appended")).isBetween(10L, 20L);
    harness.assertContents(1, batches);
    assertSameAnswers();
  }

  @Test
  void restoresProducersWhenUncommittedBatchesAreTruncated() {
    createBatches(400);
    List<TestBatch> committed = List.copyOf(batches.subList(0, 350));
    copyBatches(committed.size(), 400);

    harness.openLog(1).truncateTo(committed.size());
    harness.syncStore();
    harness.restartAfterPowerLoss();

    batches.retainAll(committed);
    appendToSource();
    harness.assertContents(1, committed);
    assertSameAnswers();
  }

  @Test
  void startsNoCheckpointForBlocksBelowTheUrgentSize() {
    for (int offset = 0; offset < 1000; offset++) {
      batches.add(TestBatch.createPlain(offset, 0, 80));
    }
    harness.simulator.runFor(Duration.ofMillis(2100));

    copyBatches(batches.size(), 100);
    harness.simulator.runFor(Duration.ofMillis(300));

    assertThat(harness.store.getSyncedPosition())
        .isGreaterThan(2L * harness.settings.get(StorageSettings.CHECKPOINT_BYTES));
    assertThat(harness.listPaths("segment")).isEmpty();
  }

  /**
   * Producer 3 is rare, producer 2 raises its epoch, producer 1 skips sequences once, and the
   * leader epoch changes twice.
   */
  private void createBatches(int batchCount) {
    var random = new SplittableRandom(7);
    int[] sequences = new int[4];
    for (int offset = 0; offset < batchCount; offset++) {
      if (offset == 200) {
        sequences[1] += 3;
        sequences[2] = 0;
      }
      int producerId = offset % 90 == 0 ? 3 : random.nextInt(-1, 3);
      batches.add(
          new TestBatch(
              offset,
              offset < SHARED_BATCH_COUNT ? 0 : 1 + offset / 270,
              producerId,
              (short) (producerId == 2 && offset >= 200 ? 1 : 0),
              producerId < 0 ? -1 : sequences[producerId]++,
              List.of(10L * offset),
              40));
    }
  }

  private void appendToSource() {
    PartitionLog source = harness.openLog(0);
    for (TestBatch batch : batches) {
      source.appendBatches(batch.encode());
      source.advanceHighWatermark(source.getEndOffset());
    }
    harness.syncStore();
  }

  private void copyBatches(long committedOffset, int chunkBatchCount) {
    PartitionLog copy = harness.openLog(1);
    copy.appendBatches(TestBatch.encodeAll(batches.subList(0, SHARED_BATCH_COUNT)));
    for (int index = SHARED_BATCH_COUNT; index < batches.size(); index += chunkBatchCount) {
      int endIndex = Math.min(batches.size(), index + chunkBatchCount);
      copy.appendBatches(TestBatch.encodeAll(batches.subList(index, endIndex)), committedOffset);
      copy.advanceHighWatermark(committedOffset);
      harness.syncStore();
    }
  }

  /** Compares the answers to a retry of each batch, and to the batch that would follow it. */
  private void assertSameAnswers() {
    for (TestBatch batch : batches) {
      for (int shift = 0; shift <= 1 && batch.producerId() >= 0; shift++) {
        var retry =
            new TestBatch(
                0,
                0,
                batch.producerId(),
                batch.producerEpoch(),
                batch.baseSequence() + shift,
                batch.timestamps(),
                40);
        assertThat(classifyRetry(1, retry)).as("%s", retry).isEqualTo(classifyRetry(0, retry));
      }
    }
  }

  /** A log may know the offset of more than the last five batches, depending on its capacity. */
  private SequenceCheck classifyRetry(int partitionIndex, TestBatch retry) {
    SequenceCheck result = harness.checkSequence(harness.openLog(partitionIndex), retry);
    return result instanceof SequenceCheck.Duplicate && !isRecent(retry)
        ? new SequenceCheck.OldDuplicate()
        : result;
  }

  private boolean isRecent(TestBatch retry) {
    return batches.reversed().stream()
        .filter(batch -> batch.producerId() == retry.producerId())
        .limit(5)
        .anyMatch(batch -> batch.baseSequence() == retry.baseSequence());
  }
}
