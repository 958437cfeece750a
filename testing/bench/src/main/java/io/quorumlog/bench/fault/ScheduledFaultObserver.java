package io.quorumlog.bench.fault;

import io.quorumlog.bench.cluster.ClusterClient;
import io.quorumlog.bench.cluster.ClusterView;
import io.quorumlog.bench.load.Traffic;
import io.quorumlog.bench.report.FaultMeasure;
import io.quorumlog.bench.report.FaultResult;
import io.quorumlog.bench.report.Timeline;
import io.quorumlog.common.Endpoint;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;

/**
 * Measures the faults of a schedule on one shard's topics. It keeps to the schedule whether or not
 * the cluster has recovered, because the injectors on the other machines do.
 */
public final class ScheduledFaultObserver {
  /** Allows for clock offsets and a late injector, so that no probe succeeds before its fault. */
  static final Duration PROBE_DELAY = Duration.ofMillis(20);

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
      observation.observeOutage(client);
      observation.observeRecovery(client);
    }
    return new FaultResult(
        fault.name(),
        List.copyOf(observation.targetIds),
        observation.measurements,
        fault.atSeconds());
  }

  /**
   * Describes each controller fault that changed a leader epoch. The caller adds them to the run's
   * violations last, because the first violation ends the check of the records.
   */
  public List<String> listViolations() {
    return List.copyOf(violations);
  }

  private ClusterView fetchView(ClusterClient client) throws IOException {
    return ClusterView.fromMetadata(client.fetchMetadata(topicNames));
  }

  private long countRebalances() {
    return stock.rebalanceCount.sum() + lean.rebalanceCount.sum();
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
    private final Map<FaultMeasure, Double> measurements = new EnumMap<>(FaultMeasure.class);
    private final long initialRebalanceCount = countRebalances();

    Observation(FaultSchedule.Entry fault, Set<Integer> targetIds, ClusterView initialView) {
      this.fault = fault;
      this.targetIds = targetIds;
      this.initialView = initialView;
      affected = initialView.selectPartitionsOn(targetIds);
      survivors = initialView.listBrokersExcept(targetIds);
      isQuorumLost = fault.isQuorumLost(stock.workload.controllers());
    }

    void observeOutage(ClusterClient client)
        throws IOException, InterruptedException, TimeoutException {
      try (WritabilityProbe writability = new WritabilityProbe(affected, targetIds);
          Probe change = createChangeProbe()) {
        for (Traffic traffic : List.of(stock, lean)) {
          traffic.produceLatencies.closeWindow();
          traffic.endToEndLatencies.closeWindow();
        }
        long faultNanos = FaultSchedule.sleepUntil(fault.getFaultTime(startTime));
        timeline.addEvent(Timeline.EventKind.FAULT, fault.name() + " " + targetIds);
        FaultSchedule.sleepUntil(fault.getFaultTime(startTime).plus(PROBE_DELAY));
        boolean timesChange = probesMetadata && !isQuorumLost;
        if (timesChange) {
          change.startProbing();
        }
        if (!affected.partitions().isEmpty()) {
          measurements.put(
              FaultMeasure.WRITABLE_MS, awaitWritability(writability, client, faultNanos));
        }
        if (timesChange) {
          measurements.put(FaultMeasure.METADATA_CHANGE_MS, change.awaitRecovery(faultNanos));
        }
      }
      FaultSchedule.sleepUntil(fault.getUndoTime(startTime).minus(ISR_POLL_INTERVAL));
      recordMaximum(FaultMeasure.ISR_CHANGES, initialView.countIsrChanges(fetchView(client)));
    }

    void observeRecovery(ClusterClient client)
        throws IOException, InterruptedException, TimeoutException {
      long undoNanos = FaultSchedule.sleepUntil(fault.getUndoTime(startTime));
      timeline.addEvent(Timeline.EventKind.UNDO, fault.name() + " " + targetIds);
      recordLatencies(FaultMeasure.OUTAGE_STALL_MS, FaultMeasure.LEAN_OUTAGE_STALL_MS);
      if (probesMetadata && isQuorumLost) {
        try (Probe change = createChangeProbe()) {
          change.startProbing();
          measurements.put(FaultMeasure.METADATA_CHANGE_MS, change.awaitRecovery(undoNanos));
        }
      }
      Instant endTime = fault.getEndTime(startTime);
      List<String> unfinishedNames = affected.listTopicNames();
      while (!unfinishedNames.isEmpty() && Instant.now().isBefore(endTime)) {
        Thread.sleep(ISR_POLL_INTERVAL);
        unfinishedNames =
            ClusterView.fromMetadata(client.fetchMetadata(unfinishedNames))
                .selectPartitions((_, partition) -> !hasFullIsr(partition))
                .listTopicNames();
        recordMaximum(FaultMeasure.FULL_ISR_MS, (System.nanoTime() - undoNanos) / 1e6);
      }
      FaultSchedule.sleepUntil(endTime);
      recordLatencies(FaultMeasure.RECOVERY_STALL_MS, FaultMeasure.LEAN_RECOVERY_STALL_MS);
      recordChanges(fetchView(client));
    }

    /** Returns the milliseconds from the fault until every affected partition had acknowledged. */
    private double awaitWritability(WritabilityProbe probe, ClusterClient client, long faultNanos)
        throws IOException, InterruptedException, TimeoutException {
      Instant undoTime = fault.getUndoTime(startTime);
      // The probe polls every successor, which all shards together would overload.
      RecoveryWaiter.waitUntil(
          "the brokers %s were fenced".formatted(targetIds),
          () ->
              Instant.now().isAfter(undoTime)
                  || client.fetchMetadata(List.of()).brokers().stream()
                      .noneMatch(broker -> targetIds.contains(broker.nodeId())));
      probe.startProbing();
      try {
        return probe.awaitRecovery(faultNanos, Duration.ofSeconds(fault.outageSeconds()));
      } catch (TimeoutException e) {
        // The fault has been undone, so a broker that the probe omits may lead again.
        new RecoveryWaiter(client)
            .waitUntilWritable(
                fetchView(client).selectPartitions((name, _) -> probe.isPending(name)));
        return (System.nanoTime() - faultNanos) / 1e6;
      }
    }

    private Probe createChangeProbe() {
      return new MetadataChangeProbe(survivors, topicNames.getFirst());
    }

    private void recordChanges(ClusterView finalView) {
      int leaderEpochChanges = initialView.countLeaderEpochChanges(finalView);
      recordMaximum(FaultMeasure.LEADER_EPOCH_CHANGES, leaderEpochChanges);
      recordMaximum(FaultMeasure.REBALANCES, (double) (countRebalances() - initialRebalanceCount));
      recordMaximum(
          FaultMeasure.UNRECOVERED,
          finalView
              .selectPartitions(
                  (_, partition) ->
                      !hasFullIsr(partition)
                          || partition.leaderId() != partition.replicaNodes().getFirst())
              .partitions()
              .size());
      if (!fault.hasBrokerTarget() && leaderEpochChanges > 0) {
        violations.add(
            "the controller fault %s at %d s changed the leader epoch of %d partitions"
                .formatted(fault.name(), fault.atSeconds(), leaderEpochChanges));
      }
    }

    private void recordLatencies(FaultMeasure stockStall, FaultMeasure leanStall) {
      double stallMillis =
          recordLatencies(stock, FaultMeasure.PRODUCE_P99_MS, FaultMeasure.CONSUMER_STALL_MS);
      recordMaximum(stockStall, stallMillis);
      recordMaximum(FaultMeasure.STALL_MS, stallMillis);
      recordMaximum(
          leanStall,
          recordLatencies(
              lean, FaultMeasure.LEAN_PRODUCE_P99_MS, FaultMeasure.LEAN_CONSUMER_STALL_MS));
    }

    /** Returns the highest produce latency since the previous call. */
    private double recordLatencies(Traffic traffic, FaultMeasure p99, FaultMeasure consumerStall) {
      Histogram produceMicros = traffic.produceLatencies.closeWindow().histogram();
      recordMaximum(p99, produceMicros.getValueAtPercentile(99) / 1e3);
      recordMaximum(
          consumerStall, traffic.endToEndLatencies.closeWindow().histogram().getMaxValue() / 1e3);
      return produceMicros.getMaxValue() / 1e3;
    }

    private void recordMaximum(FaultMeasure measure, double value) {
      measurements.merge(measure, value, Math::max);
    }
  }
}
