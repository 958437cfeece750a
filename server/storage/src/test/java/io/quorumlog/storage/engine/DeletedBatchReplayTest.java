package io.quorumlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.PartitionLog.SequenceCheck;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.state.WalEntry;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * At feature level 5, an empty copy stored the producers below its start offset as {@code
 * DELETED_BATCH} entries. No current code writes them, so these tests encode them.
 */
class DeletedBatchReplayTest {
  private static final long START_OFFSET = 10_000;
  private static final long TIMESTAMP_MILLIS = 5;

  private final StoreHarness harness = new StoreHarness(1);

  @BeforeEach
  void createEmptyCopy() {
    harness.setValue(StorageSettings.CACHE_BYTES, 64 << 10);
    harness.setValue(StorageSettings.CHECKPOINT_BYTES, 1 << 20);
    harness.startStore();
    harness.openLog(0).resetTo(START_OFFSET);
  }

  /** 6,000 producers exceed the pool of 512 KiB. */
  @ParameterizedTest
  @ValueSource(ints = {1, 6_000})
  void recognizesRetriesAfterReplayCheckpointAndCopy(int producerCount) {
    for (int producerId = 0; producerId < producerCount; producerId++) {
      appendEntry(producerId, producerId, 0, 0);
    }

    replayWal();
    assertRecognizesRetries(0, producerCount);
    harness.waitForCheckpoint();
    harness.restartAfterPowerLoss();
    assertRecognizesRetries(0, producerCount);
    harness.copyLog(0, 1);
    assertRecognizesRetries(1, producerCount);

    assertThat(harness.openLog(0).getEndOffset()).isEqualTo(START_OFFSET);
    assertThat(harness.openLog(0).getDamage()).isEqualTo(PartitionLog.Damage.NONE);
  }

  @Test
  void keepsFirstStoredSequence() {
    for (int sequence = 5; sequence < 10; sequence++) {
      appendEntry(sequence, 1, sequence, 2);
    }

    replayWal();

    assertThat(checkSequence(0, 1, 1)).isEqualTo(new SequenceCheck.OutOfOrder());
    assertThat(checkSequence(0, 1, 2)).isEqualTo(new SequenceCheck.OldDuplicate());
    assertThat(checkSequence(0, 1, 9))
        .isEqualTo(new SequenceCheck.Duplicate(9, 10, TIMESTAMP_MILLIS));
    assertThat(checkSequence(0, 1, 10)).isEqualTo(new SequenceCheck.Accepted());
    // The source may have been a compacted log that lacked the producer's later batches.
    assertThat(checkSequence(0, 1, 11)).isEqualTo(new SequenceCheck.UnknownProducer());
  }

  /** Writes the header of a one-record batch to the WAL only, so that just a replay applies it. */
  private void appendEntry(long offset, long producerId, int sequence, int firstSequence) {
    ByteBuf header =
        Unpooled.buffer()
            .writeZero(BatchHeader.SIZE_BYTES)
            .setLong(BatchHeader.BASE_OFFSET, offset)
            .setInt(BatchHeader.BASE_TIMESTAMP, Integer.MIN_VALUE)
            .setInt(BatchHeader.BASE_TIMESTAMP + Integer.BYTES, firstSequence)
            .setLong(BatchHeader.MAX_TIMESTAMP, TIMESTAMP_MILLIS)
            .setLong(BatchHeader.PRODUCER_ID, producerId)
            .setInt(BatchHeader.BASE_SEQUENCE, sequence);
    ((WalPartitionLog) harness.openLog(0)).appendPayload(WalEntry.Type.DELETED_BATCH, header);
  }

  private void replayWal() {
    harness.syncStore();
    assertThat(harness.simulator.getEventCount("storage.checkpoint_written")).isZero();
    harness.restartAfterPowerLoss();
  }

  private void assertRecognizesRetries(int partitionIndex, int producerCount) {
    for (int producerId = 0; producerId < producerCount; producerId++) {
      assertThat(checkSequence(partitionIndex, producerId, 0))
          .isEqualTo(new SequenceCheck.Duplicate(producerId, producerId + 1, TIMESTAMP_MILLIS));
    }
  }

  private SequenceCheck checkSequence(int partitionIndex, long producerId, int sequence) {
    return harness.checkSequence(
        harness.openLog(partitionIndex), producerId, (short) 0, sequence, sequence);
  }
}
