package io.quorumlog.monitoring.metrics;

import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.monitoring.dashboard.ClusterHealth;
import io.quorumlog.monitoring.dashboard.PartitionCondition;
import io.quorumlog.raft.QuorumDescription;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** A controller's metrics: its view of the quorum, and totals of the whole cluster. */
public final class ControllerMetrics {
  static final String METADATA_OFFSET_HELP =
      "The end offset of the metadata that this node has applied.";

  private ControllerMetrics() {}

  public static void addMetrics(
      MetricList metrics, int nodeId, QuorumDescription quorum, ClusterHealth health) {
    metrics.addGauge("metadata_offset", METADATA_OFFSET_HELP, health.metadataOffset());
    metrics.addFlag(
        "controller_active",
        "Whether this controller leads the quorum.",
        quorum.leaderId() == nodeId);
    metrics.addGauge(
        "controller_epoch",
        "The quorum's epoch, which grows with each election.",
        quorum.leaderEpoch());
    metrics.addGauge("cluster_controllers", "The number of voters.", quorum.voters().size());
    Map<String, Integer> brokerCounts = new HashMap<>();
    for (BrokerRegistration.State state : BrokerRegistration.State.values()) {
      brokerCounts.put(
          state.name().toLowerCase(Locale.ROOT),
          (int) health.brokers().stream().filter(broker -> broker.state() == state).count());
    }
    metrics.addGauges(
        "cluster_brokers",
        "Registered brokers, by state.",
        MetricList.labelValues("state", brokerCounts));
    metrics.addGauge("cluster_topics", "The number of topics.", health.topics().size());
    Map<PartitionCondition, Integer> partitionCounts = new HashMap<>(health.partitionCounts());
    partitionCounts.keySet().removeIf(PartitionCondition::dependsOnHeartbeats);
    metrics.addGauges(
        "cluster_partitions",
        "Partitions, by their most serious condition.",
        MetricList.labelValues("condition", partitionCounts));
  }
}
