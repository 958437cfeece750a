package io.quorumlog.storage.state;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.StartupException;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.MarkerBatch;
import io.quorumlog.storage.OffsetRange;
import io.quorumlog.storage.RemoteSummary;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Applies WAL entries to a {@link StoreState}, which is current once this is closed.
 *
 * <p>Consecutive entries belong to different logs, and applying a batch follows a dozen pointers
 * that have left the CPU's cache by that log's next batch. So batches are collected, and applied
 * log by log. Each log still gets its entries in WAL order.
 */
public final class EntryReplay implements AutoCloseable {
  // A queued batch is its header, its WAL position and the high watermark before it.
  private static final int POSITION = BatchHeader.SIZE_BYTES;
  private static final int HIGH_WATERMARK = POSITION + Long.BYTES;
  private static final int QUEUED_BATCH_BYTES = HIGH_WATERMARK + Long.BYTES;

  /** Room for 18 batches of each of 1,500 logs. */
  private static final int MAX_QUEUED_BYTES = 2 << 20;

  /** A log, and the indexes of its batches in {@link #queuedBatches}. */
  private static final class LogQueue {
    final LogState log;
    final IntArrayList batchIndexes = new IntArrayList();

    /** The highest value of the entries since the queue was last drained, or 0. */
    long highWatermark;

    LogQueue(LogState log) {
      this.log = log;
    }
  }

  private final StoreState state;
  private final long nowMillis;
  private final Predicate<PartitionId> partitionFilter;
  private final Map<PartitionId, LogQueue> queuesByPartition = new HashMap<>();
  private final ByteBuf queuedBatches = Unpooled.buffer(0);

  /** {@code nowMillis} dates the producers' batches. */
  public EntryReplay(StoreState state, long nowMillis) {
    this(state, nowMillis, _ -> true);
  }

  /** Applies only the entries whose partitions {@code partitionFilter} accepts. */
  public EntryReplay(StoreState state, long nowMillis, Predicate<PartitionId> partitionFilter) {
    this.state = state;
    this.partitionFilter = partitionFilter;
    this.nowMillis = nowMillis;
  }

  /**
   * Applies the entry at the WAL position {@code position}. Only its {@link
   * WalEntry#getReplayedBytes} need to be present.
   */
  public void applyEntry(ByteBuf entries, int entryIndex, long position) {
    WalEntry.Type type = WalEntry.Type.fromCode(entries.getByte(entryIndex + WalEntry.TYPE));
    PartitionId partitionId = WalEntry.getPartitionId(entries, entryIndex);
    if (!partitionFilter.test(partitionId)) {
      return;
    }
    if (type == WalEntry.Type.BATCH) {
      queueBatch(getQueue(partitionId), entries, entryIndex, position);
    } else if (type == WalEntry.Type.HIGH_WATERMARK) {
      // Most batches of a sparse log are followed by one, so it must not drain the queue.
      LogQueue queue = getQueue(partitionId);
      queue.highWatermark =
          Math.max(queue.highWatermark, entries.getLong(entryIndex + WalEntry.VALUE));
    } else if (type == WalEntry.Type.DELETE) {
      queuesByPartition.remove(partitionId);
      state.logs.remove(partitionId);
    } else if (type == WalEntry.Type.LOSS_ACKNOWLEDGED) {
      state.hasUnacknowledgedLoss = false;
    } else if (type == WalEntry.Type.FEATURE_LEVEL) {
      raiseFeatureLevel(entries.getLong(entryIndex + WalEntry.VALUE));
    } else {
      LogQueue queue = getQueue(partitionId);
      drainQueue(queue);
      queue.log.applyEntry(type, entries.getLong(entryIndex + WalEntry.VALUE));
      int payloadIndex = entryIndex + WalEntry.HEADER_BYTES;
      int payloadBytes = entries.getInt(entryIndex + WalEntry.PAYLOAD_SIZE);
      if (type == WalEntry.Type.BLOCK) {
        queue.log.applyBlock(
            entries,
            payloadIndex,
            position + WalEntry.HEADER_BYTES,
            payloadBytes,
            entries.getLong(entryIndex + WalEntry.VALUE));
      } else if (type == WalEntry.Type.SNAPSHOT_CHUNK) {
        queue.log.applySnapshotChunk(
            SnapshotChunk.CODEC.decodeFully(entries.slice(payloadIndex, payloadBytes)), nowMillis);
      } else if (type == WalEntry.Type.UNREADABLE_OFFSETS
          || type == WalEntry.Type.REPAIRED_OFFSETS) {
        long startOffset = entries.getLong(entryIndex + WalEntry.VALUE);
        queue.log.applyRangeEntry(
            type, new OffsetRange(startOffset, entries.getLong(payloadIndex)));
      } else if (type == WalEntry.Type.REMOTE_SUMMARY) {
        queue.log.remoteSummary =
            RemoteSummary.CODEC.decodeFully(entries.slice(payloadIndex, payloadBytes));
      } else if (type == WalEntry.Type.DELETED_BATCH && payloadBytes == BatchHeader.SIZE_BYTES) {
        queue.log.applyDeletedBatch(entries, payloadIndex, nowMillis);
      }
    }
  }

