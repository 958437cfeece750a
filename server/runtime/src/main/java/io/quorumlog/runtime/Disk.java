package io.quorumlog.runtime;

import java.io.IOException;
import java.util.List;

/**
 * A directory with POSIX durability: file contents survive power loss only after {@link
 * DiskFile#sync}, and creations, renames and deletions only after {@link #syncDirectory}. Methods
 * block, so call them during start-up or on a {@link Worker}. Thread-safe.
 */
public interface Disk extends DeviceHandle {
  int UNCACHED_ALIGNMENT_BYTES = 4096;

  /** Blocking I/O. */
  @FunctionalInterface
  interface BlockingIo {
    void run() throws IOException;
  }

  /**
   * Runs {@code operation}, possibly while the caller continues. The caller must run the result,
   * which waits for its end and reports its failure.
   */
  default BlockingIo startOperation(BlockingIo operation) throws IOException {
    operation.run();
    return () -> {};
  }

  /** Returns the subdirectory {@code name}, after creating it durably if it is absent. */
  Disk openDirectory(String name) throws IOException;

  /** Opens a file for reading and writing, and creates it if it is absent. */
  DiskFile openFile(String name) throws IOException;

  /**
   * Opens like {@link #openFile}, but bypasses the page cache where the file system allows it.
   * Buffers must be direct, and their addresses, their lengths and file positions must be multiples
   * of {@link #UNCACHED_ALIGNMENT_BYTES}.
   */
  default DiskFile openUncachedFile(String name) throws IOException {
    return openFile(name);
  }

  boolean containsFile(String name) throws IOException;

  /**
   * Returns a value that stays equal for the file's lifetime, also across reboots, and differs for
   * a copy of the file. It is empty if the file system has none.
   */
  default String getFileIdentity(String name) throws IOException {
    return "";
  }

  /**
   * Returns the identifiers that the devices below the file system report, if any. They stay equal
   * on another machine, and a clone of the volume has others.
   */
  default List<String> listVolumeIds() throws IOException {
    return List.of();
  }

  /** Returns the names of the regular files, sorted. */
  List<String> listFiles() throws IOException;

  /** Renames atomically and replaces {@code targetName}. Open handles stay valid. */
  void renameFile(String sourceName, String targetName) throws IOException;

  /** Deletes the file if it exists. Open handles stay valid. */
  void deleteFile(String name) throws IOException;

  void syncDirectory() throws IOException;

  long getUsableBytes() throws IOException;

  /** Returns the size of the file system. */
  long getTotalBytes() throws IOException;

  /** Returns the path, for messages. */
  String getPath();
}
