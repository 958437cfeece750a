package io.quorumlog.controller.placement;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Evens out the preferred leaders by reordering replica lists, which copies no data. A broker
 * shares partitions with few peers, so a leadership may have to be passed along a path of several
 * brokers.
 */
final class LeaderBalancer {
  private final List<int[]> assignments;
  private final Map<Integer, Leader> leadersById = new TreeMap<>();
  private final ReplicaQuotas quotas;

  private static final class Leader {
    final int brokerId;

    /**
     * The partitions that this broker leads, under each of their followers. Every peer is a key.
     */
    final Map<Integer, SequencedSet<Integer>> partitionsByFollowerId = new TreeMap<>();

    int partitionCount;
    double share;

    Leader(int brokerId) {
      this.brokerId = brokerId;
    }

    int getMinCount(double tolerance) {
      return ReplicaQuotas.computeMinCount(share, tolerance);
    }

    int getMaxCount(double tolerance) {
      return ReplicaQuotas.computeMaxCount(share, tolerance);
    }

    SequencedSet<Integer> getPartitions(int followerId) {
      return partitionsByFollowerId.computeIfAbsent(followerId, _ -> new LinkedHashSet<>());
    }
  }

  /** Replaces the elements of {@code assignments} that it reorders. */
  LeaderBalancer(List<BrokerLocation> brokers, List<int[]> assignments, ReplicaQuotas quotas) {
    this.assignments = assignments;
    this.quotas = quotas;
    brokers.forEach(broker -> leadersById.put(broker.brokerId(), new Leader(broker.brokerId())));
    for (int index = 0; index < assignments.size(); index++) {
      countPartition(index, true);
    }
  }

  /** Returns whether every broker ends within the tolerance. */
  boolean balanceLeaders() {
    quotas
        .computeLeaderShares(
            leadersById.values().stream().mapToInt(leader -> leader.partitionCount).sum())
        .forEach((id, share) -> Objects.requireNonNull(leadersById.get(id)).share = share);
    correctLeaders(/* tolerance= */ 0);
    // All the brokers that a path reaches may be on the same side of the share.
    correctLeaders(quotas.getTolerance());
    return listUnbalancedLeaders().isEmpty();
  }

  private List<Leader> listUnbalancedLeaders() {
    return leadersById.values().stream()
        .filter(
            leader ->
                leader.partitionCount < leader.getMinCount(quotas.getTolerance())
                    || leader.partitionCount > leader.getMaxCount(quotas.getTolerance()))
        .toList();
  }

  /** Brings the unbalanced brokers to within {@code tolerance} of their share. */
  private void correctLeaders(double tolerance) {
    for (Leader leader : listUnbalancedLeaders()) {
      boolean hasPath = true;
      while (hasPath && leader.partitionCount > leader.getMaxCount(tolerance)) {
        hasPath =
            passLeadership(
                leader,
                /* isGiving= */ true,
                other -> other.partitionCount < other.getMaxCount(tolerance));
      }
      while (hasPath && leader.partitionCount < leader.getMinCount(tolerance)) {
        hasPath =
            passLeadership(
                leader,
                /* isGiving= */ false,
                other -> other.partitionCount > other.getMinCount(tolerance));
      }
    }
  }

  /**
   * Moves one leadership between {@code start} and the nearest broker that {@code isPartner}
   * accepts.
   */
  private boolean passLeadership(Leader start, boolean isGiving, Predicate<Leader> isPartner) {
    Map<Leader, Leader> predecessors = new HashMap<>(Map.of(start, start));
    for (var queue = new ArrayDeque<>(List.of(start)); !queue.isEmpty(); ) {
      Leader current = queue.remove();
      for (int peerId : List.copyOf(current.partitionsByFollowerId.keySet())) {
        Leader peer = Objects.requireNonNull(leadersById.get(peerId));
        if ((isGiving ? current.getPartitions(peerId) : peer.getPartitions(current.brokerId))
                .isEmpty()
            || predecessors.putIfAbsent(peer, current) != null) {
          continue;
        }
        if (isPartner.test(peer)) {
          passAlongPath(peer, predecessors, isGiving);
          return true;
        }
        queue.add(peer);
      }
    }
    return false;
  }

  /**
   * The hops use different partitions, because each has another leader, so they are chosen first.
   */
  private void passAlongPath(Leader end, Map<Leader, Leader> predecessors, boolean isGiving) {
    Map<Integer, Integer> leaderIdsByPartition = new LinkedHashMap<>();
    for (Leader current = end; !current.equals(predecessors.get(current)); ) {
      Leader predecessor = Objects.requireNonNull(predecessors.get(current));
      Leader giver = isGiving ? predecessor : current;
      Leader taker = isGiving ? current : predecessor;
      leaderIdsByPartition.put(giver.getPartitions(taker.brokerId).getFirst(), taker.brokerId);
      current = predecessor;
    }
    leaderIdsByPartition.forEach(
        (partitionIndex, leaderId) -> {
          countPartition(partitionIndex, false);
          assignments.set(
              partitionIndex,
              IntStream.concat(
                      IntStream.of(leaderId), Arrays.stream(assignments.get(partitionIndex)))
                  .distinct()
                  .toArray());
          countPartition(partitionIndex, true);
        });
  }

  private void countPartition(int partitionIndex, boolean isAdded) {
    int[] replicas = assignments.get(partitionIndex);
    Leader leader = leadersById.get(replicas[0]);
    if (leader == null) {
      return;
    }
    leader.partitionCount += isAdded ? 1 : -1;
    for (int index = 1; index < replicas.length; index++) {
      Leader follower = leadersById.get(replicas[index]);
      if (follower != null && isAdded) {
        leader.getPartitions(follower.brokerId).add(partitionIndex);
        follower.partitionsByFollowerId.putIfAbsent(leader.brokerId, new LinkedHashSet<>());
      } else if (follower != null) {
        leader.getPartitions(follower.brokerId).remove(partitionIndex);
      }
    }
  }
}
