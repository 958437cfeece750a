package io.quorumlog.operations;

import io.quorumlog.common.BrokerIds;
import io.quorumlog.common.Lists;
import io.quorumlog.common.StartupException;
import io.quorumlog.launcher.ClusterDirectory;
import io.quorumlog.launcher.ClusterProcesses;
import io.quorumlog.protocol.admin.ProcessInventory;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.clients.admin.Admin;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options of the commands that run a {@link RollingRestart}. */
final class RestartOptions {
  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Option(
      names = "--restart-command",
      paramLabel = "COMMAND",
      description =
          "A shell command that stops and starts the node of the variables NODE_ID, NODE_ROLE and NODE_HOST. Without it, the nodes of --dir are restarted with this release.")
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

  @Parameters(paramLabel = "NODE_ID", description = "The nodes to restart (default: all).")
  private List<Integer> nodeIds = new ArrayList<>();

  /** Returns nothing for all nodes. */
  Set<Integer> getNodeIds() {
    return new TreeSet<>(nodeIds);
  }

  /** Call it before any request, because the cluster may not answer without these nodes. */
  void completeInterruptedRestarts() throws IOException, InterruptedException {
    if (restartCommand == null) {
      new ClusterProcesses(connection.getDirectory()).completeInterruptedRestarts();
    }
  }

  Admin createAdmin() throws InterruptedException {
    if (maxBrokerCount != null && maxBrokerCount < 1) {
      throw new StartupException("--parallelism must be at least 1, got " + maxBrokerCount);
    }
    return restartCommand == null ? connection.createAdminOfDirectory() : connection.createAdmin();
  }

  /** Fails if a selected node does not exist, or cannot be restarted with these options. */
  RollingRestart createRestart(Admin admin) throws InterruptedException {
    ProcessInventory inventory = OperationsClient.readInventory(admin);
    Set<Integer> unknownIds = getNodeIds();
    // A node keeps its id after its first disk has been retired.
    for (int registeredId : inventory.nodesById().keySet()) {
      unknownIds.remove(registeredId);
      unknownIds.remove(BrokerIds.getNodeId(registeredId));
    }
    if (!unknownIds.isEmpty()) {
      throw new StartupException(
          "node %d is neither a controller nor a registered broker"
              .formatted(unknownIds.iterator().next()));
    }
    String command = restartCommand;
    return new RollingRestart(
        new StopCheck(admin, ignoresUnreplicated),
        command == null
            ? createLocalRestarter(inventory)
            : new CommandRestarter(command, admin, inventory),
        maxBrokerCount,
        new Progress(System.out::println, Duration.ofSeconds(timeoutSeconds)));
  }

  private RollingRestart.Restarter createLocalRestarter(ProcessInventory inventory) {
    ClusterDirectory directory = connection.getDirectory();
    Set<Integer> remoteIds =
        inventory.selectIds(
            node ->
                nodeIds.isEmpty() ? node.isActive() : BrokerIds.sharesNode(node.nodeId(), nodeIds));
    directory
        .readManifest()
        .nodes()
        .forEach(node -> remoteIds.removeIf(id -> BrokerIds.haveSameNode(id, node.id())));
    if (!remoteIds.isEmpty()) {
      throw new StartupException(
          "nodes %s are not in %s: pass --restart-command, or the ids of this machine's nodes"
              .formatted(Lists.abbreviateList(remoteIds), directory.path()));
    }
    return RollingRestartCommand.createLocalRestarter(directory, new ClusterProcesses(directory));
  }
}
