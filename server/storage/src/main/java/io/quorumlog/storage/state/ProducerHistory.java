package io.quorumlog.storage.state;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.Timing;
import io.quorumlog.storage.ActiveProducer;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.PartitionLog.SequenceCheck;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;

/**
 * The recent batches of one idempotent producer in one partition: all uncommitted ones and the five
 * before them. Truncation removes uncommitted batches only, so it restores the earlier state
 * exactly.
 *
 * <p>After a leader change, the last five batches of the earlier leader epoch stay too. A client
 * that still waits for the old leader's answer goes on sending later batches to the new one, and
 * retries the earlier batch afterwards.
 *
 * <p>A history may be only the newest part of what is known, if earlier batches have been spilled.
 */
public final class ProducerHistory {
  public static final SequenceCheck ACCEPTED = new SequenceCheck.Accepted();

  /** Clients keep at most this many batches in flight per partition. */
  private static final int RETAINED_BATCH_COUNT = 5;

  /** How many leader epochs before the current one keep their last batches. */
  private static final int RETAINED_EARLIER_EPOCH_COUNT = 3;

  private static final int BASE_OFFSET = 0;
  private static final int MAX_TIMESTAMP = 1;

  /** The producer epoch in the high half and the base sequence in the low half. */
  private static final int EPOCH_AND_SEQUENCE = 2;

  /** The leader epoch in the high half and the last offset delta in the low half. */
  private static final int LEADER_EPOCH_AND_DELTA = 3;

  public static final int FIELD_COUNT = 4;

  // The header, which the batches follow.
  private static final int PRODUCER_ID = 0;
  private static final int LAST_APPEND_MILLIS = 1;
  private static final int LEADER_CHANGE_MILLIS = 2;

  /** The batch capacity in the high half and the batch count in the low half. */
  private static final int CAPACITY_AND_COUNT = 3;

  /** The log has every sequence of the newest producer epoch from this one on. */
  private static final int FIRST_SEQUENCE = 4;

  private static final int HEADER_LENGTH = 5;

  private final long[] fields;
  private final int startIndex;

  /** Creates a view of a part of a {@link ProducerArena}'s chunk. */
  ProducerHistory(long[] fields, int startIndex) {
    this.fields = fields;
    this.startIndex = startIndex;
  }

  /** Returns the number of array elements that a history with {@code batchCapacity} occupies. */
  public static int computeLength(int batchCapacity) {
    return HEADER_LENGTH + batchCapacity * FIELD_COUNT;
  }

  static void restoreHistory(StoredProducer stored, ProducerArena arena) {
    arena
        .allocateHistory(stored.producerId(), stored.getBatchCount(), stored.lastAppendMillis())
        .loadBatches(stored);
  }

  /** Returns a history with an array of its own. */
  static ProducerHistory fromStored(StoredProducer stored) {
    var history = new ProducerHistory(new long[computeLength(stored.getBatchCount())], 0);
    history.initialize(stored.producerId(), stored.getBatchCount(), stored.lastAppendMillis());
    history.loadBatches(stored);
    return history;
  }

  /** Returns an empty history with an array of its own, for {@link #addCommittedBatch}. */
  static ProducerHistory createForOneEpoch(long producerId, long nowMillis) {
    int batchCapacity = 2 * RETAINED_BATCH_COUNT;
    var history = new ProducerHistory(new long[computeLength(batchCapacity)], 0);
    history.initialize(producerId, batchCapacity, nowMillis);
    return history;
  }

  /**
   * Returns the history of a producer of which {@code older} and {@code newer} are parts. They may
   * have batches in common.
   */
  static StoredProducer joinParts(StoredProducer older, StoredProducer newer) {
    ProducerHistory olderHistory = fromStored(older);
    ProducerHistory newerHistory = fromStored(newer);
    int firstSequence = newer.firstSequence();
    if (olderHistory.getProducerEpoch(older.getBatchCount() - 1)
            == newerHistory.getProducerEpoch(newer.getBatchCount() - 1)
        && getDistance(older.firstSequence(), firstSequence)
            <= getDistance(older.firstSequence(), olderHistory.getNextSequence())) {
      firstSequence = older.firstSequence();
    }
    olderHistory.truncateTo(newerHistory.getField(0, BASE_OFFSET));
    int olderLength = olderHistory.getBatchCount() * FIELD_COUNT;
    long[] batchFields =
        Arrays.copyOf(older.batchFields(), olderLength + newer.batchFields().length);
    System.arraycopy(newer.batchFields(), 0, batchFields, olderLength, newer.batchFields().length);
    return new StoredProducer(
        newer.producerId(), newer.lastAppendMillis(), firstSequence, batchFields);
  }

