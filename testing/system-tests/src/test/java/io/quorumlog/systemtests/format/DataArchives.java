package io.quorumlog.systemtests.format;

import io.quorumlog.launcher.ClusterDirectory;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.launcher.Directories;
import io.quorumlog.monitoring.NodeMonitor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/** Copies the data directories of a stopped cluster to and from a ZIP file. */
final class DataArchives {
  private DataArchives() {}

  static void writeArchive(ClusterDirectory directory, Path archiveFile) throws IOException {
    try (var archive = new ZipOutputStream(Files.newOutputStream(archiveFile))) {
      for (NodeEntry node : directory.readManifest().nodes()) {
        try (Stream<Path> paths = Files.walk(directory.getDataDirectory(node.id()))) {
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
