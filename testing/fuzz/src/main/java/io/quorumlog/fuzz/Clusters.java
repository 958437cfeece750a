package io.quorumlog.fuzz;

import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.common.StartupException;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.controller.balancer.BalancerService;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.ClusterBuilder;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.client.Acks;
import java.io.IOException;
import java.util.List;
import org.apache.kafka.common.TopicPartition;

/** The simulated cluster of the targets, and the checks that they share. */
final class Clusters {
  private Clusters() {}

  /**
   * The limits are small, so that a request that they permit stays within {@link ResourceLimits}.
   */
  static SimulatedCluster startCluster(int voterCount, int brokerCount) {
    return startCluster(configureCluster(voterCount, brokerCount));
  }

  static SimulatedCluster startCluster(ClusterBuilder builder) {
    return builder.build(ResourceLimits.applyTo(new Simulator(1)));
  }

  static ClusterBuilder configureCluster(int voterCount, int brokerCount) {
    return SimulatedCluster.builder()
        .voterCount(voterCount)
        .brokerCount(brokerCount)
        .setting("offsets.topic.replication.factor", brokerCount)
        .setting("default.replication.factor", brokerCount)
        .setting("offsets.topic.num.partitions", 1)
        .setting("offsets.checkpoint.interval.bytes", 512)
        .setting("group.min.session.timeout.ms", 1)
        .setting("group.initial.rebalance.delay.ms", 0)
        .setting("max.partitions.per.request", 300)
        .setting("max.replicas.per.broker", 400)
        .setting("metadata.log.max.entries.between.snapshots", 8)
        .setting("log.checkpoint.interval.ms", 500)
        .setting("load.report.interval.ms", 500)
        .setting("log.cache.retention.ms", 0)
        .setting("log.index.interval.bytes", 256);
  }

  /** The server contains a handler's exception, but each one is a defect. */
  static void checkNoHandlerFailed(SimulatedCluster cluster) {
    for (String eventName :
        List.of(
            "protocol.handler_failure",
            "coordinator.record_undecodable",
            BalancerService.FAILURE_EVENT)) {
      if (cluster.getSimulator().getEventCount(eventName) > 0) {
        throw new AssertionError(eventName + " occurred; a replay logs its cause");
      }
    }
  }

  /** Sends {@code recordCount} records to the leader, each once. */
  static void produceRecords(SimulatedCluster cluster, TopicPartition partition, int recordCount) {
    for (int index = 0; index < recordCount; index++) {
      int leaderId = cluster.getLeaderId(partition);
      if (leaderId != PartitionState.NO_LEADER) {
        cluster.produceRecord(
            leaderId, partition, "value-" + cluster.getSimulator().getNanos(), Acks.ALL);
      }
    }
  }

  /**
   * Returns whether {@code failure} is a deliberate stop on input that contradicts the node's
   * state.
   */
  static boolean isDeliberateHalt(Throwable failure) {
    return failure instanceof InvariantViolationException
        || failure instanceof MalformedMessageException
        || failure instanceof IOException
        || failure instanceof StartupException;
  }
}