  private void loadBatches(StoredProducer stored) {
    int count = stored.getBatchCount();
    System.arraycopy(stored.batchFields(), 0, fields, getArrayIndex(0), count * FIELD_COUNT);
    fields[startIndex + FIRST_SEQUENCE] = stored.firstSequence();
    setSize(count, count);
  }

  void initialize(long producerId, int batchCapacity, long nowMillis) {
    fields[startIndex + PRODUCER_ID] = producerId;
    fields[startIndex + LAST_APPEND_MILLIS] = nowMillis;
    fields[startIndex + LEADER_CHANGE_MILLIS] = nowMillis;
    setSize(batchCapacity, 0);
  }

  StoredProducer toStored() {
    return new StoredProducer(
        getProducerId(),
        getLastAppendMillis(),
        getFirstSequence(),
        Arrays.copyOfRange(fields, getArrayIndex(0), getArrayIndex(getBatchCount())));
  }

  StoredProducer copyBatch(int index) {
    return new StoredProducer(
        getProducerId(),
        getLastAppendMillis(),
        getBaseSequence(index),
        Arrays.copyOfRange(fields, getArrayIndex(index), getArrayIndex(index + 1)));
  }

  ActiveProducer describeLastBatch() {
    int index = getBatchCount() - 1;
    return new ActiveProducer(
        getProducerId(),
        getProducerEpoch(index),
        getLastSequence(index),
        getField(index, MAX_TIMESTAMP),
        getEndOffset(index),
        /* transactionOffset= */ -1);
  }

  long getProducerId() {
    return fields[startIndex + PRODUCER_ID];
  }

  long getLastAppendMillis() {
    return fields[startIndex + LAST_APPEND_MILLIS];
  }

  int getLength() {
    return computeLength(getBatchCapacity());
  }

  /**
   * A stall or a catch-up leaves hundreds of batches uncommitted for a moment. Returns whether it
   * shrank.
   */
  boolean trimCapacity() {
    int sufficientCapacity = 2 * Math.max(getBatchCount(), RETAINED_BATCH_COUNT);
    if (getBatchCapacity() <= 2 * sufficientCapacity) {
      return false;
    }
    setSize(sufficientCapacity, getBatchCount());
    return true;
  }

  /** Returns this history, or one that replaces it in {@code arena}. */
  public ProducerHistory ensureFreeCapacity(ProducerArena arena, long highWatermark) {
    if (getBatchCount() == getBatchCapacity()) {
      removeObsoleteBatches(highWatermark);
      if (trimCapacity()) {
        arena.releaseUnusedSpace();
        return Objects.requireNonNull(arena.findHistory(getProducerId()));
      }
    }
    int count = getBatchCount();
    if (count < getBatchCapacity()) {
      return this;
    }
    int capacity = count + count / 2 + 1;
    ProducerHistory larger = arena.allocateHistory(getProducerId(), capacity, 0);
    copyTo(larger);
    larger.setSize(capacity, count);
    return larger;
  }

  /** Overwrites the header and the batches of {@code target}. */
  void copyTo(ProducerHistory target) {
    System.arraycopy(
        fields, startIndex, target.fields, target.startIndex, computeLength(getBatchCount()));
  }

  boolean isEmpty() {
    return getBatchCount() == 0;
  }

  public long getLastEndOffset() {
    return getEndOffset(getBatchCount() - 1);
  }

