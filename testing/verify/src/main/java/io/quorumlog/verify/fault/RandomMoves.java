package io.quorumlog.verify.fault;

import io.quorumlog.operations.AdminCalls;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.common.TopicPartition;

/** Reassigns random ones of {@code partitions} to random ones of {@code brokerIds}. */
public record RandomMoves(
    Admin admin, List<TopicPartition> partitions, List<Integer> brokerIds, Random random) {
  /** Starts or redirects a move, and returns its partition. */
  public TopicPartition startMove(int replicationFactor) throws InterruptedException {
    TopicPartition partition = partitions.get(random.nextInt(partitions.size()));
    List<Integer> shuffledIds = new ArrayList<>(brokerIds);
    Collections.shuffle(shuffledIds, random);
    startMove(partition, shuffledIds.subList(0, replicationFactor));
    return partition;
  }

  public void startMove(TopicPartition partition, List<Integer> replicaIds)
      throws InterruptedException {
    AdminCalls.getResult(
        "move partition " + partition,
        admin
            .alterPartitionReassignments(
                Map.of(partition, Optional.of(new NewPartitionReassignment(replicaIds))))
            .all());
  }
}
