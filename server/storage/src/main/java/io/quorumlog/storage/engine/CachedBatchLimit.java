package io.quorumlog.storage.engine;

/**
 * Bounds the index entries that logs keep for batches which are both in segments and in the cache.
 * The cache is limited in bytes, so it may hold more small batches than the heap can index.
 */
final class CachedBatchLimit {
  private static final int SAMPLE_COUNT = 16;

  /** A ring with the WAL position of every {@link #samplePeriod}th batch. */
  private final long[] positions = new long[SAMPLE_COUNT];

  private final long samplePeriod;
  private long batchesUntilSample;
  private int oldestIndex;

  CachedBatchLimit(long maxBatchCount) {
    this.samplePeriod = Math.max(1, maxBatchCount / SAMPLE_COUNT);
  }

  void countBatch(long position) {
    if (--batchesUntilSample <= 0) {
      batchesUntilSample = samplePeriod;
      positions[oldestIndex] = position;
      oldestIndex = (oldestIndex + 1) % SAMPLE_COUNT;
    }
  }

  /** Returns a WAL position from which on at most {@code maxBatchCount} batches were appended. */
  long getMinPosition() {
    return positions[oldestIndex];
  }
}
