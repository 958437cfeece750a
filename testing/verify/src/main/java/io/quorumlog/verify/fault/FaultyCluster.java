package io.quorumlog.verify.fault;

import io.quorumlog.launcher.ClusterConfigurator;
import io.quorumlog.launcher.ClusterDirectory;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.launcher.ClusterMembership;
import io.quorumlog.launcher.ClusterProcesses;
import io.quorumlog.launcher.Directories;
import io.quorumlog.launcher.Programs;
import io.quorumlog.launcher.Signal;
import io.quorumlog.launcher.Topology;
import io.quorumlog.node.NodeRole;
import io.quorumlog.operations.ConnectionOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.jspecify.annotations.Nullable;

/**
 * A launched cluster with one namespace per node, and the primitive faults that can be applied to
 * it and undone.
 */
public final class FaultyCluster {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final int PORT = 9092;
  private static final int RACK_COUNT = 3;

  private final ClusterDirectory directory;
  private final ClusterProcesses processes;
  private final Map<Integer, String> launcherPathsByNodeId = new ConcurrentHashMap<>();
  private final List<NamespaceNetwork.Link> blockedLinks = new ArrayList<>();
  private final Set<Integer> pausedIds = new TreeSet<>();
  private volatile String defaultLauncherPath;
  private int hostCount;

  /**
   * The nodes that a fault has stopped. Guarded by {@code this}, because operations have their own
   * thread.
   */
  private final Set<Integer> stoppedIds = new TreeSet<>();

  /** The nodes that an operation has stopped. Guarded by {@code this}. */
  private final Set<Integer> maintainedIds = new TreeSet<>();

  /** Creates the namespaces and starts the cluster. */
  public FaultyCluster(
      Path path,
      int controllerCount,
      int brokerCount,
      Map<String, String> overrides,
      String launcherPath)
      throws IOException, InterruptedException {
    defaultLauncherPath = launcherPath;
    directory = new ClusterDirectory(path);
    processes =
        new ClusterProcesses(
            directory,
            node -> NamespaceNetwork.getHostCommand(node.host()),
            node ->
                ClusterProcesses.getNodeCommand(
                    launcherPathsByNodeId.getOrDefault(node.id(), defaultLauncherPath), node));
    Topology topology =
        new Topology(
            IntStream.range(0, controllerCount + brokerCount)
                .mapToObj(
                    index ->
                        new Topology.Host(
                            NamespaceNetwork.getHost(index),
                            null,
                            index < controllerCount ? 1 : 0,
                            index < controllerCount ? 0 : 1))
                .toList());
    hostCount = topology.hosts().size();
    NamespaceNetwork.createHosts(hostCount);
    new ClusterConfigurator(directory)
        .createCluster(topology.planNodes(PORT, RACK_COUNT), _ -> true, overrides);
    processes.startCluster(START_TIMEOUT);
  }

  public String getBootstrapServers() {
    return directory.readManifest().bootstrapServers();
  }

  /** Returns the address of a new host without a node, for clients that are to be cut off. */
  public String addClientHost() throws IOException, InterruptedException {
    NamespaceNetwork.createHost(hostCount);
    return NamespaceNetwork.getHost(hostCount++);
  }

  /**
   * Drops the packets from {@code nodeIds} to {@code clientHost}, and back unless {@code oneWay}.
   */
  public void cutClientLinks(List<Integer> nodeIds, String clientHost, boolean oneWay)
      throws IOException, InterruptedException {
    cutHostLinks(getHosts(nodeIds), List.of(clientHost), oneWay);
  }

  /** Kills all nodes. Their logs stay, and their data too if {@code keepData}. */
  public void destroyCluster(boolean keepData) throws IOException, InterruptedException {
    killNodes(listAllIds());
    for (int nodeId : keepData ? List.<Integer>of() : listAllIds()) {
      wipeDisk(nodeId);
    }
  }

  public List<Integer> listIds(NodeRole role) {
    return directory.readManifest().listNodes(role).stream().map(NodeEntry::id).toList();
  }

  List<Integer> listAllIds() {
    return directory.readManifest().nodes().stream().map(NodeEntry::id).toList();
  }

