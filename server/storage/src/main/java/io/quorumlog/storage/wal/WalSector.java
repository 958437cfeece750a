package io.quorumlog.storage.wal;

import io.quorumlog.common.config.Settings;
import io.quorumlog.storage.StorageSettings;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The layout of the WAL's 512-byte sectors: CRC-32C of the rest (int32), generation (int32), WAL
 * position of the payload (int64), payload size (int16), flags (int16) and the payload.
 *
 * <p>Power loss leaves each sector either old or new, and both have a valid checksum. A checksum
 * mismatch is therefore damage, even in the last frame, where a checksum per frame could not tell
 * it from a torn write. An instance holds checksum state and belongs to one thread.
 */
public final class WalSector {
  static final int SIZE_BYTES = 512;
  static final int HEADER_BYTES = 20;
  static final int PAYLOAD_BYTES = SIZE_BYTES - HEADER_BYTES;

  /** Frames start on page boundaries, so that no write touches a page that holds synced entries. */
  public static final int PAGE_BYTES = 4096;

  static final int FIRST_OF_FRAME = 1;
  static final int LAST_OF_FRAME = 2;

  /** The file ends here, and the file of the next generation exists. */
  static final int SEAL = 4;

  /** The payload is {@link BatchReference}s, which stand for whole entries. */
  static final int REFERENCES = 8;

  private static final int GENERATION = 4;
  private static final int POSITION = 8;
  private static final int PAYLOAD_SIZE = 16;
  private static final int FLAGS = 18;
  private static final ByteBuffer ZEROS = ByteBuffer.allocate(SIZE_BYTES).asReadOnlyBuffer();

  private final CRC32C checksum = new CRC32C();
  private final ByteBuffer buffer;
  private final ByteBuffer checksumView;

  /** Operates on the sectors in {@code buffer}, which the methods address by their first byte. */
  WalSector(ByteBuffer buffer) {
    this.buffer = buffer.duplicate().clear();
    this.checksumView = buffer.duplicate();
  }

  static long roundUpToPage(long sizeBytes) {
    return Math.ceilDiv(sizeBytes, PAGE_BYTES) * PAGE_BYTES;
  }

  /** Returns the file space that {@code payloadBytes} take, without the padding to a page. */
  static long getEncodedBytes(long payloadBytes) {
    return Math.ceilDiv(payloadBytes, PAYLOAD_BYTES) * SIZE_BYTES;
  }

  /** Completes a sector whose payload has been written. */
  void writeHeader(int index, int generation, long position, int payloadBytes, int flags) {
    buffer.put(index + HEADER_BYTES + payloadBytes, ZEROS, 0, PAYLOAD_BYTES - payloadBytes);
    buffer
        .putInt(index + GENERATION, generation)
        .putLong(index + POSITION, position)
        .putShort(index + PAYLOAD_SIZE, (short) payloadBytes)
        .putShort(index + FLAGS, (short) flags);
    buffer.putInt(index, computeChecksum(index));
  }

  void fillWithZeros(int index) {
    buffer.put(index, ZEROS, 0, SIZE_BYTES);
  }

  /** Returns whether the sector is intact and was written to the file of {@code generation}. */
  boolean hasGeneration(int index, int generation) {
    return buffer.getInt(index + GENERATION) == generation && hasValidChecksum(index);
  }

  boolean matches(int index, int generation, long position) {
    return buffer.getLong(index + POSITION) == position && hasGeneration(index, generation);
  }

  /** Returns whether no complete write can have produced the sector. */
  boolean isCorrupt(int index) {
    return !hasValidChecksum(index) && !buffer.slice(index, SIZE_BYTES).equals(ZEROS);
  }

  boolean hasFlag(int index, int flags) {
    return (buffer.getShort(index + FLAGS) & flags) != 0;
  }

  int getPayloadBytes(int index) {
    return buffer.getShort(index + PAYLOAD_SIZE);
  }

  private boolean hasValidChecksum(int index) {
    return buffer.getInt(index) == computeChecksum(index);
  }

  private int computeChecksum(int index) {
    checksum.reset();
    checksum.update(checksumView.limit(index + SIZE_BYTES).position(index + GENERATION));
    return (int) checksum.getValue();
  }

  /** Returns the size of the buffers through which workers read and write, in whole WAL pages. */
  public static int getIoBufferBytes(Settings settings) {
    return Math.min(
        256 << 10, settings.get(StorageSettings.WAL_FILE_BYTES) / PAGE_BYTES * PAGE_BYTES);
  }
}
