package io.quorumlog.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.runtime.SharedMemory;
import io.quorumlog.runtime.SharedMemory.Entry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SystemSharedMemoryTest {
  private static final UUID DIRECTORY_ID = new UUID(1, 1);
  private static final UUID WRITER_ID = new UUID(2, 2);
  private static final Entry ENTRY = new Entry(WRITER_ID, 10);

  @TempDir Path root = Path.of("");

  @BeforeEach
  void bootMachine() throws IOException {
    Files.createDirectory(root.resolve("shm"));
    Files.writeString(root.resolve("boot_id"), "first boot");
  }

  @Test
  void returnsLastValueToNextProcess() throws IOException {
    openMemory("data").createEntry(DIRECTORY_ID, ENTRY).accept(20);

    assertThat(openMemory("data").readEntry(DIRECTORY_ID)).isEqualTo(new Entry(WRITER_ID, 20));
  }

  @Test
  void ignoresEntryOfEarlierBoot() throws IOException {
    openMemory("data").createEntry(DIRECTORY_ID, ENTRY);
    Files.writeString(root.resolve("boot_id"), "second boot");

    assertThat(openMemory("data").readEntry(DIRECTORY_ID)).isNull();
  }

  @Test
  void separatesWritersAndCopiesOfOneDirectory() throws IOException {
    LongConsumer replacedWriter = openMemory("data").createEntry(DIRECTORY_ID, ENTRY);
    var successorEntry = new Entry(new UUID(3, 3), 30);
    openMemory("data").createEntry(DIRECTORY_ID, successorEntry);
    openMemory("copy").createEntry(DIRECTORY_ID, ENTRY).accept(40);
    replacedWriter.accept(50);

    assertThat(openMemory("data").readEntry(DIRECTORY_ID)).isEqualTo(successorEntry);
  }

  @Test
  void ignoresTruncatedFile() throws IOException {
    openMemory("data").createEntry(DIRECTORY_ID, ENTRY);
    Files.write(listFiles().getFirst(), new byte[3]);

    assertThat(openMemory("data").readEntry(DIRECTORY_ID)).isNull();
  }

  @Test
  void storesNothingWithoutMemoryDirectory() throws IOException {
    Files.delete(root.resolve("shm"));
    SharedMemory memory = openMemory("data");

    memory.createEntry(DIRECTORY_ID, ENTRY).accept(20);

    assertThat(memory.readEntry(DIRECTORY_ID)).isNull();
  }

  /** Two containers mount their volumes at the same path. */
  @Test
  void keepsEntryOfAnotherVolumeAtTheSamePath() throws IOException {
    openMemory("data").createEntry(DIRECTORY_ID, ENTRY);

    openMemory("data").createEntry(new UUID(5, 5), ENTRY);

    assertThat(openMemory("data").readEntry(DIRECTORY_ID)).isEqualTo(ENTRY);
  }

  /** A container does not see the volume of another. */
  @Test
  void keepsEntryOfInvisibleDirectory() throws IOException {
    openMemory("data").createEntry(DIRECTORY_ID, ENTRY);
    Files.move(root.resolve("data"), root.resolve("unmounted"));

    openMemory("other").createEntry(new UUID(5, 5), ENTRY);

    assertThat(openMemory("data").readEntry(DIRECTORY_ID)).isEqualTo(ENTRY);
  }

  @Test
  void deletesOwnEntryAndThoseBelowDeletedDirectory() throws IOException {
    openMemory("cluster/node-1").createEntry(new UUID(4, 4), ENTRY);
    openMemory("cluster-2/node-1").createEntry(new UUID(6, 6), ENTRY);
    SharedMemory memory = openMemory("data");
    memory.createEntry(DIRECTORY_ID, ENTRY);

    memory.deleteEntry(DIRECTORY_ID);
    SystemSharedMemory.deleteOrphanedFiles(root.resolve("shm"), root.resolve("cluster"));

    assertThat(listFiles()).hasSize(1);
    assertThat(openMemory("cluster-2/node-1").readEntry(new UUID(6, 6))).isEqualTo(ENTRY);
  }

  private SharedMemory openMemory(String dataDirectoryName) throws IOException {
    Path dataDirectory = Files.createDirectories(root.resolve(dataDirectoryName));
    Files.write(dataDirectory.resolve(DataDirectoryLock.FILE_NAME), new byte[0]);
    return new SystemSharedMemory(root.resolve("shm"), root.resolve("boot_id"), dataDirectory);
  }

  private List<Path> listFiles() throws IOException {
    try (Stream<Path> paths = Files.list(root.resolve("shm"))) {
      return paths.toList();
    }
  }
}
