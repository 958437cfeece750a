package io.quorumlog.broker.fetch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.runtime.CompositeOutput;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.LogSlice;

/**
 * A view of {@code source} without the headers that compaction has kept for replicas. Kafka's logs
 * have far fewer, and kafka-go panics at two consecutive ones.
 */
record NonEmptyBatches(LogSlice source, int sizeBytes) implements LogSlice {
  /** Returns {@code slice} itself if it has only empty batches, or none. */
  static LogSlice omitEmptyBatches(LogSlice slice) {
    int emptyBytes = slice.getEmptyBatchCount() * BatchHeader.SIZE_BYTES;
    return emptyBytes == 0 || emptyBytes == slice.getSizeBytes()
        ? slice
        : new NonEmptyBatches(slice, slice.getSizeBytes() - emptyBytes);
  }

  @Override
  public int getSizeBytes() {
    return sizeBytes;
  }

  @Override
  public long getEndOffset() {
    return source.getEndOffset();
  }

  @Override
  public int getEmptyBatchCount() {
    return 0;
  }

  @Override
  public void writeTo(ByteBuf output) {
    shareWith(CompositeOutput.createCopying(output));
  }

  @Override
  public void shareWith(CompositeOutput output) {
    addBatches(source, output);
  }

  /** Copies only the slices that have an empty batch. */
  private static void addBatches(LogSlice slice, CompositeOutput output) {
    if (slice.getEmptyBatchCount() == 0) {
      slice.shareWith(output);
    } else if (slice instanceof JoinedSlice joined) {
      joined.slices().forEach(part -> addBatches(part, output));
    } else {
      ByteBuf batches = Unpooled.buffer(slice.getSizeBytes());
      slice.writeTo(batches);
      while (batches.isReadable()) {
        int batchBytes = BatchHeader.getBatchSizeBytes(batches, batches.readerIndex());
        if (batchBytes == BatchHeader.SIZE_BYTES) {
          batches.skipBytes(batchBytes);
        } else {
          output.getBuffer().writeBytes(batches, batchBytes);
        }
      }
    }
  }
}
