package io.quorumlog.tier;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.runtime.CompositeOutput;
import io.quorumlog.storage.AbortedTransaction;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.LogSlice;
import java.util.ArrayList;
import java.util.List;

/**
 * Batches of consecutive blocks. The log no longer knows their aborted transactions, but they do.
 */
public final class RemoteRecords implements LogSlice {
  private record Part(ObjectIndex index, ByteBuf block, int startIndex, int sizeBytes) {}

  private final List<Part> parts = new ArrayList<>();
  private final long fromOffset;
  private final long toOffset;
  private final int maxBytes;
  private long endOffset;
  private int sizeBytes;
  private int emptyBatchCount;

  /** The arguments are those of {@link StorageTier#readRecords}. */
  RemoteRecords(long fromOffset, long toOffset, int maxBytes) {
    this.fromOffset = fromOffset;
    this.toOffset = toOffset;
    this.maxBytes = maxBytes;
    this.endOffset = fromOffset;
  }

  /**
   * Adds batches of the block that has the end offset, up to {@code maxEndOffset}, and returns
   * whether it took the last.
   */
  boolean addBlock(ObjectIndex index, byte[] blockBytes, long maxEndOffset) {
    long limitOffset = Math.min(toOffset, maxEndOffset);
    ByteBuf block = Unpooled.wrappedBuffer(blockBytes);
    int startIndex = 0;
    while (BatchHeader.getEndOffset(block, startIndex) <= endOffset) {
      startIndex += BatchHeader.getBatchSizeBytes(block, startIndex);
    }
    int endIndex = startIndex;
    while (endIndex < blockBytes.length
        && BatchHeader.getEndOffset(block, endIndex) <= limitOffset) {
      int batchBytes = BatchHeader.getBatchSizeBytes(block, endIndex);
      if (sizeBytes > 0 && batchBytes > maxBytes - sizeBytes) {
        break;
      }
      endOffset = BatchHeader.getEndOffset(block, endIndex);
      emptyBatchCount += batchBytes == BatchHeader.SIZE_BYTES ? 1 : 0;
      sizeBytes += batchBytes;
      endIndex += batchBytes;
    }
    parts.add(new Part(index, block, startIndex, endIndex - startIndex));
    return endIndex == blockBytes.length;
  }

  public List<AbortedTransaction> listAbortedTransactions() {
    return parts.stream()
        .flatMap(part -> part.index().abortedTransactions().stream())
        .filter(
            aborted -> aborted.markerOffset() >= fromOffset && aborted.firstOffset() < endOffset)
        .distinct()
        .toList();
  }

  @Override
  public int getSizeBytes() {
    return sizeBytes;
  }

  @Override
  public long getEndOffset() {
    return endOffset;
  }

  @Override
  public int getEmptyBatchCount() {
    return emptyBatchCount;
  }

  @Override
  public void writeTo(ByteBuf output) {
    parts.forEach(part -> output.writeBytes(part.block(), part.startIndex(), part.sizeBytes()));
  }

  @Override
  public int estimateSharedCacheBytes() {
    return parts.stream()
        .mapToInt(part -> CompositeOutput.countSharedBytes(part.block(), part.sizeBytes()))
        .sum();
  }

  @Override
  public void shareWith(CompositeOutput output) {
    parts.forEach(part -> output.addRange(part.block(), part.startIndex(), part.sizeBytes()));
  }
}
