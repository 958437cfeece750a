package io.quorumlog.storage.segment;

import io.quorumlog.storage.file.UncachedReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;

/** The recently used pages of segment indexes, 7 MiB at most. It belongs to one worker. */
final class IndexCache {
  private static final int ENTRIES_PER_PAGE = 256;
  private static final int MAX_PAGE_COUNT = 512;

  private record PageKey(Segment segment, int firstEntryIndex) {}

  private final UncachedReader reader;
  private final LinkedHashMap<PageKey, ByteBuffer> pages = new LinkedHashMap<>(16, 0.75f, true);

  IndexCache(UncachedReader reader) {
    this.reader = reader;
  }

  /** Returns the unverified bytes of one index entry. */
  ByteBuffer readEntry(Segment segment, int entryIndex) throws IOException {
    int firstIndex = entryIndex - entryIndex % ENTRIES_PER_PAGE;
    var key = new PageKey(segment, firstIndex);
    ByteBuffer page = pages.get(key);
    if (page == null) {
      int entryCount = Math.min(ENTRIES_PER_PAGE, segment.blockCount() - firstIndex);
      page = ByteBuffer.allocate(entryCount * SegmentBlock.ENCODED_BYTES);
      long fileOffset = segment.indexFileOffset() + (long) firstIndex * SegmentBlock.ENCODED_BYTES;
      reader.readRange(segment.getFileName(), fileOffset, page, 0);
      if (pages.size() == MAX_PAGE_COUNT) {
        pages.pollFirstEntry();
      }
      pages.put(key, page);
    }
    return page.slice(
        (entryIndex - firstIndex) * SegmentBlock.ENCODED_BYTES, SegmentBlock.ENCODED_BYTES);
  }

  void clear() {
    pages.clear();
  }
}
