package io.quorumlog.storage.segment;

import java.util.ArrayDeque;

/**
 * Reuses the memory of {@link CopiedSlice}s. A backlog read would otherwise fill the young
 * generation several times a second, and each collection delays writes. Confined to the event loop.
 */
public final class PagePool {
  static final int PAGE_BYTES = 16 * 1024;
  private static final int MAX_PAGE_COUNT = 256;

  private final ArrayDeque<byte[]> freePages = new ArrayDeque<>();

  /** Removes pages for {@code sizeBytes}, or as many as the pool has. */
  ArrayDeque<byte[]> takePages(int sizeBytes) {
    ArrayDeque<byte[]> pages = new ArrayDeque<>();
    while (!freePages.isEmpty() && pages.size() * PAGE_BYTES < sizeBytes) {
      pages.add(freePages.removeLast());
    }
    return pages;
  }

  /** Empties {@code pages} into the pool. Those beyond its capacity become garbage. */
  void returnPages(ArrayDeque<byte[]> pages) {
    while (!pages.isEmpty() && freePages.size() < MAX_PAGE_COUNT) {
      freePages.add(pages.removeLast());
    }
    pages.clear();
  }
}
