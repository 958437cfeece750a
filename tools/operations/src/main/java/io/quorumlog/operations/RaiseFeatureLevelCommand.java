package io.quorumlog.operations;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.StartupException;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.FeatureUpdate;
import org.apache.kafka.clients.admin.UpdateFeaturesOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Asks the active controller for a higher feature level, which it grants if every node supports it.
 */
@Command(
    name = "raise-feature-level",
    description =
        "Enables the formats and features of a release that every node runs. Afterwards, a release without that level cannot run in the cluster.")
public final class RaiseFeatureLevelCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Option(names = "--dry-run", description = "Only checks that every node supports the level.")
  private boolean isDryRun;

  @Parameters(
      paramLabel = "LEVEL",
      arity = "0..1",
      description = "The new level (default: ${DEFAULT-VALUE}, the highest of this release).")
  private short level = FeatureLevels.LATEST;

  @Override
  public Integer call() throws InterruptedException {
    if (level < FeatureLevels.INITIAL) {
      throw new StartupException(
          "LEVEL must be at least %d, got %d".formatted(FeatureLevels.INITIAL, level));
    }
    try (Admin admin = connection.createAdmin()) {
      AdminCalls.getResult(
          "raise the feature level to " + level,
          admin
              .updateFeatures(
                  Map.of(
                      FeatureLevels.FEATURE_NAME,
                      new FeatureUpdate(level, FeatureUpdate.UpgradeType.UPGRADE)),
                  new UpdateFeaturesOptions().validateOnly(isDryRun))
              .all());
    }
    System.out.println(
        (isDryRun ? "Every node supports feature level " : "The cluster is at feature level ")
            + level
            + ".");
    return 0;
  }
}
