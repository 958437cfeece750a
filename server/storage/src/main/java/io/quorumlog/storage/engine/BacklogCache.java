package io.quorumlog.storage.engine;

import io.quorumlog.runtime.BufferSizes;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.OversizedBatch;
import io.quorumlog.storage.segment.SharedSlice;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The committed batches that consumers have recently read from disk, or are about to. Consumers of
 * the same range share one device read, one verification and one buffer. Confined to the event
 * loop, so a hit costs no hand-off (journal/backlog-reads.md).
 */
final class BacklogCache {
  /** An entry is dropped after one to two such periods without use. */
  private static final long SWEEP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final int ENTRY_OVERHEAD_BYTES = 8192;

  /** Reads one log from disk. */
  interface Loader {
    /**
     * Starts to read committed batches. The callback gets a {@link SharedSlice}, an {@link
     * OversizedBatch}, or null after a failure.
     *
     * @return an action that gives the read the priority of one that a consumer waits for
     */
    Runnable loadBatches(
        long fromOffset, int maxBytes, boolean isReadAhead, Consumer<@Nullable LogSlice> callback);
  }

  /** The result of one read, which may still be running. */
  private static final class Entry {
    final LogCache log;
    final long fromOffset;
    final List<Consumer<@Nullable LogSlice>> waiters = new ArrayList<>(1);
    Runnable expediter = () -> {};

    /** An {@link OversizedBatch} is kept too, so that consumers with small limits read it once. */
    @Nullable LogSlice batches;

    /** The capacity that a running read-ahead may allocate. A consumer's read has a reservation. */
    int loadingBytes;

    /** The capacity of a read-ahead whose batches no consumer has asked for yet, or 0. */
    int unreadBytes;

    boolean isRemoved;
    boolean wasUsedSinceSweep = true;

    Entry(LogCache log, long fromOffset) {
      this.log = log;
      this.fromOffset = fromOffset;
    }
  }

  /** The entries of one log. */
  final class LogCache {
    private final Loader loader;
    private final NavigableMap<Long, Entry> entriesByOffset = new TreeMap<>();

    private LogCache(Loader loader) {
      this.loader = loader;
    }

    /** Implements {@code ReadableLog.readShared} for batches that are not in the WAL's buffer. */
    void readBatches(
        long fromOffset, long toOffset, int maxBytes, Consumer<@Nullable LogSlice> callback) {
      Entry entry = findEntry(fromOffset, maxBytes);
      if (entry == null) {
        entry = startLoad(fromOffset, maxBytes, false);
      }
      markRead(entry);
      if (entry.batches == null) {
        entry.expediter.run();
        entry.waiters.add(
            batches ->
                callback.accept(
                    batches == null ? null : retainRange(batches, fromOffset, toOffset, maxBytes)));
      } else {
        LogSlice range = retainRange(entry.batches, fromOffset, toOffset, maxBytes);
        usedEntries.addLast(entry);
        loop.execute(() -> callback.accept(range));
      }
    }

    /** Starts a read at {@code fromOffset}, unless there is one or the memory for it is taken. */
    void readAhead(long fromOffset, int maxBytes) {
      int capacityBytes = BufferSizes.computeCapacityBytes(maxBytes);
      if (Math.max(unreadBytes, loadingBytes) + capacityBytes <= limitBytes / 2
          && findEntry(fromOffset, maxBytes) == null) {
        Entry entry = startLoad(fromOffset, maxBytes, true);
        entry.unreadBytes = capacityBytes;
        entry.loadingBytes = capacityBytes;
        unreadBytes += capacityBytes;
        loadingBytes += capacityBytes;
        evictEntries();
      }
    }

    /** Running reads still serve their waiters. */
    void clear() {
      List.copyOf(entriesByOffset.values()).forEach(BacklogCache.this::removeEntry);
    }

    private @Nullable Entry findEntry(long offset, int maxBytes) {
      Map.Entry<Long, Entry> floor = entriesByOffset.floorEntry(offset);
      if (floor == null) {
        return null;
      }
      Entry entry = floor.getValue();
      if (entry.fromOffset == offset
          && entry.batches instanceof OversizedBatch batch
          && batch.batchBytes() <= maxBytes) {
        removeEntry(entry);
        return null;
      }
      return entry.fromOffset == offset
              || (entry.batches != null && offset < entry.batches.getEndOffset())
          ? entry
          : null;
    }

