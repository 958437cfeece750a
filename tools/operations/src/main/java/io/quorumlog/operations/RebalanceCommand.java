package io.quorumlog.operations;

import io.quorumlog.common.Lists;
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

  /** A plan, and the counts that it leaves outside the tolerance. */
  private record PlanResult(MovePlan plan, List<String> imbalances) {}

  /** Returns the moves, or refuses while a broker that has replicas is down. */
  public static MovePlan planMoves(Admin admin, double tolerance) throws InterruptedException {
    return planRebalance(admin, tolerance).plan();
  }

  private static PlanResult planRebalance(Admin admin, double tolerance)
      throws InterruptedException {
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
    var planner = new MovePlanner(model);
    planner.rebalanceBrokers(tolerance);
    return new PlanResult(
        MovePlan.createPlan(state, model.listAssignments()), planner.describeImbalances(tolerance));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Admin admin = connection.createAdmin()) {
      MoveExecutor executor = options.createExecutor(admin);
      PlanResult result = planRebalance(admin, options.getTolerance());
      options.printPlan(result.plan());
      while (!options.isDryRun() && !executor.executePlan(result.plan())) {
        result = planRebalance(admin, options.getTolerance());
      }
      if (!result.imbalances().isEmpty()) {
        System.err.println(
            "Found no layout within --tolerance that the racks, hosts and free disk space allow. After the planned moves:");
        result.imbalances().forEach(imbalance -> System.err.println("  " + imbalance));
        return 1;
      }
      if (!options.isDryRun()) {
        executor.progress().reportStep("The rebalance is complete.");
      }
    }
    return 0;
  }
}
