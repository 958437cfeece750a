package io.quorumlog.storage.state;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.PartitionLog.SequenceCheck;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The idempotent producers of one partition, as far as they are in memory. */
public final class ProducerTable {

  /**
   * The result of {@link #encodeHeaders} ends after this many headers, or after {@link
   * #MIN_ENCODED_PRODUCER_COUNT} producers if that is later. It then has at most 1.3 MB.
   */
  public static final int MAX_ENCODED_COUNT = 5000;

  private static final int MIN_ENCODED_PRODUCER_COUNT = 1000;
  private static final int MAX_ENCODED_BYTES = MAX_ENCODED_COUNT * BatchHeader.SIZE_BYTES;

  private final ProducerArena producers = new ProducerArena();

  public ProducerTable(List<StoredProducer> storedProducers) {
    for (StoredProducer stored : storedProducers) {
      ProducerHistory.restoreHistory(stored, producers);
    }
  }

  /** Estimates the heap that the histories occupy. */
  public long getMemoryBytes() {
    return producers.getMemoryBytes();
  }

  public @Nullable StoredProducer copyProducer(long producerId) {
    ProducerHistory history = producers.findHistory(producerId);
    return history == null ? null : history.toStored();
  }

  /**
   * Returns the committed part of each history, sorted by producer id, and removes the histories
   * that have no other.
   */
  public List<StoredProducer> extractCommitted(long highWatermark) {
    List<StoredProducer> committed = new ArrayList<>(producers.getProducerCount());
    producers.removeIf(
        history -> {
          history.removeObsoleteBatches(highWatermark);
          boolean isCommitted = history.getLastEndOffset() <= highWatermark;
          StoredProducer part =
              isCommitted ? history.toStored() : history.toStored().truncateTo(highWatermark);
          if (part != null) {
            committed.add(part);
          }
          return isCommitted;
        });
    committed.sort(Comparator.comparingLong(StoredProducer::producerId));
    return committed;
  }

  /** Returns the stored form as a view, which is valid until the next change. */
  List<StoredProducer> viewProducers(long highWatermark) {
    producers.forEach(history -> history.removeObsoleteBatches(highWatermark));
    producers.releaseUnusedSpace();
    return producers.getProducerCount() == 0
        ? List.of()
        : producers.viewHistories(ProducerHistory::toStored);
  }

  /** Encodes the batches that end at or below {@code endOffset}, the latest writers' first. */
  public byte[] encodeHeaders(long endOffset) {
    List<ProducerHistory> histories = new ArrayList<>();
    producers.forEach(histories::add);
    histories.removeIf(history -> history.findLastEndOffset(endOffset) < 0);
    histories.sort(
        Comparator.comparingLong((ProducerHistory history) -> history.findLastEndOffset(endOffset))
            .reversed());
    ByteBuf headers = Unpooled.buffer();
    for (int index = 0;
        index < histories.size()
            && (index < MIN_ENCODED_PRODUCER_COUNT || headers.writerIndex() < MAX_ENCODED_BYTES);
        index++) {
      histories.get(index).writeHeaders(endOffset, headers);
    }
    return ByteBufUtil.getBytes(headers);
  }

  /** Returns whether the header at {@code batchIndex} follows all known batches of its producer. */
  public boolean isNewBatch(ByteBuf headers, int batchIndex) {
    ProducerHistory history =
        producers.findHistory(headers.getLong(batchIndex + BatchHeader.PRODUCER_ID));
    return headers.getInt(batchIndex + BatchHeader.LAST_OFFSET_DELTA) >= 0
        && headers.getLong(batchIndex + BatchHeader.BASE_OFFSET)
            >= (history == null ? 0 : history.getLastEndOffset());
  }

  public void addBatch(ByteBuf batches, int batchIndex, long highWatermark, long nowMillis) {
    long producerId = batches.getLong(batchIndex + BatchHeader.PRODUCER_ID);
    if (producerId < 0) {
      return;
    }
    ProducerHistory history = producers.findHistory(producerId);
    if (history == null) {
      history = producers.allocateHistory(producerId, 1, nowMillis);
    }
    history.ensureFreeCapacity(producers, highWatermark).addBatch(batches, batchIndex, nowMillis);
  }

  void truncateTo(long endOffset) {
    producers.removeIf(
        history -> {
          history.truncateTo(endOffset);
          return history.isEmpty();
        });
  }

  /**
   * Removes the producers whose last batch ends at or below {@code endOffset} and was appended
   * before {@code cutoffMillis}, and returns whether there were any.
   */
  public boolean removeIdleProducers(long cutoffMillis, long endOffset) {
    return producers.removeIf(
        history ->
            history.getLastAppendMillis() < cutoffMillis
                && history.getLastEndOffset() <= endOffset);
  }

  /** Keeps, of each producer's batches that end at or below {@code endOffset}, only the newest. */
  public void removeOlderBatches(long endOffset) {
    producers.forEach(history -> history.removeOlderBatches(endOffset));
    producers.releaseUnusedSpace();
  }

  /** Classifies a batch by its producer's history in memory, or returns null if there is none. */
  public @Nullable SequenceCheck checkHistory(
      long producerId,
      short producerEpoch,
      int baseSequence,
      int lastSequence,
      Set<Long> differentBatchOffsets) {
    ProducerHistory history = producers.findHistory(producerId);
    return history == null
        ? null
        : history.checkSequence(producerEpoch, baseSequence, lastSequence, differentBatchOffsets);
  }

  public int getProducerCount() {
    return producers.getProducerCount();
  }

  public void clear() {
    producers.removeIf(_ -> true);
  }
}
