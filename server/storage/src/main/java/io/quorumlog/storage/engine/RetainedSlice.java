package io.quorumlog.storage.engine;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.quorumlog.runtime.CompositeOutput;
import io.quorumlog.storage.LogSlice;
import java.util.List;

/**
 * Batches from the WAL's cache that stay valid until {@link #release}. Large ones keep their chunks
 * from being overwritten, and small ones are copies.
 */
record RetainedSlice(
    List<ByteBuf> parts, int sizeBytes, int retainedBytes, long endOffset, int emptyBatchCount)
    implements LogSlice {
  static RetainedSlice retainBatches(LogSlice batches, ByteBufAllocator allocator) {
    var output =
        CompositeOutput.createSharing(
            allocator.buffer(batches.getSizeBytes() - batches.estimateSharedCacheBytes()));
    batches.shareWith(output);
    // The WAL's cache accounts for its chunks.
    int retainedBytes = Math.max(batches.getSizeBytes(), output.getBuffer().capacity());
    return new RetainedSlice(
        output.takeParts(),
        batches.getSizeBytes(),
        retainedBytes,
        batches.getEndOffset(),
        batches.getEmptyBatchCount());
  }

  @Override
  public int getSizeBytes() {
    return sizeBytes;
  }

  @Override
  public int getRetainedBytes() {
    return retainedBytes;
  }

  @Override
  public int estimateSharedCacheBytes() {
    return parts.stream()
        .mapToInt(part -> CompositeOutput.countSharedBytes(part, part.readableBytes()))
        .sum();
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
    parts.forEach(part -> output.writeBytes(part, part.readerIndex(), part.readableBytes()));
  }

  @Override
  public void shareWith(CompositeOutput output) {
    parts.forEach(part -> output.addRange(part, part.readerIndex(), part.readableBytes()));
  }

  @Override
  public void release() {
    parts.forEach(ByteBuf::release);
  }
}
