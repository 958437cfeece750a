package io.quorumlog.simulation.run.fault;

import io.quorumlog.simulation.SimulatedCluster;
import java.time.Duration;

/**
 * Gives each slow broker a fast disk, as an operator would. With the small files of a run, a write
 * takes several syncs, so the slowest disks that a run draws exceed the limit without any fault.
 * Such a broker rightly stays outside its ISRs. With a fast disk it must recover by itself.
 */
public final class SlowDiskOperator {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(10);

  private SlowDiskOperator() {}

  public static void scheduleCheck(SimulatedCluster cluster) {
    cluster
        .getSimulator()
        .schedule(
            CHECK_INTERVAL,
            () -> {
              for (int brokerId : cluster.getImage().getSlowBrokerIds()) {
                cluster
                    .getBroker(brokerId)
                    .getMachine()
                    .getDisk()
                    .setSyncLatency(Duration.ofNanos(150_000), Duration.ofMillis(1));
              }
              scheduleCheck(cluster);
            });
  }
}
