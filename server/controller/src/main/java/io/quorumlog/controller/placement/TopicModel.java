package io.quorumlog.controller.placement;

import io.quorumlog.metadata.TopicImage;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.SortedMap;
import java.util.TreeMap;

/** One topic of a {@link ClusterModel}: the target replicas of each partition, and its traffic. */
public final class TopicModel {
  final String name;
  final PartitionRates traffic;

  /** The replicas of each partition, preferred leader first. Only the model replaces elements. */
  final int[][] replicas;

  /** The value of {@link #replicas} before any planned move. The model fills it. */
  final int[][] initialReplicas;

  /** The partitions that must not move in this plan. */
  final BitSet frozenPartitions = new BitSet();

  /** Whether an operator manages its replicas, so that the balancer never moves it. */
  final boolean isPinned;

  /** The sum of {@link #leaderCosts}. */
  final double leaderLoad;

  final double batchRate;
  final double[] leaderCosts;
  final double[] followerCosts;

  /** Takes ownership of the outer array of {@code replicas}, and never modifies the inner ones. */
  public TopicModel(String name, int[][] replicas, PartitionRates traffic, boolean isPinned) {
    this.isPinned = isPinned;
    this.name = name;
    this.replicas = replicas;
    initialReplicas = new int[replicas.length][];
    this.traffic = traffic;
    leaderCosts = TrafficCost.computeLeaderCosts(traffic);
    leaderLoad = Arrays.stream(leaderCosts).sum();
    batchRate = traffic.sumBatchRates();
    followerCosts = TrafficCost.computeFollowerCosts(traffic);
  }

  public String getName() {
    return name;
  }

  public int getPartitionCount() {
    return replicas.length;
  }

  public int[] getReplicas(int partitionIndex) {
    return replicas[partitionIndex];
  }

  /** Returns the CPU time that one replica of a partition takes, in microseconds per second. */
  public double getCost(int partitionIndex, boolean isLeader) {
    return (isLeader ? leaderCosts : followerCosts)[partitionIndex];
  }

  public void freezePartition(int partitionIndex) {
    frozenPartitions.set(partitionIndex);
  }

  boolean needsCopy(int partitionIndex, int brokerId) {
    return !IntArrayList.wrap(initialReplicas[partitionIndex]).contains(brokerId);
  }

  boolean isOffsetsTopic() {
    return name.equals(TopicImage.OFFSETS_TOPIC_NAME);
  }

  double sumLeaderCosts(IntList partitionIndexes) {
    return partitionIndexes.intStream().mapToDouble(index -> leaderCosts[index]).sum();
  }

  /** Returns the ascending partition indexes of each preferred leader, by broker id. */
  SortedMap<Integer, IntList> groupByLeader() {
    SortedMap<Integer, IntList> groups = new TreeMap<>();
    for (int index = 0; index < replicas.length; index++) {
      groups.computeIfAbsent(replicas[index][0], _ -> new IntArrayList()).add(index);
    }
    return groups;
  }
}
