package io.quorumlog.runtime;

/**
 * Divides a process's memory among everything that clients can make it hold. Each owner keeps its
 * use within its pool, and past it pushes back or spills. Pools do not borrow from each other, so
 * one kind of load cannot starve another.
 *
 * @param heapBytes the JVM's heap limit, less what {@link #subtractReplicas} has charged
 * @param directBytes the JVM's limit on direct buffers
 */
public record MemoryBudget(long heapBytes, long directBytes) {
  /** The budget of a broker with the default limits on a large machine. */
  public static final MemoryBudget LARGE = new MemoryBudget(4L << 30, 4L << 30);

  /** The young generation and the cluster image at the design size. */
  private static final long BASE_HEAP_BYTES = 48L << 20;

  /** The heap of one replica with its log and sessions (journal/long-tasks.md). */
  private static final long REPLICA_HEAP_BYTES = 2000;

  /**
   * The percentages leave a fifth of the heap to the collector, and a quarter of the direct memory
   * to node-to-node connections.
   */
  public enum Pool {
    /** Requests and unsent responses, which may be in either kind of memory. */
    CLIENT_CONNECTIONS(25, 25),
    /**
     * What idle client connections take, TLS included. This pool is in addition to the others' four
     * fifths, and shrinks the young generation if all are full.
     */
    CONNECTION_STATE(25, 0),
    DEFERRED_BATCHES(4, 0),
    FETCH_SESSIONS(5, 0),
    METADATA_RESPONSES(14, 0),
    GROUPS(12, 0),
    PRODUCER_STATE(10, 0),
    /** Segment indexes and the key maps of compaction. */
    STORAGE_INDEXES(10, 0),
    /** Recent batches in the WAL's buffers. */
    RECORD_CACHE(0, 25),
    /** The buffers of disk reads, checkpoints and the cleaner. */
    STORAGE_BUFFERS(0, 15),
    /** Network buffers that are kept for reuse. */
    FREE_BUFFERS(0, 10);

    private final int heapPercent;
    private final int directPercent;

    Pool(int heapPercent, int directPercent) {
      this.heapPercent = heapPercent;
      this.directPercent = directPercent;
    }
  }

  /**
   * Returns the budget that remains beside {@code replicaCount} replicas. They are charged at most
   * half of the heap, so that a broker with too many of them still serves clients.
   */
  public MemoryBudget subtractReplicas(int replicaCount) {
    return new MemoryBudget(
        heapBytes - Math.min(replicaCount * REPLICA_HEAP_BYTES, heapBytes / 2), directBytes);
  }

  public long getLimitBytes(Pool pool) {
    long pooledHeapBytes = Math.max(heapBytes - BASE_HEAP_BYTES, heapBytes / 2);
    return Math.min(
        pool.heapPercent == 0 ? Long.MAX_VALUE : pooledHeapBytes / 100 * pool.heapPercent,
        pool.directPercent == 0 ? Long.MAX_VALUE : directBytes / 100 * pool.directPercent);
  }

  /** Returns the limit on the TLS memory of unauthenticated connections to the internal port. */
  public long getNodeHandshakeBytes() {
    return Math.min(heapBytes, directBytes) / 5;
  }

  /** Returns {@code configuredBytes}, or the size of {@code pool} if that is less. */
  public int limitBytes(Pool pool, int configuredBytes) {
    return (int) Math.min(configuredBytes, getLimitBytes(pool));
  }
}
