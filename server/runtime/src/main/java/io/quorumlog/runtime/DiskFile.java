package io.quorumlog.runtime;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file. Methods block and are thread-safe. */
public interface DiskFile extends Closeable {
  /**
   * Fills the remaining bytes of {@code target} from {@code position}.
   *
   * @throws java.io.EOFException if the file ends first
   */
  void read(long position, ByteBuffer target) throws IOException;

  /**
   * Writes all remaining bytes of {@code source}. Power loss may keep any subset of unsynced
   * 512-byte sectors.
   */
  void write(long position, ByteBuffer source) throws IOException;

  /**
   * Makes the contents and size durable. After a failure, unsynced writes may be lost even if a
   * retry succeeds.
   */
  void sync() throws IOException;

  void truncate(long sizeBytes) throws IOException;

  long getSizeBytes() throws IOException;
}
