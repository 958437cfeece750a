package io.quorumlog.raft.log;

import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFile;
import io.quorumlog.runtime.VersionedFile;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * How much of the log file is known to be synced and committed. It is overwritten after each sync
 * of the log, so any version that survives is a lower bound, and writing it needs no sync. A log
 * that ends below it is damaged; invalid bytes above it are a torn tail.
 *
 * <p>Layout, within one sector: CRC-32C (int32), format version (int32), the components (int64),
 * and an unused int64.
 *
 * @param logStartOffset identifies the log file, since each replacement starts at a higher offset
 */
public record SyncMarker(long logStartOffset, long syncedSizeBytes, long commitOffset) {
  public static final String FILE_NAME = "entries.synced";
  static final SyncMarker UNKNOWN = new SyncMarker(0, 0, 0);
  private static final int FORMAT_VERSION = 1;
  private static final int SIZE_BYTES = 40;

  /** Reads the marker. One that is missing or unreadable claims nothing. */
  public static SyncMarker readFrom(Disk disk, DiskFile file) throws IOException {
    if (file.getSizeBytes() < SIZE_BYTES) {
      return UNKNOWN;
    }
    ByteBuffer bytes = file.readIntactPrefix(SIZE_BYTES);
    if (!Checksums.isValid(bytes, 0, SIZE_BYTES)) {
      return UNKNOWN;
    }
    int formatVersion = bytes.position(Integer.BYTES).getInt();
    if (formatVersion != FORMAT_VERSION) {
      throw VersionedFile.createVersionError(disk, FILE_NAME, formatVersion, FORMAT_VERSION);
    }
    return new SyncMarker(bytes.getLong(), bytes.getLong(), bytes.getLong());
  }

  public void writeTo(DiskFile file) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(SIZE_BYTES);
    bytes
        .putInt(0)
        .putInt(FORMAT_VERSION)
        .putLong(logStartOffset)
        .putLong(syncedSizeBytes)
        .putLong(commitOffset)
        .putLong(0);
    Checksums.storeChecksum(bytes, 0);
    file.write(0, bytes.flip());
  }

  /** Returns whether {@code contents} has everything that this marker records as synced. */
  boolean isCoveredBy(LogFile.Contents contents) {
    long startOffset = contents.start().endOffset();
    return startOffset > logStartOffset
        || (startOffset == logStartOffset && contents.validSizeBytes() >= syncedSizeBytes);
  }
}