  /** Requires that all batches of this history are committed, and have the same leader epoch. */
  void addCommittedBatch(ByteBuf batches, int batchIndex, long nowMillis) {
    if (getBatchCount() == getBatchCapacity()) {
      removeFirstBatches(getBatchCount() - RETAINED_BATCH_COUNT);
    }
    addBatch(batches, batchIndex, nowMillis);
  }

  /** Requires {@link #ensureFreeCapacity}. */
  public void addBatch(ByteBuf batches, int batchIndex, long nowMillis) {
    int base = getArrayIndex(getBatchCount());
    fields[base + BASE_OFFSET] = batches.getLong(batchIndex + BatchHeader.BASE_OFFSET);
    fields[base + MAX_TIMESTAMP] = batches.getLong(batchIndex + BatchHeader.MAX_TIMESTAMP);
    fields[base + EPOCH_AND_SEQUENCE] =
        ((long) batches.getShort(batchIndex + BatchHeader.PRODUCER_EPOCH) << Integer.SIZE)
            | batches.getUnsignedInt(batchIndex + BatchHeader.BASE_SEQUENCE);
    fields[base + LEADER_EPOCH_AND_DELTA] =
        ((long) batches.getInt(batchIndex + BatchHeader.LEADER_EPOCH) << Integer.SIZE)
            | batches.getUnsignedInt(batchIndex + BatchHeader.LAST_OFFSET_DELTA);
    if (getBatchCount() > 0
        && getLeaderEpoch(getBatchCount() - 1) != getLeaderEpoch(getBatchCount())) {
      fields[startIndex + LEADER_CHANGE_MILLIS] = nowMillis;
    }
    if (!followsPreviousBatch(getBatchCount())) {
      fields[startIndex + FIRST_SEQUENCE] = getBaseSequence(getBatchCount());
    }
    int statedSequence = FirstSequenceField.readSequence(batches, batchIndex);
    int baseSequence = getBaseSequence(getBatchCount());
    if (statedSequence != FirstSequenceField.ABSENT
        && getDistance(statedSequence, baseSequence)
            > getDistance(getFirstSequence(), baseSequence)) {
      fields[startIndex + FIRST_SEQUENCE] = statedSequence;
    }
    setSize(getBatchCapacity(), getBatchCount() + 1);
    fields[startIndex + LAST_APPEND_MILLIS] = nowMillis;
  }

  /**
   * Writes what {@link #addBatch} reads, for each batch that ends at or below {@code endOffset} and
   * is not obsolete, and removes the others. The written batches must be committed.
   */
  void writeHeaders(long endOffset, ByteBuf output) {
    truncateTo(endOffset);
    removeObsoleteBatches(endOffset);
    for (int index = 0; index < getBatchCount(); index++) {
      int headerIndex = output.writerIndex();
      output
          .writeZero(BatchHeader.SIZE_BYTES)
          .setLong(headerIndex + BatchHeader.BASE_OFFSET, getField(index, BASE_OFFSET))
          .setInt(headerIndex + BatchHeader.LEADER_EPOCH, getLeaderEpoch(index))
          .setInt(headerIndex + BatchHeader.LAST_OFFSET_DELTA, getLastOffsetDelta(index))
          .setLong(headerIndex + BatchHeader.MAX_TIMESTAMP, getField(index, MAX_TIMESTAMP))
          .setLong(headerIndex + BatchHeader.PRODUCER_ID, getProducerId())
          .setShort(headerIndex + BatchHeader.PRODUCER_EPOCH, getProducerEpoch(index))
          .setInt(headerIndex + BatchHeader.BASE_SEQUENCE, getBaseSequence(index));
      writeFirstSequence(output, headerIndex);
    }
  }

  /**
   * Sets the {@link FirstSequenceField} of a header, if no gap separates it from the newest batch.
   */
  void writeFirstSequence(ByteBuf headers, int headerIndex) {
    if (headers.getShort(headerIndex + BatchHeader.PRODUCER_EPOCH)
            == getProducerEpoch(getBatchCount() - 1)
        && containsSequence(headers.getInt(headerIndex + BatchHeader.BASE_SEQUENCE))) {
      FirstSequenceField.writeSequence(headers, headerIndex, getFirstSequence());
    }
  }

