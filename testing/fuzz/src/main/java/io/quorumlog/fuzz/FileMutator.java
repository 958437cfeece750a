package io.quorumlog.fuzz;

import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFile;
import io.quorumlog.simulated.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * Changes, truncates or deletes one file of a stopped node, and can make its checksums match again.
 */
final class FileMutator {
  private static final int SECTOR_BYTES = 512;
  private static final int INDEX_ENTRY_BYTES = 56;
  private static final int LOG_HEADER_BYTES = 20;

  private FileMutator() {}

  static void mutateFile(FuzzInput input, SimulatedDisk disk, boolean recomputesChecksums)
      throws IOException {
    String path = input.readChoice(disk.listPaths());
    int separatorIndex = path.indexOf('/');
    String name = path.substring(separatorIndex + 1);
    Disk directory =
        separatorIndex < 0
            ? disk.openRoot()
            : disk.openRoot().openDirectory(path.substring(0, separatorIndex));
    if (input.readOneIn(16)) {
      directory.deleteFile(name);
      directory.syncDirectory();
      return;
    }
    byte[] original = new byte[(int) disk.getSizeBytes(path)];
    try (DiskFile file = directory.openFile(name)) {
      file.read(0, ByteBuffer.wrap(original));
    }
    int writtenBytes = (int) disk.getWrittenBytes(path);
    boolean hasSectors = name.startsWith("wal-") || name.startsWith("tail-");
    byte[] changed =
        hasSectors || name.startsWith("segment-")
            ? overwriteBytes(input, original, writtenBytes, hasSectors)
            : input.mutateBytes(original, 0);
    if (recomputesChecksums) {
      recomputeChecksums(name, changed, writtenBytes, hasSectors);
    }
    try (DiskFile file = directory.openFile(name)) {
      file.write(0, ByteBuffer.wrap(changed));
      file.truncate(input.readOneIn(16) ? input.readIndex(changed.length + 1) : changed.length);
      file.sync();
    }
  }

  /**
   * Stores at {@code checksumIndex} the CRC-32C of the range from {@code startIndex} to {@code
   * endIndex}.
   */
  static void storeChecksum(byte[] bytes, int checksumIndex, int startIndex, int endIndex) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, startIndex, endIndex - startIndex);
    ByteBuffer.wrap(bytes).putInt(checksumIndex, (int) checksum.getValue());
  }

  /**
   * Keeps all positions, and favors the parts that hold structure: the start of a frame, and a
   * segment's index.
   */
  private static byte[] overwriteBytes(
      FuzzInput input, byte[] original, int writtenBytes, boolean hasSectors) {
    int startIndex = input.readIndex(writtenBytes + 1);
    if (!input.readOneIn(4)) {
      startIndex =
          hasSectors
              ? startIndex - startIndex % Disk.UNCACHED_ALIGNMENT_BYTES
              : Math.max(0, writtenBytes - input.readIndex(6 * INDEX_ENTRY_BYTES));
    }
    int endIndex = Math.min(original.length, startIndex + 128);
    byte[] window = input.mutateBytes(Arrays.copyOfRange(original, startIndex, endIndex), 0);
    byte[] changed = original.clone();
    System.arraycopy(
        window, 0, changed, startIndex, Math.min(window.length, endIndex - startIndex));
    return changed;
  }

  private static void recomputeChecksums(
      String name, byte[] bytes, int writtenBytes, boolean hasSectors) {
    if (hasSectors) {
      for (int index = 0;
          index < writtenBytes && index + SECTOR_BYTES <= bytes.length;
          index += SECTOR_BYTES) {
        storeChecksum(bytes, index, index + Integer.BYTES, index + SECTOR_BYTES);
      }
    } else if (name.startsWith("segment-")) {
      // The index ends the written bytes. A segment of these targets has at least six entries.
      for (int count = 0, end = writtenBytes;
          count < 6 && end >= INDEX_ENTRY_BYTES;
          count++, end -= INDEX_ENTRY_BYTES) {
        storeChecksum(bytes, end - Integer.BYTES, end - INDEX_ENTRY_BYTES, end - Integer.BYTES);
      }
    } else if (name.equals("entries.log")) {
      long endIndex = LOG_HEADER_BYTES;
      for (int index = 0; endIndex <= bytes.length; ) {
        storeChecksum(bytes, index, index + Integer.BYTES, (int) endIndex);
        index = (int) endIndex;
        endIndex += LOG_HEADER_BYTES;
        if (endIndex <= bytes.length) {
          endIndex += Integer.toUnsignedLong(ByteBuffer.wrap(bytes).getInt(index + Integer.BYTES));
        }
      }
    } else if (bytes.length > Integer.BYTES && name.equals("entries.synced")) {
      storeChecksum(bytes, 0, Integer.BYTES, bytes.length);
    } else if (bytes.length > Integer.BYTES) {
      storeChecksum(bytes, bytes.length - Integer.BYTES, 0, bytes.length - Integer.BYTES);
    }
  }
}
