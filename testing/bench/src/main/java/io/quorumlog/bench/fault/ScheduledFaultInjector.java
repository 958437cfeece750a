package io.quorumlog.bench.fault;

import io.quorumlog.bench.cluster.ClusterClient;
import io.quorumlog.bench.cluster.LocalCluster;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.launcher.Signal;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Injects and undoes those faults of a schedule whose targets run on this machine. */
public final class ScheduledFaultInjector {
  private static final Logger LOG = LoggerFactory.getLogger(ScheduledFaultInjector.class);

  private final LocalCluster cluster;
  private final Instant startTime;
  private int lateFaultCount;

  public ScheduledFaultInjector(LocalCluster cluster, Instant startTime) {
    this.cluster = cluster;
    this.startTime = startTime;
  }

  /**
   * Skips the faults whose time has passed, so that a machine can resume after a power cut. Returns
   * how many signals came so late that the probes may have preceded them.
   */
  public int injectFaults(FaultSchedule schedule) throws IOException, InterruptedException {
    for (FaultSchedule.Entry fault : schedule.faults()) {
      if (fault.action() != FaultSchedule.Action.EXTERNAL
          && fault.getFaultTime(startTime).isAfter(Instant.now())) {
        List<NodeEntry> targets = awaitLocalTargets(fault);
        if (!targets.isEmpty()) {
          injectFault(fault, targets);
        }
      }
    }
    return lateFaultCount;
  }

  private List<NodeEntry> awaitLocalTargets(FaultSchedule.Entry fault)
      throws IOException, InterruptedException {
    try (ClusterClient client = new ClusterClient(cluster.readManifest().bootstrapServers())) {
      // Loads the codecs, which can take longer than the preparation time.
      client.fetchMetadata(List.of());
      Set<Integer> targetIds = fault.awaitTargetIds(startTime, client);
      return cluster.readManifest().nodes().stream()
          .filter(node -> targetIds.contains(node.id()))
          .toList();
    }
  }

  private void injectFault(FaultSchedule.Entry fault, List<NodeEntry> targets)
      throws IOException, InterruptedException {

    Signal signal =
        switch (fault.action()) {
          case KILL -> Signal.KILL;
          case TERMINATE -> Signal.TERM;
          case PAUSE, EXTERNAL -> Signal.STOP;
        };
    try (var processFault = new ProcessFault(cluster.getProcesses(), targets, signal)) {
      long scheduledNanos = FaultSchedule.sleepUntil(fault.getFaultTime(startTime));
      long delayNanos = processFault.injectFault() - scheduledNanos;
      if (delayNanos > ScheduledFaultObserver.PROBE_DELAY.toNanos()) {
        lateFaultCount++;
      }
      LOG.info(
          "{}: sent SIG{} to {}, {} ms late, for atSeconds={}",
          fault.name(),
          signal,
          targets.stream().map(NodeEntry::id).toList(),
          TimeUnit.NANOSECONDS.toMillis(delayNanos),
          fault.atSeconds());
      FaultSchedule.sleepUntil(fault.getUndoTime(startTime));
      processFault.undoFault();
    }
  }
}
