package io.quorumlog.simulation.run.workload;

import io.quorumlog.simulated.SimulatedClock;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.check.Observation;
import java.util.List;

/**
 * Reports how far the time by which records expire may be ahead of true time. A wall clock that has
 * jumped counts only as far as those of both a broker and a controller have.
 */
final class ClockLeadMonitor {
  private final SimulatedCluster cluster;
  private final List<SimulatedClock> clocks;
  private final SimulatedClock trueClock;
  private final long[] monotonicOffsetNanos;

  /** What fast monotonic clocks have gained in all. They extrapolate the peers' wall clocks. */
  private long gainedNanos;

  private long maxBrokerLeadMillis;
  private long maxControllerLeadMillis;
  private long reportedLeadMillis;

  private ClockLeadMonitor(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.clocks = cluster.getBrokers().stream().map(node -> node.getMachine().getClock()).toList();
    this.trueClock = cluster.getClientMachine().getClock();
    this.monotonicOffsetNanos =
        clocks.stream().mapToLong(clock -> clock.getNanos() - trueClock.getNanos()).toArray();
  }

  static void install(SimulatedCluster cluster) {
    cluster.getSimulator().addInvariantCheck(new ClockLeadMonitor(cluster)::sampleClocks);
  }

  private void sampleClocks() {
    if (!cluster.getSimulator().hasAdjustedClock()) {
      return;
    }
    for (int index = 0; index < clocks.size(); index++) {
      SimulatedClock clock = clocks.get(index);
      maxBrokerLeadMillis =
          Math.max(
              maxBrokerLeadMillis, clock.getWallClockMillis() - trueClock.getWallClockMillis());
      long offsetNanos = clock.getNanos() - trueClock.getNanos();
      gainedNanos += Math.max(0, offsetNanos - monotonicOffsetNanos[index]);
      monotonicOffsetNanos[index] = offsetNanos;
    }
    for (ClusterNode controller : cluster.getControllers()) {
      maxControllerLeadMillis =
          Math.max(
              maxControllerLeadMillis,
              controller.getMachine().getClock().getWallClockMillis()
                  - trueClock.getWallClockMillis());
    }
    long leadMillis =
        Math.min(
            maxBrokerLeadMillis, maxControllerLeadMillis + Math.ceilDiv(gainedNanos, 1_000_000));
    if (leadMillis > reportedLeadMillis) {
      reportedLeadMillis = leadMillis;
      cluster.getHistory().recordObservation(new Observation.ClocksAhead(leadMillis));
    }
  }
}
