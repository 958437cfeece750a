package io.quorumlog.storage.state;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.PartitionLog.SequenceCheck;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The idempotent producers of one partition. */
public final class ProducerTable {

  /** Bounds the result of {@link #encodeHeaders} to about 300 KB, or 1,000 producers. */
  private static final int MAX_ENCODED_BYTES = 5000 * BatchHeader.SIZE_BYTES;

  /** The stored form of one {@link ProducerHistory}. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared; the array is the stored form.
  public record StoredProducer(long producerId, long lastAppendMillis, long[] batchFields) {}

  private final ProducerArena producers = new ProducerArena();

  /**
   * The largest producer id whose history may have been dropped. The log has accepted every
   * sequence of a producer with a larger id, from 0 on.
   */
  private long maxForgottenProducerId;

  ProducerTable(long maxForgottenProducerId, List<StoredProducer> storedProducers) {
    this.maxForgottenProducerId = maxForgottenProducerId;
    for (StoredProducer stored : storedProducers) {
      ProducerHistory.restoreHistory(stored, producers);
    }
  }

  long getMaxForgottenProducerId() {
    return maxForgottenProducerId;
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
    histories.sort(Comparator.comparingLong(ProducerHistory::getLastEndOffset).reversed());
    ByteBuf headers = Unpooled.buffer();
    for (int index = 0;
        index < histories.size() && headers.writerIndex() < MAX_ENCODED_BYTES;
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

  /** Records that the log lacks batches, whose producers are unknown. */
  void markIncomplete() {
    maxForgottenProducerId = Long.MAX_VALUE;
  }

  public void addBatch(ByteBuf batches, int batchIndex, long highWatermark, long nowMillis) {
    long producerId = batches.getLong(batchIndex + BatchHeader.PRODUCER_ID);
    if (producerId < 0) {
      return;
    }
    ProducerHistory history = producers.findHistory(producerId);
    if (history == null) {
      history = producers.allocateHistory(producerId, 1, nowMillis);
      if (batches.getInt(batchIndex + BatchHeader.BASE_SEQUENCE) != 0) {
        maxForgottenProducerId = Math.max(maxForgottenProducerId, producerId);
      }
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
   * Removes the producers whose batches are all committed and older than {@code cutoffMillis}, and
   * returns whether there were any.
   */
  public boolean expireProducers(long cutoffMillis, long highWatermark) {
    return producers.removeIf(
        history -> {
          boolean isExpired =
              history.getLastAppendMillis() < cutoffMillis
                  && history.getLastEndOffset() <= highWatermark;
          if (isExpired) {
            maxForgottenProducerId = Math.max(maxForgottenProducerId, history.getProducerId());
          }
          return isExpired;
        });
  }

  public SequenceCheck checkSequence(
      long producerId, short producerEpoch, int baseSequence, int lastSequence) {
    ProducerHistory history = producers.findHistory(producerId);
    if (history != null) {
      return history.checkSequence(
          producerEpoch, baseSequence, lastSequence, producerId > maxForgottenProducerId);
    }
    return baseSequence == 0 ? ProducerHistory.ACCEPTED : new SequenceCheck.UnknownProducer();
  }
}
