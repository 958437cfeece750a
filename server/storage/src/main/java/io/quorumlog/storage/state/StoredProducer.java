package io.quorumlog.storage.state;

import io.netty.buffer.ByteBuf;
import io.quorumlog.storage.ActiveProducer;
import io.quorumlog.storage.PartitionLog.SequenceCheck;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable copy of a {@link ProducerHistory}, or of a part of one.
 *
 * @param firstSequence the log has every sequence of the newest producer epoch from this one on
 * @param batchFields {@link ProducerHistory#FIELD_COUNT} values for each of one or more batches
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared; the array is the stored form.
public record StoredProducer(
    long producerId, long lastAppendMillis, int firstSequence, long[] batchFields) {

  public StoredProducer {
    if (batchFields.length == 0 || batchFields.length % ProducerHistory.FIELD_COUNT != 0) {
      throw new IllegalArgumentException(
          "producerId=%d has %d batch fields".formatted(producerId, batchFields.length));
    }
  }

  /** Joins two parts of one producer's history, either of which may be absent. */
  public static @Nullable StoredProducer joinParts(
      @Nullable StoredProducer older, @Nullable StoredProducer newer) {
    if (older == null || newer == null) {
      return older == null ? newer : older;
    }
    return ProducerHistory.joinParts(older, newer);
  }

  /** Classifies a batch by the whole history of its producer, which is null if there is none. */
  public static SequenceCheck checkSequence(
      @Nullable StoredProducer producer,
      short producerEpoch,
      int baseSequence,
      int lastSequence,
      Set<Long> differentBatchOffsets) {
    if (producer == null) {
      return baseSequence == 0 ? ProducerHistory.ACCEPTED : new SequenceCheck.UnknownProducer();
    }
    return ProducerHistory.fromStored(producer)
        .checkSequence(producerEpoch, baseSequence, lastSequence, differentBatchOffsets);
  }

  /**
   * Notes {@link #firstSequence} in {@code header}, which is that of one of this producer's batches
   * and has no records, if it applies to that batch. The header's checksum is not updated.
   */
  public void writeFirstSequence(ByteBuf header) {
    ProducerHistory.fromStored(this).writeFirstSequence(header, 0);
  }

  /** Returns whether all batches precede {@code sequence} of {@code producerEpoch}. */
  public boolean precedesSequence(short producerEpoch, int sequence) {
    return ProducerHistory.fromStored(this).precedesSequence(producerEpoch, sequence);
  }

  /** Writes a header without records for each batch that ends at or below {@code endOffset}. */
  public void writeHeaders(long endOffset, ByteBuf output) {
    ProducerHistory.fromStored(this).writeHeaders(endOffset, output);
  }

  /** Returns a part for each batch, which states nothing about earlier sequences. */
  public List<StoredProducer> splitIntoBatches() {
    return IntStream.range(0, getBatchCount())
        .mapToObj(ProducerHistory.fromStored(this)::copyBatch)
        .toList();
  }

  public ActiveProducer describeLastBatch() {
    return ProducerHistory.fromStored(this).describeLastBatch();
  }

  public int getLastLeaderEpoch() {
    return ProducerHistory.fromStored(this).getLeaderEpoch(getBatchCount() - 1);
  }

  StoredProducer shiftTime(long deltaMillis) {
    return new StoredProducer(
        producerId, lastAppendMillis + deltaMillis, firstSequence, batchFields);
  }

  public int getBatchCount() {
    return batchFields.length / ProducerHistory.FIELD_COUNT;
  }

  public long getLastEndOffset() {
    return ProducerHistory.fromStored(this).getLastEndOffset();
  }

  /** Drops the batches that no retry is expected for. All must be committed. */
  public StoredProducer removeObsoleteBatches() {
    ProducerHistory history = ProducerHistory.fromStored(this);
    history.removeObsoleteBatches(Long.MAX_VALUE);
    return history.toStored();
  }

  /** Returns the batches that end at or below {@code endOffset}, or null if there are none. */
  public @Nullable StoredProducer truncateTo(long endOffset) {
    ProducerHistory history = ProducerHistory.fromStored(this);
    history.truncateTo(endOffset);
    return history.isEmpty() ? null : history.toStored();
  }
}
