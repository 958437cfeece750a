package io.quorumlog.storage.engine;

import io.quorumlog.runtime.EventLoop;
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
     * Starts to read committed batches. The callback gets null after a failure.
     *
     * @return an action that gives the read the priority of one that a consumer waits for
     */
    Runnable loadBatches(
        long fromOffset,
        int maxBytes,
        boolean isReadAhead,
        Consumer<@Nullable SharedSlice> callback);
  }

  /** The result of one read, which may still be running. */
  private static final class Entry {
    final LogCache log;
    final long fromOffset;
    final List<Consumer<@Nullable SharedSlice>> waiters = new ArrayList<>(1);
    Runnable expediter = () -> {};
    @Nullable SharedSlice batches;

    /** The limit of a read-ahead whose batches no consumer has asked for yet, or 0. */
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
        long fromOffset, long toOffset, int maxBytes, Consumer<@Nullable SharedSlice> callback) {
      Entry entry = findEntry(fromOffset);
      if (entry == null) {
        entry = startLoad(fromOffset, maxBytes, false);
      }
      markRead(entry);
      if (entry.batches == null) {
        entry.expediter.run();
        entry.waiters.add(
            batches ->
                callback.accept(
                    batches == null ? null : batches.retainRange(fromOffset, toOffset, maxBytes)));
      } else {
        SharedSlice range = entry.batches.retainRange(fromOffset, toOffset, maxBytes);
        usedEntries.addLast(entry);
        loop.execute(() -> callback.accept(range));
      }
    }

    /** Starts a read at {@code fromOffset}, unless there is one or the memory for it is taken. */
    void readAhead(long fromOffset, int maxBytes) {
      if (findEntry(fromOffset) == null && unreadBytes + maxBytes <= limitBytes / 2) {
        startLoad(fromOffset, maxBytes, true).unreadBytes = maxBytes;
        unreadBytes += maxBytes;
      }
    }

    /** Running reads still serve their waiters. */
    void clear() {
      List.copyOf(entriesByOffset.values()).forEach(BacklogCache.this::removeEntry);
    }

    private @Nullable Entry findEntry(long offset) {
      Map.Entry<Long, Entry> floor = entriesByOffset.floorEntry(offset);
      if (floor == null) {
        return null;
      }
      Entry entry = floor.getValue();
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

  private void finishLoad(Entry entry, @Nullable SharedSlice batches) {
    if (batches == null || batches.getSizeBytes() == 0 || entry.isRemoved) {
      removeEntry(entry);
    } else {
      batches.buffer().retain();
      entry.batches = batches;
      entry.expediter = () -> {};
      cachedBytes += getChargedBytes(batches);
      usedEntries.addLast(entry);
      while (cachedBytes > limitBytes) {
        removeEntry(usedEntries.getFirst());
      }
      scheduleSweep();
    }
    entry.waiters.forEach(waiter -> waiter.accept(batches));
    entry.waiters.clear();
    if (batches != null) {
      batches.release();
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
  private static long getChargedBytes(SharedSlice batches) {
    return (long) batches.buffer().capacity() + ENTRY_OVERHEAD_BYTES;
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
