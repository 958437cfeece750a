package io.quorumlog.controller.placement;

import io.quorumlog.controller.placement.Copysets.LedCopyset;
import io.quorumlog.metadata.PartitionState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** Moves of partitions of one topic, which take effect in the model at once and can be reverted. */
final class TopicChange {
  final TopicModel topic;

  private final ClusterModel model;
  private final SortedMap<Integer, int[]> previousReplicas = new TreeMap<>();

  TopicChange(ClusterModel model, TopicModel topic) {
    this.model = model;
    this.topic = topic;
  }

  /** Makes {@code leaderId}, which is a replica, the preferred leader. That copies nothing. */
  void moveLeadership(int partitionIndex, int leaderId) {
    setReplicas(
        partitionIndex,
        IntStream.concat(IntStream.of(leaderId), Arrays.stream(topic.replicas[partitionIndex]))
            .distinct()
            .toArray());
  }

  /**
   * Makes {@code leader} the preferred leader of {@code partitionIndexes}, and spreads them evenly
   * over its copysets. A partition keeps replicas that include it and are all in its cell.
   *
   * @return false if a partition fits no copyset, after which the caller must revert the change
   */
  boolean movePartitions(IntList partitionIndexes, BrokerModel leader) {
    Map<LedCopyset, Integer> useCounts = new HashMap<>();
    IntList busiestFirst = new IntArrayList(partitionIndexes);
    busiestFirst.sort(
        (first, second) -> Double.compare(topic.followerCosts[second], topic.followerCosts[first]));
    for (int partitionIndex : busiestFirst) {
      int[] replicas = topic.replicas[partitionIndex];
      if (hasReplica(replicas, leader.getId()) && countOutsideCell(replicas, leader) == 0) {
        moveLeadership(partitionIndex, leader.getId());
        continue;
      }
      LedCopyset copyset =
          model.getCopysets().listCopysets(leader.getId(), replicas.length).stream()
              .filter(candidate -> canMove(partitionIndex, candidate))
              .min(
                  Comparator.<LedCopyset>comparingInt(
                          candidate -> useCounts.getOrDefault(candidate, 0))
                      .thenComparingDouble(
                          candidate -> sumOverFollowers(candidate, follower -> follower.load))
                      .thenComparingDouble(
                          candidate ->
                              sumOverFollowers(candidate, follower -> follower.replicaCount)))
              .orElse(null);
      if (copyset == null) {
        return false;
      }
      useCounts.merge(copyset, 1, Integer::sum);
      setReplicas(partitionIndex, copyset.placePartition());
    }
    return true;
  }

  /** Returns whether every copyset of {@code leader} has more members in its cell. */
  boolean hasNeedlessOutsider(int partitionIndex, BrokerModel leader) {
    int[] replicas = topic.replicas[partitionIndex];
    int outsideCount = countOutsideCell(replicas, leader);
    return outsideCount > 0
        && leader.isActive()
        && model.getCopysets().listCopysets(leader.getId(), replicas.length).stream()
            .allMatch(copyset -> countOutsideCell(copyset.followerIds, leader) < outsideCount);
  }

  /** Takes over the moves of {@code other}, which concern other partitions of the same topic. */
  void absorbChange(TopicChange other) {
    previousReplicas.putAll(other.previousReplicas);
  }

  /** Returns how many of {@code brokerIds} are not in the cell of {@code leader}. */
  private int countOutsideCell(int[] brokerIds, BrokerModel leader) {
    int outsideCount = 0;
    for (int brokerId : brokerIds) {
      outsideCount += model.getBroker(brokerId).getCell() == leader.getCell() ? 0 : 1;
    }
    return outsideCount;
  }

  void revert() {
    previousReplicas.forEach((index, replicas) -> model.setReplicas(topic, index, replicas));
    previousReplicas.clear();
  }

  List<PartitionMove> listMoves() {
    List<PartitionMove> moves = new ArrayList<>();
    previousReplicas.forEach(
        (index, previous) -> {
          if (!Arrays.equals(previous, topic.replicas[index])) {
            moves.add(
                new PartitionMove(
                    index, previous, topic.replicas[index], topic.traffic.sizeBytes()[index]));
          }
        });
    return moves;
  }

  static boolean hasReplica(int[] replicas, int brokerId) {
    for (int replicaId : replicas) {
      if (replicaId == brokerId) {
        return true;
      }
    }
    return false;
  }

  private void setReplicas(int partitionIndex, int[] replicas) {
    previousReplicas.putIfAbsent(partitionIndex, topic.replicas[partitionIndex]);
    model.setReplicas(topic, partitionIndex, replicas);
  }

  /**
   * A move needs capacity on each new replica, and never narrows the spread over racks or hosts.
   */
  private boolean canMove(int partitionIndex, LedCopyset copyset) {
    int[] previous = topic.replicas[partitionIndex];
    int[] members = copyset.listMembers();
    int addedCount = 0;
    for (int brokerId : members) {
      if (!hasReplica(previous, brokerId)) {
        addedCount++;
        BrokerModel receiver = model.getBroker(brokerId);
        if (receiver.availableBytes < topic.traffic.sizeBytes()[partitionIndex]
            || receiver.replicaCount
                >= Math.min(receiver.maxReplicaCount, model.config.maxReplicaCount())) {
          return false;
        }
      }
    }
    return previous.length + addedCount <= PartitionState.MAX_REPLICA_COUNT
        && FailureDomains.keepsCount(
            previous, members, model::getBroker, broker -> broker.location.rack())
        && FailureDomains.keepsCount(
            previous, members, model::getBroker, broker -> broker.location.host());
  }

  private double sumOverFollowers(LedCopyset copyset, ToDoubleFunction<BrokerModel> measure) {
    double sum = 0;
    for (int followerId : copyset.followerIds) {
      sum += measure.applyAsDouble(model.getBroker(followerId));
    }
    return sum;
  }
}
