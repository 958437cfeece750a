package io.quorumlog.monitoring.dashboard;

import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;

/** One partition, as the dashboard lists it. */
public record PartitionRow(
    String topic,
    int index,
    PartitionCondition condition,
    int leaderId,
    int[] replicas,
    int[] isr) {
  static PartitionRow createRow(TopicImage topic, int index, PartitionCondition condition) {
    PartitionState partition = topic.getPartition(index);
    return new PartitionRow(
        topic.getName(),
        index,
        condition,
        partition.leaderId(),
        partition.replicas(),
        partition.selectReplicas(partition.isrMask()));
  }
}
