package io.quorumlog.simulation.run.workload;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.SimulatedClient.Leader;
import java.time.Duration;

/**
 * Restarts each node of a cluster at the previous level as the latest release, and asks for that
 * release's feature level all the time. If the controller grants it too early, an old node halts,
 * which fails the run.
 */
public final class UpgradeWorkload extends Workload {
  private static final int NEXT_LEVEL = FeatureLevels.LATEST;
  private static final Duration ROLL_DURATION = Duration.ofSeconds(5);
  private static final Duration OUTAGE_DURATION = Duration.ofMillis(1500);
  private static final long CRASH_INTERVAL_MILLIS = 20;

  /** Schedules all restarts, which end before the faults do. */
  public UpgradeWorkload(SimulatedCluster cluster) {
    super("upgrader", cluster);
    ClusterNode lastNode = cluster.getNodes().get(random.nextInt(cluster.getNodes().size()));
    boolean isLastNodeDown = random.nextBoolean();
    if (isLastNodeDown) {
      // It is down while all others are ready, and returns with the old release.
      for (long millis = 0; millis < OUTAGE_DURATION.toMillis(); millis += CRASH_INTERVAL_MILLIS) {
        simulator.schedule(ROLL_DURATION.plusMillis(millis), lastNode.getMachine()::crash);
      }
    }
    for (ClusterNode node : cluster.getNodes()) {
      simulator.schedule(
          isLastNodeDown && node.equals(lastNode)
              ? ROLL_DURATION.plus(OUTAGE_DURATION.multipliedBy(2))
              : Duration.ofMillis(random.nextLong(ROLL_DURATION.toMillis())),
          () -> {
            node.setMaxFeatureLevel(NEXT_LEVEL);
            if (node.getMachine().isRunning()) {
              node.shutDown();
            }
          });
    }
  }

  @Override
  void startOperation(Leader target) {
    new AdminRequests(client, drawBrokerId())
        .raiseFeatureLevel(NEXT_LEVEL, false, this::finishOperation);
  }
}
