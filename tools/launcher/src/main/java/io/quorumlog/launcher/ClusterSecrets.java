package io.quorumlog.launcher;

import io.quorumlog.common.StartupException;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.node.config.PropertiesReader;
import io.quorumlog.runtime.system.ClusterSecret;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Creates and distributes the file by which the nodes of a cluster authenticate each other. */
public final class ClusterSecrets {
  private static final String FILE_NAME = "cluster.secret";

  /** As a node's configuration names the file, so that the cluster directory can be moved. */
  static final String RELATIVE_PATH = "../" + FILE_NAME;

  private ClusterSecrets() {}

  /** Writes a new secret to {@code file}, which must not exist. */
  public static void createSecretFile(Path file) throws IOException {
    if (Files.exists(file)) {
      throw new StartupException("%s already exists".formatted(file));
    }
    DurableFiles.replacePrivateFile(file, ClusterSecret.generateText() + "\n");
  }

  public static Path getSecretFile(ClusterDirectory directory) {
    return directory.path().resolve(FILE_NAME);
  }

  /**
   * Makes the secrets in {@code source} those of {@code directory}, from each node's next start.
   */
  public static void importSecretFile(ClusterDirectory directory, Path source) throws IOException {
    List<String> texts = ClusterSecret.readTexts(source);
    if (Files.exists(getSecretFile(directory))
        && Files.isSameFile(source, getSecretFile(directory))) {
      return;
    }
    // The target of a symbolic link stays unchanged, because another cluster may use it.
    DurableFiles.createDirectories(directory.path());
    DurableFiles.replacePrivateFile(getSecretFile(directory), String.join("\n", texts) + "\n");
  }

  /** Adds the secret to a cluster directory whose node {@code nodeId} is configured without one. */
  public static void addMissingSecret(ClusterDirectory directory, int nodeId) throws IOException {
    if (!PropertiesReader.readValues(directory.getConfigFile(nodeId))
        .containsKey(NodeSettings.SECRET_FILE.key())) {
      try (Closeable _ = directory.lockDirectory()) {
        new ClusterConfigurator(directory).reconfigureCluster(Map.of());
      }
    }
  }

  /**
   * Generates the secret of {@code directory} if it has none and no other machine needs the same.
   */
  static void ensureSecretFile(ClusterDirectory directory, boolean spansMachines)
      throws IOException {
    if (Files.exists(getSecretFile(directory))) {
      return;
    }
    if (spansMachines) {
      throw new StartupException(
          "all machines of a cluster need the same secret: run 'quorumlog create-secret cluster.secret' once, copy that file to each machine with 'scp -p', and add '--secret-file cluster.secret' to 'cluster start'");
    }
    DurableFiles.createDirectories(directory.path());
    createSecretFile(getSecretFile(directory));
  }
}
