package io.quorumlog.storage;

import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFile;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;

/** A bounded cache of files that one worker reads. */
final class OpenFiles implements Closeable {
  private static final int MAX_OPEN_FILES = 128;

  private final Disk disk;
  private final LinkedHashMap<String, DiskFile> filesByName = new LinkedHashMap<>(16, 0.75f, true);

  OpenFiles(Disk disk) {
    this.disk = disk;
  }

  /**
   * Fills {@code target} from {@code fileOffset}.
   *
   * @throws DamagedDataException if the file is missing or too short
   */
  void read(String name, long fileOffset, ByteBuffer target) throws IOException {
    try {
      getFile(name).read(fileOffset, target);
    } catch (EOFException e) {
      throw new DamagedDataException(
          "%s is truncated: read at fileOffset=%d".formatted(name, fileOffset), e);
    }
  }

  /** Returns a handle that is valid until the next call. */
  DiskFile getFile(String name) throws IOException {
    DiskFile file = filesByName.get(name);
    if (file == null) {
      if (!disk.containsFile(name)) {
        throw new DamagedDataException(name + " is missing");
      }
      if (filesByName.size() == MAX_OPEN_FILES) {
        filesByName.pollFirstEntry().getValue().close();
      }
      file = disk.openFile(name);
      filesByName.put(name, file);
    }
    return file;
  }

  void closeFile(String name) throws IOException {
    DiskFile file = filesByName.remove(name);
    if (file != null) {
      file.close();
    }
  }

  /** Closes all files. Later reads open them again. */
  @Override
  public void close() throws IOException {
    while (!filesByName.isEmpty()) {
      filesByName.pollFirstEntry().getValue().close();
    }
  }
}
