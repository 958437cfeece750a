package io.quorumlog.operations;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;

/**
 * The moves of a rebalance or decommission. As JSON, it is also a valid input of {@code
 * kafka-reassign-partitions.sh}.
 *
 * @param copyCount the number of replicas that must be copied
 * @param brokers the brokers whose counts change
 */
public record MovePlan(
    int version, int copyCount, List<BrokerChange> brokers, List<Move> partitions) {
  /** The new replicas of one partition. */
  public record Move(
      String topic, int partition, List<Integer> previousReplicas, List<Integer> replicas) {
    TopicPartition createPartitionId() {
      return new TopicPartition(topic, partition);
    }

    List<Integer> listReceiverIds() {
      return replicas.stream().filter(brokerId -> !previousReplicas.contains(brokerId)).toList();
    }
  }

  /** The replicas and preferred leaderships of one broker. */
  public record BrokerChange(
      int id, int replicasBefore, int replicasAfter, int leadersBefore, int leadersAfter) {
    BrokerChange add(BrokerChange other) {
      return new BrokerChange(
          id,
          replicasBefore + other.replicasBefore,
          replicasAfter + other.replicasAfter,
          leadersBefore + other.leadersBefore,
          leadersAfter + other.leadersAfter);
    }
  }

  /** Compares the targets of {@code state} with {@code assignments}, which has the same order. */
  static MovePlan createPlan(ClusterState state, List<int[]> assignments) {
    List<Move> moves = new ArrayList<>();
    Map<Integer, BrokerChange> brokers = new TreeMap<>();
    for (int index = 0; index < assignments.size(); index++) {
      Partition partition = state.partitions().get(index);
      List<Integer> before = partition.targetIds();
      List<Integer> after = Arrays.stream(assignments.get(index)).boxed().toList();
      before.forEach(
          id ->
              brokers.merge(
                  id,
                  new BrokerChange(id, 1, 0, id.equals(before.getFirst()) ? 1 : 0, 0),
                  BrokerChange::add));
      after.forEach(
          id ->
              brokers.merge(
                  id,
                  new BrokerChange(id, 0, 1, 0, id.equals(after.getFirst()) ? 1 : 0),
                  BrokerChange::add));
      if (!after.equals(before)) {
        moves.add(new Move(partition.id().topic(), partition.id().partition(), before, after));
      }
    }
    return new MovePlan(
        1,
        moves.stream().mapToInt(move -> move.listReceiverIds().size()).sum(),
        brokers.values().stream()
            .filter(
                broker ->
                    broker.replicasBefore != broker.replicasAfter
                        || broker.leadersBefore != broker.leadersAfter)
            .toList(),
        moves);
  }

  String formatTable() {
    var table =
        new StringBuilder(
            "%d partitions change, and %d replicas are copied."
                .formatted(partitions.size(), copyCount));
    if (!brokers.isEmpty()) {
      table.append("%n%-8s %-18s %s".formatted("BROKER", "REPLICAS", "LEADERS"));
    }
    brokers.forEach(
        broker ->
            table.append(
                "%n%-8d %-18s %d -> %d"
                    .formatted(
                        broker.id,
                        broker.replicasBefore + " -> " + broker.replicasAfter,
                        broker.leadersBefore,
                        broker.leadersAfter)));
    return table.toString();
  }
}
