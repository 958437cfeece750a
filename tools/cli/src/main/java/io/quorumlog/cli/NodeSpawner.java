package io.quorumlog.cli;

import io.quorumlog.common.StartupException;
import io.quorumlog.launcher.ClusterDirectory;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.launcher.ClusterProcesses;
import io.quorumlog.launcher.ClusterSecrets;
import java.io.IOException;
import java.util.List;

/** The work of {@code cluster start-node}. It uses no picocli type. */
final class NodeSpawner {
  private NodeSpawner() {}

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
}
