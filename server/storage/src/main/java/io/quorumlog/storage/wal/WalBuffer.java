package io.quorumlog.storage.wal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.config.Settings;
import io.quorumlog.runtime.CompositeOutput;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.storage.StorageSettings;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The newest bytes of the WAL in off-heap chunks, addressed by WAL position. It is both the write
 * buffer and the read cache, so an append is one copy. Links and responses refer to the chunks
 * until a socket has taken their bytes, and such a chunk is not overwritten.
 */
public final class WalBuffer {
  private static final int MAX_CHUNK_BYTES = 256 * 1024;

  /** The cache grows beyond this only while its oldest bytes are younger than the next constant. */
  static final int BASE_BYTES = 64 << 20;

  /** Under heavy load, a checkpoint and the consumers have read a batch by this age. */
  private static final long BURST_RETENTION_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** The bytes that were synced and cached at one time, for another thread to read. */
  public final class Snapshot {
    private final List<Chunk> cachedChunks = List.copyOf(chunks);
    private final long firstPosition = startPosition;
    private final long limitPosition = syncedPosition;

    private Snapshot() {}

    /** Returns false, with undefined bytes in {@code target}, unless the range is still cached. */
    boolean tryCopyBytes(long position, int length, ByteBuffer target, int targetIndex) {
      if (position < startPosition || position + length > limitPosition) {
        return false;
      }
      for (int copiedBytes = 0; copiedBytes < length; ) {
        long offset = position + copiedBytes - firstPosition;
        int byteIndex = (int) (offset % chunkBytes);
        int count = Math.min(length - copiedBytes, chunkBytes - byteIndex);
        ByteBuffer source = cachedChunks.get((int) (offset / chunkBytes)).memory;
        target.put(targetIndex + copiedBytes, source, byteIndex, count);
        copiedBytes += count;
      }
      // The event loop raises startPosition before it overwrites a chunk.
      VarHandle.loadLoadFence();
      return position >= startPosition;
    }
  }

  /** Two views of the same memory: the sync worker reads slices of {@code memory}. */
  private static final class Chunk {
    final ByteBuffer memory;
    final ByteBuf bytes;
    long filledNanos;

    /** Whether it is in {@link #sharedChunks}. */
    boolean isListedAsShared;

    Chunk(int sizeBytes) {
      memory = ByteBuffer.allocateDirect(sizeBytes);
      bytes = Unpooled.wrappedBuffer(memory);
    }

    boolean isShared() {
      return bytes.refCnt() > 1;
    }
  }

  private final EventLoop loop;
  private final int chunkBytes;
  private final int maxChunkCount;
  private final long retentionNanos;
  private final List<Chunk> chunks = new ArrayList<>();

  /** Includes all chunks that are shared. They are at most half of {@link #maxChunkCount}. */
  private final List<Chunk> sharedChunks = new ArrayList<>();

  /** Chunks that left the cache while they were shared. The cache is smaller by their size. */
  private final List<Chunk> evictedChunks = new ArrayList<>();

  private volatile long startPosition;
  private long endPosition;

  /** Chunks that reach beyond this position are not reused. */
  private long syncedPosition;

  WalBuffer(EventLoop loop, Settings settings, int cacheBytes, long position) {
    this.loop = loop;
    this.chunkBytes = Math.min(MAX_CHUNK_BYTES, cacheBytes / 16);
    this.maxChunkCount = cacheBytes / chunkBytes;
    this.retentionNanos = settings.get(StorageSettings.CACHE_RETENTION).toNanos();
    this.startPosition = position;
    this.endPosition = position;
    this.syncedPosition = position;
  }

  public long getStartPosition() {
    return startPosition;
  }

  public Snapshot createSnapshot() {
    return new Snapshot();
  }

  long getEndPosition() {
    return endPosition;
  }

  /**
   * Permits the reuse of chunks below {@code position}, and frees those by which a burst exceeded
   * the bound.
   */
  void markSynced(long position) {
    syncedPosition = position;
    while (getChunkCount() > maxChunkCount && isOldestChunkSynced()) {
      removeOldestChunk();
    }
  }

  void appendBytes(ByteBuf source, int sourceIndex, int length) {
    for (int copiedBytes = 0; copiedBytes < length; ) {
      int freeBytes = (int) (startPosition + (long) chunks.size() * chunkBytes - endPosition);
      if (freeBytes == 0) {
        addChunk();
        freeBytes = chunkBytes;
      }
      int count = Math.min(freeBytes, length - copiedBytes);
      chunks
          .getLast()
          .bytes
          .setBytes(chunkBytes - freeBytes, source, sourceIndex + copiedBytes, count);
      copiedBytes += count;
      endPosition += count;
    }
  }

