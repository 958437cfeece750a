package io.quorumlog.launcher;

import io.quorumlog.common.StartupException;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.node.NodeCommand;
import io.quorumlog.node.NodeRole;
import io.quorumlog.node.config.DirectorySettings;
import io.quorumlog.runtime.system.DataDirectoryLock;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts and stops the node processes of a {@link ClusterDirectory}. */
public final class ClusterProcesses {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(35);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /** Above this, {@code bin/quorumlog} is told to run brokers with less compilation and memory. */
  private static final int DENSE_BROKERS_PER_CORE = 4;

  /**
   * Runs a node in a session of its own. It then survives a terminal hangup, and Linux divides the
   * CPU among sessions instead of threads, so that a client with hundreds of threads cannot starve
   * it. See journal/broker-failover.md.
   */
  private static final String SETSID = "setsid";

  /** Protects a node that stays in the caller's session. The JVM keeps these signals ignored. */
  private static final List<String> IGNORE_TERMINAL_SIGNALS =
      List.of("sh", "-c", "trap '' HUP INT TSTP; exec \"$@\"", "sh");

  private final ClusterDirectory directory;
  private final Function<NodeEntry, List<String>> commandPrefix;
  private final Function<NodeEntry, List<String>> nodeCommand;

  /** The latest process that this object spawned for each node. Guarded by this. */
  private final Map<Integer, Process> spawnedProcesses = new HashMap<>();

  /** Guarded by this. */
  private boolean aborted;

  public ClusterProcesses(ClusterDirectory directory) {
    this(directory, _ -> List.of());
  }

  /**
   * Starts each node through the program that {@code commandPrefix} gives, which must replace
   * itself with its arguments.
   */
  public ClusterProcesses(
      ClusterDirectory directory, Function<NodeEntry, List<String>> commandPrefix) {
    this(directory, commandPrefix, node -> getNodeCommand(getLauncherPath(), node));
  }

  /**
   * Starts each node with the command that {@code nodeCommand} gives, followed by the path of its
   * configuration file.
   */
  public ClusterProcesses(
      ClusterDirectory directory,
      Function<NodeEntry, List<String>> commandPrefix,
      Function<NodeEntry, List<String>> nodeCommand) {
    this.directory = directory;
    this.commandPrefix = commandPrefix;
    this.nodeCommand = nodeCommand;
  }

  /** Returns the command that runs {@code node} from the script {@code launcherPath}. */
  public static List<String> getNodeCommand(String launcherPath, NodeEntry node) {
    return List.of(launcherPath, node.role().toString(), "--config");
  }

  /** Returns the path of the script that started this process. */
  public static String getLauncherPath() {
    return Objects.requireNonNull(
        System.getProperty("quorumlog.launcher"),
        "the system property quorumlog.launcher must name bin/quorumlog");
  }

  /** Spawns those of {@code nodes} that are not running, and returns them with their new pids. */
  public List<NodeEntry> spawnNodes(List<NodeEntry> nodes) throws IOException {
    List<NodeEntry> spawned = new ArrayList<>();
    try (Closeable _ = directory.lockDirectory()) {
      ClusterManifest manifest = directory.readManifest();
      try {
        for (NodeEntry node : nodes) {
          NodeOrigin.checkOwnData(directory, node.id());
        }
        for (NodeEntry node : nodes) {
          if (!isRunning(manifest.getNode(node.id()))) {
            spawned.add(spawnNode(node, isDenseHost(manifest)));
            manifest = manifest.withNode(spawned.getLast());
          }
        }
      } finally {
        directory.writeManifest(manifest);
      }
    }
    return spawned;
  }

