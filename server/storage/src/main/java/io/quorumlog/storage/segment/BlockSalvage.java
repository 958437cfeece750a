package io.quorumlog.storage.segment;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.storage.BatchHeader;
import java.util.zip.CRC32C;

/**
 * Finds the intact batches of a block with a checksum mismatch.
 *
 * <p>A batch's own CRC covers neither its offset, its leader epoch nor its partition, so it proves
 * too little. But both checksums are CRC-32C, so the block's follows from the batches' first {@link
 * BatchHeader#ATTRIBUTES} bytes alone, which include their CRCs. If that matches the index, those
 * bytes are intact, and a batch that matches its CRC is the one that was written.
 */
final class BlockSalvage {
  private BlockSalvage() {}

  /**
   * Returns the consecutive intact batches from the first that ends above {@code fromOffset}. The
   * result is empty if that batch may be damaged, or if the start of any batch is.
   */
  static ByteBuf selectIntactBatches(ByteBuf bytes, SegmentBlock block, long fromOffset) {
    if (!hasIntactHeaders(bytes, block)) {
      return Unpooled.EMPTY_BUFFER;
    }
    int startIndex = 0;
    int index = 0;
    while (index < bytes.writerIndex()) {
      int nextIndex = index + BatchHeader.getBatchSizeBytes(bytes, index);
      boolean isIntact = computeChecksumError(bytes, index) == 0;
      // The last offset of a damaged batch is unknown, so the next batch's base offset bounds it.
      long endOffset =
          isIntact
              ? BatchHeader.getEndOffset(bytes, index)
              : nextIndex < bytes.writerIndex()
                  ? bytes.getLong(nextIndex + BatchHeader.BASE_OFFSET)
                  : block.endOffset();
      if (endOffset <= fromOffset) {
        startIndex = nextIndex;
      } else if (!isIntact) {
        break;
      }
      index = nextIndex;
    }
    return bytes.slice(startIndex, index - startIndex);
  }

  /**
   * Damage in a batch changes the CRC register at its end by {@link #computeChecksumError}. Adding
   * that to the next four input bytes, least significant first, undoes the change.
   */
  private static boolean hasIntactHeaders(ByteBuf bytes, SegmentBlock block) {
    CRC32C checksum = new CRC32C();
    int error = 0;
    for (int index = 0; index < bytes.writerIndex(); ) {
      int remainingBytes = bytes.writerIndex() - index;
      int sizeBytes =
          remainingBytes < BatchHeader.SIZE_BYTES ? 0 : BatchHeader.getBatchSizeBytes(bytes, index);
      if (sizeBytes < BatchHeader.SIZE_BYTES || sizeBytes > remainingBytes) {
        return false;
      }
      for (int byteIndex = 0; byteIndex < Integer.BYTES; byteIndex++) {
        checksum.update(bytes.getByte(index + byteIndex) ^ (error >>> (byteIndex * Byte.SIZE)));
      }
      checksum.update(bytes.nioBuffer(index + Integer.BYTES, sizeBytes - Integer.BYTES));
      error = computeChecksumError(bytes, index);
      index += sizeBytes;
    }
    return ((int) checksum.getValue() ^ error) == block.checksum();
  }

  private static int computeChecksumError(ByteBuf bytes, int batchIndex) {
    return bytes.getInt(batchIndex + BatchHeader.CRC)
        ^ BatchHeader.computeChecksum(bytes, batchIndex);
  }
}
