package io.quorumlog.runtime;

/**
 * Divides a process's memory among everything that clients can make it hold. Each owner keeps its
 * use within its pool, and past it pushes back or spills. Pools do not borrow from each other, so
 * one kind of load cannot starve another.
 *
 * @param heapBytes the JVM's heap limit, less what {@link #subtractStoredState} has charged
 * @param directBytes the JVM's limit on direct buffers
 */
public record MemoryBudget(long heapBytes, long directBytes) {
  /** The budget of a broker with the default limits on a large machine. */
  public static final MemoryBudget LARGE = new MemoryBudget(4L << 30, 4L << 30);

  /** The young generation and the cluster image at the design size. */
  private static final long BASE_HEAP_BYTES = 48L << 20;

  /** This much of the metadata's peak footprint fits in the base and in the collector's margin. */
  private static final long UNCHARGED_METADATA_BYTES = 48L << 20;

  /**
   * The heap of one replica with its sessions, both copies of its log's state, and its share of the
   * extents (journal/retained-data.md).
   */
  private static final long REPLICA_HEAP_BYTES = 3000;

  /**
   * The heap percentages divide what the base leaves. The rest of the direct memory remains for
   * node-to-node connections.
   */
  public enum Pool {
    /** Requests and unsent responses, which may be in either kind of memory. */
    CLIENT_CONNECTIONS(25, 25),
    /** What idle client connections take, TLS included. */
    CONNECTION_STATE(25, 0),
    DEFERRED_BATCHES(4, 0),
    FETCH_SESSIONS(5, 0),
    METADATA_RESPONSES(13, 0),
    GROUPS(12, 0),
    PRODUCER_STATE(8, 0),
    /** Segment indexes and the key maps of compaction. */
    STORAGE_INDEXES(8, 0),
    /** Recent batches in the WAL's buffers. */
    RECORD_CACHE(0, 25),
    /** The buffers of disk reads, checkpoints and the cleaner. */
    STORAGE_BUFFERS(0, 15),
    /** The records of Fetch responses that are being read. */
    FETCH_READS(0, 4),
    /** Batches that consumers have read from disk, or are about to. */
    BACKLOG_CACHE(0, 8),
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
   * Returns the heap that a node needs for its replicas and for metadata of {@code metadataBytes}.
   */
  public static long computeStoredStateBytes(int replicaCount, long metadataBytes) {
    return replicaCount * REPLICA_HEAP_BYTES + metadataBytes;
  }

  /** Returns the limit on {@link #computeStoredStateBytes} for a node with {@code maxHeapBytes}. */
  public static long computeStoredStateLimit(long maxHeapBytes) {
    return maxHeapBytes / 8 * 5;
  }

  /**
   * Returns the most replicas that moves may give a broker. They leave a part of {@link
   * #computeStoredStateLimit} for throttles and ACLs, but less than new partitions do, so that a
   * full cluster can still move replicas.
   */
  public static int computeMaxReplicaCount(long maxHeapBytes, long metadataBytes) {
    long limitBytes = computeStoredStateLimit(maxHeapBytes);
    return Math.clamp(
        (limitBytes - limitBytes / 64 - metadataBytes) / REPLICA_HEAP_BYTES, 0, Integer.MAX_VALUE);
  }

  /**
   * Returns the budget that remains beside the replicas and the metadata. They are charged at most
   * half of the heap, so that a broker above its limit still serves clients.
   */
  public MemoryBudget subtractStoredState(int replicaCount, long metadataBytes) {
    long chargedBytes =
        computeStoredStateBytes(
            replicaCount, Math.max(0, metadataBytes - UNCHARGED_METADATA_BYTES));
    return new MemoryBudget(heapBytes - Math.min(chargedBytes, heapBytes / 2), directBytes);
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
