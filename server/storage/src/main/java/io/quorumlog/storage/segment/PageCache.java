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

  private record PageKey(int fileNumber, long fileOffset) {}

  private static final class Page {
    final ByteBuffer bytes = ByteBuffer.allocateDirect(PAGE_BYTES);
    int lastUsePeriod;
  }

  private final UncachedReader reader;
  private final long maxPageCount;
  private final LinkedHashMap<PageKey, Page> pages = new LinkedHashMap<>(16, 0.75f, true);
  private final ArrayDeque<Page> freePages = new ArrayDeque<>();
  private int period;

  PageCache(UncachedReader reader, long maxBytes) {
    this.reader = reader;
    this.maxPageCount = Math.max(1, maxBytes / PAGE_BYTES);
  }

  /** Fills {@code target} with unverified bytes from {@code fileOffset}. */
  void readRange(Segment segment, long fileOffset, ByteBuffer target) throws IOException {
    for (long offset = fileOffset; target.hasRemaining(); ) {
      int skippedBytes = Math.floorMod(offset, PAGE_BYTES);
      int length = Math.min(target.remaining(), PAGE_BYTES - skippedBytes);
      target.put(target.position(), loadPage(segment, offset - skippedBytes), skippedBytes, length);
      target.position(target.position() + length);
      offset += length;
    }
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

  private ByteBuffer loadPage(Segment segment, long fileOffset) throws IOException {
    var key = new PageKey(segment.fileNumber(), fileOffset);
    Page page = pages.get(key);
    if (page == null) {
      if (freePages.isEmpty()) {
        freePages.add(pages.size() < maxPageCount ? new Page() : pages.pollFirstEntry().getValue());
      }
      reader.readRange(segment.getFileName(), fileOffset, freePages.getFirst().bytes.clear(), 0);
      page = freePages.removeFirst();
      pages.put(key, page);
    }
    page.lastUsePeriod = period;
    return page.bytes;
  }
}
