package io.quorumlog.storage.segment;

import io.quorumlog.runtime.Disk;
import io.quorumlog.storage.file.UncachedReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;

/**
 * The recently read pages of segments' indexes and small blocks, in direct memory. One page serves
 * dozens of sparse partitions, each of which would otherwise read it from the device. Files are
 * immutable and their numbers are not reused, so no page is ever outdated. It belongs to one
 * worker.
 */
final class PageCache {
  private static final int PAGE_BYTES = Disk.UNCACHED_ALIGNMENT_BYTES;
  private static final int MAX_READ_AHEAD_PAGE_COUNT = 16;

  /** A small cache reads less ahead, so that it holds the pages of at least this many misses. */
  private static final int MIN_CACHED_MISS_COUNT = 256;

  private record PageKey(int fileNumber, long fileOffset) {}

  private static final class Page {
    final ByteBuffer bytes = ByteBuffer.allocateDirect(PAGE_BYTES);
    int lastUsePeriod;
  }

  private final UncachedReader reader;
  private final long maxPageCount;
  private final int readAheadBytes;
  private final LinkedHashMap<PageKey, Page> pages = new LinkedHashMap<>(16, 0.75f, true);
  private final ArrayDeque<Page> freePages = new ArrayDeque<>();
  private int period;

  PageCache(UncachedReader reader, long maxBytes) {
    this.reader = reader;
    this.maxPageCount = Math.max(1, maxBytes / PAGE_BYTES);
    this.readAheadBytes =
        PAGE_BYTES * Math.clamp(maxPageCount / MIN_CACHED_MISS_COUNT, 1, MAX_READ_AHEAD_PAGE_COUNT);
  }

  /** Fills {@code target} with unverified bytes from {@code fileOffset}. */
  void readRange(Segment segment, long fileOffset, ByteBuffer target) throws IOException {
    for (long offset = fileOffset; target.hasRemaining(); ) {
      int skippedBytes = Math.floorMod(offset, PAGE_BYTES);
      int length = Math.min(target.remaining(), PAGE_BYTES - skippedBytes);
      target.put(
          target.position(), loadPage(segment, offset - skippedBytes, 0), skippedBytes, length);
      target.position(target.position() + length);
      offset += length;
    }
  }

  /**
   * Reads like {@link #readRange}. A miss also loads the following pages in the same device read,
   * because they hold the topic's next partitions, which the same consumer or follower asks for.
   */
  void readRangeAndAhead(Segment segment, long fileOffset, ByteBuffer target) throws IOException {
    long endOffset = fileOffset + target.remaining();
    long missOffset = fileOffset - Math.floorMod(fileOffset, PAGE_BYTES);
    while (missOffset < endOffset && containsPage(segment, missOffset)) {
      missOffset += PAGE_BYTES;
    }
    if (missOffset < endOffset) {
      long limitOffset = Math.min(missOffset + readAheadBytes, segment.getFileBytes());
      long aheadOffset = missOffset + PAGE_BYTES;
      while (aheadOffset < limitOffset && !containsPage(segment, aheadOffset)) {
        aheadOffset += PAGE_BYTES;
      }
      loadPage(segment, missOffset, aheadOffset);
      // After a read error the reader holds only the required page.
      for (long offset = missOffset + PAGE_BYTES;
          offset < aheadOffset && reader.containsRange(segment.getFileName(), offset, PAGE_BYTES);
          offset += PAGE_BYTES) {
        loadPage(segment, offset, 0);
      }
    }
    readRange(segment, fileOffset, target);
  }

  /** Frees the pages that were not used since the previous call, so that the cache stays small. */
  void releaseUnusedPages() {
    while (!pages.isEmpty() && pages.firstEntry().getValue().lastUsePeriod != period) {
      freePages.add(pages.pollFirstEntry().getValue());
    }
    period++;
  }

  void clear() {
    freePages.addAll(pages.values());
    pages.clear();
  }

  private boolean containsPage(Segment segment, long fileOffset) {
    return pages.containsKey(new PageKey(segment.fileNumber(), fileOffset));
  }

  private ByteBuffer loadPage(Segment segment, long fileOffset, long readAheadOffset)
      throws IOException {
    var key = new PageKey(segment.fileNumber(), fileOffset);
    Page page = pages.get(key);
    if (page == null) {
      if (freePages.isEmpty()) {
        freePages.add(pages.size() < maxPageCount ? new Page() : pages.pollFirstEntry().getValue());
      }
      reader.readRange(
          segment.getFileName(), fileOffset, freePages.getFirst().bytes.clear(), readAheadOffset);
      page = freePages.removeFirst();
      pages.put(key, page);
    }
    page.lastUsePeriod = period;
    return page.bytes;
  }
}
