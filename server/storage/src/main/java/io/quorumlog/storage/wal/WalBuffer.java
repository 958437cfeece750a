package io.quorumlog.storage.wal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.config.Settings;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.storage.StorageSettings;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The newest bytes of the WAL in off-heap chunks, addressed by WAL position. It is both the write
 * buffer and the read cache, so an append is one copy.
 */
public final class WalBuffer {
  private static final int MAX_CHUNK_BYTES = 256 * 1024;

  /** Two views of the same memory: the sync worker reads slices of {@code memory}. */
  private static final class Chunk {
    final ByteBuffer memory;
    final ByteBuf bytes;
    long filledNanos;

    Chunk(int sizeBytes) {
      memory = ByteBuffer.allocateDirect(sizeBytes);
      bytes = Unpooled.wrappedBuffer(memory);
    }
  }

  private final EventLoop loop;
  private final int chunkBytes;
  private final int maxChunkCount;
  private final long retentionNanos;
  private final List<Chunk> chunks = new ArrayList<>();

  private long startPosition;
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

  long getEndPosition() {
    return endPosition;
  }

  /**
   * Permits the reuse of chunks below {@code position}, and frees those by which a burst exceeded
   * the bound.
   */
  void markSynced(long position) {
    syncedPosition = position;
    while (chunks.size() > maxChunkCount && isOldestChunkSynced()) {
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
    boolean canReuse =
        isOldestChunkSynced()
            && (chunks.size() >= maxChunkCount
                || nowNanos - chunks.getFirst().filledNanos >= retentionNanos);
    chunks.add(canReuse ? removeOldestChunk() : new Chunk(chunkBytes));
  }

  private boolean isOldestChunkSynced() {
    return startPosition + chunkBytes <= syncedPosition;
  }

  private Chunk removeOldestChunk() {
    startPosition += chunkBytes;
    return chunks.removeFirst();
  }
}
