package io.quorumlog.simulation.run.workload;

import io.quorumlog.metadata.PartitionState;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.client.Acks;
import io.quorumlog.simulation.client.ProducerBatch;
import io.quorumlog.simulation.client.SimulatedClient.Leader;
import java.util.List;
import org.apache.kafka.common.TopicPartition;

/** Writes to random partitions of a topic that gives every broker of a large cluster replicas. */
final class WideTopicWorkload extends Workload {
  private final SimulatedCluster cluster;
  private final List<TopicPartition> partitions;
  private int valueCount;

  WideTopicWorkload(SimulatedCluster cluster, List<TopicPartition> partitions, int index) {
    super("wide-" + index, cluster);
    this.cluster = cluster;
    this.partitions = partitions;
  }

  @Override
  void startOperation(Leader target) {
    TopicPartition partition = partitions.get(random.nextInt(partitions.size()));
    int leaderId = cluster.getLeaderId(partition);
    client.produceBatch(
        leaderId == PartitionState.NO_LEADER ? target.brokerId() : leaderId,
        new ProducerBatch(partition, List.of(name + "-" + valueCount++), 0, Acks.ALL, null),
        false,
        this::finishOperation);
  }
}
