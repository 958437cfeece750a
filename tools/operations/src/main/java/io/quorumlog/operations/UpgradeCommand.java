package io.quorumlog.operations;

import io.quorumlog.common.StartupException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.admin.Admin;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs an {@link Upgrade} to the release that this command belongs to. */
@Command(
    name = "upgrade",
    description =
        "Restarts the nodes that run another release than this command, each once it is safe to stop. Repeat it to resume. It leaves the feature level as it is.")
public final class UpgradeCommand implements Callable<Integer> {
  @Mixin private RestartOptions options = new RestartOptions();

  @Option(
      names = "--rollback",
      description =
          "Also replaces later releases, and first restarts the nodes that are not active.")
  private boolean isRollback;

  @Option(
      names = "--dry-run",
      description = "Lists each release's nodes and checks compatibility, but restarts nothing.")
  private boolean isDryRun;

  @Option(
      names = "--node-timeout",
      paramLabel = "SECONDS",
      description =
          "How long a node may be inactive before the upgrade stops (default: ${DEFAULT-VALUE}).")
  private int nodeTimeoutSeconds = 300;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (nodeTimeoutSeconds < 1) {
      throw new StartupException("--node-timeout must be at least 1, got " + nodeTimeoutSeconds);
    }
    if (!isDryRun) {
      options.completeInterruptedRestarts();
    }
    try (Admin admin = options.createAdmin()) {
      var upgrade =
          new Upgrade(
              options.createRestart(admin),
              TargetRelease.describeOwnRelease(),
              options.getNodeIds(),
              isRollback,
              Duration.ofSeconds(nodeTimeoutSeconds));
      if (isDryRun) {
        upgrade.checkUpgrade();
      } else {
        upgrade.upgradeNodes();
      }
    }
    return 0;
  }
}
