package io.quorumlog.runtime.system;

import io.netty.buffer.Unpooled;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.common.wire.StoredLevels;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.runtime.SharedMemory;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.UserPrincipal;
import java.util.UUID;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each entry in a memory-mapped file under {@code /dev/shm}. Layout: the value (int64), the
 * format version (int32) and a {@link Header}.
 *
 * <p>Each process maps a new file, so a file never has two writers. A process that crashes leaves
 * its file for its successor. No broker deletes the file of another data directory, because the
 * path in it may be one of another container, where it names another volume.
 */
public final class SystemSharedMemory implements SharedMemory {
  private static final Logger LOG = LoggerFactory.getLogger(SystemSharedMemory.class);
  private static final String FILE_PREFIX = "quorumlog-";
  private static final int FORMAT_VERSION = 1;
  private static final int MAX_FILE_BYTES = 8192;
  private static final Path MEMORY_DIRECTORY = Path.of("/dev/shm");
  private static final VarHandle VALUE_HANDLE =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /** {@code bootId} guards against a memory directory that is in fact on a disk. */
  private record Header(String bootId, String dataPath, UUID writerId) {
    static final WireCodec<Header> CODEC = WireCodec.forType(Header.class);
  }

  private record Contents(Header header, long value) {}

  private final Path memoryDirectory;
  private final Path bootIdFile;
  private final Path dataDirectory;

  SystemSharedMemory(Path dataDirectory) {
    this(MEMORY_DIRECTORY, dataDirectory);
  }

  SystemSharedMemory(Path memoryDirectory, Path dataDirectory) {
    this(memoryDirectory, Path.of("/proc/sys/kernel/random/boot_id"), dataDirectory);
  }

  SystemSharedMemory(Path memoryDirectory, Path bootIdFile, Path dataDirectory) {
    this.memoryDirectory = memoryDirectory;
    this.bootIdFile = bootIdFile;
    this.dataDirectory = dataDirectory.toAbsolutePath().normalize();
  }

  /** Deletes the files of the data directories below {@code deletedDirectory}. */
  public static void deleteOrphanedFiles(Path deletedDirectory) {
    deleteOrphanedFiles(MEMORY_DIRECTORY, deletedDirectory);
  }

  @Override
  public @Nullable Entry readEntry(UUID directoryId) {
    Path path = getPath(directoryId);
    try {
      // Any user can create a file with this name.
      UserPrincipal user = Files.getOwner(dataDirectory.resolve(DataDirectoryLock.FILE_NAME));
      Contents contents =
          Files.getOwner(path, LinkOption.NOFOLLOW_LINKS).equals(user) ? readFile(path) : null;
      return contents != null && contents.header().bootId().equals(Files.readString(bootIdFile))
          ? new Entry(contents.header().writerId(), contents.value())
          : null;
    } catch (IOException _) {
      return null;
    }
  }

  @Override
  public LongConsumer createEntry(UUID directoryId, Entry entry) {
    Path path = getPath(directoryId);
    try {
      ByteBuffer mapping = createFile(path, entry);
      return value -> VALUE_HANDLE.setVolatile(mapping, 0, value);
    } catch (IOException e) {
      LOG.warn(
          "Cannot create {}: {}. If all replicas of a partition crash, it will wait for all of them, as after a power loss",
          path,
          e.toString());
      return _ -> {};
    }
  }

  @Override
  public void deleteEntry(UUID directoryId) {
    try {
      Files.deleteIfExists(getPath(directoryId));
    } catch (IOException e) {
      LOG.warn("Cannot delete {}: {}", getPath(directoryId), e.toString());
    }
  }

  /** The name includes a hash of the path, because copies of a directory have the same id. */
  private Path getPath(UUID directoryId) {
    UUID pathHash =
        UUID.nameUUIDFromBytes(dataDirectory.toString().getBytes(StandardCharsets.UTF_8));
    return memoryDirectory.resolve(FILE_PREFIX + directoryId + "-" + pathHash);
  }

  private ByteBuffer createFile(Path path, Entry entry) throws IOException {
    byte[] header =
        Header.CODEC.encodeAtImplicitLevel(
            new Header(Files.readString(bootIdFile), dataDirectory.toString(), entry.writerId()));
    ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES + Integer.BYTES + header.length);
    bytes.putLong(entry.value()).putInt(FORMAT_VERSION).put(header);
    Path temporaryPath = Files.createTempFile(memoryDirectory, FILE_PREFIX, null);
    try (FileChannel channel =
        FileChannel.open(temporaryPath, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      // Allocates the page. On a full file system, a store to an unallocated page raises SIGBUS.
      Files.write(temporaryPath, bytes.array());
      ByteBuffer mapping = channel.map(FileChannel.MapMode.READ_WRITE, 0, Long.BYTES);
      Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
      return mapping;
    } finally {
      Files.deleteIfExists(temporaryPath);
    }
  }

  static void deleteOrphanedFiles(Path memoryDirectory, Path deletedDirectory) {
    try (DirectoryStream<Path> paths =
        Files.newDirectoryStream(memoryDirectory, FILE_PREFIX + "*")) {
      for (Path path : paths) {
        Contents contents = readFile(path);
        if (contents != null
            && Path.of(contents.header().dataPath()).startsWith(deletedDirectory)) {
          Files.deleteIfExists(path);
        }
      }
    } catch (IOException | InvalidPathException e) {
      LOG.debug("Cannot delete the orphaned files in {}: {}", memoryDirectory, e.toString());
    }
  }

  /** Returns null for a file that is absent, unreadable or invalid. */
  private static @Nullable Contents readFile(Path path) {
    try {
      if (!Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS)
          || Files.size(path) > MAX_FILE_BYTES) {
        return null;
      }
      var bytes = Unpooled.wrappedBuffer(Files.readAllBytes(path));
      long value = bytes.readLong();
      return bytes.readInt() == FORMAT_VERSION
          ? new Contents(Header.CODEC.decodeFully(bytes, StoredLevels.IMPLICIT_LEVEL), value)
          : null;
    } catch (IOException | MalformedMessageException | IndexOutOfBoundsException _) {
      return null;
    }
  }
}
