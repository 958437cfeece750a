package io.quorumlog.replication.catchup;

/** Compares how fast a backlog is sent with how fast its partition grows. */
public final class CatchUpRate {
  /** The partition's end offset at the previous chunk. Before the first, nothing has grown. */
  private long previousEndOffset = Long.MAX_VALUE;

  /** The fewest offsets that have been unsent after a chunk. */
  private long smallestBacklog = Long.MAX_VALUE;

  /** Returns the fraction of a chunk that shrinks the backlog to less than it has ever been. */
  double measureGain(long startOffset, long chunkEndOffset, long logEndOffset) {
    long backlog = logEndOffset - chunkEndOffset;
    long gain = Math.max(0, smallestBacklog - backlog);
    smallestBacklog = Math.min(smallestBacklog, backlog);
    return Math.min(1, (double) gain / Math.max(1, chunkEndOffset - startOffset));
  }

  /** Returns the partition's growth since the previous chunk, as a multiple of this chunk. */
  double measureGrowth(long startOffset, long chunkEndOffset, long logEndOffset) {
    long growth = Math.max(0, logEndOffset - previousEndOffset);
    previousEndOffset = logEndOffset;
    return (double) growth / Math.max(1, chunkEndOffset - startOffset);
  }
}
