package io.quorumlog.launcher;

import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.runtime.system.SystemSharedMemory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * A loopback cluster on free ports that stops when this process exits. Closing it kills the nodes
 * and deletes their files.
 */
public final class TemporaryCluster implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final int RACK_COUNT = 3;

  private final ClusterDirectory directory;
  private final ClusterProcesses processes;
  private final Thread shutdownHook = new Thread(this::destroyCluster, "destroy-cluster");

  private TemporaryCluster(ClusterDirectory directory) {
    this.directory = directory;
    this.processes = new ClusterProcesses(directory);
  }

  /** Starts a cluster and returns when it serves. */
  public static TemporaryCluster start(
      int controllerCount, int brokerCount, Map<String, String> overrides)
      throws IOException, InterruptedException {
    Topology topology = Topology.createLocal(controllerCount, brokerCount);
    TemporaryCluster cluster =
        new TemporaryCluster(new ClusterDirectory(Files.createTempDirectory("quorumlog-")));
    Runtime.getRuntime().addShutdownHook(cluster.shutdownHook);
    new ClusterConfigurator(cluster.directory)
        .createCluster(
            topology.planNodes(
                FreePorts.findBasePort(controllerCount + 2 * brokerCount), RACK_COUNT),
            _ -> true,
            overrides);
    cluster.startStoppedNodes();
    return cluster;
  }

  public ClusterDirectory getDirectory() {
    return directory;
  }

  public ClusterProcesses getProcesses() {
    return processes;
  }

  public String getBootstrapServers() {
    return directory.readManifest().bootstrapServers();
  }

  public NodeEntry getNode(int nodeId) {
    return directory.readManifest().getNode(nodeId);
  }

  /** Sends SIGKILL to a node and waits until it has exited. */
  public void killNode(int nodeId) throws InterruptedException {
    processes.killNodes(List.of(getNode(nodeId)));
  }

  /** Starts every node that is not running, and returns when all serve. */
  public void startStoppedNodes() throws IOException, InterruptedException {
    processes.startCluster(START_TIMEOUT);
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    destroyCluster();
  }

  private void destroyCluster() {
    processes.abortSpawnedNodes();
    try {
      if (directory.containsCluster()) {
        processes.killNodes(directory.readManifest().nodes());
      }
      Directories.deleteRecursively(directory.path());
      SystemSharedMemory.deleteOrphanedFiles(directory.path());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
