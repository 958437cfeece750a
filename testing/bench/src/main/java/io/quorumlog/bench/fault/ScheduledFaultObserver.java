package io.quorumlog.bench.fault;

import io.quorumlog.bench.cluster.ClusterClient;
import io.quorumlog.bench.cluster.ClusterView;
import io.quorumlog.bench.load.Traffic;
import io.quorumlog.bench.report.FaultMeasure;
import io.quorumlog.bench.report.FaultResult;
import io.quorumlog.bench.report.Timeline;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.StartupException;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;

/**
 * Measures the faults of a schedule on one shard's topics. It keeps to the schedule whether or not
 * the cluster has recovered, because the injectors on the other machines do.
 */
public final class ScheduledFaultObserver {
  /** Allows for clock offsets and a late injector, so that no probe succeeds before its fault. */
  static final Duration PROBE_DELAY = Duration.ofMillis(20);

  /** A later observation may miss the stall, or take a successor for the target. */
  private static final Duration MAX_START_DELAY = Duration.ofMillis(100);

  private static final Duration ISR_POLL_INTERVAL = Duration.ofMillis(200);

  private final String bootstrapServers;
  private final Traffic stock;
  private final Traffic lean;
  private final Timeline timeline;
  private final Instant startTime;
  private final boolean probesMetadata;
  private final List<String> topicNames;
  private final List<String> violations = new ArrayList<>();

  /** One shard of a run sets {@code probesMetadata}, since all would time the same recovery. */
  public ScheduledFaultObserver(
      String bootstrapServers,
      Traffic stock,
      Traffic lean,
      Timeline timeline,
      Instant startTime,
      boolean probesMetadata) {
    this.bootstrapServers = bootstrapServers;
    this.stock = stock;
    this.lean = lean;
    this.timeline = timeline;
    this.startTime = startTime;
    this.probesMetadata = probesMetadata;
    topicNames =
        Stream.concat(stock.topics.getNames().stream(), lean.topics.getNames().stream()).toList();
  }

  /** Returns at the end of the fault's {@code recoverySeconds}. */
  public FaultResult observeFault(FaultSchedule.Entry fault)
      throws IOException, InterruptedException, TimeoutException {
    Observation observation;
    try (ClusterClient client = new ClusterClient(bootstrapServers)) {
      observation =
          new Observation(fault, fault.awaitTargetIds(startTime, client), fetchView(client));
    }
    try (ClusterClient client = new ClusterClient(observation.survivors)) {
      observation.observeFault(client);
    }
    return new FaultResult(
        fault.name(),
        List.copyOf(observation.targetIds),
        observation.measurements.getValues(),
        fault.atSeconds(),
        fault.getSpan());
  }

  /**
   * Describes each fault whose observation began too late. The caller adds them to the run's
   * violations last, because the first violation ends the check of the records.
   */
  public List<String> listViolations() {
    return List.copyOf(violations);
  }

  private ClusterView fetchView(ClusterClient client) throws IOException {
    return ClusterView.fromMetadata(client.fetchMetadata(topicNames));
  }

  private static boolean hasFullIsr(MetadataResponsePartition partition) {
    return partition.isrNodes().size() == partition.replicaNodes().size();
  }

  /** One fault, from its preparation to its end. */
  private final class Observation {
    private final FaultSchedule.Entry fault;
    private final Set<Integer> targetIds;
    private final ClusterView initialView;
    private final ClusterView affected;
    private final List<Endpoint> survivors;
    private final boolean isQuorumLost;
    private final FaultMeasurements measurements;

    Observation(FaultSchedule.Entry fault, Set<Integer> targetIds, ClusterView initialView) {
      this.fault = fault;
      this.targetIds = targetIds;
      this.initialView = initialView;
      affected = initialView.selectPartitionsOn(targetIds);
      measurements = new FaultMeasurements(stock, lean, affected);
      survivors = initialView.listBrokersExcept(targetIds);
      if (survivors.isEmpty()) {
        throw new StartupException(
            "the fault %s would leave no broker to observe: inject it during a step, with --no-shedding and without --schedule"
                .formatted(fault.name()));
      }
      isQuorumLost = fault.isQuorumLost(stock.workload.controllers());
      measurements.recordMaximum(
          FaultMeasure.DEGRADED,
          affected.selectPartitions((_, partition) -> !hasFullIsr(partition)).partitions().size());
    }