  @Override
  public void close() {
    drainAllQueues();
  }

  private void raiseFeatureLevel(long level) {
    if (level > FeatureLevels.LATEST) {
      throw new StartupException(
          "the WAL has feature level %d, but this release reads levels up to %d: start the newer release that wrote it"
              .formatted(level, FeatureLevels.LATEST));
    }
    state.featureLevel = (int) Math.max(state.featureLevel, level);
  }

  private LogQueue getQueue(PartitionId partitionId) {
    LogQueue queue = queuesByPartition.get(partitionId);
    if (queue == null) {
      LogState log = state.logs.computeIfAbsent(partitionId, _ -> new LogState());
      queue = new LogQueue(log);
      queuesByPartition.put(partitionId, queue);
    }
    return queue;
  }

  private void queueBatch(LogQueue queue, ByteBuf entries, int entryIndex, long position) {
    int payloadBytes = entries.getInt(entryIndex + WalEntry.PAYLOAD_SIZE);
    int batchIndex = entryIndex + WalEntry.HEADER_BYTES;
    if (payloadBytes < BatchHeader.SIZE_BYTES
        || payloadBytes != BatchHeader.getBatchSizeBytes(entries, batchIndex)) {
      throw new InvariantViolationException(
          "the WAL entry at position=%d has payloadBytes=%d, which is not the size of its batch"
              .formatted(position, payloadBytes));
    }
    if (MarkerBatch.isMarker(entries, batchIndex)) {
      drainQueue(queue);
      queue.log.applyEntry(WalEntry.Type.BATCH, entries.getLong(entryIndex + WalEntry.VALUE));
      queue.log.applyBatch(entries, batchIndex, position + WalEntry.HEADER_BYTES, nowMillis);
      queue.log.removeExcessMarkers(state.featureLevel);
      return;
    }
    if (queuedBatches.writerIndex() + QUEUED_BATCH_BYTES > MAX_QUEUED_BYTES) {
      drainAllQueues();
    }
    queue.batchIndexes.add(queuedBatches.writerIndex());
    queue.highWatermark =
        Math.max(queue.highWatermark, entries.getLong(entryIndex + WalEntry.VALUE));
    queuedBatches
        .writeBytes(entries, batchIndex, BatchHeader.SIZE_BYTES)
        .writeLong(position + WalEntry.HEADER_BYTES)
        .writeLong(queue.highWatermark);
  }

  private void drainAllQueues() {
    queuesByPartition.values().forEach(this::drainQueue);
    queuedBatches.clear();
  }

  private void drainQueue(LogQueue queue) {
    LogState log = queue.log;
    for (int index = 0; index < queue.batchIndexes.size(); index++) {
      int batchIndex = queue.batchIndexes.getInt(index);
      log.applyEntry(WalEntry.Type.BATCH, queuedBatches.getLong(batchIndex + HIGH_WATERMARK));
      log.applyBatch(
          queuedBatches, batchIndex, queuedBatches.getLong(batchIndex + POSITION), nowMillis);
    }
    log.applyEntry(WalEntry.Type.HIGH_WATERMARK, queue.highWatermark);
    queue.highWatermark = 0;
    queue.batchIndexes.clear();
  }
}