  public void copyBytes(long position, int length, ByteBuf output) {
    int chunkIndex = (int) ((position - startPosition) / chunkBytes);
    int byteIndex = (int) ((position - startPosition) % chunkBytes);
    for (int remainingBytes = length; remainingBytes > 0; chunkIndex++, byteIndex = 0) {
      int count = Math.min(remainingBytes, chunkBytes - byteIndex);
      output.writeBytes(chunks.get(chunkIndex).bytes, byteIndex, count);
      remainingBytes -= count;
    }
  }

  /** Returns false while receivers that do not read hold as many chunks as they may. */
  public boolean canShareChunks() {
    return sharedChunks.size() < maxChunkCount / 2;
  }

  /** Like {@link #copyBytes}, but large pieces are appended by reference. */
  public void shareBytes(long position, int length, CompositeOutput output) {
    int chunkIndex = (int) ((position - startPosition) / chunkBytes);
    int byteIndex = (int) ((position - startPosition) % chunkBytes);
    for (int remainingBytes = length; remainingBytes > 0; chunkIndex++, byteIndex = 0) {
      int count = Math.min(remainingBytes, chunkBytes - byteIndex);
      Chunk chunk = chunks.get(chunkIndex);
      if (output.wouldShare(count) && tryListAsShared(chunk)) {
        // The output is charged for the slice only, because this cache accounts for the chunk.
        output.addRange(chunk.bytes.slice(byteIndex, count), 0, count);
      } else {
        output.getBuffer().writeBytes(chunk.bytes, byteIndex, count);
      }
      remainingBytes -= count;
    }
  }

  /**
   * Returns views of the unsynced bytes, which stay unchanged until {@link #markSynced} passes
   * them.
   */
  List<ByteBuffer> sliceUnsyncedBytes() {
    List<ByteBuffer> slices = new ArrayList<>(2);
    for (long position = syncedPosition; position < endPosition; ) {
      int byteIndex = (int) ((position - startPosition) % chunkBytes);
      int count = (int) Math.min(endPosition - position, chunkBytes - byteIndex);
      slices.add(
          chunks
              .get((int) ((position - startPosition) / chunkBytes))
              .memory
              .slice(byteIndex, count));
      position += count;
    }
    return slices;
  }

  private void addChunk() {
    long nowNanos = loop.getNanos();
    if (!chunks.isEmpty()) {
      chunks.getLast().filledNanos = nowNanos;
    }
    sharedChunks.removeIf(
        shared -> {
          shared.isListedAsShared = shared.isShared();
          return !shared.isListedAsShared;
        });
    Chunk chunk = takeReleasedChunk();
    while (chunk == null) {
      chunk = isOldestChunkExpired(nowNanos) ? removeOldestChunk() : new Chunk(chunkBytes);
    }
    if (exceedsBase()
        && nowNanos - chunks.getFirst().filledNanos >= 2 * BURST_RETENTION_NANOS
        && isOldestChunkSynced()) {
      // Returns the memory of a burst to the garbage collector.
      removeOldestChunk();
    }
    chunks.add(chunk);
  }

  private boolean tryListAsShared(Chunk chunk) {
    if (!chunk.isListedAsShared && canShareChunks()) {
      chunk.isListedAsShared = true;
      sharedChunks.add(chunk);
    }
    return chunk.isListedAsShared;
  }

  private @Nullable Chunk takeReleasedChunk() {
    for (int index = 0; index < evictedChunks.size(); index++) {
      if (!evictedChunks.get(index).isShared()) {
        return evictedChunks.remove(index);
      }
    }
    return null;
  }

  private int getChunkCount() {
    return chunks.size() + evictedChunks.size();
  }

  private boolean exceedsBase() {
    return (long) chunks.size() * chunkBytes >= BASE_BYTES;
  }

  private boolean isOldestChunkExpired(long nowNanos) {
    return isOldestChunkSynced()
        && (getChunkCount() >= maxChunkCount
            || nowNanos - chunks.getFirst().filledNanos
                >= (exceedsBase()
                    ? Math.min(retentionNanos, BURST_RETENTION_NANOS)
                    : retentionNanos));
  }

  private boolean isOldestChunkSynced() {
    return startPosition + chunkBytes <= syncedPosition;
  }

  /** Returns null if the chunk cannot be overwritten yet. */
  private @Nullable Chunk removeOldestChunk() {
    long nextPosition = startPosition + chunkBytes;
    startPosition = nextPosition;
    VarHandle.storeStoreFence();
    Chunk oldest = chunks.removeFirst();
    if (oldest.isShared()) {
      evictedChunks.add(oldest);
      return null;
    }
    return oldest;
  }
}
