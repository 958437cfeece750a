package io.quorumlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.PartitionLog.SequenceCheck;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.TestBatch;
import io.quorumlog.storage.state.ProducerArena;
import io.quorumlog.storage.state.ProducerHistory;
import java.time.Duration;
import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ProducerStateTest {
  private static final long PRODUCER_ID = 17;
  private static final SequenceCheck ACCEPTED = new SequenceCheck.Accepted();
  private static final SequenceCheck OUT_OF_ORDER = new SequenceCheck.OutOfOrder();

  private final StoreHarness harness = new StoreHarness(4);
  private int leaderEpoch;

  @BeforeEach
  void startStore() {
    harness.setValue(StorageSettings.PRODUCER_EXPIRATION, 60_000);
    harness.startStore();
  }

  /**
   * A retry of any of the last five batches gets its original offsets, also from a checkpoint after
   * a restart.
   */
  @Test
  void recognizesLastFiveBatchesAfterRestart() {
    IntStream.range(0, 8).forEach(sequence -> appendBatch(0, sequence, 1));
    harness.openLog(0).advanceHighWatermark(8);
    harness.waitForCheckpoint();

    harness.restartAfterPowerLoss();

    assertThat(checkSequence(0, 2, 2)).isEqualTo(new SequenceCheck.OldDuplicate());
    assertThat(checkSequence(0, 3, 3)).isEqualTo(new SequenceCheck.Duplicate(3, 4, 5));
    assertThat(checkSequence(0, 8, 8)).isEqualTo(ACCEPTED);
    assertThat(checkSequence(0, 9, 9)).isEqualTo(OUT_OF_ORDER);
  }

  @Test
  void doesNotCountPauseTowardExpiration() {
    appendBatch(0, 0, 1);
    harness.openLog(0).advanceHighWatermark(1);
    harness.waitForCheckpoint();

    harness.machine.pause();
    harness.simulator.runFor(Duration.ofMinutes(2));
    harness.machine.resume();
    harness.appendCheckpointed(1, 1, 10);
    assertThat(checkSequence(0, 0, 0)).isEqualTo(new SequenceCheck.Duplicate(0, 1, 5));

    harness.simulator.runFor(Duration.ofMinutes(1));
    harness.appendCheckpointed(1, 1, 10);
    assertThat(checkSequence(0, 0, 0)).isEqualTo(ACCEPTED);
  }

  @Test
  void releasesMemoryOfBacklogOnceItIsCommitted() {
    var arena = new ProducerArena();
    ProducerHistory history = arena.allocateHistory(1, 1, 0);
    ByteBuf header = Unpooled.buffer().writeZero(BatchHeader.SIZE_BYTES);
    for (int offset = 0; offset < 2000; offset++) {
      history = history.ensureFreeCapacity(arena, offset < 1000 ? 0 : offset);
      history.addBatch(header.setLong(BatchHeader.BASE_OFFSET, offset), 0, 0);
    }

    assertThat(arena.getAllocatedLength()).isLessThanOrEqualTo(ProducerHistory.computeLength(20));
    assertThat(history.getLastEndOffset()).isEqualTo(2000);
  }

  /**
   * A pipelined second batch cannot overtake a first one that was refused, whether or not the log
   * is empty.
   */
  @Test
  void requiresSequenceZeroFromNewProducer() {
    assertThat(checkSequence(0, 1, 1)).isEqualTo(new SequenceCheck.UnknownProducer());
    harness.appendSynced(0, 1, 10);
    assertThat(checkSequence(0, 1, 1)).isEqualTo(new SequenceCheck.UnknownProducer());
    assertThat(checkSequence(0, 0, 0)).isEqualTo(ACCEPTED);
  }

  /**
   * A client writes on through the new leader while its last batches to the old one are unanswered.
   */
  @Test
  void recognizesLastBatchesOfEarlierLeaderEpoch() {
    for (int sequence = 0; sequence < 100; sequence++) {
      leaderEpoch = sequence / 20;
      appendBatch(0, sequence, 1);
    }
    harness.openLog(0).advanceHighWatermark(100);
    harness.waitForCheckpoint();
    harness.restartAfterPowerLoss();

    for (int sequence = 0; sequence < 100; sequence++) {
      assertThat(checkSequence(0, sequence, sequence))
          .isEqualTo(
              sequence >= 20 && sequence % 20 >= 15
                  ? new SequenceCheck.Duplicate(sequence, sequence + 1, 5)
                  : new SequenceCheck.OldDuplicate());
    }
    assertThat(checkSequence(0, 99, 100)).isEqualTo(OUT_OF_ORDER);
  }

  /**
   * A forgotten producer's batch may have been refused and then overtaken, so it is not known to be
   * stored.
   */
  @Test
  void doesNotReportSequenceBeforeFirstKnownOneAsStored() {
    harness.openLog(0).resetTo(100);
    IntStream.range(41, 50).forEach(sequence -> appendBatch(0, sequence, 1));

    assertThat(checkSequence(0, 40, 40)).isEqualTo(OUT_OF_ORDER);
  }

  @Test
  void knowsNoProducerAfterReset() {
    harness.openLog(0).resetTo(100);

    assertThat(checkSequence(0, 41, 41)).isEqualTo(new SequenceCheck.UnknownProducer());
  }

  @Test
  void acceptsHigherEpochAtSequenceZeroAndFencesLowerOne() {
    appendBatch(0, 0, 2);
    assertThat(checkSequence(1, 2, 2)).isEqualTo(OUT_OF_ORDER);
    assertThat(checkSequence(1, 0, 1)).isEqualTo(ACCEPTED);

    appendBatch(1, 0, 1);

    assertThat(checkSequence(0, 2, 2)).isEqualTo(new SequenceCheck.StaleEpoch());
  }

  @Test
  void wrapsSequenceInsideBatch() {
    appendBatch(0, Integer.MAX_VALUE - 1, 3);

    assertThat(checkSequence(0, Integer.MAX_VALUE - 1, 0))
        .isEqualTo(new SequenceCheck.Duplicate(0, 3, 5));
    assertThat(checkSequence(0, 1, 1)).isEqualTo(ACCEPTED);
  }

  @Test
  void restoresEvictedBatchesAndEpochOnTruncation() {
    IntStream.range(0, 5).forEach(sequence -> appendBatch(0, sequence, 1));
    harness.openLog(0).advanceHighWatermark(5);
    IntStream.range(0, 20).forEach(sequence -> appendBatch(1, sequence, 1));
    harness.waitForCheckpoint();
    harness.restartAfterPowerLoss();

    harness.openLog(0).truncateTo(5);

    assertThat(checkSequence(0, 0, 0)).isEqualTo(new SequenceCheck.Duplicate(0, 1, 5));
    assertThat(checkSequence(0, 5, 5)).isEqualTo(ACCEPTED);
  }

  @Test
  void forgetsIdleProducer() {
    appendBatch(0, 0, 1);
    harness.appendCheckpointed(0, 1, 10);
    assertThat(checkSequence(0, 0, 0)).isInstanceOf(SequenceCheck.Duplicate.class);

    harness.simulator.runFor(Duration.ofSeconds(70));
    harness.appendCheckpointed(1, 1, 10);

    assertThat(checkSequence(0, 0, 0)).isEqualTo(ACCEPTED);
    harness.restartAfterPowerLoss();
    assertThat(checkSequence(0, 0, 0)).isEqualTo(ACCEPTED);
    assertThat(checkSequence(0, 1, 1)).isEqualTo(new SequenceCheck.UnknownProducer());
  }

  @Test
  void keepsProducerWhileWallClockIsAhead() {
    appendBatch(0, 0, 1);
    harness.appendCheckpointed(0, 1, 10);

    harness.machine.getClock().jumpWallClock(Duration.ofDays(2));
    harness.appendCheckpointed(1, 1, 10);
    assertThat(checkSequence(0, 0, 0)).isEqualTo(new SequenceCheck.Duplicate(0, 1, 5));

    harness.restartAfterPowerLoss();
    harness.appendCheckpointed(1, 1, 10);
    assertThat(checkSequence(0, 0, 0)).isEqualTo(new SequenceCheck.Duplicate(0, 1, 5));
  }

  @Test
  void keepsProducerThatWroteWhileWallClockWasBehind() {
    harness.machine.getClock().jumpWallClock(Duration.ofDays(-2));
    harness.restartAfterPowerLoss();
    appendBatch(0, 0, 1);
    harness.appendCheckpointed(0, 1, 10);

    harness.machine.getClock().jumpWallClock(Duration.ofDays(2));
    harness.appendCheckpointed(1, 1, 10);

    assertThat(checkSequence(0, 0, 0)).isEqualTo(new SequenceCheck.Duplicate(0, 1, 5));
  }

  private void appendBatch(int producerEpoch, int baseSequence, int recordCount) {
    PartitionLog log = harness.openLog(0);
    log.appendBatches(
        new TestBatch(
                log.getEndOffset(),
                leaderEpoch,
                PRODUCER_ID,
                (short) producerEpoch,
                baseSequence,
                Collections.nCopies(recordCount, 5L),
                10)
            .encode());
  }

  private SequenceCheck checkSequence(int producerEpoch, int baseSequence, int lastSequence) {
    return harness.checkSequence(
        harness.openLog(0), PRODUCER_ID, (short) producerEpoch, baseSequence, lastSequence);
  }
}
