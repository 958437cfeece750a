package io.quorumlog.controller.admin;

import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.TopicImage;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import org.apache.kafka.common.protocol.Errors;

/**
 * Places new partitions. The preferred leaders of a topic rotate over the active brokers, starting
 * with those that lead least, and each partition takes the least loaded copyset of its leader.
 *
 * <p>The load counters follow this controller's own decisions, so a request costs O(brokers + new
 * partitions). They are recounted from the image when its partition count differs, as after a
 * failover. They steer balance only: every placement is valid whatever they hold.
 */
final class ReplicaPlacer {
  private final int peerCount;
  private final Map<Integer, Map<Integer, List<LedCopyset>>> copysetsByReplicationFactor =
      new HashMap<>();
  private PlacementLoad load = new PlacementLoad();
  private List<BrokerLocation> brokers = List.of();
  private final PriorityQueue<Candidate> leaderQueue =
      new PriorityQueue<>(
          Comparator.comparingInt(Candidate::leaderCount)
              .thenComparingInt(candidate -> HashCommon.murmurHash3(candidate.brokerId)));

  private record Candidate(int brokerId, int leaderCount) {}

  /** A copyset as one of its members leads it. */
  private static final class LedCopyset {
    final int[] followerIds;
    int placedCount;

    LedCopyset(int[] followerIds) {
      this.followerIds = followerIds;
    }
  }

  ReplicaPlacer(int peerCount) {
    this.peerCount = peerCount;
  }

  /** Prepares for the placements of one request on {@code image}. */
  void startRequest(ClusterImage image) {
    if (load.getPartitionCount() != image.getPartitionCount()) {
      load = new PlacementLoad();
      image.getTopics().forEach(topic -> load.countTopic(topic, 1));
      copysetsByReplicationFactor.clear();
    }
    List<BrokerLocation> currentBrokers =
        BrokerLocation.listLocations(image, /* includesCordoned= */ false);
    if (!currentBrokers.equals(brokers)) {
      brokers = currentBrokers;
      copysetsByReplicationFactor.clear();
    }
    leaderQueue.clear();
    brokers.stream()
        .filter(BrokerLocation::active)
        .forEach(broker -> enqueueLeader(broker.brokerId()));
  }

  int getActiveBrokerCount() {
    return leaderQueue.size();
  }

  /**
   * Returns the replicas of new partitions of one topic, and counts them. The first replica is
   * active.
   */
  List<int[]> placePartitions(int partitionCount, int replicationFactor) {
    if (leaderQueue.isEmpty() || replicationFactor > brokers.size()) {
      throw Errors.INVALID_REPLICATION_FACTOR.exception(
          "Unable to replicate the partition %d time(s): %d broker(s) are registered and not cordoned, of which %d are active."
              .formatted(replicationFactor, brokers.size(), leaderQueue.size()));
    }
    Map<Integer, List<LedCopyset>> copysetsByLeader =
        copysetsByReplicationFactor.computeIfAbsent(replicationFactor, this::buildCopysetsByLeader);
    int[] leaderIds = new int[Math.min(partitionCount, leaderQueue.size())];
    for (int index = 0; index < leaderIds.length; index++) {
      leaderIds[index] = leaderQueue.remove().brokerId;
    }
    List<int[]> assignments = new ArrayList<>(partitionCount);
    for (int index = 0; index < partitionCount; index++) {
      int leaderId = leaderIds[index % leaderIds.length];
      int[] replicas =
          chooseReplicas(leaderId, Objects.requireNonNull(copysetsByLeader.get(leaderId)));
      load.countPartition(replicas, 1);
      assignments.add(replicas);
    }
    Arrays.stream(leaderIds).forEach(this::enqueueLeader);
    return assignments;
  }

  /** Counts ({@code increment} 1) or discounts (-1) a partition. */
  void countPartition(int[] replicas, int increment) {
    load.countPartition(replicas, increment);
  }

  int getReplicaCount(int brokerId) {
    return load.getReplicaCount(brokerId);
  }

  void movePartition(int[] previousReplicas, int[] replicas) {
    load.movePartition(previousReplicas, replicas);
  }

  /**
   * Returns a planner for {@code assignments}, which are current targets. Its moves are counted
   * here.
   */
  MovePlanner createPlanner(ClusterImage image, List<int[]> assignments, double tolerance) {
    startRequest(image);
    copysetsByReplicationFactor.clear();
    return new MovePlanner(
        BrokerLocation.listLocations(image, /* includesCordoned= */ true),
        assignments,
        load,
        tolerance);
  }

  void discountTopic(TopicImage topic) {
    load.countTopic(topic, -1);
  }

  private void enqueueLeader(int brokerId) {
    leaderQueue.add(new Candidate(brokerId, load.getLeaderCount(brokerId)));
  }

  private int[] chooseReplicas(int leaderId, List<LedCopyset> copysets) {
    LedCopyset best = copysets.getFirst();
    long bestScore = Long.MAX_VALUE;
    for (LedCopyset copyset : copysets) {
      // The first term spreads a leader's partitions over all its peers, which share them if it
      // fails.
      long score = copyset.placedCount;
      for (int followerId : copyset.followerIds) {
        score += load.getReplicaCount(followerId);
      }
      if (score < bestScore) {
        best = copyset;
        bestScore = score;
      }
    }
    int[] replicas = new int[best.followerIds.length + 1];
    replicas[0] = leaderId;
    for (int index = 0; index < best.followerIds.length; index++) {
      replicas[index + 1] = best.followerIds[(index + best.placedCount) % best.followerIds.length];
    }
    best.placedCount++;
    return replicas;
  }

  private Map<Integer, List<LedCopyset>> buildCopysetsByLeader(int replicationFactor) {
    Map<Integer, List<LedCopyset>> copysetsByLeader = new HashMap<>();
    for (int[] copyset :
        CopysetBuilder.buildCopysets(
            brokers, replicationFactor, peerCount, load.listCopysets(replicationFactor))) {
      for (int leaderId : copyset) {
        int[] followerIds =
            Arrays.stream(copyset).filter(brokerId -> brokerId != leaderId).toArray();
        copysetsByLeader
            .computeIfAbsent(leaderId, _ -> new ArrayList<>())
            .add(new LedCopyset(followerIds));
      }
    }
    return copysetsByLeader;
  }
}
