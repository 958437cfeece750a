package io.quorumlog.operations;

import io.quorumlog.common.StartupException;
import io.quorumlog.launcher.ClusterDirectory;
import io.quorumlog.launcher.ClusterProcesses;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.admin.Admin;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs a {@link RollingRestart} with the launcher, or with the operator's own command. */
@Command(
    name = "rolling-restart",
    description = "Restarts every controller and broker in turn, each once it is safe to stop.")
public final class RollingRestartCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Option(
      names = "--restart-command",
      paramLabel = "COMMAND",
      description =
          "A shell command that stops and starts the node whose id is in the variable NODE_ID. Without it, the nodes of --dir are restarted.")
  private @Nullable String restartCommand;

  @Option(
      names = "--parallelism",
      paramLabel = "N",
      description =
          "The most brokers that restart together. They are in one rack and share no partition (default: one broker of each cell).")
  private @Nullable Integer maxBrokerCount;

  @Option(names = "--ignore-unreplicated", description = SafeToStopCommand.IGNORE_UNREPLICATED_HELP)
  private boolean ignoresUnreplicated;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description =
          "When to stop waiting and leave the remaining nodes as they are (default: never).")
  private int timeoutSeconds = Integer.MAX_VALUE;

  @Parameters(
      paramLabel = "NODE_ID",
      description = "The nodes to restart (default: all controllers and running brokers).")
  private List<Integer> nodeIds = new ArrayList<>();

  /** Returns a restarter that performs a controlled shutdown of the nodes of {@code directory}. */
  public static RollingRestart.Restarter createLocalRestarter(
      ClusterDirectory directory, ClusterProcesses processes) {
    return restartedIds ->
        processes.restartNodes(
            restartedIds.stream().map(directory.readManifest()::getNode).toList());
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (maxBrokerCount != null && maxBrokerCount < 1) {
      throw new StartupException("--parallelism must be at least 1, got " + maxBrokerCount);
    }
    String command = restartCommand;
    RollingRestart.Restarter restarter =
        command == null
            ? createLocalRestarter(
                connection.getDirectory(), new ClusterProcesses(connection.getDirectory()))
            : restartedIds -> runCommands(command, restartedIds);
    if (command == null) {
      // Before any request, because the cluster may not answer without these nodes.
      new ClusterProcesses(connection.getDirectory()).completeInterruptedRestarts();
    }
    try (Admin admin =
        command == null ? connection.createAdminOfDirectory() : connection.createAdmin()) {
      new RollingRestart(
              new StopCheck(admin, ignoresUnreplicated),
              restarter,
              maxBrokerCount,
              new Progress(System.out::println, Duration.ofSeconds(timeoutSeconds)))
          .restartNodes(new TreeSet<>(nodeIds));
    }
    System.out.println(
        "The rolling restart is complete, and the preferred replicas lead where they can.");
    return 0;
  }

  private static void runCommands(String command, Set<Integer> restartedIds)
      throws IOException, InterruptedException {
    Map<Integer, Process> processesByNodeId = new TreeMap<>();
    for (int nodeId : restartedIds) {
      // A terminal's signals reach the command too, which would leave the node stopped.
      ProcessBuilder builder =
          new ProcessBuilder("sh", "-c", "trap '' INT HUP; " + command).inheritIO();
      builder.environment().put("NODE_ID", Integer.toString(nodeId));
      processesByNodeId.put(nodeId, builder.start());
    }
    for (var entry : processesByNodeId.entrySet()) {
      int exitStatus = entry.getValue().waitFor();
      if (exitStatus != 0) {
        throw new StartupException(
            "--restart-command exited with status %d for node %d"
                .formatted(exitStatus, entry.getKey()));
      }
    }
  }
}
