package io.quorumlog.runtime.system;

import io.quorumlog.common.DurationHistogram;
import io.quorumlog.runtime.DeviceFailureException;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFile;
import io.quorumlog.runtime.DiskFullException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A directory of the file system. */
final class SystemDisk implements Disk {
  /** One thread for each worker that has an operation running. */
  private static final ExecutorService BACKGROUND_THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("disk-io").daemon().factory());

  private static final String PROBE_FILE_NAME = "read-probe.tmp";

  private final Path directory;
  private final DurationHistogram syncDurations;
  private final Consumer<FileChannel> openListener;

  /** Found on first use, because the search parses the mount table. */
  private volatile @Nullable FileStore fileStore;

  SystemDisk(Path directory, DurationHistogram syncDurations) {
    this(directory, syncDurations, _ -> {});
  }

  /** {@code openListener} gets each file that is opened, on any thread. */
  SystemDisk(Path directory, DurationHistogram syncDurations, Consumer<FileChannel> openListener) {
    this.openListener = openListener;
    this.directory = directory;
    this.syncDurations = syncDurations;
  }

  @Override
  public BlockingIo startOperation(BlockingIo operation) {
    Future<Boolean> result =
        BACKGROUND_THREADS.submit(
            () -> {
              operation.run();
              return true;
            });
    return () -> {
      try {
        result.get();
      } catch (ExecutionException e) {
        throw e.getCause() instanceof DiskFullException
            ? new DiskFullException(e.toString(), e)
            : new IOException(e.getMessage(), e);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new IOException("interrupted while waiting for I/O in " + directory, e);
      }
    };
  }

  @Override
  public Disk openDirectory(String name) throws IOException {
    Path subdirectory = directory.resolve(name);
    createDirectoriesDurably(subdirectory);
    return new SystemDisk(subdirectory, syncDurations, openListener);
  }

  @Override
  public DiskFile openFile(String name) throws IOException {
    Path path = directory.resolve(name);
    try {
      return wrapChannel(
          path,
          FileChannel.open(
              path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE));
    } catch (IOException e) {
      throw SystemFile.classifyWriteError(path, e);
    }
  }

  @Override
  public DiskFile openUncachedFile(String name) throws IOException {
    DiskFile file = openDirectFile(name);
    return file != null ? file : openFile(name);
  }

  /** Returns null if the file system has no direct I/O. */
  private @Nullable DiskFile openDirectFile(String name) {
    Path path = directory.resolve(name);
    try {
      if (UNCACHED_ALIGNMENT_BYTES % getFileStore().getBlockSize() != 0) {
        return null;
      }
      return wrapChannel(
          path,
          FileChannel.open(
              path,
              StandardOpenOption.CREATE,
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              getDirectOption()));
    } catch (IOException | UnsupportedOperationException | ReflectiveOperationException _) {
      // Any other cause makes the caller's buffered attempt fail too.
      return null;
    }
  }

  private DiskFile wrapChannel(Path path, FileChannel channel) {
    openListener.accept(channel);
    return new SystemFile(path, channel, syncDurations, this::probeDevice);
  }

  private void probeDevice() throws IOException {
    // All probes of a directory use one file name.
    synchronized (SystemDisk.class) {
      probeDevice(/* allowsDirectIo= */ true);
    }
  }

  /** Writes a page of a temporary file, and reads it back from the device. */
  void probeDevice(boolean allowsDirectIo) throws IOException {
    ByteBuffer page =
        ByteBuffer.allocateDirect(2 * UNCACHED_ALIGNMENT_BYTES)
            .alignedSlice(UNCACHED_ALIGNMENT_BYTES)
            .limit(UNCACHED_ALIGNMENT_BYTES);
    DiskFile directFile = allowsDirectIo ? openDirectFile(PROBE_FILE_NAME) : null;
    try (DiskFile file = directFile != null ? directFile : openFile(PROBE_FILE_NAME)) {
      // A file system may store a page of zeros as a hole.
      file.write(0, page.put(0, (byte) 1));
      if (directFile == null) {
        PageCache.evictFiles(directory.resolve(PROBE_FILE_NAME));
      }
      file.read(0, page.rewind());
    } finally {
      deleteFile(PROBE_FILE_NAME);
    }
  }

  /**
   * Uses reflection because naming a class of jdk.unsupported causes a javac warning that cannot be
   * suppressed.
   */
  private static OpenOption getDirectOption() throws ReflectiveOperationException {
    return (OpenOption)
        Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
  }

  /** The device number is left out, because a reboot can change it. */
  @Override
  public String getFileIdentity(String name) throws IOException {
    Path path = directory.resolve(name);
    return Files.getAttribute(path, "unix:ino") + "_" + Files.getAttribute(path, "creationTime");
  }

  @Override
  public List<String> listVolumeIds() throws IOException {
    return BlockDevices.SYSTEM.listDeviceIds((Long) Files.getAttribute(directory, "unix:dev"));
  }

  /** Throws on an I/O error, which {@link Files#exists} would report as an absent file. */
  @Override
  public boolean containsFile(String name) throws IOException {
    try {
      return Files.readAttributes(directory.resolve(name), BasicFileAttributes.class)
          .isRegularFile();
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  @Override
  public List<String> listFiles() throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries
          .filter(path -> !Files.isDirectory(path))
          .map(path -> path.getFileName().toString())
          .filter(name -> !name.equals(DataDirectoryLock.FILE_NAME))
          .sorted()
          .toList();
    } catch (UncheckedIOException e) {
      throw new IOException("cannot list " + directory, e);
    }
  }

  @Override
  public void renameFile(String sourceName, String targetName) throws IOException {
    Path targetPath = directory.resolve(targetName);
    try {
      Files.move(directory.resolve(sourceName), targetPath, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw SystemFile.classifyWriteError(targetPath, e);
    }
  }

  @Override
  public void deleteFile(String name) throws IOException {
    Files.deleteIfExists(directory.resolve(name));
  }

  @Override
  public void syncDirectory() throws IOException {
    syncEntries(directory);
  }

  @Override
  public long getTotalBytes() throws IOException {
    long totalBytes = directory.toFile().getTotalSpace();
    if (totalBytes == 0) {
      throw new IOException("cannot measure the file system of " + directory);
    }
    return totalBytes;
  }

  @Override
  public long getUsableBytes() throws IOException {
    // A FileStore needs the mount point, which a chroot may hide.
    long usableBytes = directory.toFile().getUsableSpace();
    // File also returns 0 on any error, in which case getTotalBytes throws.
    return usableBytes > 0
        ? usableBytes
        : Math.min(getTotalBytes(), directory.toFile().getUsableSpace());
  }

  @Override
  public void delayRetry(long delayMillis) {
    SystemFile.sleepMillis(delayMillis);
  }

  @Override
  public void checkDevice() throws DeviceFailureException {
    SystemFile.runDeviceProbe(directory, this::probeDevice);
  }

  @Override
  public String getPath() {
    return directory.toAbsolutePath().toString();
  }

  /**
   * Also syncs an existing directory's entry, because the process that created it may have died
   * before its sync.
   */
  static void createDirectoriesDurably(Path directory) throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent == null) {
      return;
    }
    if (!Files.isDirectory(parent)) {
      createDirectoriesDurably(parent);
    }
    Files.createDirectories(directory);
    if (Files.isReadable(parent)) {
      syncEntries(parent);
    }
  }

  private FileStore getFileStore() throws IOException {
    FileStore store = fileStore;
    if (store == null) {
      store = Files.getFileStore(directory);
      fileStore = store;
    }
    return store;
  }

  private static void syncEntries(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
