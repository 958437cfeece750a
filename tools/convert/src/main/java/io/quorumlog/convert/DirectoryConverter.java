package io.quorumlog.convert;

import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.runtime.Disk;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/**
 * Applies to each file of {@code metadata/} or {@code records/} the conversions of its kind, oldest
 * first.
 */
final class DirectoryConverter {
  private DirectoryConverter() {}

  /**
   * Reports each rewritten file to {@code onProgress}. A damaged file stays as it is, so that the
   * node repairs it as any other.
   */
  static void convertDirectory(Disk disk, Consumer<String> onProgress) throws IOException {
    for (String name : disk.listFiles().stream().sorted().toList()) {
      convertFile(disk, name, onProgress);
    }
  }

  private static void convertFile(Disk disk, String name, Consumer<String> onProgress)
      throws IOException {
    boolean isConverted = false;
    try {
      for (FileConversion conversion : listConversions(name)) {
        isConverted |= conversion.convertFile(disk, name);
      }
    } catch (MalformedMessageException e) {
      onProgress.accept(
          "Skipped the damaged file %s/%s: %s".formatted(disk.getPath(), name, e.getMessage()));
      return;
    }
    if (isConverted) {
      onProgress.accept("Converted %s/%s".formatted(disk.getPath(), name));
    }
  }

  private static List<FileConversion> listConversions(String name) {
    return switch (name) {
      case "quorum-state" -> QuorumStateConversions.ALL;
      case "entries.log" -> List.of(MetadataLogConversion::convertFile);
      case "checkpoint-a", "checkpoint-b" -> CheckpointConversions.ALL;
      default -> name.matches("snapshot-\\d+") ? SnapshotConversions.ALL : List.of();
    };
  }
}
