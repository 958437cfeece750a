package io.quorumlog.bench.cluster;

import io.quorumlog.bench.workload.Workload;
import io.quorumlog.launcher.ClusterDirectory;
import io.quorumlog.launcher.ClusterManifest;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.launcher.ClusterProcesses;
import io.quorumlog.launcher.ClusterSecrets;
import io.quorumlog.launcher.Directories;
import io.quorumlog.launcher.NodePlan;
import io.quorumlog.launcher.Programs;
import io.quorumlog.launcher.Topology;
import io.quorumlog.node.NodeRole;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The node processes on this machine. A cluster that this process started stops when it exits; its
 * logs stay.
 */
public final class LocalCluster implements Closeable {
  private final ClusterDirectory directory;
  private final ClusterProcesses processes;
  private @Nullable Thread shutdownHook;
  private @Nullable Double startSeconds;

  private LocalCluster(ClusterDirectory directory, ClusterProcesses processes) {
    this.directory = directory;
    this.processes = processes;
  }

  public static LocalCluster attachCluster(ClusterDirectory directory, String launcherPath)
      throws IOException, InterruptedException {
    return new LocalCluster(
        directory,
        new ClusterProcesses(
            directory,
            _ -> List.of(),
            KafkaPeer.isKafkaDirectory(directory)
                ? new KafkaPeer(directory)::getNodeCommand
                : node -> ClusterProcesses.getNodeCommand(launcherPath, node)));
  }

  /**
   * Starts Quorumlog through the script {@code launcherPath}, which may belong to another checkout.
   */
  public static LocalCluster startQuorumlog(
      ClusterDirectory directory,
      String launcherPath,
      Workload workload,
      int basePort,
      Map<String, String> overrides)
      throws IOException, InterruptedException {
    if (!launcherPath.equals(ClusterProcesses.getLauncherPath())) {
      ProcessBuilder build = new ProcessBuilder(launcherPath, "--version");
      build.environment().remove("QUORUMLOG_SKIP_BUILD");
      Programs.runProgram("", build);
    }
    List<String> command =
        new ArrayList<>(
            List.of(
                launcherPath,
                "cluster",
                "start",
                "--dir=" + directory.path(),
                "--controllers=" + workload.controllers(),
                "--brokers=" + workload.brokers(),
                "--racks=" + workload.racks(),
                "--base-port=" + basePort));
    overrides.forEach((key, value) -> command.addAll(List.of("--set", key + "=" + value)));
    LocalCluster cluster = attachCluster(directory, launcherPath);
    cluster.takeOwnership();
    long startNanos = System.nanoTime();
    Programs.runProgram("", new ProcessBuilder(command));
    cluster.startSeconds = (System.nanoTime() - startNanos) / 1e9;
    return cluster;
  }

  public static LocalCluster startKafka(
      ClusterDirectory directory,
      ClusterKind kind,
      Workload workload,
      int basePort,
      Map<String, String> overrides)
      throws IOException, InterruptedException {
    KafkaPeer peer = new KafkaPeer(directory);
    peer.createCluster(
        kind,
        Topology.createLocal(workload.controllers(), workload.brokers())
            .planNodes(basePort, workload.racks()),
        _ -> true,
        overrides);
    LocalCluster cluster =
        new LocalCluster(
            directory, new ClusterProcesses(directory, _ -> List.of(), peer::getNodeCommand));
    cluster.takeOwnership();
    long startNanos = System.nanoTime();
    peer.startNodes(cluster.processes);
    cluster.startSeconds = (System.nanoTime() - startNanos) / 1e9;
    return cluster;
  }

  /** Starts the nodes of {@code hostName}, which keep running when this process ends. */
  public static void startKafkaHost(
      ClusterDirectory directory,
      ClusterKind kind,
      List<NodePlan> nodes,
      String hostName,
      Map<String, String> overrides)
      throws IOException, InterruptedException {
    KafkaPeer peer = new KafkaPeer(directory);
    peer.createCluster(kind, nodes, node -> node.host().equals(hostName), overrides);
    peer.startNodes(new ClusterProcesses(directory, _ -> List.of(), peer::getNodeCommand));
  }

  public ClusterManifest readManifest() {
    return directory.readManifest();
  }

  public Path getLogFile(int nodeId) {
    return directory.getLogFile(nodeId);
  }

  public List<Path> listLogFiles() {
    return readManifest().nodes().stream().map(node -> directory.getLogFile(node.id())).toList();
  }

  /** Returns the metrics endpoints of the running brokers. Kafka's have none. */
  public List<URI> listBrokerMetricsAddresses() throws IOException {
    List<URI> addresses = new ArrayList<>();
    for (NodeEntry broker : readManifest().listNodes(NodeRole.BROKER)) {
      String url = directory.readHttpUrl(broker.id());
      if (url != null && processes.isRunning(broker)) {
        addresses.add(URI.create(url).resolve("/metrics"));
      }
    }
    return addresses;
  }

  /** Returns the HTTP address of the first controller. */
  public URI getControllerAddress() throws IOException {
    int controllerId = readManifest().listNodes(NodeRole.CONTROLLER).getFirst().id();
    return URI.create(Objects.requireNonNull(directory.readHttpUrl(controllerId)));
  }

  public Path getDataDirectory(NodeEntry node) {
    return directory.getDataDirectory(node.id());
  }

  public Path getSecretFile() {
    return ClusterSecrets.getSecretFile(directory);
  }

  public ClusterProcesses getProcesses() {
    return processes;
  }

  /** Returns the time until all nodes served, or null if the cluster was already running. */
  public @Nullable Double getStartSeconds() {
    return startSeconds;
  }

  @Override
  public void close() {
    if (shutdownHook != null) {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
      destroyCluster();
    }
  }

  private void takeOwnership() {
    shutdownHook = new Thread(this::destroyCluster, "destroy-cluster");
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  private void destroyCluster() {
    processes.abortSpawnedNodes();
    if (!directory.containsCluster()) {
      return;
    }
    try {
      processes.killNodes(readManifest().nodes());
      for (NodeEntry node : readManifest().nodes()) {
        Directories.deleteRecursively(directory.getDataDirectory(node.id()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
