package io.quorumlog.storage.segment;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.LogSlice;
import java.util.ArrayDeque;

/** A slice that owns a heap copy of its batches. */
public final class CopiedSlice implements LogSlice {
  private final ArrayDeque<byte[]> pages = new ArrayDeque<>();
  private final ArrayDeque<byte[]> sparePages;
  private final PagePool pool;
  private int sizeBytes;
  private long endOffset;
  private boolean hasRecords;

  /** Creates a slice that shares its memory with no other. */
  public CopiedSlice(long fromOffset) {
    this(fromOffset, new PagePool(), 0);
  }

  /** Takes pages for {@code expectedBytes} now, so that a worker can fill them. */
  public CopiedSlice(long fromOffset, PagePool pool, int expectedBytes) {
    this.endOffset = fromOffset;
    this.pool = pool;
    this.sparePages = pool.takePages(expectedBytes);
  }

  /**
   * Adds those of {@code batches} that follow this slice and are within the limits, and returns
   * whether more may fit.
   */
  public boolean addBatches(ByteBuf batches, long toOffset, int maxBytes) {
    int index = 0;
    while (index < batches.writerIndex() && BatchHeader.getEndOffset(batches, index) <= endOffset) {
      index += BatchHeader.getBatchSizeBytes(batches, index);
    }
    int startIndex = index;
    int previousBytes = sizeBytes;
    while (index < batches.writerIndex()) {
      int batchBytes = BatchHeader.getBatchSizeBytes(batches, index);
      if (BatchHeader.getEndOffset(batches, index) > toOffset
          || (sizeBytes > 0 && batchBytes > maxBytes - sizeBytes)) {
        break;
      }
      endOffset = BatchHeader.getEndOffset(batches, index);
      hasRecords |= batchBytes > BatchHeader.SIZE_BYTES;
      sizeBytes += batchBytes;
      index += batchBytes;
    }
    for (int position = previousBytes; position < sizeBytes; ) {
      int pageIndex = position % PagePool.PAGE_BYTES;
      if (pageIndex == 0) {
        pages.add(sparePages.isEmpty() ? new byte[PagePool.PAGE_BYTES] : sparePages.remove());
      }
      int length = Math.min(sizeBytes - position, PagePool.PAGE_BYTES - pageIndex);
      batches.getBytes(startIndex + position - previousBytes, pages.getLast(), pageIndex, length);
      position += length;
    }
    return index == batches.writerIndex()
        && endOffset < toOffset
        && (sizeBytes == 0 || sizeBytes < maxBytes);
  }

  @Override
  public int getSizeBytes() {
    return sizeBytes;
  }

  @Override
  public long getEndOffset() {
    return endOffset;
  }

  @Override
  public boolean hasRecords() {
    return hasRecords;
  }

  @Override
  public void writeTo(ByteBuf output) {
    if (sizeBytes > 0 && pages.isEmpty()) {
      throw new InvariantViolationException("use of a released slice with endOffset=" + endOffset);
    }
    output.ensureWritable(sizeBytes);
    int remainingBytes = sizeBytes;
    for (byte[] page : pages) {
      output.writeBytes(page, 0, Math.min(remainingBytes, page.length));
      remainingBytes -= page.length;
    }
  }

  @Override
  public void release() {
    pool.returnPages(pages);
  }

  /** Called when no more batches are added. */
  public void releaseSparePages() {
    pool.returnPages(sparePages);
  }
}
