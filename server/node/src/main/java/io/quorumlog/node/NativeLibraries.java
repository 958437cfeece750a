package io.quorumlog.node;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the directory into which Netty, zstd and snappy unpack their native libraries. By default
 * they use the temporary directory, which hardened machines and containers mount read-only or with
 * {@code noexec}.
 */
final class NativeLibraries {
  private static final Logger LOG = LoggerFactory.getLogger(NativeLibraries.class);
  private static final String DIRECTORY_NAME = "native-libraries";
  private static final List<String> DIRECTORY_PROPERTIES =
      List.of("io.netty.native.workdir", "ZstdTempFolder", "org.xerial.snappy.tempdir");

  private NativeLibraries() {}

  /** Must precede the first use of any of those libraries. {@code dataDirectory} must exist. */
  static void selectDirectory(Path dataDirectory) {
    Path temporaryDirectory = Path.of(System.getProperty("java.io.tmpdir"));
    if (allowsExecutableFiles(temporaryDirectory)) {
      return;
    }
    Path directory = dataDirectory.resolve(DIRECTORY_NAME).toAbsolutePath();
    if (prepareEmptyDirectory(directory) && allowsExecutableFiles(directory)) {
      LOG.info(
          "Unpacking native libraries into {}, because {} allows no executable files",
          directory,
          temporaryDirectory);
      DIRECTORY_PROPERTIES.forEach(
          name -> System.getProperties().putIfAbsent(name, directory.toString()));
    } else {
      LOG.warn(
          "Neither {} nor {} allows executable files, so this node cannot process zstd or snappy batches. Set QUORUMLOG_JAVA_OPTS=-Djava.io.tmpdir=DIRECTORY to a writable directory without noexec",
          temporaryDirectory,
          dataDirectory);
    }
  }

  /** A process that ends abruptly leaves its libraries behind. */
  private static boolean prepareEmptyDirectory(Path directory) {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(Files.createDirectories(directory))) {
      for (Path file : files) {
        Files.deleteIfExists(file);
      }
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static boolean allowsExecutableFiles(Path directory) {
    Path file = directory.resolve("quorumlog-%x.probe".formatted(System.nanoTime()));
    try {
      Files.createFile(
          file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      boolean isExecutable = Files.isExecutable(file);
      Files.delete(file);
      return isExecutable;
    } catch (IOException _) {
      return false;
    }
  }
}
