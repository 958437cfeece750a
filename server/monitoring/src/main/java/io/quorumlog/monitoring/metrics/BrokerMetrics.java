package io.quorumlog.monitoring.metrics;

import io.prometheus.metrics.model.snapshots.Labels;
import io.quorumlog.broker.BrokerNode;
import io.quorumlog.common.CatchUpProgress;
import io.quorumlog.common.DurationHistogram;
import io.quorumlog.common.PartitionId;
import io.quorumlog.coordinator.transaction.TransactionStatistics;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.monitoring.http.LoopReader;
import io.quorumlog.replication.WriteStage;
import io.quorumlog.tier.TierStatistics;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** A broker's metrics. None has a label per topic, partition, group or client. */
public final class BrokerMetrics {
  private record BrokerState(
      ClusterImage image,
      int connectionCount,
      boolean isQuorumReachable,
      boolean isDiskNearlyFull,
      long walPosition,
      Map<WriteStage, DurationHistogram> stageDurations,
      CatchUpProgress catchUp,
      TransactionStatistics transactions,
      @Nullable TierStatistics tier) {}

  private BrokerMetrics() {}

  public static void addMetrics(
      MetricList metrics, BrokerNode broker, int brokerId, LoopReader loopReader)
      throws ExecutionException, InterruptedException, TimeoutException {
    BrokerState state =
        loopReader.readValue(
            () ->
                new BrokerState(
                    broker.getMetadataView().getImage(),
                    broker.getServer().getConnectionCount(),
                    broker.isQuorumReachable(),
                    broker.getLogStore().isDiskNearlyFull(),
                    broker.getLogStore().getSyncedPosition(),
                    broker.getReplicas().getStageDurations(),
                    broker.getReplicas().getCatchUpProgress(),
                    broker.getCoordinator().collectTransactionStatistics(),
                    broker.getTier().collectStatistics()));
    if (state.tier() != null) {
      TierMetrics.addMetrics(metrics, state.tier());
    }
    metrics.addGauge(
        "metadata_offset", ControllerMetrics.METADATA_OFFSET_HELP, state.image().getEndOffset());
    metrics.addGauge("broker_connections", "Open client connections.", state.connectionCount());
    metrics.addFlag(
        "broker_quorum_reachable",
        "Whether this broker receives responses from a controller that knows an active one.",
        state.isQuorumReachable());
    metrics.addFlag(
        "broker_disk_nearly_full",
        "Whether producers are refused for lack of disk space.",
        state.isDiskNearlyFull());
    metrics.addCounters(
        "broker_wal_bytes",
        "Bytes synced to the write-ahead log, as leader or follower.",
        Map.of(Labels.EMPTY, state.walPosition()));
    Map<Labels, DurationHistogram> stageDurations = new HashMap<>();
    state
        .stageDurations()
        .forEach(
            (stage, histogram) ->
                stageDurations.put(
                    Labels.of("stage", stage.name().toLowerCase(Locale.ROOT)), histogram));
    metrics.addHistograms(
        "broker_write_stage_seconds",
        "The waits of writes, once per frame or tick.",
        stageDurations);
    metrics.addGauge(
        "broker_catch_up_remaining_bytes",
        "The bytes that this broker has yet to copy for its lagging and added replicas.",
        state.catchUp().remainingBytes());
    metrics.addGauge(
        "broker_catch_up_remaining_seconds",
        "How long that takes at the current rate.",
        state.catchUp().estimateRemainingSeconds());
    metrics.addGauges(
        "broker_replicas",
        "This broker's replicas, by their state in the metadata.",
        MetricList.labelValues("state", countReplicas(state.image(), brokerId)));

    metrics.addGauge(
        "broker_transactional_ids",
        "The transactional ids that this broker coordinates.",
        state.transactions().idCount());
    metrics.addGauge(
        "broker_coordinated_transactions",
        "Their transactions that are ongoing or wait for markers.",
        state.transactions().openCount());
    metrics.addGauges(
        "broker_coordinated_transaction_max_age_seconds",
        "The age of the oldest of those transactions, or 0.",
        Map.of(Labels.EMPTY, state.transactions().oldestOpenAge().toMillis() / 1e3));
    Map<Labels, DurationHistogram> durations = new HashMap<>();
    Map<Labels, Number> requestBytes = new HashMap<>();
    Map<Labels, Number> responseBytes = new HashMap<>();
    Map<Labels, Number> errorCounts = new HashMap<>();
    broker
        .getServer()
        .getStatistics()
        .forEach(
            (apiKey, statistics) -> {
              if (statistics.requestBytes().get() > 0) {
                Labels labels = Labels.of("api", apiKey.name);
                durations.put(labels, statistics.durations());
                requestBytes.put(labels, statistics.requestBytes());
                responseBytes.put(labels, statistics.responseBytes());
                statistics
                    .errorCounts()
                    .forEach(
                        (error, count) ->
                            errorCounts.put(labels.add("error", error.name()), count));
              }
            });
    metrics.addHistograms(
        "request_duration_seconds",
        "The time from reading a request until its response is ready, long polls included.",
        durations);
    metrics.addCounters("request_bytes", "Bytes of client requests.", requestBytes);
    metrics.addCounters("response_bytes", "Bytes of responses to clients.", responseBytes);
    metrics.addCounters(
        "request_errors",
        "Error codes in responses. A response has one for each partition, topic or group that failed.",
        errorCounts);
  }

  private static Map<String, Integer> countReplicas(ClusterImage image, int brokerId) {
    Map<String, Integer> counts =
        new HashMap<>(Map.of("leader", 0, "follower", 0, "out_of_sync", 0));
    for (PartitionId partitionId : image.listPartitionsOfBroker(brokerId)) {
      PartitionState partition = Objects.requireNonNull(image.getPartition(partitionId));
      counts.merge(
          partition.leaderId() == brokerId
              ? "leader"
              : partition.isInSync(brokerId) ? "follower" : "out_of_sync",
          1,
          Integer::sum);
    }
    return counts;
  }
}
