package io.quorumlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.TestBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Log 1 is a copy of log 0, which has small batches of several epochs, producers and times. */
class BatchBlockTest {
  private static final int BATCH_COUNT = 60;

  private final StoreHarness harness = new StoreHarness(1);
  private final List<TestBatch> batches = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(strings = {"memory", "WAL", "segment"})
  void answersLikeItsSource(String location) {
    copyLog(FeatureLevels.LATEST, BATCH_COUNT);
    if (location.equals("segment")) {
      harness.waitForCheckpoint();
    }
    if (!location.equals("memory")) {
      harness.restartAfterPowerLoss();
    }
    PartitionLog source = harness.openLog(0);
    PartitionLog copy = harness.openLog(1);

    assertThat(harness.simulator.getEventCount("storage.block_appended")).isBetween(10L, 25L);
    assertThat(copy.getHighWatermark()).isEqualTo(BATCH_COUNT);
    for (int offset = 0; offset < BATCH_COUNT; offset++) {
      TestBatch batch = batches.get(offset);
      assertThat(readBytes(copy, offset, offset + 1, 5000)).isEqualTo(batch.encode());
      assertThat(readBytes(copy, offset, BATCH_COUNT, 1)).isEqualTo(batch.encode());
      assertThat(copy.findEpochOfOffset(offset)).isEqualTo(batch.leaderEpoch());
      // A snapshot has the last five batches of each of the three producers.
      if (offset >= BATCH_COUNT - 15) {
        assertThat(harness.checkSequence(copy, batch))
            .isEqualTo(harness.checkSequence(source, batch));
      }
      long timestampMillis = batch.timestamps().getFirst();
      assertThat(harness.findOffsetByTimestamp(copy, timestampMillis))
          .isEqualTo(harness.findOffsetByTimestamp(source, timestampMillis));
    }
    harness.assertContents(1, batches);
  }

  @Test
  void keepsUncommittedBatchesTruncatable() {
    copyLog(FeatureLevels.LATEST, 33);

    harness.openLog(1).truncateTo(34);
    harness.syncStore();
    harness.restartAfterPowerLoss();

    assertThat(harness.openLog(1).getHighWatermark()).isLessThanOrEqualTo(33);
    harness.assertContents(1, batches.subList(0, 34));
  }

  @Test
  void startsInsideBlockAfterDeletion() {
    copyLog(FeatureLevels.LATEST, BATCH_COUNT);

    harness.openLog(1).advanceStartOffset(2);

    harness.assertContents(1, batches.subList(2, BATCH_COUNT));
    harness.waitForCheckpoint();
    harness.restartAfterPowerLoss();
    harness.assertContents(1, batches.subList(2, BATCH_COUNT));
  }

  @Test
  void findsNoBatchesInDeletedLog() {
    copyLog(FeatureLevels.LATEST, BATCH_COUNT);
    PartitionLog copy = harness.openLog(1);

    harness.store.deleteLog(StoreHarness.getPartitionId(1));

    var slice = Objects.requireNonNull(harness.readSlice(copy, 10, BATCH_COUNT, 5000));
    assertThat(slice.getSizeBytes()).isZero();
  }

  @Test
  void writesNoBlockBelowItsFeatureLevel() {
    copyLog(FeatureLevels.BLOCK_ENTRIES - 1, BATCH_COUNT);

    assertThat(harness.simulator.getEventCount("storage.block_appended")).isZero();
    harness.assertContents(1, batches);
  }

  private void copyLog(int featureLevel, long committedOffset) {
    harness.startStore();
    harness.store.raiseFeatureLevel(featureLevel);
    var random = new SplittableRandom(7);
    for (int offset = 0; offset < BATCH_COUNT; offset++) {
      // Every twentieth timestamp is too far from the others for one block.
      long timestampMillis =
          offset % 20 == 19 ? (1L << 40) + offset : 10L * offset + random.nextInt(100);
      batches.add(
          new TestBatch(
              offset,
              offset / 25,
              offset % 3,
              (short) 0,
              offset / 3,
              List.of(timestampMillis),
              40));
    }
    PartitionLog source = harness.openLog(0);
    source.appendBatches(TestBatch.encodeAll(batches));
    source.advanceHighWatermark(BATCH_COUNT);
    harness.waitForCheckpoint();
    PartitionLog copy = harness.openLog(1);
    harness.installSnapshot(source.openSnapshot(0), copy);
    copy.appendBatches(TestBatch.encodeAll(batches), committedOffset);
    copy.advanceHighWatermark(committedOffset);
    harness.syncStore();
    harness.simulator.runFor(Duration.ofMillis(300));
  }

  private ByteBuf readBytes(PartitionLog log, long fromOffset, long toOffset, int maxBytes) {
    ByteBuf output = Unpooled.buffer();
    Objects.requireNonNull(harness.readSlice(log, fromOffset, toOffset, maxBytes)).writeTo(output);
    return output;
  }
}
