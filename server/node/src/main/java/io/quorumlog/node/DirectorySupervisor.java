package io.quorumlog.node;

import com.sun.management.OperatingSystemMXBean;
import io.quorumlog.common.StartupException;
import io.quorumlog.common.Timing;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.node.config.ConfigReport;
import io.quorumlog.node.config.DirectorySettings;
import io.quorumlog.node.config.NodeConfigFiles;
import io.quorumlog.runtime.system.SystemRuntime;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one broker process for each of several {@code log.dirs}, and follows changes to that list in
 * the configuration file. It waits for no data disk, so one that hangs stops only its own broker.
 */
final class DirectorySupervisor {
  private static final Logger LOG = LoggerFactory.getLogger(DirectorySupervisor.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration CREATION_TIMEOUT = Duration.ofSeconds(5);

  private final @Nullable Path configFile;
  private final Map<String, String> overrides;
  private final int nodeId;
  private final SortedMap<Integer, DirectoryProcess> processesByIndex = new TreeMap<>();

  /** The settings with the latest {@code log.dirs} that was not refused. */
  private Settings acceptedSettings;

  private Map<Integer, String> pathsByIndex;
  private @Nullable Map<Integer, String> refusedPathsByIndex;
  private boolean isStopping;

  DirectorySupervisor(Settings settings, @Nullable Path configFile, Map<String, String> overrides) {
    this.configFile = configFile;
    this.overrides = overrides;
    this.nodeId = settings.get(NodeSettings.NODE_ID);
    this.acceptedSettings = settings;
    this.pathsByIndex = NodeSettings.getDataDirectories(settings);
  }

  /** Starts a controlled shutdown of this broker process once its supervisor has exited. */
  static void exitWithSupervisor() {
    Thread.ofPlatform()
        .daemon()
        .name("supervisor-link")
        .start(
            () -> {
              try {
                System.in.transferTo(OutputStream.nullOutputStream());
              } catch (IOException e) {
                LOG.warn("Cannot read the pipe from the supervisor: {}", e.toString());
              }
              System.exit(0);
            });
  }

  /**
   * Runs until the process ends.
   *
   * @throws StartupException once every broker has failed to start, which is then no failure of a
   *     single disk
   */
  void superviseBrokers() throws InterruptedException {
    createDirectoriesOfNewNode();
    while (true) {
      updateProcesses();
      Thread.sleep(POLL_INTERVAL);
      reloadDirectories();
    }
  }

  /**
   * Stops all brokers together, kills those that take too long, and returns whether each has
   * completed its controlled shutdown.
   */
  synchronized boolean shutDown() {
    isStopping = true;
    List<DirectoryProcess> running =
        processesByIndex.values().stream().filter(DirectoryProcess::isRunning).toList();
    running.forEach(DirectoryProcess::requestStop);
    long deadlineNanos = System.nanoTime() + Timing.STOP_TIMEOUT_NANOS + Timing.POLL_INTERVAL_NANOS;
    boolean isComplete = true;
    try {
      for (DirectoryProcess process : running) {
        isComplete &= process.waitForExit(deadlineNanos);
      }
    } catch (InterruptedException _) {
      return false;
    } finally {
      running.forEach(DirectoryProcess::killProcess);
    }
    return isComplete;
  }

  /** On a node that has data, a missing directory is a failed disk. */
  private void createDirectoriesOfNewNode() {
    List<Path> paths = pathsByIndex.values().stream().map(Path::of).toList();
    CompletableFuture.runAsync(
            () -> {
              if (paths.stream().noneMatch(path -> Files.exists(path.resolve("identity")))) {
                paths.forEach(SystemRuntime::createDataDirectory);
              }
            })
        .orTimeout(CREATION_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
        .exceptionally(
            error -> {
              LOG.warn("Cannot check or create the directories {}: {}", paths, error.toString());
              return null;
            })
        .join();
  }

  private void reloadDirectories() {
    try {
      Settings settings =
          ConfigReport.checkValues(
                  NodeRole.BROKER, NodeConfigFiles.mergeValues(configFile, overrides))
              .getSettings();
      if (settings.get(NodeSettings.NODE_ID) == nodeId) {
        applyDirectories(settings);
      }
    } catch (StartupException e) {
      LOG.debug(
          "Keeping the directories {}; each broker reports the mistake: {}",
          pathsByIndex,
          e.getMessage());
    }
  }

  /** An index determines the broker id, so no broker could start on a directory that has moved. */
  private void applyDirectories(Settings settings) {
    Map<Integer, String> newPathsByIndex = NodeSettings.getDataDirectories(settings);
    List<String> movedPaths =
        newPathsByIndex.entrySet().stream()
            .filter(entry -> !entry.getValue().equals(pathsByIndex.get(entry.getKey())))
            .map(Map.Entry::getValue)
            .filter(pathsByIndex::containsValue)
            .toList();
    if (movedPaths.isEmpty()) {
      acceptedSettings = settings;
      pathsByIndex = newPathsByIndex;
      refusedPathsByIndex = null;
    } else if (!newPathsByIndex.equals(refusedPathsByIndex)) {
      refusedPathsByIndex = newPathsByIndex;
      LOG.error(
          "Ignoring the new log.dirs, which moves {} to another index, and keeping {}. Correct it before the next start: append a new directory, and leave the entry of a removed one empty",
          movedPaths,
          pathsByIndex);
    }
  }

  private synchronized void updateProcesses() {
    if (isStopping) {
      return;
    }
    if (!processesByIndex.isEmpty()
        && processesByIndex.values().stream().allMatch(DirectoryProcess::hasFailedToStart)) {
      throw new StartupException("the brokers of all directories in log.dirs have exited");
    }
    processesByIndex.forEach(
        (index, process) -> {
          if (!process.getPath().equals(pathsByIndex.get(index))) {
            process.requestStop();
          }
        });
    processesByIndex.values().removeIf(process -> process.isStopping() && !process.isRunning());
    for (DirectorySettings.Entry entry : DirectorySettings.listEntries(acceptedSettings)) {
      processesByIndex.computeIfAbsent(entry.directoryIndex(), _ -> planProcess(entry));
    }
    processesByIndex.values().forEach(DirectoryProcess::startIfDue);
  }

  private DirectoryProcess planProcess(DirectorySettings.Entry entry) {
    String launcher = Objects.requireNonNull(System.getProperty("quorumlog.launcher"));
    List<String> command =
        new ArrayList<>(
            List.of(
                launcher,
                "broker",
                NodeCommand.DIRECTORY_INDEX_OPTION + "=" + entry.directoryIndex()));
    if (configFile != null) {
      command.add("--config=" + configFile);
    }
    // A process that starts later must not take these from a file that has been refused since.
    Map<String, String> values = new TreeMap<>(overrides);
    values.put(NodeSettings.NODE_ID.key(), Integer.toString(nodeId));
    values.put(NodeSettings.LOG_DIRS.key(), acceptedSettings.get(NodeSettings.LOG_DIRS));
    values.forEach((key, value) -> command.addAll(List.of("--set", key + "=" + value)));
    var builder = new ProcessBuilder(command);
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    // The operator's options come last, and so prevail.
    builder
        .environment()
        .compute(
            "QUORUMLOG_JAVA_OPTS",
            (_, options) ->
                "-XX:MaxRAM=%d %s"
                    .formatted(
                        memoryBytes / pathsByIndex.size(),
                        Objects.requireNonNullElse(options, "")));
    return new DirectoryProcess(entry.brokerId(), entry.path(), builder);
  }
}