  /**
   * Starts every stopped node and waits until all serve. If that fails, stops the nodes that it
   * started, unless only single disks' brokers have failed, or a partition of the offsets topic
   * waits for an operator, whose commands need running nodes.
   *
   * @return the ids of the nodes that stay stopped, because they are decommissioned
   */
  public List<Integer> startCluster(Duration timeout) throws IOException, InterruptedException {
    checkPortsUnused();
    if (directory.readManifest().nodes().stream().noneMatch(this::isRunning)) {
      PartialRestoreCheck.checkControllers(directory);
    }
    List<Integer> skippedIds = listDecommissionedIds();
    List<NodeEntry> spawned = spawnNodes(listNodesExcept(skippedIds));
    List<NodeEntry> failedBrokers;
    try {
      failedBrokers =
          new ReadinessWaiter(directory, this).waitUntilReady(listNodesExcept(skippedIds), timeout);
    } catch (StartupException e) {
      if (spawned.stream().allMatch(this::isRunning)
          && directory.readManifest().nodes().stream()
              .flatMap(node -> directory.listMembers(node).stream())
              .anyMatch(member -> NodeProbe.reportsLeaderlessOffsets(directory, member))) {
        throw new StartupException(
            "a partition of the offsets topic has no leader after %d s, and the nodes keep running. The active controller's log gives the reason. If %s is a copy of a cluster that had not stopped cleanly, run `quorumlog confirm-stopped` with the broker ids in that log"
                .formatted(timeout.toSeconds(), directory.path()),
            e);
      }
      killNodes(spawned);
      throw e;
    }
    if (!failedBrokers.isEmpty()) {
      throw new StartupException(
          "the brokers of %s do not serve after %d s, and all others keep running; see their nodes' logs"
              .formatted(
                  failedBrokers.stream().map(NodeEntry::dataDir).toList(), timeout.toSeconds()));
    }
    return skippedIds;
  }

  /** Returns the ids of the stopped nodes that {@link #startCluster} does not start. */
  public List<Integer> listDecommissionedIds() {
    List<NodeEntry> stoppedNodes =
        directory.readManifest().nodes().stream().filter(node -> !isRunning(node)).toList();
    return DecommissionedNodes.selectNodes(directory, stoppedNodes).stream()
        .map(NodeEntry::id)
        .toList();
  }

  private List<NodeEntry> listNodesExcept(List<Integer> nodeIds) {
    return directory.readManifest().nodes().stream()
        .filter(node -> !nodeIds.contains(node.id()))
        .toList();
  }

  /** Fails if another process answers at the port of a stopped node. */
  public void checkPortsUnused() {
    for (NodeEntry node : directory.readManifest().nodes()) {
      for (NodeEntry member :
          isRunning(node) ? List.<NodeEntry>of() : directory.listMembers(node)) {
        // Its answers would pass for those of the new node.
        if (NodeProbe.isAnswering(member)) {
          throw new StartupException(
              "%s of %s %d is in use by another process: stop that, or create the cluster with another --base-port"
                  .formatted(member.getEndpoint(), member.role(), member.id()));
        }
      }
    }
  }

  /**
   * Fails if the ports of a stopped node accept connections. A command would then ask or change
   * another cluster, such as a copy of this one, which has the same ids.
   */
  public void checkPortsOwned() {
    for (NodeEntry node : directory.readManifest().nodes()) {
      for (NodeEntry member :
          isRunning(node) ? List.<NodeEntry>of() : directory.listMembers(node)) {
        // A node that was started by other means locks its directory before it listens.
        if (NodeProbe.acceptsConnections(member) && !isLocked(Path.of(member.dataDir()))) {
          throw new StartupException(
              "%s %d of %s is stopped, but another process listens at its address %s, which may belong to another cluster: check --dir"
                  .formatted(member.role(), member.id(), directory.path(), member.getEndpoint()));
        }
      }
    }
  }

  /**
   * Kills the nodes that this object has spawned, even those that the manifest does not list yet,
   * and spawns no more. Shutdown hooks call it, because Ctrl-C does not reach the nodes' sessions.
   */
  public synchronized void abortSpawnedNodes() {
    aborted = true;
    spawnedProcesses.values().forEach(Process::destroyForcibly);
  }

  /** Stops the brokers while the controllers can still record it, then the controllers. */
  public void stopCluster() throws InterruptedException {
    ClusterManifest manifest = directory.readManifest();
    stopNodes(manifest.listNodes(NodeRole.BROKER));
    stopNodes(manifest.listNodes(NodeRole.CONTROLLER));
  }

  /**
   * Sends SIGTERM and waits, then kills any node that has not exited in time.
   *
   * @throws StartupException if any process still uses the data of one of {@code nodes}
   */
  public void stopNodes(List<NodeEntry> nodes) throws InterruptedException {
    // A broker is no longer found once its supervisor has exited.
    List<ProcessHandle> supervisedBrokers = findSupervisedBrokers(nodes);
    signalAndWait(findProcesses(nodes), ProcessHandle::destroy);
    killNodes(nodes);
    signalAndWait(supervisedBrokers, ProcessHandle::destroyForcibly);
    nodes.forEach(this::checkUnlocked);
  }

