package io.quorumlog.storage.wal;

import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.state.WalEntry;
import java.nio.ByteBuffer;

/**
 * The stored form of an entry whose batch is in a segment: the entry's header, the batch's header,
 * the file number (int32), the file offset (int64) and the batch's CRC-32C (int32).
 */
final class BatchReference {
  static final int HEADERS_BYTES = WalEntry.HEADER_BYTES + BatchHeader.SIZE_BYTES;

  private static final int FILE_NUMBER = HEADERS_BYTES;
  private static final int FILE_OFFSET = FILE_NUMBER + Integer.BYTES;
  private static final int CHECKSUM = FILE_OFFSET + Long.BYTES;

  static final int ENCODED_BYTES = CHECKSUM + Integer.BYTES;
  static final int MAX_COUNT_PER_SECTOR = WalSector.PAYLOAD_BYTES / ENCODED_BYTES;

  private BatchReference() {}

  static long getEntryPosition(WalFrame reference) {
    return reference.position() - WalEntry.HEADER_BYTES;
  }

  static void encode(WalFrame reference, FrameBytes frame, ByteBuffer target, int index) {
    frame.copyBytes(getEntryPosition(reference), HEADERS_BYTES, target, index);
    target
        .putInt(index + FILE_NUMBER, reference.generation())
        .putLong(index + FILE_OFFSET, reference.fileOffset())
        .putInt(index + CHECKSUM, reference.checksum());
  }

  static WalFrame decode(ByteBuffer source, int index, long entryPosition) {
    return new WalFrame(
        source.getInt(index + FILE_NUMBER),
        source.getLong(index + FILE_OFFSET),
        entryPosition + WalEntry.HEADER_BYTES,
        source.getInt(index + WalEntry.PAYLOAD_SIZE),
        true,
        source.getInt(index + CHECKSUM));
  }
}
