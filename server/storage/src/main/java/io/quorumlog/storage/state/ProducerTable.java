package io.quorumlog.storage.state;

import io.netty.buffer.ByteBuf;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.PartitionLog.SequenceCheck;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The idempotent producers of one partition, as far as they are in memory. */
public final class ProducerTable {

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

  /** Passes a copy of each history to {@code action}. */
  public void forEachHistory(Consumer<StoredProducer> action) {
    producers.forEach(history -> action.accept(history.toStored()));
  }

  /** Makes {@code part} the newest part of its producer's history. */
  public void addPart(StoredProducer part) {
    StoredProducer older = copyProducer(part.producerId());
    ProducerHistory.restoreHistory(
        older == null ? part : ProducerHistory.joinParts(older, part), producers);
  }

  /** Like {@link #addPart}, for a part that is committed and so supersedes earlier batches. */
  public void addCommittedPart(StoredProducer part) {
    StoredProducer older = copyProducer(part.producerId());
    ProducerHistory.restoreHistory(
        older == null ? part : ProducerHistory.joinParts(older, part).removeObsoleteBatches(),
        producers);
  }

  /** Returns the id of the producer whose history gets the batch, or a negative value. */
  static long readProducerId(ByteBuf batches, int batchIndex) {
    return BatchHeader.isControl(batches, batchIndex)
        ? -1
        : batches.getLong(batchIndex + BatchHeader.PRODUCER_ID);
  }

  public void addBatch(ByteBuf batches, int batchIndex, long highWatermark, long nowMillis) {
    long producerId = readProducerId(batches, batchIndex);
    if (producerId < 0) {
      return;
    }
    ProducerHistory history = producers.findHistory(producerId);
    if (history == null) {
      history = producers.allocateHistory(producerId, 1, nowMillis);
    }
    history.ensureFreeCapacity(producers, highWatermark).addBatch(batches, batchIndex, nowMillis);
  }

  void removeProducersAfter(long endOffset) {
    producers.removeIf(history -> history.getLastEndOffset() > endOffset);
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
   * before {@code cutoffMillis}, apart from {@code exemptIds}, and returns whether there were any.
   */
  public boolean removeIdleProducers(long cutoffMillis, long endOffset, LongSet exemptIds) {
    return producers.removeIf(
        history ->
            history.getLastAppendMillis() < cutoffMillis
                && history.getLastEndOffset() <= endOffset
                && !exemptIds.contains(history.getProducerId()));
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