  /**
   * Stops and starts {@code nodes}. After an interruption, call {@link
   * #completeInterruptedRestarts}.
   */
  public void restartNodes(List<NodeEntry> nodes) throws IOException, InterruptedException {
    for (NodeEntry node : nodes) {
      Files.writeString(getRestartMarker(node), "");
    }
    try {
      stopNodes(nodes);
    } catch (StartupException e) {
      unmarkRunningNodes();
      throw e;
    }
    spawnNodes(nodes);
  }

  /**
   * Starts the nodes that an interrupted {@link #restartNodes} has stopped, once they have exited.
   * It signals none, because a stop may no longer be safe.
   */
  public void completeInterruptedRestarts() throws IOException, InterruptedException {
    waitForExit(findProcesses(listInterruptedRestarts()));
    unmarkRunningNodes();
    spawnNodes(listInterruptedRestarts());
  }

  private void unmarkRunningNodes() throws IOException {
    for (NodeEntry node : listInterruptedRestarts()) {
      if (isRunning(node) || findLockedDirectory(node) != null) {
        Files.deleteIfExists(getRestartMarker(node));
      }
    }
  }

  private List<NodeEntry> listInterruptedRestarts() {
    return directory.readManifest().nodes().stream()
        .filter(node -> Files.exists(getRestartMarker(node)))
        .toList();
  }

  /**
   * Sends SIGKILL to the nodes and all their brokers, and waits until the ports and locks are
   * released.
   */
  public void killNodes(List<NodeEntry> nodes) throws InterruptedException {
    signalAndWait(findAllProcesses(nodes), ProcessHandle::destroyForcibly);
  }

  /**
   * Sends {@code signal} to those of {@code nodes} that run and to all their brokers, without
   * waiting for its effect. Returns the {@link System#nanoTime} just before the first signal.
   */
  public long signalNodes(List<NodeEntry> nodes, Signal signal) {
    List<ProcessHandle> running = findAllProcesses(nodes);
    long signalNanos = System.nanoTime();
    running.forEach(process -> signal.sendTo(process.pid()));
    return signalNanos;
  }

  public boolean isRunning(NodeEntry node) {
    return findProcess(node).isPresent();
  }

  private Path getRestartMarker(NodeEntry node) {
    return directory.getNodeDirectory(node.id()).resolve("restarting");
  }

  /** The manifest does not know a process that was started by other means. */
  private void checkUnlocked(NodeEntry node) {
    Path dataDirectory = findLockedDirectory(node);
    if (dataDirectory != null) {
      throw new StartupException(
          "node %d is not stopped: %s is locked by a process that the launcher did not start"
              .formatted(node.id(), dataDirectory));
    }
  }

  private @Nullable Path findLockedDirectory(NodeEntry node) {
    return directory.listDataDirectories(node.id()).values().stream()
        .filter(ClusterProcesses::isLocked)
        .findFirst()
        .orElse(null);
  }

  private static boolean isLocked(Path dataDirectory) {
    try {
      // No process can lock a failed disk's directory.
      return Files.isDirectory(dataDirectory) && DataDirectoryLock.isLocked(dataDirectory);
    } catch (IOException e) {
      throw new StartupException(
          "cannot check whether a process uses %s: %s".formatted(dataDirectory, e), e);
    }
  }

  private static boolean isDenseHost(ClusterManifest manifest) {
    return manifest.listNodes(NodeRole.BROKER).size()
        > DENSE_BROKERS_PER_CORE * Runtime.getRuntime().availableProcessors();
  }