  private boolean containsSequence(int sequence) {
    return getDistance(getFirstSequence(), sequence)
        < getDistance(getFirstSequence(), getNextSequence());
  }

  /** Removes the batches that no retry is expected for. Uncommitted batches supersede none. */
  void removeObsoleteBatches(long highWatermark) {
    int count = getBatchCount();
    if (count <= RETAINED_BATCH_COUNT) {
      return;
    }
    if (getLeaderEpoch(0) != getLeaderEpoch(count - 1)) {
      removeObsoleteBatchesByEpoch(highWatermark);
      return;
    }
    // A busy producer gets here at nearly every append.
    int obsoleteCount = 0;
    while (obsoleteCount + RETAINED_BATCH_COUNT < count
        && getEndOffset(obsoleteCount + RETAINED_BATCH_COUNT) <= highWatermark) {
      obsoleteCount++;
    }
    removeFirstBatches(obsoleteCount);
  }

  /** Keeps only the newest of the batches that end at or below {@code endOffset}. */
  void removeOlderBatches(long endOffset) {
    int olderCount = 0;
    while (olderCount + 1 < getBatchCount() && getEndOffset(olderCount + 1) <= endOffset) {
      olderCount++;
    }
    removeFirstBatches(olderCount);
    setSize(getBatchCount(), getBatchCount());
  }

  private void removeFirstBatches(int removedCount) {
    setSize(getBatchCapacity(), getBatchCount() - removedCount);
    System.arraycopy(
        fields,
        getArrayIndex(removedCount),
        fields,
        getArrayIndex(0),
        getBatchCount() * FIELD_COUNT);
  }

  private void removeObsoleteBatchesByEpoch(long highWatermark) {
    int earlierEpochLimit =
        getLastAppendMillis() - fields[startIndex + LEADER_CHANGE_MILLIS]
                < Timing.PRODUCER_RETRY_PERIOD_MILLIS
            ? RETAINED_EARLIER_EPOCH_COUNT
            : 0;
    int committedCount = 0;
    int earlierEpochCount = 0;
    int countInEpoch = 0;
    int laterEpoch = 0;
    // The kept batches collect at the end of the array, newest first.
    int firstKeptIndex = getBatchCount();
    for (int index = getBatchCount() - 1; index >= 0; index--) {
      if (getEndOffset(index) <= highWatermark) {
        if (committedCount > 0 && getLeaderEpoch(index) != laterEpoch) {
          earlierEpochCount++;
          countInEpoch = 0;
        }
        laterEpoch = getLeaderEpoch(index);
        committedCount++;
        countInEpoch++;
      }
      if (committedCount <= RETAINED_BATCH_COUNT
          || (countInEpoch <= RETAINED_BATCH_COUNT && earlierEpochCount <= earlierEpochLimit)) {
        System.arraycopy(
            fields, getArrayIndex(index), fields, getArrayIndex(--firstKeptIndex), FIELD_COUNT);
      }
    }
    removeFirstBatches(firstKeptIndex);
  }

  void truncateTo(long endOffset) {
    while (getBatchCount() > 0 && getLastEndOffset() > endOffset) {
      int newest = getBatchCount() - 1;
      if (newest > 0 && !followsPreviousBatch(newest)) {
        int first = newest - 1;
        while (followsPreviousBatch(first)) {
          first--;
        }
        fields[startIndex + FIRST_SEQUENCE] = getBaseSequence(first);
      }
      setSize(getBatchCapacity(), newest);
    }
  }