    void observeFault(ClusterClient client)
        throws IOException, InterruptedException, TimeoutException {
      boolean isExternal = fault.action() == FaultSchedule.Action.EXTERNAL;
      // A broker that shuts down gracefully still acknowledges writes, so only the stall describes
      // it.
      boolean losesReplicas =
          fault.action() != FaultSchedule.Action.TERMINATE && !affected.partitions().isEmpty();
      // The changes would add their own commits to the failover of a broker. No client can tell
      // when an external fault of a controller begins.
      boolean timesChange =
          probesMetadata && fault.controllerCount() > 0 && (isQuorumLost || !isExternal);
      try (Probe writability =
              losesReplicas && !isExternal ? new WritabilityProbe(affected, targetIds) : null;
          ExternalFaultProbe external =
              losesReplicas && isExternal ? new ExternalFaultProbe(affected, targetIds) : null;
          Probe change =
              timesChange ? new MetadataChangeProbe(survivors, topicNames.getFirst()) : null) {
        long faultNanos = beginOutage();
        if (writability != null) {
          writability.startProbing();
        }
        if (change != null && !isQuorumLost) {
          change.startProbing();
        }
        Instant isrViewTime = fault.getUndoTime(startTime).minus(ISR_POLL_INTERVAL);
        OptionalLong externalStartNanos =
            external == null ? OptionalLong.empty() : external.awaitFaultStart(isrViewTime);
        FaultSchedule.sleepUntil(isrViewTime);
        measurements.recordMaximum(
            FaultMeasure.ISR_CHANGES, initialView.countIsrChanges(fetchView(client)));

        long undoNanos = FaultSchedule.sleepUntil(fault.getUndoTime(startTime));
        if (change != null) {
          change.startProbing();
        }
        observeRecovery(client, undoNanos);

        if (writability != null) {
          measurements.recordMaximum(
              FaultMeasure.WRITABLE_MS, writability.awaitRecovery(faultNanos));
        }
        if (external != null && externalStartNanos.isPresent()) {
          long startNanos = externalStartNanos.getAsLong();
          measurements.recordMaximum(FaultMeasure.START_DELAY_MS, (startNanos - faultNanos) / 1e6);
          measurements.recordMaximum(FaultMeasure.WRITABLE_MS, external.awaitRecovery(startNanos));
        }
        if (change != null) {
          measurements.recordMaximum(
              FaultMeasure.METADATA_CHANGE_MS,
              change.awaitRecovery(isQuorumLost ? undoNanos : faultNanos));
        }
      }
    }

    /** Returns the {@link System#nanoTime} of the fault, once the probes may start. */
    private long beginOutage() throws InterruptedException {
      measurements.beginOutage();
      Instant probeTime = fault.getFaultTime(startTime).plus(PROBE_DELAY);
      Duration delay = probeTime.until(Instant.now());
      if (delay.compareTo(MAX_START_DELAY) > 0) {
        violations.add(
            "the observation of %s at %d s began %d ms late, so its figures are invalid"
                .formatted(fault.name(), fault.atSeconds(), delay.toMillis()));
      }
      long faultNanos = FaultSchedule.sleepUntil(fault.getFaultTime(startTime));
      timeline.addEvent(Timeline.EventKind.FAULT, fault.name() + " " + targetIds);
      FaultSchedule.sleepUntil(probeTime);
      return faultNanos;
    }

    private void observeRecovery(ClusterClient client, long undoNanos)
        throws IOException, InterruptedException {
      timeline.addEvent(Timeline.EventKind.UNDO, fault.name() + " " + targetIds);
      measurements.endOutage();
      Instant endTime = fault.getEndTime(startTime);
      List<String> unfinishedNames = affected.listTopicNames();
      while (!unfinishedNames.isEmpty() && Instant.now().isBefore(endTime)) {
        Thread.sleep(ISR_POLL_INTERVAL);
        unfinishedNames =
            ClusterView.fromMetadata(client.fetchMetadata(unfinishedNames))
                .selectPartitions((_, partition) -> !hasFullIsr(partition))
                .listTopicNames();
        measurements.recordMaximum(FaultMeasure.FULL_ISR_MS, (System.nanoTime() - undoNanos) / 1e6);
      }
      FaultSchedule.sleepUntil(endTime);
      measurements.endRecovery();
      recordChanges(fetchView(client));
    }

    private void recordChanges(ClusterView finalView) {
      measurements.recordMaximum(
          FaultMeasure.LEADER_EPOCH_CHANGES, initialView.countLeaderEpochChanges(finalView));

      measurements.recordMaximum(
          FaultMeasure.UNRECOVERED,
          finalView
              .selectPartitions(
                  (_, partition) ->
                      !hasFullIsr(partition)
                          || partition.leaderId() != partition.replicaNodes().getFirst())
              .partitions()
              .size());
    }
  }
}
