package io.quorumlog.systemtests.format;

import io.quorumlog.launcher.ClusterDirectory;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.launcher.Directories;
import io.quorumlog.monitoring.NodeMonitor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/**
 * Copies the data directories and the downloaded bucket of a stopped cluster to and from a ZIP
 * file.
 */
final class DataArchives {
  private DataArchives() {}

  static void writeArchive(ClusterDirectory directory, Path archiveFile) throws IOException {
    try (var archive = new ZipOutputStream(Files.newOutputStream(archiveFile))) {
      List<Path> roots =
          Stream.concat(
                  directory.readManifest().nodes().stream()
                      .map(node -> directory.getDataDirectory(node.id())),
                  Stream.of(directory.path().resolve(FormatSample.BUCKET_DIRECTORY)))
              .toList();
      for (Path root : roots) {
        try (Stream<Path> paths = Files.walk(root)) {
          for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) {
            if (!file.endsWith(NodeMonitor.URL_FILE_NAME)) {
              archive.putNextEntry(new ZipEntry(directory.path().relativize(file).toString()));
              Files.copy(file, archive);
            }
          }
        }
      }
    }
  }

  static void restoreArchive(ClusterDirectory directory, Path archiveFile) throws IOException {
    for (NodeEntry node : directory.readManifest().nodes()) {
      Directories.deleteRecursively(directory.getDataDirectory(node.id()));
    }
    extractArchive(archiveFile, directory.path());
  }

  static void extractArchive(Path archiveFile, Path outputDirectory) throws IOException {
    try (var archive = new ZipInputStream(Files.newInputStream(archiveFile))) {
      for (var entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        Path file = outputDirectory.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(archive, file);
      }
    }
  }
}
