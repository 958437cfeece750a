package io.quorumlog.simulated;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A directory's entries as the page cache shows them and as the medium holds them. */
final class DirectoryContents {
  /** An atomic creation, rename or deletion. */
  private record Operation(
      @Nullable String removedName, @Nullable String addedName, FileContents file) {
    void applyTo(NavigableMap<String, FileContents> entries) {
      if (removedName != null) {
        entries.remove(removedName, file);
      }
      if (addedName != null) {
        entries.values().remove(file);
        entries.put(addedName, file);
      }
    }
  }

  private final NavigableMap<String, DirectoryContents> subdirectories = new TreeMap<>();
  private final NavigableMap<String, FileContents> files = new TreeMap<>();
  private final NavigableMap<String, FileContents> durableFiles = new TreeMap<>();
  private final List<Operation> unsyncedOperations = new ArrayList<>();

  DirectoryContents openSubdirectory(String name) {
    return subdirectories.computeIfAbsent(name, _ -> new DirectoryContents());
  }

  @Nullable FileContents findFile(String name) {
    return files.get(name);
  }

  /** Returns the file that the synced directory entries link at {@code path}. */
  @Nullable FileContents findDurableFile(String path) {
    int separatorIndex = path.indexOf('/');
    if (separatorIndex < 0) {
      return durableFiles.get(path);
    }
    DirectoryContents directory = subdirectories.get(path.substring(0, separatorIndex));
    return directory == null ? null : directory.findDurableFile(path.substring(separatorIndex + 1));
  }

  List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  /**
   * Removes the entry {@code removedName} and links {@code file} as {@code addedName}. Either name
   * may be null.
   */
  void changeEntries(@Nullable String removedName, @Nullable String addedName, FileContents file) {
    Operation operation = new Operation(removedName, addedName, file);
    operation.applyTo(files);
    unsyncedOperations.add(operation);
  }

  void sync() {
    unsyncedOperations.clear();
    durableFiles.clear();
    durableFiles.putAll(files);
  }

  void losePower(UnsyncedSurvival survival, RandomGenerator random) {
    files.clear();
    files.putAll(durableFiles);
    survival.selectSurvivors(unsyncedOperations.size(), random).stream()
        .forEach(index -> unsyncedOperations.get(index).applyTo(files));
    sync();
    files.values().forEach(file -> file.losePower(survival, random));
    subdirectories.values().forEach(directory -> directory.losePower(survival, random));
  }

  /** Returns a durable copy of the cached tree. */
  DirectoryContents copy() {
    DirectoryContents copy = new DirectoryContents();
    files.forEach((name, file) -> copy.files.put(name, file.copy()));
    subdirectories.forEach((name, directory) -> copy.subdirectories.put(name, directory.copy()));
    copy.sync();
    return copy;
  }

  /** Returns the size of all files in and below this directory. */
  long sumFileBytes() {
    return files.values().stream().mapToLong(FileContents::getSizeBytes).sum()
        + subdirectories.values().stream().mapToLong(DirectoryContents::sumFileBytes).sum();
  }

  /** Passes every file of the tree to {@code visitor}, with its path after {@code pathPrefix}. */
  void visitFiles(String pathPrefix, BiConsumer<String, FileContents> visitor) {
    files.forEach((name, file) -> visitor.accept(pathPrefix + name, file));
    subdirectories.forEach(
        (name, directory) -> directory.visitFiles(pathPrefix + name + "/", visitor));
  }
}
