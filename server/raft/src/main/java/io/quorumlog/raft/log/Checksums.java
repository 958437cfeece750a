package io.quorumlog.raft.log;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Byte ranges that begin with a CRC-32C of their remainder. */
public final class Checksums {
  private Checksums() {}

  /** Completes the range from {@code startIndex} to the position of {@code bytes}. */
  public static void storeChecksum(ByteBuffer bytes, int startIndex) {
    bytes.putInt(startIndex, computeChecksum(bytes, startIndex, bytes.position() - startIndex));
  }

  /** Returns whether the range lies inside {@code bytes} and matches its checksum. */
  public static boolean isValid(ByteBuffer bytes, int startIndex, long length) {
    return startIndex + length <= bytes.limit()
        && bytes.getInt(startIndex) == computeChecksum(bytes, startIndex, (int) length);
  }

  private static int computeChecksum(ByteBuffer bytes, int startIndex, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.slice(startIndex + Integer.BYTES, length - Integer.BYTES));
    return (int) checksum.getValue();
  }
}
