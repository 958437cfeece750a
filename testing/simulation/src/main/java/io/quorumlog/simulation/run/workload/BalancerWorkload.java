package io.quorumlog.simulation.run.workload;

import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.SimulatedClient.Leader;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;

/**
 * Pauses and resumes a balancer that is set to react to a run's little traffic, so that its moves
 * meet the faults. It ends with the balancer paused.
 */
public final class BalancerWorkload extends Workload {
  private boolean settled;

  BalancerWorkload(SimulatedCluster cluster) {
    super("balancer-operator", cluster);
  }

  /**
   * Makes the balancer plan often and for any load, in cells that even a small cluster has two of.
   */
  public static void configureCluster(SimulatedCluster.Builder builder) {
    builder
        .setting("load.report.interval.ms", 200)
        .setting("balancer.min.load.micros", 1)
        .setting("replica.placement.cell.size", 3);
  }

  /** Keeps the balancer paused, so that the cluster can converge. */
  void settle() {
    settled = true;
  }

  @Override
  void findTarget(int brokerId, Consumer<Outcome<Leader>> callback) {
    callback.accept(new Outcome<>(Errors.NONE, new Leader(brokerId, -1)));
  }

  @Override
  void startOperation(Leader target) {
    new AdminRequests(client, drawBrokerId())
        .changeConfig(
            AdminRequests.ALL_BROKERS,
            BrokerConfigs.BALANCER_ENABLED.key(),
            Boolean.toString(!settled && random.nextInt(40) > 0),
            this::finishOperation);
  }
}
