package io.quorumlog.operations;

import io.quorumlog.common.StartupException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.admin.Admin;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Drains brokers, whether they run or not. */
@Command(
    name = "decommission",
    description =
        "Moves all replicas off brokers, and unregisters those that are down. Repeat it to resume after an interruption.")
public final class DecommissionCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection = new ConnectionOptions();
  @Mixin private MoveOptions options = new MoveOptions();

  @Option(
      names = "--allow-fewer-racks",
      description = "Proceeds even if partitions end up in fewer racks.")
  private boolean allowsFewerRacks;

  @Option(
      names = "--cancel",
      description = "Only lets the brokers receive replicas again. Started moves continue.")
  private boolean isCancellation;

  @Parameters(paramLabel = "BROKER_ID", arity = "1..*", description = "The brokers to drain.")
  private List<Integer> brokerIds = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Admin admin = connection.createAdmin()) {
      var decommission =
          new Decommission(
              admin, new TreeSet<>(brokerIds), options.getTolerance(), allowsFewerRacks);
      MoveExecutor executor = options.createExecutor(admin);
      if (isCancellation) {
        if (!options.isDryRun()) {
          List<Integer> skippedIds = decommission.removeCordons();
          if (!skippedIds.isEmpty()) {
            throw new StartupException(
                "cannot lift the cordon of brokers %s, which are not running: start them, and repeat this command"
                    .formatted(skippedIds));
          }
          executor
              .progress()
              .reportStep("Brokers %s may receive replicas again.".formatted(brokerIds));
        }
        return 0;
      }
      MovePlan plan = decommission.planMoves();
      options.printPlan(plan);
      if (!options.isDryRun()) {
        decommission.drainBrokers(plan, executor);
      }
    }
    return 0;
  }
}
