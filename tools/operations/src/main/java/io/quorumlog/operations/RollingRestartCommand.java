package io.quorumlog.operations;

import io.quorumlog.common.BrokerIds;
import io.quorumlog.launcher.ClusterDirectory;
import io.quorumlog.launcher.ClusterProcesses;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.admin.Admin;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Runs a {@link RollingRestart} with the launcher, or with the operator's own command. */
@Command(
    name = "rolling-restart",
    description =
        "Restarts every controller and running broker in turn, each once it is safe to stop.")
public final class RollingRestartCommand implements Callable<Integer> {
  @Mixin private RestartOptions options = new RestartOptions();

  /** Returns a restarter that performs a controlled shutdown of the nodes of {@code directory}. */
  public static RollingRestart.Restarter createLocalRestarter(
      ClusterDirectory directory, ClusterProcesses processes) {
    return restartedIds ->
        processes.restartNodes(
            restartedIds.stream()
                .map(BrokerIds::getNodeId)
                .distinct()
                .map(directory.readManifest()::getNode)
                .toList());
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    options.completeInterruptedRestarts();
    try (Admin admin = options.createAdmin()) {
      options.createRestart(admin).restartNodes(options.getNodeIds());
    }
    System.out.println(
        "The rolling restart is complete, and the preferred replicas lead where they can.");
    return 0;
  }
}
