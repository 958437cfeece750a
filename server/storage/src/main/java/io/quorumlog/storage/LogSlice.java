package io.quorumlog.storage;

import io.netty.buffer.ByteBuf;
import io.quorumlog.runtime.CompositeOutput;

/** Consecutive whole batches of one partition, possibly none. */
public interface LogSlice {
  int getSizeBytes();

  /** Returns the offset after the last batch, or the requested offset if the slice is empty. */
  long getEndOffset();

  /** Returns the number of batches of which compaction has left only the header. */
  int getEmptyBatchCount();

  default boolean hasRecords() {
    return getSizeBytes() > getEmptyBatchCount() * BatchHeader.SIZE_BYTES;
  }

  /** Appends a copy of the batches to {@code output}. */
  void writeTo(ByteBuf output);

  /** Returns about how many bytes {@link #shareWith} takes from a cache without a copy. */
  default int estimateSharedCacheBytes() {
    return 0;
  }

  /** Returns the memory that this slice keeps allocated until {@link #release}. */
  default int getRetainedBytes() {
    return getSizeBytes();
  }

  /** Appends the batches to {@code output}, by reference if they are in an immutable buffer. */
  default void shareWith(CompositeOutput output) {
    writeTo(output.getBuffer());
  }

  /**
   * Lets later reads reuse this slice's memory, after which {@link #writeTo} must not be called. It
   * is optional, except for a slice of {@link ReadableLog#readShared}.
   */
  default void release() {}
}
