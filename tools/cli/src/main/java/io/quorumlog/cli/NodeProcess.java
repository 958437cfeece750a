package io.quorumlog.cli;

import io.quorumlog.common.StartupException;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.launcher.ClusterDirectory;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.launcher.ClusterProcesses;
import io.quorumlog.launcher.ClusterSecrets;
import io.quorumlog.launcher.NodeConfigFiles;
import io.quorumlog.launcher.NodeRole;
import io.quorumlog.runtime.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a node in this process or spawns one. It uses no picocli type, so the AOT cache can hold it.
 */
final class NodeProcess {
  private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(30);

  private NodeProcess() {}

  /**
   * Runs a node until SIGTERM or SIGINT, which start a controlled shutdown and then end the
   * process.
   */
  static void runNode(NodeRole role, @Nullable Path configFile, Map<String, String> overrides)
      throws InterruptedException {
    Map<String, String> values = NodeConfigFiles.mergeValues(configFile, overrides);
    if (configFile != null) {
      checkDataDirectory(configFile, values);
    }
    Node node = RunningNode.start(role, role.validateSettings(values)).node();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> shutDownNode(node), "shutdown"));
    Thread.currentThread().join();
  }

  /** Starts the stopped node {@code nodeId} as its own process, and returns once that exists. */
  static void spawnNode(ClusterDirectory directory, int nodeId) throws IOException {
    NodeEntry node = directory.readManifest().getNode(nodeId);
    ClusterSecrets.addMissingSecret(directory, nodeId);
    List<NodeEntry> spawned = new ClusterProcesses(directory).spawnNodes(List.of(node));
    if (spawned.isEmpty()) {
      throw new StartupException("node %d is already running".formatted(nodeId));
    }
    System.out.printf(
        "Started %s %d with pid %d.%n",
        spawned.getFirst().role(), nodeId, spawned.getFirst().pid());
  }

  private static void shutDownNode(Node node) {
    LOG.info("Shutting down");
    CompletableFuture<Boolean> stopped = new CompletableFuture<>();
    node.shutDown(() -> stopped.complete(true));
    boolean completed =
        stopped.completeOnTimeout(false, SHUTDOWN_TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
    LOG.info(completed ? "Stopped" : "Stopped without completing the controlled shutdown");
    LoggingConfigurator.flushLogs();
    // Without this the exit status would be the signal's, which service managers report as a
    // failure.
    Runtime.getRuntime().halt(completed ? 0 : 1);
  }

  /**
   * A node that is started from the wrong working directory would otherwise begin without its data.
   */
  private static void checkDataDirectory(Path configFile, Map<String, String> values) {
    String dataPath = values.get(NodeSettings.LOG_DIRS.key());
    if (dataPath != null
        && !Files.exists(Path.of(dataPath))
        && Files.isDirectory(configFile.resolveSibling(dataPath))) {
      throw new StartupException(
          "log.dirs=%s does not exist in the working directory, but %s does: start the node from there, or give an absolute path"
              .formatted(dataPath, configFile.resolveSibling(dataPath)));
    }
  }
}
