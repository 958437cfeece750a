package io.quorumlog.operations;

import io.quorumlog.common.StartupException;
import io.quorumlog.controller.placement.ClusterModel;
import io.quorumlog.controller.placement.MovePlanner;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.admin.Admin;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/**
 * Spreads replicas and leaders evenly. A plan starts from the targets of the moves in progress, so
 * a repeated command resumes.
 */
@Command(
    name = "rebalance",
    description =
        "Spreads replicas and leaders evenly over the brokers, moving few. Repeat it to resume after an interruption.")
public final class RebalanceCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection = new ConnectionOptions();
  @Mixin private MoveOptions options = new MoveOptions();

  /** Returns the moves, or refuses while a broker that has replicas is down. */
  public static MovePlan planMoves(Admin admin, double tolerance) throws InterruptedException {
    ClusterState state = ClusterState.readState(admin);
    List<Integer> downIds =
        state.partitions().stream()
            .flatMap(partition -> partition.targetIds().stream())
            .distinct()
            .filter(brokerId -> !state.isRunning(brokerId))
            .sorted()
            .toList();
    if (!downIds.isEmpty()) {
      throw new StartupException(
          "brokers %s have replicas and are down: start or decommission them first"
              .formatted(Lists.abbreviateList(downIds)));
    }
    ClusterModel model = state.readModel(admin, Set.of());
    new MovePlanner(model).rebalanceBrokers(tolerance);
    return MovePlan.createPlan(state, model.listAssignments());
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Admin admin = connection.createAdmin()) {
      MoveExecutor executor = options.createExecutor(admin);
      MovePlan plan = planMoves(admin, options.getTolerance());
      options.printPlan(plan);
      if (!options.isDryRun()) {
        while (!executor.executePlan(plan)) {
          plan = planMoves(admin, options.getTolerance());
        }
        executor.progress().reportStep("The rebalance is complete.");
      }
    }
    return 0;
  }
}
