package io.quorumlog.storage.segment;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.InvariantViolationException;
import java.util.ArrayDeque;

/** A slice that owns a heap copy of its batches. */
public final class CopiedSlice extends SliceBuilder {
  private final ArrayDeque<byte[]> pages = new ArrayDeque<>();
  private final ArrayDeque<byte[]> sparePages;
  private final PagePool pool;

  /** Creates a slice that shares its memory with no other. */
  public CopiedSlice(long fromOffset) {
    this(fromOffset, new PagePool(), 0);
  }

  /** Takes pages for {@code expectedBytes} now, so that a worker can fill them. */
  public CopiedSlice(long fromOffset, PagePool pool, int expectedBytes) {
    super(fromOffset);
    this.pool = pool;
    this.sparePages = pool.takePages(expectedBytes);
  }

  @Override
  protected void appendBytes(ByteBuf source, int index, int length) {
    for (int copiedBytes = 0; copiedBytes < length; ) {
      int pageIndex = (getSizeBytes() + copiedBytes) % PagePool.PAGE_BYTES;
      if (pageIndex == 0) {
        pages.add(sparePages.isEmpty() ? new byte[PagePool.PAGE_BYTES] : sparePages.remove());
      }
      int pieceBytes = Math.min(length - copiedBytes, PagePool.PAGE_BYTES - pageIndex);
      source.getBytes(index + copiedBytes, pages.getLast(), pageIndex, pieceBytes);
      copiedBytes += pieceBytes;
    }
  }

  @Override
  public void writeTo(ByteBuf output) {
    int sizeBytes = getSizeBytes();
    if (sizeBytes > 0 && pages.isEmpty()) {
      throw new InvariantViolationException(
          "use of a released slice with endOffset=" + getEndOffset());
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