    private Entry startLoad(long fromOffset, int maxBytes, boolean isReadAhead) {
      Entry entry = new Entry(this, fromOffset);
      entriesByOffset.put(fromOffset, entry);
      entry.expediter =
          loader.loadBatches(
              fromOffset, maxBytes, isReadAhead, batches -> finishLoad(entry, batches));
      return entry;
    }
  }

  private final EventLoop loop;
  private final long limitBytes;

  /** The entries that have batches, least recently used first. */
  private final SequencedSet<Entry> usedEntries = new LinkedHashSet<>();

  private long cachedBytes;
  private long loadingBytes;
  private long unreadBytes;
  private boolean isSweepScheduled;

  BacklogCache(EventLoop loop, long limitBytes) {
    this.loop = loop;
    this.limitBytes = limitBytes;
  }

  LogCache createLogCache(Loader loader) {
    return new LogCache(loader);
  }

  void clear() {
    List.copyOf(usedEntries).forEach(this::removeEntry);
  }

  /** Returns what {@code ReadableLog.readShared} selects from the result of a load. */
  private LogSlice retainRange(LogSlice batches, long fromOffset, long toOffset, int maxBytes) {
    if (!(batches instanceof SharedSlice shared)) {
      return batches;
    }
    LogSlice range =
        OversizedBatch.applyLimit(
            shared.retainRange(fromOffset, toOffset, maxBytes), fromOffset, maxBytes);
    return range instanceof SharedSlice selected ? selected.trimBuffer(loop.getAllocator()) : range;
  }

  private void finishLoad(Entry entry, @Nullable LogSlice batches) {
    loadingBytes -= entry.loadingBytes;
    if (batches == null
        || (batches instanceof SharedSlice && batches.getSizeBytes() == 0)
        || entry.isRemoved) {
      removeEntry(entry);
    } else {
      if (batches instanceof SharedSlice shared) {
        shared.buffer().retain();
      } else {
        markRead(entry);
      }
      entry.batches = batches;
      entry.expediter = () -> {};
      cachedBytes += getChargedBytes(batches);
      usedEntries.addLast(entry);
      evictEntries();
      scheduleSweep();
    }
    entry.waiters.forEach(waiter -> waiter.accept(batches));
    entry.waiters.clear();
    if (batches != null) {
      batches.release();
    }
  }

  private void evictEntries() {
    while (cachedBytes + loadingBytes > limitBytes) {
      removeEntry(usedEntries.getFirst());
    }
  }

  private void markRead(Entry entry) {
    entry.wasUsedSinceSweep = true;
    unreadBytes -= entry.unreadBytes;
    entry.unreadBytes = 0;
  }

  private void removeEntry(Entry entry) {
    if (entry.isRemoved) {
      return;
    }
    entry.isRemoved = true;
    markRead(entry);
    entry.log.entriesByOffset.remove(entry.fromOffset);
    if (entry.batches != null) {
      usedEntries.remove(entry);
      cachedBytes -= getChargedBytes(entry.batches);
      entry.batches.release();
    }
  }

  /** The overhead bounds the number of small entries, and so their heap. */
  private static long getChargedBytes(LogSlice batches) {
    return (long) batches.getRetainedBytes() + ENTRY_OVERHEAD_BYTES;
  }

  private void scheduleSweep() {
    if (!isSweepScheduled && !usedEntries.isEmpty()) {
      isSweepScheduled = true;
      loop.schedule(SWEEP_INTERVAL_NANOS, this::removeUnusedEntries);
    }
  }

  private void removeUnusedEntries() {
    isSweepScheduled = false;
    while (!usedEntries.isEmpty() && !usedEntries.getFirst().wasUsedSinceSweep) {
      removeEntry(usedEntries.getFirst());
    }
    usedEntries.forEach(entry -> entry.wasUsedSinceSweep = false);
    scheduleSweep();
  }
}
