package io.quorumlog.simulation.run.workload;

import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.TopicConfigCatalog;
import io.quorumlog.simulation.ClusterBuilder;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.SimulatedClient.Leader;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableReplicaAssignment;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;

/**
 * Gives a balancer that reacts to a run's little traffic work during the faults: it keeps moving
 * partitions of a busy topic to the same brokers, and sometimes pauses it. It ends with the
 * balancer paused.
 */
public final class BalancerWorkload extends Workload {
  private static final int PARTITION_COUNT = 8;
  private static final List<Integer> HOT_BROKER_IDS = List.of(1, 2, 3);

  private final List<TopicPartition> partitions;
  private boolean settled;

  BalancerWorkload(SimulatedCluster cluster, List<TopicPartition> partitions) {
    super("balancer-operator", cluster);
    this.partitions = partitions;
  }

  /** Creates a topic that the balancer may move, and that one broker leads. */
  public static List<TopicPartition> createTopic(SimulatedCluster cluster) {
    CreatableTopic topic =
        new CreatableTopic()
            .setName("balanced")
            .setNumPartitions(-1)
            .setReplicationFactor((short) -1);
    topic
        .configs()
        .add(
            new CreatableTopicConfig()
                .setName(TopicConfigCatalog.PLACEMENT_MODE.getName())
                .setValue("automatic"));
    for (int index = 0; index < PARTITION_COUNT; index++) {
      topic
          .assignments()
          .add(
              new CreatableReplicaAssignment()
                  .setPartitionIndex(index)
                  .setBrokerIds(HOT_BROKER_IDS));
    }
    return cluster.createTopic(topic);
  }

  /**
   * Makes the balancer plan often and for any load, in cells that even a small cluster has two of.
   */
  public static void configureCluster(ClusterBuilder builder) {
    builder
        .setting("load.report.interval.ms", 100)
        .setting("balancer.min.load.micros", 1)
        .setting("replica.placement.cell.size", 3);
  }

  /** Keeps the balancer paused, so that the cluster can converge. */
  void settle() {
    settled = true;
  }

  @Override
  void startOperation(Leader target) {
    var requests = new AdminRequests(client, drawBrokerId());
    if (!settled && random.nextInt(6) == 0) {
      requests.reassignPartition(
          partitions.get(random.nextInt(partitions.size())), HOT_BROKER_IDS, this::finishOperation);
      return;
    }
    requests.changeConfig(
        AdminRequests.ALL_BROKERS,
        BrokerConfigs.BALANCER_ENABLED.key(),
        Boolean.toString(!settled && random.nextInt(40) > 0),
        this::finishOperation);
  }
}
