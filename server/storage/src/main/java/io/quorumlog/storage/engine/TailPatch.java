package io.quorumlog.storage.engine;

import io.netty.buffer.ByteBuf;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.cleaner.RangePatch;
import io.quorumlog.storage.state.LogState;
import io.quorumlog.storage.state.TailIndex;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/**
 * Another replica's copies of uncommitted batches. The next checkpoint writes them to its tail file
 * in place of the local ones, so the log's index does not change.
 *
 * @param batchesByPosition the copies by the WAL positions of the originals. No position is reused,
 *     so a copy is ignored if its original has been truncated meanwhile
 * @param endOffset the end of the last copy
 */
record TailPatch(Map<Long, ByteBuffer> batchesByPosition, long endOffset) {
  /**
   * Selects the leading {@code batches} that have the offsets, leader epochs and sizes of the
   * uncommitted batches of {@code log} from {@code fromOffset} on.
   *
   * @param sourceHorizon the tombstone horizon of the log that they were read from
   */
  static TailPatch selectBatches(
      LogState log, long fromOffset, ByteBuf batches, long sourceHorizon) {
    Map<Long, ByteBuffer> batchesByPosition = new HashMap<>();
    long endOffset = fromOffset;
    if (fromOffset >= log.highWatermark && sourceHorizon <= fromOffset) {
      TailIndex tail = log.tail;
      ByteBuf remaining = RangePatch.selectMatchingBatches(log, fromOffset, log.endOffset, batches);
      for (int index = tail.findBatch(fromOffset); remaining.isReadable(); index++) {
        ByteBuf batch =
            remaining.readSlice(BatchHeader.getBatchSizeBytes(remaining, remaining.readerIndex()));
        if (BatchHeader.getEndOffset(batch, 0) != tail.getEndOffset(index)
            || batch.readableBytes() != tail.getSizeBytes(index)) {
          break;
        }
        batchesByPosition.put(tail.getPosition(index), batch.nioBuffer().slice());
        endOffset = tail.getEndOffset(index);
      }
    }
    return new TailPatch(batchesByPosition, endOffset);
  }
}
