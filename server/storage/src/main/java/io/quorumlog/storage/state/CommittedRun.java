package io.quorumlog.storage.state;

import io.netty.buffer.ByteBuf;
import io.quorumlog.storage.BatchHeader;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Small consecutive batches of one leader epoch that a follower copies after their commit. None is
 * part of a transaction, so their only effect on the log's state is {@code parts}. They are stored
 * as {@link BatchBlock}s and one {@link SnapshotChunk.Producers}, and no later step visits each
 * batch (journal/returning-rack-copy.md).
 *
 * @param endOffset the offset after the last batch
 * @param parts the last batches of each producer, which continue its earlier history
 */
public record CommittedRun(long endOffset, List<StoredProducer> parts) {
  /** Fewer batches cost less as entries of their own. */
  static final int MIN_BATCH_COUNT = 16;

  /** Keeps the encoded parts below {@link SnapshotChunk#MAX_BYTES}. */
  static final int MAX_BATCH_COUNT = 8192;

  /** A batch is small if a block can hold this many of its size. */
  private static final int MIN_BATCHES_PER_BLOCK = 8;

  /**
   * Returns the longest run that starts at {@code firstIndex} and {@code startOffset}, and ends at
   * or below {@code committedOffset}, or null if that has too few batches.
   */
  public static @Nullable CommittedRun findRun(
      ByteBuf batches,
      int firstIndex,
      long startOffset,
      long committedOffset,
      int maxBlockBytes,
      long nowMillis) {
    if (committedOffset - startOffset < MIN_BATCH_COUNT) {
      return null;
    }
    int leaderEpoch = batches.getInt(firstIndex + BatchHeader.LEADER_EPOCH);
    long endOffset = startOffset;
    int endIndex = firstIndex;
    int batchCount = 0;
    while (endIndex < batches.writerIndex() && batchCount < MAX_BATCH_COUNT) {
      int sizeBytes = BatchHeader.getBatchSizeBytes(batches, endIndex);
      long batchEndOffset = BatchHeader.getEndOffset(batches, endIndex);
      if (sizeBytes > maxBlockBytes / MIN_BATCHES_PER_BLOCK
          || batchEndOffset > committedOffset
          // A gap changes the state too.
          || batches.getLong(endIndex + BatchHeader.BASE_OFFSET) != endOffset
          || batches.getInt(endIndex + BatchHeader.LEADER_EPOCH) != leaderEpoch
          || BatchHeader.isTransactional(batches, endIndex)) {
        break;
      }
      endOffset = batchEndOffset;
      endIndex += sizeBytes;
      batchCount++;
    }
    return batchCount < MIN_BATCH_COUNT
        ? null
        : new CommittedRun(endOffset, collectParts(batches, firstIndex, endIndex, nowMillis));
  }

  private static List<StoredProducer> collectParts(
      ByteBuf batches, int firstIndex, int endIndex, long nowMillis) {
    var historiesById = new Long2ObjectLinkedOpenHashMap<ProducerHistory>();
    for (int index = firstIndex;
        index < endIndex;
        index += BatchHeader.getBatchSizeBytes(batches, index)) {
      long producerId = ProducerTable.readProducerId(batches, index);
      if (producerId >= 0) {
        ProducerHistory history = historiesById.get(producerId);
        if (history == null) {
          history = ProducerHistory.createForOneEpoch(producerId, nowMillis);
          historiesById.put(producerId, history);
        }
        history.addCommittedBatch(batches, index, nowMillis);
      }
    }
    List<StoredProducer> parts = new ArrayList<>(historiesById.size());
    for (ProducerHistory history : historiesById.values()) {
      history.removeObsoleteBatches(Long.MAX_VALUE);
      parts.add(history.toStored());
    }
    return parts;
  }
}