  private synchronized NodeEntry spawnNode(NodeEntry node, boolean isDenseHost) throws IOException {
    if (aborted) {
      throw new StartupException("the start of node %d was aborted".formatted(node.id()));
    }
    List<String> command = new ArrayList<>();
    // The brokers of a dense host have a lower priority, which counts only within a session.
    command.addAll(
        isDenseHost && node.role() == NodeRole.BROKER ? IGNORE_TERMINAL_SIGNALS : List.of(SETSID));
    command.addAll(commandPrefix.apply(node));
    command.addAll(nodeCommand.apply(node));
    command.add(directory.getConfigFile(node.id()).toRealPath().toString());
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(directory.getNodeDirectory(node.id()).toFile())
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(directory.getLogFile(node.id()).toFile()));
    if (isDenseHost) {
      builder.environment().putIfAbsent("QUORUMLOG_DENSE_HOST", "1");
    }
    NodeOrigin.recordOrigin(directory, node.id());
    Process process = builder.start();
    spawnedProcesses.put(node.id(), process);
    process.getOutputStream().close();
    Files.deleteIfExists(getRestartMarker(node));
    return node.withProcess(process.pid(), directory.getFirstDataDirectory(node.id()));
  }

  /**
   * A pid can be reused, so a process counts only if its arguments name the node's configuration
   * file. If the directory has been renamed since, or a symbolic link has changed, the working
   * directory identifies it.
   */
  private Optional<ProcessHandle> findProcess(NodeEntry node) {
    String configPath;
    try {
      configPath = directory.getConfigFile(node.id()).toRealPath().toString();
    } catch (IOException e) {
      throw new StartupException(
          "cannot resolve the configuration file of node %d: %s".formatted(node.id(), e), e);
    }
    // A child counts regardless: it has no arguments for an instant while the script replaces
    // itself with the JVM.
    return ProcessHandle.of(node.pid())
        .filter(
            process ->
                isChild(process)
                    || process.info().commandLine().orElse("").endsWith(configPath)
                    || runsInNodeDirectory(process, node));
  }

  private boolean runsInNodeDirectory(ProcessHandle process, NodeEntry node) {
    String relativeConfigPath =
        directory.path().relativize(directory.getConfigFile(node.id())).toString();
    String commandLine = process.info().commandLine().orElse("");
    try {
      return (commandLine.endsWith(relativeConfigPath)
              || commandLine.contains(" %s --config ".formatted(node.role())))
          && Files.isSameFile(
              Path.of("/proc/" + process.pid() + "/cwd"), directory.getNodeDirectory(node.id()));
    } catch (IOException _) {
      // It has exited, or belongs to another user.
      return false;
    }
  }

  private static void signalAndWait(List<ProcessHandle> processes, Predicate<ProcessHandle> signal)
      throws InterruptedException {
    for (ProcessHandle process : processes) {
      if (!signal.test(process) && !hasExited(process)) {
        throw new StartupException(
            "cannot signal the node with pid %d: run the command as the user that started it"
                .formatted(process.pid()));
      }
    }
    waitForExit(processes);
  }

  private List<ProcessHandle> findProcesses(List<NodeEntry> nodes) {
    return nodes.stream().flatMap(node -> findProcess(node).stream()).toList();
  }

  /** The brokers come first, because the exit of their supervisor starts a controlled shutdown. */
  private List<ProcessHandle> findAllProcesses(List<NodeEntry> nodes) {
    return Stream.concat(findSupervisedBrokers(nodes).stream(), findProcesses(nodes).stream())
        .toList();
  }

  /** Reads the process table only for nodes with several directories, because that is slow. */
  private List<ProcessHandle> findSupervisedBrokers(List<NodeEntry> nodes) {
    return findProcesses(nodes.stream().filter(this::mayBeSupervisor).toList()).stream()
        .flatMap(ProcessHandle::children)
        .filter(
            child ->
                child.info().commandLine().orElse("").contains(NodeCommand.DIRECTORY_INDEX_OPTION))
        .toList();
  }

  private boolean mayBeSupervisor(NodeEntry node) {
    try {
      return DirectorySettings.hasSeveralEntries(directory.readSettings(node.id()));
    } catch (StartupException _) {
      // The node has started with an earlier version of the file.
      return true;
    }
  }

  /** Waits for at most {@link #STOP_TIMEOUT}. */
  private static void waitForExit(List<ProcessHandle> processes) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
    while (!processes.stream().allMatch(ClusterProcesses::hasExited)
        && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /**
   * In a container without an init process, nothing reaps an exited node. It remains as a zombie
   * with a single thread, and only then are its files closed. A child of this process is reaped,
   * and counts as running until then.
   */
  private static boolean hasExited(ProcessHandle process) {
    if (!process.isAlive()) {
      return true;
    }
    try {
      return !isChild(process)
          && Files.readAllLines(Path.of("/proc/" + process.pid() + "/status"))
              .containsAll(List.of("State:\tZ (zombie)", "Threads:\t1"));
    } catch (IOException _) {
      return !process.isAlive();
    }
  }

  private static boolean isChild(ProcessHandle process) {
    return process.parent().equals(Optional.of(ProcessHandle.current()));
  }
}