  /** Returns the nodes that are not running although no fault stopped them. */
  public synchronized List<Integer> listExitedIds() {
    return directory.readManifest().nodes().stream()
        .filter(node -> isExpectedToRun(node) && !processes.isRunning(node))
        .map(NodeEntry::id)
        .toList();
  }

  void killNodes(List<Integer> nodeIds) throws InterruptedException {
    markStopped(nodeIds);
    processes.killNodes(getNodes(nodeIds));
  }

  void terminateNodes(List<Integer> nodeIds) throws InterruptedException {
    markStopped(nodeIds);
    processes.stopNodes(getNodes(nodeIds));
  }

  void pauseNodes(List<Integer> nodeIds) throws IOException, InterruptedException {
    pausedIds.addAll(nodeIds);
    sendSignal(Signal.STOP, nodeIds);
  }

  /**
   * Drops the packets from each of {@code sourceIds} to each of {@code targetIds}, and in the other
   * direction too unless {@code oneWay}.
   */
  void cutLinks(List<Integer> sourceIds, List<Integer> targetIds, boolean oneWay)
      throws IOException, InterruptedException {
    cutHostLinks(getHosts(sourceIds), getHosts(targetIds), oneWay);
  }

  private void cutHostLinks(List<String> sourceHosts, List<String> targetHosts, boolean oneWay)
      throws IOException, InterruptedException {
    for (String source : sourceHosts) {
      for (String target : targetHosts) {
        blockedLinks.add(new NamespaceNetwork.Link(source, target));
        if (!oneWay) {
          blockedLinks.add(new NamespaceNetwork.Link(target, source));
        }
      }
    }
    NamespaceNetwork.blockLinks(blockedLinks);
  }

  /** Cuts {@code nodeIds} off from all other nodes, but not from each other or from clients. */
  void isolateNodes(List<Integer> nodeIds) throws IOException, InterruptedException {
    cutLinks(
        nodeIds, listAllIds().stream().filter(nodeId -> !nodeIds.contains(nodeId)).toList(), false);
  }

  /** Deletes the data of a stopped node. */
  void wipeDisk(int nodeId) throws IOException {
    for (Path dataDirectory : directory.listDataDirectories(nodeId).values()) {
      Directories.deleteRecursively(dataDirectory);
    }
  }

  /**
   * Copies the data of a running node, which is paused meanwhile so that the copy is an image of
   * one instant.
   */
  void backUpDisk(int nodeId) throws IOException, InterruptedException {
    sendSignal(Signal.STOP, List.of(nodeId));
    for (Path dataDirectory : directory.listDataDirectories(nodeId).values()) {
      Programs.runProgram(
          "",
          "cp",
          "-a",
          "--sparse=always",
          dataDirectory.toString(),
          getBackupDirectory(dataDirectory).toString());
    }
    sendSignal(Signal.CONT, List.of(nodeId));
  }

  /** Replaces the data of a stopped node with its backup. */
  void rollBackDisk(int nodeId) throws IOException {
    wipeDisk(nodeId);
    for (Path dataDirectory : directory.listDataDirectories(nodeId).values()) {
      Files.move(getBackupDirectory(dataDirectory), dataDirectory);
    }
  }

  /**
   * Flips one bit in the written part of half of the files in the subdirectories of a stopped node,
   * which hold its logs.
   */
  void flipBits(int nodeId, RandomGenerator random) throws IOException {
    for (Path dataDirectory : directory.listDataDirectories(nodeId).values()) {
      flipBits(dataDirectory, random);
    }
  }

  private static void flipBits(Path dataDirectory, RandomGenerator random) throws IOException {
    try (Stream<Path> files = Files.walk(dataDirectory)) {
      for (Path file :
          files
              .filter(path -> Files.isRegularFile(path) && !dataDirectory.equals(path.getParent()))
              .sorted()
              .toList()) {
        byte[] contents = Files.readAllBytes(file);
        int writtenLength = contents.length;
        while (writtenLength > 0 && contents[writtenLength - 1] == 0) {
          writtenLength--;
        }
        if (writtenLength > 0 && random.nextBoolean()) {
          contents[random.nextInt(writtenLength)] ^= 1;
          Files.write(file, contents);
        }
      }
    }
  }

