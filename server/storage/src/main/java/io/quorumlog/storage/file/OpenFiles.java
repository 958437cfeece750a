package io.quorumlog.storage.file;

import io.quorumlog.runtime.DeviceFailureException;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFile;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** A bounded cache of files that one worker reads. */
public final class OpenFiles implements Closeable {
  public static final int MAX_OPEN_FILES = 128;

  private final Disk disk;
  private final boolean isUncached;
  private final boolean readsRetainedFiles;
  private final LinkedHashMap<String, DiskFile> filesByName = new LinkedHashMap<>(16, 0.75f, true);

  private record Range(long startOffset, long endOffset) {}

  /**
   * The last failed read of each file, until that range is read. Meanwhile retries in that file
   * have no delay, so that a bad sector blocks the worker only once.
   */
  private final Map<String, Range> failedRangesByName = new HashMap<>();

  /** Retries of opening these files have no delay either, until one succeeds. */
  private final Set<String> damagedInodeFileNames = new HashSet<>();

  private final Set<String> badSectorFileNames = new HashSet<>();
  private long badSectorReadCount;
  private int maxFileCount = MAX_OPEN_FILES;

  /** Likewise removes the delays, from a device failure until the next successful read. */
  private boolean isDeviceFailing;

  public OpenFiles(Disk disk) {
    this(disk, false, false);
  }

  private OpenFiles(Disk disk, boolean isUncached, boolean readsRetainedFiles) {
    this.disk = disk;
    this.isUncached = isUncached;
    this.readsRetainedFiles = readsRetainedFiles;
  }

  /** Returns a cache whose files are opened with {@link Disk#openUncachedFile}. */
  public static OpenFiles createUncached(Disk disk) {
    return new OpenFiles(disk, true, false);
  }

  /** Returns a cache that also finds {@link UnreadableFiles} by their former names. */
  public static OpenFiles createWithRetainedFiles(Disk disk) {
    return new OpenFiles(disk, false, true);
  }

  /** Lowers the limit of this empty cache, and returns the cache. */
  public OpenFiles limitFileCount(int fileCount) {
    maxFileCount = fileCount;
    return this;
  }

  /**
   * Fills {@code target} from {@code fileOffset}.
   *
   * @throws DamagedDataException if the file is missing or too short, or has a bad sector there
   * @throws DeviceFailureException if the device fails elsewhere too
   */
  public void read(String name, long fileOffset, ByteBuffer target) throws IOException {
    if (fileOffset < 0 || fileOffset + target.remaining() < 0) {
      throw new DamagedDataException("fileOffset=%d is outside %s".formatted(fileOffset, name));
    }
    DiskFile file = getFile(name);
    long endOffset = fileOffset + target.remaining();
    try {
      file.readWithBackoff(
          fileOffset,
          target,
          isDeviceFailing || failedRangesByName.containsKey(name)
              ? 0
              : DiskFile.FIRST_RETRY_DELAY_MILLIS);
      isDeviceFailing = false;
      Range failedRange = failedRangesByName.get(name);
      if (failedRange != null
          && fileOffset <= failedRange.startOffset()
          && endOffset >= failedRange.endOffset()) {
        failedRangesByName.remove(name);
      }
    } catch (DeviceFailureException e) {
      isDeviceFailing = true;
      throw e;
    } catch (IOException e) {
      if (!(e instanceof EOFException)) {
        badSectorReadCount++;
        badSectorFileNames.add(name);
        failedRangesByName.put(name, new Range(fileOffset, endOffset));
      }
      throw new DamagedDataException(
          "cannot read %s at fileOffset=%d: %s".formatted(name, fileOffset, e.getMessage()), e);
    }
  }

  /**
   * Fills {@code target} like {@link #read}, or a prefix of at least {@code requiredBytes} if a
   * later sector is unreadable. Returns how many bytes it read.
   */
  public int readAhead(String name, long fileOffset, ByteBuffer target, int requiredBytes)
      throws IOException {
    try {
      read(name, fileOffset, target.slice());
      return target.remaining();
    } catch (DamagedDataException e) {
      if (target.remaining() <= requiredBytes) {
        throw e;
      }
      // Halving finds the readable prefix with few failed reads, each of which can take seconds.
      int halfBytes = Math.max(1, target.remaining() / requiredBytes / 2) * requiredBytes;
      return readAhead(name, fileOffset, target.slice(target.position(), halfBytes), requiredBytes);
    }
  }

  /** Returns the files in which a read has met a bad sector. */
  public Set<String> getBadSectorFileNames() {
    return Set.copyOf(badSectorFileNames);
  }

  public long getBadSectorReadCount() {
    return badSectorReadCount;
  }

  /**
   * Returns a handle that is valid until the next call.
   *
   * @throws DamagedDataException if the file is missing, or has a damaged inode
   */
  public DiskFile getFile(String name) throws IOException {
    if (!filesByName.containsKey(name)) {
      openWithBackoff(name);
    }
    return Objects.requireNonNull(filesByName.get(name));
  }

  /** Counts a damaged inode as a bad sector, because it may recover too. */
  private void openWithBackoff(String name) throws IOException {
    try {
      disk.runWithBackoff(
          () -> openFile(name),
          DamagedInodes::isInodeError,
          isDeviceFailing || damagedInodeFileNames.contains(name)
              ? 0
              : DiskFile.FIRST_RETRY_DELAY_MILLIS);
      damagedInodeFileNames.remove(name);
    } catch (DeviceFailureException e) {
      isDeviceFailing = true;
      // The probe may only lack a file descriptor, so no log is marked.
      throw new IOException("cannot open %s: %s".formatted(name, e.getMessage()), e);
    } catch (IOException e) {
      if (!DamagedInodes.isInodeError(e)) {
        throw e;
      }
      badSectorReadCount++;
      badSectorFileNames.add(name);
      damagedInodeFileNames.add(name);
      throw new DamagedDataException("cannot open " + e.getMessage(), e);
    }
  }

  private void openFile(String name) throws IOException {
    String storedName =
        readsRetainedFiles && !disk.containsFile(name) ? UnreadableFiles.PREFIX + name : name;
    if (!disk.containsFile(storedName)) {
      throw new DamagedDataException(storedName + " is missing");
    }
    if (filesByName.size() == maxFileCount) {
      filesByName.pollFirstEntry().getValue().close();
    }
    // The kernel's read-ahead could cache pages of an open segment while they are being written.
    boolean bypassesCache = isUncached || FileNames.isOpenSegmentName(name);
    filesByName.put(
        name, bypassesCache ? disk.openUncachedFile(storedName) : disk.openFile(storedName));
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
