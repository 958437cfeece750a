package io.quorumlog.tier;

import io.quorumlog.runtime.EventLoop;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The indexes and blocks that are loaded or loading. A load outlives the request that started it,
 * so no request has to wait for the store. A block that no consumer has finished stays for a while,
 * or else many consumers would evict each other's blocks before their next requests.
 */
final class ObjectCache {
  private static final long PIN_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long MAX_IDLE_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long FAILURE_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long SPACE_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Bounds the number of entries. */
  private static final int MIN_ENTRY_BYTES = 4 << 10;

  /** The heap of a decoded index for each of its stored bytes. */
  private static final int INDEX_EXPANSION = 6;

  private record Key(String prefix, RemoteObject object, int position) {}

  private static final class Entry {
    final long sizeBytes;
    final Waiters waiters = new Waiters();
    @Nullable Object value;
    long accessNanos;

    /** False for a block that counts in {@link #unconsumedBytes}. */
    boolean isConsumed;

    /** Whether a reader is done with it, so that it is no longer pinned. */
    boolean isReleased;

    Entry(long sizeBytes) {
      this.sizeBytes = sizeBytes;
    }
  }

  private final TierEnvironment environment;
  private final EventLoop loop;
  private final StoreClient client;

  /** Least recently used first. */
  private final Map<Key, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

  private final Waiters spaceWaiters = new Waiters();
  private long usedBytes;
  private long unconsumedBytes;
  private boolean isExpiryScheduled;

  ObjectCache(TierEnvironment environment, StoreClient client) {
    this.environment = environment;
    this.loop = environment.loop();
    this.client = client;
  }

  /**
   * Returns the index if it is loaded, and otherwise loads it.
   *
   * @param onProgress see {@link StorageTier#readRecords}. Null makes this a read-ahead, which may
   *     fill only half of the cache.
   */
  @Nullable ObjectIndex findIndex(
      TieredPartition partition, RemoteObject object, @Nullable Runnable onProgress) {
    return (ObjectIndex)
        findValue(
            partition,
            new Key(partition.getPrefix(), object, object.batchBytes()),
            object.indexBytes(),
            bytes -> ObjectIndex.decodeIndex(object, ByteBuffer.wrap(bytes)),
            onProgress);
  }

  /** Like {@link #findIndex}, for the verified bytes of a block. */
  byte @Nullable [] findBlock(
      TieredPartition partition,
      RemoteObject object,
      ObjectIndex.Block block,
      @Nullable Runnable onProgress) {
    return (byte[])
        findValue(
            partition,
            new Key(partition.getPrefix(), object, block.position()),
            block.sizeBytes(),
            bytes -> {
              block.verifyBytes(ByteBuffer.wrap(bytes));
              return bytes;
            },
            onProgress);
  }

  /**
   * Lets other loads evict {@code block}, which a reader has finished, and after the last its
   * index.
   */
  void releaseBlock(TieredPartition partition, RemoteObject object, ObjectIndex.Block block) {
    releaseEntry(new Key(partition.getPrefix(), object, block.position()));
    if (block.endOffset() == object.endOffset()) {
      releaseEntry(new Key(partition.getPrefix(), object, object.batchBytes()));
    }
  }

  private void releaseEntry(Key key) {
    Entry entry = entries.get(key);
    if (entry != null) {
      markConsumed(entry);
      entry.isReleased = true;
    }
  }

  private @Nullable Object findValue(
      TieredPartition partition,
      Key key,
      int length,
      StoreClient.Decoder<Object> decoder,
      @Nullable Runnable onProgress) {
    Entry entry = entries.get(key);
    if (entry == null) {
      boolean isIndex = key.position() == key.object().batchBytes();
      entry =
          new Entry(Math.max(MIN_ENTRY_BYTES, isIndex ? (long) INDEX_EXPANSION * length : length));
      if (!reserveSpace(entry.sizeBytes, onProgress)) {
        return null;
      }
      startLoad(partition, key, entry, length, decoder);
      if (isIndex) {
        markConsumed(entry);
      }
    }
    entry.accessNanos = loop.getNanos();
    if (entry.value == null && onProgress != null) {
      entry.waiters.addWaiter(onProgress);
    }
    return entry.value;
  }

  private boolean reserveSpace(long sizeBytes, @Nullable Runnable onProgress) {
    long maxBytes = environment.memory().maxCacheBytes();
    if (onProgress == null && unconsumedBytes + sizeBytes > maxBytes / 2) {
      return false;
    }
    long nowNanos = loop.getNanos();
    for (Iterator<Map.Entry<Key, Entry>> iterator = entries.entrySet().iterator();
        iterator.hasNext() && usedBytes + sizeBytes > maxBytes; ) {
      Map.Entry<Key, Entry> candidate = iterator.next();
      Entry entry = candidate.getValue();
      if (entry.value != null && (entry.isReleased || nowNanos - entry.accessNanos > PIN_NANOS)) {
        iterator.remove();
        releaseSpace(entry);
      }
    }
    // Indexes alone must not keep out the blocks that their readers need.
    if (usedBytes + sizeBytes <= maxBytes || (onProgress != null && unconsumedBytes == 0)) {
      return true;
    }
    if (onProgress != null) {
      if (spaceWaiters.isEmpty()) {
        loop.schedule(SPACE_BACKOFF_NANOS, spaceWaiters::notifyWaiters);
      }
      spaceWaiters.addWaiter(onProgress);
    }
    return false;
  }

  private void startLoad(
      TieredPartition partition,
      Key key,
      Entry entry,
      int length,
      StoreClient.Decoder<Object> decoder) {
    entries.put(key, entry);
    usedBytes += entry.sizeBytes;
    unconsumedBytes += entry.sizeBytes;
    scheduleExpiry();
    client.getRange(
        key.prefix() + key.object().formatName(),
        key.position(),
        length,
        decoder,
        value -> {
          entry.value = value;
          entry.accessNanos = loop.getNanos();
          entry.waiters.notifyWaiters();
        },
        failure -> {
          partition.handleReadFailure(key.object(), failure);
          loop.schedule(
              FAILURE_BACKOFF_NANOS,
              () -> {
                entries.remove(key);
                releaseSpace(entry);
                entry.waiters.notifyWaiters();
              });
        });
  }

  private void markConsumed(Entry entry) {
    unconsumedBytes -= entry.isConsumed ? 0 : entry.sizeBytes;
    entry.isConsumed = true;
  }

  private void releaseSpace(Entry entry) {
    markConsumed(entry);
    usedBytes -= entry.sizeBytes;
  }

  private void scheduleExpiry() {
    if (!isExpiryScheduled && !entries.isEmpty()) {
      isExpiryScheduled = true;
      loop.schedule(MAX_IDLE_NANOS / 2, this::removeIdleEntries);
    }
  }

  private void removeIdleEntries() {
    isExpiryScheduled = false;
    for (Iterator<Entry> iterator = entries.values().iterator(); iterator.hasNext(); ) {
      Entry entry = iterator.next();
      if (entry.value != null && loop.getNanos() - entry.accessNanos > MAX_IDLE_NANOS) {
        iterator.remove();
        releaseSpace(entry);
      }
    }
    scheduleExpiry();
  }
}
