package io.quorumlog.controller.placement;

import io.quorumlog.metadata.PartitionGroup;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Counts the replicas and preferred leaderships of each broker, and the partitions of each copyset.
 */
public final class PlacementLoad {
  private final Int2IntOpenHashMap replicaCounts = new Int2IntOpenHashMap();
  private final Int2IntOpenHashMap leaderCounts = new Int2IntOpenHashMap();

  /** Keyed by a hash of the members that ignores their order. A collision only hides a copyset. */
  private final Long2ObjectOpenHashMap<CopysetUsage> usageByHash = new Long2ObjectOpenHashMap<>();

  private int partitionCount;

  private static final class CopysetUsage {
    final int[] brokerIds;
    int partitionCount;

    CopysetUsage(int[] brokerIds) {
      this.brokerIds = brokerIds;
    }
  }

  static PlacementLoad countPartitions(List<int[]> assignments) {
    var load = new PlacementLoad();
    assignments.forEach(replicas -> load.countPartition(replicas, 1));
    return load;
  }

  /** Costs O(brokers + copysets). */
  PlacementLoad createCopy() {
    var copy = new PlacementLoad();
    copy.replicaCounts.putAll(replicaCounts);
    copy.leaderCounts.putAll(leaderCounts);
    copy.partitionCount = partitionCount;
    for (var entry : usageByHash.long2ObjectEntrySet()) {
      var usage = new CopysetUsage(entry.getValue().brokerIds);
      usage.partitionCount = entry.getValue().partitionCount;
      copy.usageByHash.put(entry.getLongKey(), usage);
    }
    return copy;
  }

  /** Follows the target replicas of {@code group}. {@code previous} is null if it is new. */
  public void applyChange(@Nullable PartitionState previous, PartitionGroup group) {
    int[] replicas = group.state().getTargetReplicas();
    if (previous == null) {
      countPartition(replicas, group.getPartitionCount());
    } else if (!Arrays.equals(previous.getTargetReplicas(), replicas)) {
      countPartition(previous.getTargetReplicas(), -group.getPartitionCount());
      countPartition(replicas, group.getPartitionCount());
    }
  }

  /** Adds ({@code increment} 1) or removes (-1) all partitions of {@code topic}. */
  public void countTopic(TopicImage topic, int increment) {
    for (PartitionGroup group : topic.listGroups()) {
      countPartition(group.state().getTargetReplicas(), increment * group.getPartitionCount());
    }
  }

  void countPartition(int[] replicas, int increment) {
    partitionCount += increment;
    leaderCounts.addTo(replicas[0], increment);
    long hash = 0;
    for (int brokerId : replicas) {
      replicaCounts.addTo(brokerId, increment);
      hash += HashCommon.murmurHash3(brokerId + 1L);
    }
    CopysetUsage usage = usageByHash.get(hash);
    if (usage == null) {
      usage = new CopysetUsage(replicas);
      usageByHash.put(hash, usage);
    }
    usage.partitionCount += increment;
    if (usage.partitionCount <= 0) {
      usageByHash.remove(hash);
    }
  }

  void movePartition(int[] previousReplicas, int[] replicas) {
    countPartition(previousReplicas, -1);
    countPartition(replicas, 1);
  }

  /** Counts the partitions for each key that {@code classifier} derives from their replicas. */
  <K> Map<K, Integer> countPartitionsByKey(Function<int[], K> classifier) {
    Map<K, Integer> counts = new LinkedHashMap<>();
    for (CopysetUsage usage : usageByHash.values()) {
      counts.merge(classifier.apply(usage.brokerIds), usage.partitionCount, Integer::sum);
    }
    return counts;
  }

  /** Returns all copysets that hold partitions. */
  List<int[]> listCopysets() {
    return usageByHash.values().stream().map(usage -> usage.brokerIds).toList();
  }

  int getPartitionCount() {
    return partitionCount;
  }

  long getTotalReplicaCount() {
    return replicaCounts.values().intStream().asLongStream().sum();
  }

  int getReplicaCount(int brokerId) {
    return replicaCounts.get(brokerId);
  }

  int getLeaderCount(int brokerId) {
    return leaderCounts.get(brokerId);
  }

  /**
   * Returns the copysets of {@code replicationFactor} brokers that hold partitions, most used
   * first.
   */
  List<int[]> listCopysets(int replicationFactor) {
    return usageByHash.values().stream()
        .filter(usage -> usage.brokerIds.length == replicationFactor)
        .sorted(Comparator.comparingInt(usage -> -usage.partitionCount))
        .map(usage -> usage.brokerIds)
        .toList();
  }
}