  SequenceCheck checkSequence(
      short producerEpoch, int baseSequence, int lastSequence, Set<Long> differentBatchOffsets) {
    int newest = getBatchCount() - 1;
    if (producerEpoch < getProducerEpoch(newest)) {
      return new SequenceCheck.StaleEpoch();
    }
    if (producerEpoch > getProducerEpoch(newest)) {
      // A client raises its epoch locally and restarts its sequence (KIP-360).
      return baseSequence == 0 ? ACCEPTED : new SequenceCheck.OutOfOrder();
    }
    if (baseSequence == getNextSequence()) {
      return ACCEPTED;
    }
    boolean reusesSequence = false;
    for (int index = newest; index >= 0; index--) {
      if (getProducerEpoch(index) == producerEpoch
          && getBaseSequence(index) == baseSequence
          && getLastSequence(index) == lastSequence) {
        if (!differentBatchOffsets.contains(getField(index, BASE_OFFSET))) {
          return new SequenceCheck.Duplicate(
              getField(index, BASE_OFFSET), getEndOffset(index), getField(index, MAX_TIMESTAMP));
        }
        reusesSequence = true;
      }
    }
    if (reusesSequence) {
      return lastSequence == getLastSequence(newest) ? ACCEPTED : new SequenceCheck.OutOfOrder();
    }
    return containsSequence(baseSequence) && precedesRecentBatches(producerEpoch, lastSequence)
        ? new SequenceCheck.OldDuplicate()
        : new SequenceCheck.OutOfOrder();
  }

  /**
   * Returns whether {@code sequence} lies before the last five batches and in no retained one. Only
   * committed batches are removed, so it is committed.
   */
  private boolean precedesRecentBatches(short producerEpoch, int sequence) {
    int index = getBatchCount() - 1;
    while (index > 0
        && getProducerEpoch(index - 1) == producerEpoch
        && getLastSequence(index - 1) >= sequence) {
      index--;
    }
    // A sequence that is far below is ahead, across the wrap.
    int distance = getBaseSequence(index) - sequence;
    return index <= getBatchCount() - RETAINED_BATCH_COUNT
        && distance > 0
        && distance < Integer.MAX_VALUE / 2;
  }

  boolean precedesSequence(short producerEpoch, int sequence) {
    short newestEpoch = getProducerEpoch(getBatchCount() - 1);
    return producerEpoch == newestEpoch
        ? getDistance(getNextSequence(), sequence) < Integer.MAX_VALUE / 2
        : producerEpoch > newestEpoch;
  }

  private boolean followsPreviousBatch(int index) {
    return index > 0
        && getProducerEpoch(index - 1) == getProducerEpoch(index)
        && addToSequence(getLastSequence(index - 1), 1) == getBaseSequence(index);
  }

  private int getFirstSequence() {
    return (int) fields[startIndex + FIRST_SEQUENCE];
  }

  private int getNextSequence() {
    return addToSequence(getLastSequence(getBatchCount() - 1), 1);
  }

  private int getBatchCount() {
    return (int) fields[startIndex + CAPACITY_AND_COUNT];
  }

  private int getBatchCapacity() {
    return (int) (fields[startIndex + CAPACITY_AND_COUNT] >> Integer.SIZE);
  }

  private void setSize(int capacity, int count) {
    fields[startIndex + CAPACITY_AND_COUNT] = ((long) capacity << Integer.SIZE) | count;
  }

  private int getArrayIndex(int batchIndex) {
    return startIndex + computeLength(batchIndex);
  }

  private long getField(int index, int field) {
    return fields[getArrayIndex(index) + field];
  }

  private long getEndOffset(int index) {
    return getField(index, BASE_OFFSET) + getLastOffsetDelta(index) + 1;
  }

  int getLeaderEpoch(int index) {
    return (int) (getField(index, LEADER_EPOCH_AND_DELTA) >> Integer.SIZE);
  }

  private int getLastOffsetDelta(int index) {
    return (int) getField(index, LEADER_EPOCH_AND_DELTA);
  }

  private short getProducerEpoch(int index) {
    return (short) (getField(index, EPOCH_AND_SEQUENCE) >> Integer.SIZE);
  }

  private int getBaseSequence(int index) {
    return (int) getField(index, EPOCH_AND_SEQUENCE);
  }

  private int getLastSequence(int index) {
    return addToSequence(getBaseSequence(index), getLastOffsetDelta(index));
  }

  private static int getDistance(int fromSequence, int toSequence) {
    return addToSequence(toSequence, -fromSequence);
  }

  /** Sequences wrap from 2^31-1 to 0. */
  private static int addToSequence(int sequence, int increment) {
    return (sequence + increment) & Integer.MAX_VALUE;
  }
}
