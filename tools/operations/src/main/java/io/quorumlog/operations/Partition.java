package io.quorumlog.operations;

import java.util.List;
import org.apache.kafka.common.TopicPartition;

/**
 * One partition, as the admin API describes it.
 *
 * @param leaderId -1 if there is none
 * @param targetIds the replicas once any reassignment in progress has completed
 * @param addedIds the replicas that such a reassignment has added
 */
public record Partition(
    TopicPartition id,
    int leaderId,
    List<Integer> replicaIds,
    List<Integer> isrIds,
    List<Integer> targetIds,
    List<Integer> addedIds) {
  /** Returns the replication factor that caps {@code min.insync.replicas}. */
  int getOriginalReplicaCount() {
    return replicaIds.size() - addedIds.size();
  }

  /** Returns the replicas before any reassignment in progress. */
  List<Integer> listOriginalIds() {
    return replicaIds.stream().filter(brokerId -> !addedIds.contains(brokerId)).toList();
  }

  boolean hasPreferredLeader() {
    return leaderId == replicaIds.getFirst();
  }
}
