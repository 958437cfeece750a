package io.quorumlog.storage.segment;

import io.quorumlog.common.PartitionId;
import io.quorumlog.runtime.Disk;
import io.quorumlog.storage.file.UncachedReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The recently read pages of segments' indexes and small blocks, in direct memory. One page serves
 * dozens of sparse partitions, each of which would otherwise read it from the device. Files are
 * immutable and their numbers are not reused, so no page is ever outdated. Thread-safe.
 */
public final class PageCache {
  private static final int PAGE_BYTES = Disk.UNCACHED_ALIGNMENT_BYTES;
  private static final int MAX_READ_AHEAD_PAGE_COUNT = 16;

  /** A small cache reads less ahead, so that it holds the pages of at least this many misses. */
  private static final int MIN_CACHED_MISS_COUNT = 256;

  private static final int LOAD_LOCK_COUNT = 61;

  private record PageKey(int fileNumber, long fileOffset) {}

  private static final class Page {
    final ByteBuffer bytes = ByteBuffer.allocateDirect(PAGE_BYTES);
    int lastUsePeriod;
  }

  private final long maxPageCount;
  private final int readAheadBytes;
  private final LinkedHashMap<PageKey, Page> pages = new LinkedHashMap<>(16, 0.75f, true);
  private final ArrayDeque<Page> freePages = new ArrayDeque<>();
  private int period;

  /** Indexed by file number. A collision only causes a read ahead. */
  private final @Nullable PartitionId[] lastReaders = new PartitionId[1024];

  /**
   * One is held during each device read, so that threads which miss the same pages read them once.
   */
  private final List<Object> loadLocks =
      Stream.generate(Object::new).limit(LOAD_LOCK_COUNT).toList();

  public PageCache(long maxBytes) {
    this(maxBytes, MIN_CACHED_MISS_COUNT);
  }

  /** Limits the read-ahead so that {@code maxBytes} hold that of {@code cachedMissCount} misses. */
  public PageCache(long maxBytes, int cachedMissCount) {
    this.maxPageCount = Math.max(1, maxBytes / PAGE_BYTES);
    this.readAheadBytes =
        PAGE_BYTES * Math.clamp(maxPageCount / cachedMissCount, 1, MAX_READ_AHEAD_PAGE_COUNT);
  }

  /** Fills {@code target} with unverified bytes from {@code fileOffset}. */
  void readRange(UncachedReader reader, Segment segment, long fileOffset, ByteBuffer target)
      throws IOException {
    readRange(reader, segment, fileOffset, target, PAGE_BYTES);
  }

  /**
   * Reads {@code block} like {@link #readRange}. If another partition has read the same file, a
   * miss also loads the following pages in the same device read, because they hold the topic's next
   * partitions, which the same consumer or follower asks for.
   */
  void readBlockAndAhead(
      UncachedReader reader, Segment segment, SegmentBlock block, ByteBuffer target)
      throws IOException {
    int blockPageBytes = (int) (block.fileOffset() % PAGE_BYTES) + block.sizeBytes();
    int loadBytes =
        recordReader(segment, block.partitionId())
            ? readAheadBytes
            : Math.min(readAheadBytes, blockPageBytes);
    readRange(reader, segment, block.fileOffset(), target, loadBytes);
  }

  /** Returns whether the previous reader of {@code segment} was another partition. */
  private synchronized boolean recordReader(Segment segment, PartitionId partitionId) {
    int index = Math.floorMod(segment.fileNumber(), lastReaders.length);
    PartitionId previous = lastReaders[index];
    lastReaders[index] = partitionId;
    return previous != null && !previous.equals(partitionId);
  }

  /** Frees the pages that were not used since the previous call, so that the cache stays small. */
  public synchronized void releaseUnusedPages() {
    while (!pages.isEmpty() && pages.firstEntry().getValue().lastUsePeriod != period) {
      freePages.add(pages.pollFirstEntry().getValue());
    }
    period++;
  }

  public synchronized void clear() {
    freePages.addAll(pages.values());
    pages.clear();
  }

  private void readRange(
      UncachedReader reader, Segment segment, long fileOffset, ByteBuffer target, int loadBytes)
      throws IOException {
    long targetFileOffset = fileOffset - target.position();
    while (target.hasRemaining()) {
      long offset = targetFileOffset + target.position();
      if (!copyFromPage(segment, offset, target)) {
        long lockNumber = segment.fileNumber() + offset / readAheadBytes;
        synchronized (loadLocks.get(Math.floorMod(lockNumber, LOAD_LOCK_COUNT))) {
          if (!copyFromPage(segment, offset, target)) {
            loadPages(reader, segment, offset, target, loadBytes);
          }
        }
      }
    }
  }

  /**
   * Caches the page of {@code fileOffset} and its missing successors, and copies from the first.
   */
  private void loadPages(
      UncachedReader reader, Segment segment, long fileOffset, ByteBuffer target, int loadBytes)
      throws IOException {
    long pageOffset = getPageOffset(fileOffset);
    long limitOffset = Math.min(pageOffset + loadBytes, segment.getFileBytes());
    long aheadOffset = pageOffset + PAGE_BYTES;
    while (aheadOffset < limitOffset && !containsPage(segment, aheadOffset)) {
      aheadOffset += PAGE_BYTES;
    }
    String name = segment.getFileName();
    ByteBuffer firstPage = reader.viewRange(name, pageOffset, PAGE_BYTES, aheadOffset);
    storePage(segment, pageOffset, firstPage);
    copyBytes(firstPage, fileOffset, target);
    // After a read error the reader holds only the required page.
    for (long offset = pageOffset + PAGE_BYTES;
        offset < aheadOffset && reader.containsRange(name, offset, PAGE_BYTES);
        offset += PAGE_BYTES) {
      storePage(segment, offset, reader.viewRange(name, offset, PAGE_BYTES, 0));
    }
  }

  private synchronized boolean containsPage(Segment segment, long pageOffset) {
    return pages.containsKey(new PageKey(segment.fileNumber(), pageOffset));
  }

  /** Returns false if the page of {@code fileOffset} is not cached. */
  private synchronized boolean copyFromPage(Segment segment, long fileOffset, ByteBuffer target) {
    Page page = pages.get(new PageKey(segment.fileNumber(), getPageOffset(fileOffset)));
    if (page == null) {
      return false;
    }
    page.lastUsePeriod = period;
    copyBytes(page.bytes, fileOffset, target);
    return true;
  }

  private synchronized void storePage(Segment segment, long pageOffset, ByteBuffer bytes) {
    var key = new PageKey(segment.fileNumber(), pageOffset);
    if (!pages.containsKey(key)) {
      if (freePages.isEmpty()) {
        freePages.add(pages.size() < maxPageCount ? new Page() : pages.pollFirstEntry().getValue());
      }
      Page page = freePages.removeFirst();
      page.bytes.put(0, bytes, 0, PAGE_BYTES);
      page.lastUsePeriod = period;
      pages.put(key, page);
    }
  }

  private static void copyBytes(ByteBuffer page, long fileOffset, ByteBuffer target) {
    int skippedBytes = Math.floorMod(fileOffset, PAGE_BYTES);
    int length = Math.min(target.remaining(), PAGE_BYTES - skippedBytes);
    target.put(target.position(), page, skippedBytes, length).position(target.position() + length);
  }

  private static long getPageOffset(long fileOffset) {
    return fileOffset - Math.floorMod(fileOffset, PAGE_BYTES);
  }
}
