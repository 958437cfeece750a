package io.quorumlog.storage.file;

import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;

/** A bounded cache of files that one worker reads. */
public final class OpenFiles implements Closeable {
  private static final int MAX_OPEN_FILES = 128;

  /**
   * A read error that persists indicates a bad sector, which needs the same repair as a bit flip.
   */
  private static final int MAX_READ_ATTEMPTS = 4;

  private final Disk disk;
  private final boolean isUncached;
  private final LinkedHashMap<String, DiskFile> filesByName = new LinkedHashMap<>(16, 0.75f, true);

  public OpenFiles(Disk disk) {
    this(disk, false);
  }

  private OpenFiles(Disk disk, boolean isUncached) {
    this.disk = disk;
    this.isUncached = isUncached;
  }

  /** Returns a cache whose files are opened with {@link Disk#openUncachedFile}. */
  public static OpenFiles createUncached(Disk disk) {
    return new OpenFiles(disk, true);
  }

  /**
   * Fills {@code target} from {@code fileOffset}.
   *
   * @throws DamagedDataException if the file is missing or too short, or the device keeps failing
   */
  public void read(String name, long fileOffset, ByteBuffer target) throws IOException {
    if (fileOffset < 0 || fileOffset + target.remaining() < 0) {
      throw new DamagedDataException("fileOffset=%d is outside %s".formatted(fileOffset, name));
    }
    DiskFile file = getFile(name);
    int startIndex = target.position();
    for (int attempt = 1; ; attempt++) {
      try {
        file.read(fileOffset, target.position(startIndex));
        return;
      } catch (IOException e) {
        if (attempt == MAX_READ_ATTEMPTS) {
          throw new DamagedDataException(
              "cannot read %s at fileOffset=%d: %s".formatted(name, fileOffset, e.getMessage()), e);
        }
      }
    }
  }

  /** Returns a handle that is valid until the next call. */
  public DiskFile getFile(String name) throws IOException {
    DiskFile file = filesByName.get(name);
    if (file == null) {
      if (!disk.containsFile(name)) {
        throw new DamagedDataException(name + " is missing");
      }
      if (filesByName.size() == MAX_OPEN_FILES) {
        filesByName.pollFirstEntry().getValue().close();
      }
      file = isUncached ? disk.openUncachedFile(name) : disk.openFile(name);
      filesByName.put(name, file);
    }
    return file;
  }

  public void closeFile(String name) throws IOException {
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