  /** Adds a voter on the host of {@code neighborId}. */
  void addController(int neighborId) throws IOException, InterruptedException {
    String host = directory.readManifest().getNode(neighborId).host();
    try (Admin admin = createAdmin()) {
      createMembership(admin)
          .addNode(new ClusterMembership.NewNode(NodeRole.CONTROLLER, null, host, null, null));
    }
  }

  /**
   * Removes a voter, and kills it {@code killDelay} after the start of that operation unless the
   * delay is null.
   */
  void removeController(int nodeId, @Nullable Duration killDelay)
      throws IOException, InterruptedException {
    if (killDelay != null) {
      ProcessHandle.of(directory.readManifest().getNode(nodeId).pid())
          .ifPresent(
              process ->
                  CompletableFuture.delayedExecutor(killDelay.toMillis(), TimeUnit.MILLISECONDS)
                      .execute(process::destroyForcibly));
    }
    try (Admin admin = createAdmin()) {
      createMembership(admin).removeNode(nodeId);
    }
  }

  /** Heals the network, resumes the paused nodes and starts the stopped ones. */
  public synchronized void undoFaults() throws IOException, InterruptedException {
    blockedLinks.clear();
    NamespaceNetwork.blockLinks(blockedLinks);
    pausedIds.removeAll(stoppedIds);
    sendSignal(Signal.CONT, List.copyOf(pausedIds));
    pausedIds.clear();
    stoppedIds.clear();
    startNodes(listAllIds());
  }

  /** Stops nodes gracefully for an operation. The end of a fault does not start them. */
  void startMaintenance(Set<Integer> nodeIds) throws InterruptedException {
    synchronized (this) {
      maintainedIds.addAll(nodeIds);
    }
    processes.stopNodes(getNodes(List.copyOf(nodeIds)));
  }

  /**
   * Starts the nodes of {@link #startMaintenance}, except those that a fault has stopped meanwhile.
   */
  synchronized void endMaintenance(Set<Integer> nodeIds) throws IOException {
    maintainedIds.removeAll(nodeIds);
    startNodes(List.copyOf(nodeIds));
  }

  void restartNodes(Set<Integer> nodeIds) throws IOException, InterruptedException {
    startMaintenance(nodeIds);
    endMaintenance(nodeIds);
  }

  /** Selects the release of the nodes that are added from now on. The others keep theirs. */
  void setDefaultLauncher(String launcherPath) {
    listAllIds().forEach(nodeId -> launcherPathsByNodeId.putIfAbsent(nodeId, defaultLauncherPath));
    defaultLauncherPath = launcherPath;
  }

  /** Makes {@code nodeId} start with the release of {@link #setDefaultLauncher}. */
  void adoptDefaultLauncher(int nodeId) {
    launcherPathsByNodeId.remove(nodeId);
  }

  private void startNodes(List<Integer> nodeIds) throws IOException {
    processes.spawnNodes(getNodes(nodeIds).stream().filter(this::isExpectedToRun).toList());
  }

  private synchronized void markStopped(List<Integer> nodeIds) {
    stoppedIds.addAll(nodeIds);
  }

  private boolean isExpectedToRun(NodeEntry node) {
    return !stoppedIds.contains(node.id()) && !maintainedIds.contains(node.id());
  }

  private ClusterMembership createMembership(Admin admin) {
    return new ClusterMembership(directory, processes, admin, START_TIMEOUT);
  }

  private Admin createAdmin() {
    return ConnectionOptions.connectTo(directory.readManifest().bootstrapServers());
  }

  private List<NodeEntry> getNodes(List<Integer> nodeIds) {
    return nodeIds.stream().map(directory.readManifest()::getNode).toList();
  }

  private List<String> getHosts(List<Integer> nodeIds) {
    return getNodes(nodeIds).stream().map(NodeEntry::host).toList();
  }

  private static Path getBackupDirectory(Path dataDirectory) {
    return dataDirectory.resolveSibling(dataDirectory.getFileName() + "-backup");
  }

  private void sendSignal(Signal signal, List<Integer> nodeIds) {
    processes.signalNodes(getNodes(nodeIds), signal);
  }
}
