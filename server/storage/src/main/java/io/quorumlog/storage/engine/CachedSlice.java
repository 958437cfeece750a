package io.quorumlog.storage.engine;

import io.netty.buffer.ByteBuf;
import io.quorumlog.runtime.CompositeOutput;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.state.TailIndex;
import io.quorumlog.storage.wal.WalBuffer;

/**
 * A view of the batches from {@code fromIndex} to {@code toIndex} of a tail, all of which are
 * cached.
 */
record CachedSlice(
    WalBuffer buffer, TailIndex tail, int fromIndex, int toIndex, int sizeBytes, long endOffset)
    implements LogSlice {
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
    int count = 0;
    for (int index = fromIndex; index < toIndex; index++) {
      count += tail.getSizeBytes(index) == BatchHeader.SIZE_BYTES ? 1 : 0;
    }
    return count;
  }

  @Override
  public void writeTo(ByteBuf output) {
    // A large buffer grows by 4 MiB at a time, and each step copies it.
    output.ensureWritable(getSizeBytes());
    for (int index = fromIndex; index < toIndex; index++) {
      buffer.copyBytes(tail.getPosition(index), tail.getSizeBytes(index), output);
    }
  }

  @Override
  public int estimateSharedCacheBytes() {
    int sharedBytes = 0;
    if (sizeBytes >= CompositeOutput.MIN_SHARED_BYTES && buffer.canShareChunks()) {
      for (int index = fromIndex; index < toIndex; index++) {
        int batchBytes = tail.getSizeBytes(index);
        sharedBytes += batchBytes >= CompositeOutput.MIN_SHARED_BYTES ? batchBytes : 0;
      }
    }
    return sharedBytes;
  }

  @Override
  public void shareWith(CompositeOutput output) {
    if (!output.wouldShare(sizeBytes)) {
      writeTo(output.getBuffer());
      return;
    }
    output.getBuffer().ensureWritable(sizeBytes - estimateSharedCacheBytes());
    for (int index = fromIndex; index < toIndex; index++) {
      buffer.shareBytes(tail.getPosition(index), tail.getSizeBytes(index), output);
    }
  }
}
