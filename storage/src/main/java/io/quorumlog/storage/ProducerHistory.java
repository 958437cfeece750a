package io.quorumlog.storage;

import io.netty.buffer.ByteBuf;
import io.quorumlog.storage.PartitionLog.SequenceCheck;
import java.util.Arrays;

/**
 * The recent batches of one idempotent producer in one partition: all uncommitted ones and the five
 * before them. Truncation removes uncommitted batches only, so it restores the earlier state
 * exactly.
 */
final class ProducerHistory {
  static final SequenceCheck ACCEPTED = new SequenceCheck.Accepted();

  /** Clients keep at most this many batches in flight per partition. */
  private static final int RETAINED_BATCH_COUNT = 5;

  private static final int BASE_OFFSET = 0;
  private static final int MAX_TIMESTAMP = 1;

  /** The producer epoch in the high half and the base sequence in the low half. */
  private static final int EPOCH_AND_SEQUENCE = 2;

  private static final int LAST_OFFSET_DELTA = 3;
  private static final int FIELD_COUNT = 4;

  private long[] fields;
  private int batchCount;
  private long lastAppendMillis;

  ProducerHistory(long[] storedFields, long lastAppendMillis) {
    this.fields = storedFields.clone();
    this.batchCount = storedFields.length / FIELD_COUNT;
    this.lastAppendMillis = lastAppendMillis;
  }

  long[] copyFields() {
    return Arrays.copyOf(fields, batchCount * FIELD_COUNT);
  }

  long getLastAppendMillis() {
    return lastAppendMillis;
  }

  boolean isEmpty() {
    return batchCount == 0;
  }

  long getLastEndOffset() {
    return getEndOffset(batchCount - 1);
  }

  void addBatch(ByteBuf batches, int batchIndex, long highWatermark, long nowMillis) {
    if (batchCount * FIELD_COUNT == fields.length) {
      removeObsoleteBatches(highWatermark);
    }
    int base = batchCount * FIELD_COUNT;
    if (base == fields.length) {
      fields = Arrays.copyOf(fields, (batchCount + batchCount / 2 + 1) * FIELD_COUNT);
    }
    fields[base + BASE_OFFSET] = batches.getLong(batchIndex + BatchHeader.BASE_OFFSET);
    fields[base + MAX_TIMESTAMP] = batches.getLong(batchIndex + BatchHeader.MAX_TIMESTAMP);
    fields[base + EPOCH_AND_SEQUENCE] =
        ((long) batches.getShort(batchIndex + BatchHeader.PRODUCER_EPOCH) << Integer.SIZE)
            | batches.getUnsignedInt(batchIndex + BatchHeader.BASE_SEQUENCE);
    fields[base + LAST_OFFSET_DELTA] = batches.getInt(batchIndex + BatchHeader.LAST_OFFSET_DELTA);
    batchCount++;
    lastAppendMillis = nowMillis;
  }

  /** Removes the batches that five later committed ones have superseded. */
  void removeObsoleteBatches(long highWatermark) {
    int count = 0;
    while (count + RETAINED_BATCH_COUNT < batchCount
        && getEndOffset(count + RETAINED_BATCH_COUNT) <= highWatermark) {
      count++;
    }
    batchCount -= count;
    System.arraycopy(fields, count * FIELD_COUNT, fields, 0, batchCount * FIELD_COUNT);
  }

  void truncateTo(long endOffset) {
    while (batchCount > 0 && getLastEndOffset() > endOffset) {
      batchCount--;
    }
  }

  SequenceCheck checkSequence(short producerEpoch, int baseSequence, int lastSequence) {
    int newest = batchCount - 1;
    if (producerEpoch < getProducerEpoch(newest)) {
      return new SequenceCheck.StaleEpoch();
    }
    if (producerEpoch > getProducerEpoch(newest)) {
      // A client raises its epoch locally and restarts its sequence (KIP-360).
      return baseSequence == 0 ? ACCEPTED : new SequenceCheck.OutOfOrder();
    }
    if (baseSequence == addToSequence(getLastSequence(newest), 1)) {
      return ACCEPTED;
    }
    for (int index = newest; index >= Math.max(0, batchCount - RETAINED_BATCH_COUNT); index--) {
      if (getProducerEpoch(index) == producerEpoch
          && getBaseSequence(index) == baseSequence
          && getLastSequence(index) == lastSequence) {
        return new SequenceCheck.Duplicate(
            getField(index, BASE_OFFSET), getEndOffset(index), getField(index, MAX_TIMESTAMP));
      }
    }
    return new SequenceCheck.OutOfOrder();
  }

  private long getField(int index, int field) {
    return fields[index * FIELD_COUNT + field];
  }

  private long getEndOffset(int index) {
    return getField(index, BASE_OFFSET) + getField(index, LAST_OFFSET_DELTA) + 1;
  }

  private short getProducerEpoch(int index) {
    return (short) (getField(index, EPOCH_AND_SEQUENCE) >> Integer.SIZE);
  }

  private int getBaseSequence(int index) {
    return (int) getField(index, EPOCH_AND_SEQUENCE);
  }

  private int getLastSequence(int index) {
    return addToSequence(getBaseSequence(index), (int) getField(index, LAST_OFFSET_DELTA));
  }

  /** Sequences wrap from 2^31-1 to 0. */
  private static int addToSequence(int sequence, int increment) {
    return (sequence + increment) & Integer.MAX_VALUE;
  }
}
