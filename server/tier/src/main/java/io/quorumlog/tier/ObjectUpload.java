package io.quorumlog.tier;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.storage.AbortedTransaction;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.PartitionLog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Copies the next batches of a partition to one object. They lie below the stable offset, so the
 * outcome of each of their transactions is committed.
 */
final class ObjectUpload {
  /** A consumer's default {@code max.partition.fetch.bytes}. */
  private static final int MAX_BLOCK_BYTES = 1 << 20;

  static final int MIN_BLOCK_COUNT = 4;

  private record EncodedObject(RemoteObject object, List<ByteBuffer> parts) {}

  private final EventLoop loop;
  private final StoreClient client;
  private final TieredPartition partition;
  private final PartitionLog log;
  private final long startOffset;
  private final long maxEndOffset;
  private final long tombstoneHorizon;
  private final int historyEpoch;
  private final int objectBytes;
  private final int blockBytes;
  private final Consumer<@Nullable RemoteObject> callback;
  private final List<ByteBuf> blocks = new ArrayList<>();
  private long endOffset;
  private int sizeBytes;

  /** {@code callback} runs in a later task, with the stored object or with null. */
  ObjectUpload(
      TierEnvironment environment,
      StoreClient client,
      TieredPartition partition,
      int objectBytes,
      Consumer<@Nullable RemoteObject> callback) {
    this.loop = environment.loop();
    this.client = client;
    this.partition = partition;
    this.log = partition.getLog();
    this.startOffset = partition.getCatalog().getUploadOffset();
    this.endOffset = startOffset;
    this.maxEndOffset = log.getStableOffset();
    this.tombstoneHorizon = log.getTombstoneHorizon();
    this.historyEpoch =
        environment.hasTierProofs()
            ? log.findEpochOfOffset(log.getHighWatermark() - 1)
            : RemoteObject.NO_HISTORY_EPOCH;
    this.objectBytes = objectBytes;
    this.blockBytes = Math.clamp(objectBytes / MIN_BLOCK_COUNT, 1, MAX_BLOCK_BYTES);
    this.callback = callback;
  }

  void startUpload() {
    loop.execute(this::readBatches);
  }

  /** The log keeps the aborted transactions only above its start offset and tombstone horizon. */
  private boolean isRangeUnchanged() {
    return partition.isLeading()
        && log.getStartOffset() <= startOffset
        && log.getTombstoneHorizon() == tombstoneHorizon;
  }

  private void readBatches() {
    if (!isRangeUnchanged()) {
      callback.accept(null);
    } else if (endOffset >= maxEndOffset || sizeBytes >= objectBytes) {
      storeObject();
    } else {
      int freeBytes = blocks.isEmpty() ? 0 : blocks.getLast().maxWritableBytes();
      int maxBytes = freeBytes > blockBytes / 8 ? freeBytes : blockBytes;
      LogSlice slice = log.readFromMemory(endOffset, maxEndOffset, maxBytes);
      if (slice == null) {
        log.readFromDisk(endOffset, maxEndOffset, maxBytes, this::addSlice);
      } else {
        addSlice(slice);
      }
    }
  }

  private void addSlice(@Nullable LogSlice slice) {
    if (slice == null || slice.getSizeBytes() == 0) {
      callback.accept(null);
      return;
    }
    int sliceBytes = slice.getSizeBytes();
    if (blocks.isEmpty() || blocks.getLast().maxWritableBytes() < sliceBytes) {
      blocks.add(Unpooled.buffer(sliceBytes, Math.max(sliceBytes, blockBytes)));
    }
    slice.writeTo(blocks.getLast());
    endOffset = slice.getEndOffset();
    sizeBytes += sliceBytes;
    slice.release();
    loop.executeAfterFlush(this::readBatches);
  }

  private void storeObject() {
    List<AbortedTransaction> aborted = log.listAbortedTransactions(startOffset, endOffset);
    boolean isCompacted = endOffset <= log.getCompactedOffset();
    client
        .getWorker()
        .computeResult(
            () -> encodeObject(aborted, isCompacted),
            encoded ->
                client.putObject(
                    partition.getPrefix() + encoded.object().formatName(),
                    encoded.parts(),
                    isStored -> callback.accept(isStored ? encoded.object() : null)));
  }

  private EncodedObject encodeObject(List<AbortedTransaction> aborted, boolean isCompacted) {
    List<ObjectIndex.Block> entries = new ArrayList<>();
    List<ByteBuffer> parts = new ArrayList<>();
    int position = 0;
    int lastBatchIndex = 0;
    for (ByteBuf block : blocks) {
      long maxTimestampMillis = -1;
      for (int index = 0; index < block.writerIndex(); ) {
        maxTimestampMillis =
            Math.max(maxTimestampMillis, BatchHeader.getIndexedTimestamp(block, index));
        lastBatchIndex = index;
        index += BatchHeader.getBatchSizeBytes(block, index);
      }
      parts.add(block.nioBuffer());
      entries.add(
          new ObjectIndex.Block(
              BatchHeader.getEndOffset(block, lastBatchIndex),
              maxTimestampMillis,
              position,
              block.readableBytes(),
              ObjectIndex.computeChecksum(parts.getLast())));
      position += block.readableBytes();
    }
    parts.add(ByteBuffer.wrap(new ObjectIndex(entries, aborted).encodeIndex()));
    var object =
        new RemoteObject(
            startOffset,
            entries.getLast().endOffset(),
            blocks.getLast().getInt(lastBatchIndex + BatchHeader.LEADER_EPOCH),
            partition.getLeaderEpoch(),
            entries.stream().mapToLong(ObjectIndex.Block::maxTimestampMillis).max().orElseThrow(),
            BatchHeader.getIndexedTimestamp(blocks.getLast(), lastBatchIndex) >= 0,
            tombstoneHorizon,
            position,
            parts.getLast().remaining(),
            isCompacted
                ? RemoteObject.COMPACTED_BATCH_CHECKSUM
                : blocks.getLast().getInt(lastBatchIndex + BatchHeader.CRC),
            ObjectIndex.computeChecksum(parts.getLast()),
            historyEpoch);
    return new EncodedObject(object, parts);
  }
}
