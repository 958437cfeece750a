package io.quorumlog.tier;

import io.quorumlog.runtime.EventLoop;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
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
  private static final long SPACE_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** Bounds the number of entries. */
  private static final int MIN_ENTRY_BYTES = 4 << 10;

  /** The heap of a decoded index for each of its stored bytes. */
  private static final int INDEX_EXPANSION = 6;

  private record Key(String prefix, RemoteObject object, int position) {
    boolean isIndex() {
      return position == object.batchBytes();
    }
  }

  private record Load(
      TieredPartition partition,
      Key key,
      Entry entry,
      int length,
      StoreClient.Decoder<Object> decoder) {}

  private static final class Entry {
    final long sizeBytes;
    final Waiters waiters = new Waiters();
    @Nullable Object value;
    long accessNanos;

    /** False for a block that counts in {@link #unconsumedBytes}. */
    boolean isConsumed = true;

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

  /** The entries that have no space yet. They keep their order across requests, so none starves. */
  private final Queue<Load> waitingLoads = new ArrayDeque<>();

  private boolean isRetryScheduled;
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
      long sizeBytes = Math.max(MIN_ENTRY_BYTES, (key.isIndex() ? INDEX_EXPANSION : 1L) * length);
      if (onProgress == null && !admitsReadAhead(sizeBytes)) {
        return null;
      }
      entry = new Entry(sizeBytes);
      entries.put(key, entry);
      waitingLoads.add(new Load(partition, key, entry, length, decoder));
      scheduleExpiry();
    }
    entry.accessNanos = loop.getNanos();
    Object value = entry.value;
    if (value == null) {
      if (onProgress != null) {
        entry.waiters.addWaiter(onProgress);
      }
      startLoads();
    }
    return value;
  }

  private boolean admitsReadAhead(long sizeBytes) {
    return waitingLoads.isEmpty()
        && unconsumedBytes + sizeBytes <= environment.memory().maxCacheBytes() / 2
        && freeSpace(sizeBytes);
  }

  /** Evicts entries that are not pinned, and returns whether {@code sizeBytes} fit then. */
  private boolean freeSpace(long sizeBytes) {
    long maxUsedBytes = environment.memory().maxCacheBytes() - sizeBytes;
    long nowNanos = loop.getNanos();
    for (Iterator<Entry> iterator = entries.values().iterator();
        iterator.hasNext() && usedBytes > maxUsedBytes; ) {
      Entry entry = iterator.next();
      if (entry.value != null && (entry.isReleased || nowNanos - entry.accessNanos > PIN_NANOS)) {
        iterator.remove();
        releaseSpace(entry);
      }
    }
    return usedBytes <= maxUsedBytes;
  }

  private void startLoads() {
    while (!waitingLoads.isEmpty() && !isRetryScheduled) {
      Load load = waitingLoads.element();
      if (freeSpace(load.entry().sizeBytes) || usedBytes == 0) {
        startLoad(waitingLoads.remove());
      } else {
        // Indexes alone must not keep out the blocks that their readers need.
        if (unconsumedBytes == 0) {
          startFirstBlockLoad();
        }
        isRetryScheduled = true;
        loop.schedule(SPACE_BACKOFF_NANOS, this::retryLoads);
      }
    }
  }

  /** The cache exceeds its limit by at most this block. */
  private void startFirstBlockLoad() {
    for (Iterator<Load> iterator = waitingLoads.iterator(); iterator.hasNext(); ) {
      Load load = iterator.next();
      if (!load.key().isIndex()) {
        iterator.remove();
        startLoad(load);
        return;
      }
    }
  }

  /** A reader that still wants a load for which it has not asked lately is told to ask again. */
  private void retryLoads() {
    isRetryScheduled = false;
    while (!waitingLoads.isEmpty() && isIdle(waitingLoads.element().entry())) {
      Load load = waitingLoads.remove();
      entries.remove(load.key());
      loop.execute(load.entry().waiters::notifyWaiters);
    }
    startLoads();
  }

  private void startLoad(Load load) {
    Key key = load.key();
    Entry entry = load.entry();
    usedBytes += entry.sizeBytes;
    if (!key.isIndex()) {
      entry.isConsumed = false;
      unconsumedBytes += entry.sizeBytes;
    }
    client.getRange(
        key.prefix() + key.object().formatName(),
        key.position(),
        load.length(),
        load.decoder(),
        value -> {
          entry.value = value;
          entry.accessNanos = loop.getNanos();
          entry.waiters.notifyWaiters();
        },
        failure -> {
          load.partition().handleReadFailure(key.object(), failure);
          loop.schedule(
              FAILURE_BACKOFF_NANOS,
              () -> {
                entries.remove(key);
                releaseSpace(entry);
                entry.waiters.notifyWaiters();
              });
        });
  }

  private boolean isIdle(Entry entry) {
    return loop.getNanos() - entry.accessNanos > MAX_IDLE_NANOS;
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
      if (entry.value != null && isIdle(entry)) {
        iterator.remove();
        releaseSpace(entry);
      }
    }
    scheduleExpiry();
  }
}
