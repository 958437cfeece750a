package io.quorumlog.controller.placement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The number of replicas that each broker should hold. Shares are equal, except where the rack rule
 * forces more on the brokers of a small rack or allows fewer on those of a large one.
 */
final class ReplicaQuotas {
  private static final int BISECTION_COUNT = 60;

  /** Absorbs floating-point errors, so that a whole number is not rounded away. */
  static final double ROUNDING_MARGIN = 1e-6;

  private final Map<Integer, Double> sharesByBrokerId = new HashMap<>();
  private final double tolerance;

  /** The fewest and most replicas that the rack rule allows on each broker of a rack. */
  private record Rack(List<BrokerLocation> brokers, double minShare, double maxShare) {
    double clampShare(double share) {
      return Math.max(minShare, Math.min(maxShare, share));
    }
  }

  /** How many replicas of a partition are distributed, and the sorted racks of the others. */
  private record PartitionShape(int movableCount, List<String> fixedRacks) {
    /** Returns how many movable replicas bring the rack of {@code members} up to {@code level}. */
    int countMovableReplicas(List<BrokerLocation> members, int level) {
      return Math.clamp(
          level - Collections.frequency(fixedRacks, members.getFirst().rack()), 0, members.size());
    }
  }

  /**
   * Distributes the replicas of {@code load} over {@code brokers}, except those on {@code
   * fixedBrokers}.
   */
  ReplicaQuotas(
      List<BrokerLocation> brokers,
      List<BrokerLocation> fixedBrokers,
      PlacementLoad load,
      double tolerance) {
    this.tolerance = tolerance;
    Map<Integer, String> fixedRacksByBrokerId =
        fixedBrokers.stream()
            .collect(Collectors.toMap(BrokerLocation::brokerId, BrokerLocation::rack));
    Map<PartitionShape, Integer> partitionCountsByShape =
        load.countPartitionsByKey(replicas -> computeShape(replicas, fixedRacksByBrokerId));
    Collection<List<BrokerLocation>> brokersByRack =
        brokers.stream()
            .collect(Collectors.groupingBy(BrokerLocation::rack, TreeMap::new, Collectors.toList()))
            .values();
    List<Rack> racks = new ArrayList<>();
    for (List<BrokerLocation> members : brokersByRack) {
      double minCount = 0;
      double maxCount = 0;
      for (var entry : partitionCountsByShape.entrySet()) {
        PartitionShape shape = entry.getKey();
        int level = findRackLevel(brokersByRack, shape);
        minCount += (double) entry.getValue() * shape.countMovableReplicas(members, level - 1);
        maxCount += (double) entry.getValue() * shape.countMovableReplicas(members, level);
      }
      racks.add(new Rack(members, minCount / members.size(), maxCount / members.size()));
    }
    double replicaCount =
        partitionCountsByShape.entrySet().stream()
            .mapToDouble(entry -> (double) entry.getKey().movableCount * entry.getValue())
            .sum();
    double lowShare = 0;
    double highShare = replicaCount;
    for (int step = 0; step < BISECTION_COUNT; step++) {
      double share = (lowShare + highShare) / 2;
      if (racks.stream().mapToDouble(rack -> rack.clampShare(share) * rack.brokers.size()).sum()
          < replicaCount) {
        lowShare = share;
      } else {
        highShare = share;
      }
    }
    for (Rack rack : racks) {
      double share = rack.clampShare(highShare);
      double roundedShare =
          Math.abs(share - Math.rint(share)) < ROUNDING_MARGIN ? Math.rint(share) : share;
      rack.brokers.forEach(broker -> sharesByBrokerId.put(broker.brokerId(), roundedShare));
    }
  }

  static int computeMinCount(double share, double allowedFraction) {
    return (int) Math.floor(share * (1 - allowedFraction) + ROUNDING_MARGIN);
  }

  static int computeMaxCount(double share, double allowedFraction) {
    return (int) Math.ceil(share * (1 + allowedFraction) - ROUNDING_MARGIN);
  }

  double getTolerance() {
    return tolerance;
  }

  double getShare(int brokerId) {
    return sharesByBrokerId.getOrDefault(brokerId, 0.0);
  }

  /**
   * Distributes {@code leaderCount} leaders equally, by broker id. A broker leads only its own
   * replicas, of which the rack rule can allow fewer beside a fixed broker.
   */
  Map<Integer, Double> computeLeaderShares(int leaderCount) {
    Map<Integer, Double> leaderShares = new HashMap<>();
    double remainingCount = leaderCount;
    for (var entry :
        sharesByBrokerId.entrySet().stream().sorted(Map.Entry.comparingByValue()).toList()) {
      double equalShare = remainingCount / (sharesByBrokerId.size() - leaderShares.size());
      if (entry.getValue() > equalShare - ROUNDING_MARGIN) {
        sharesByBrokerId.keySet().forEach(id -> leaderShares.putIfAbsent(id, equalShare));
        break;
      }
      leaderShares.put(entry.getKey(), entry.getValue());
      remainingCount -= entry.getValue();
    }
    return leaderShares;
  }

  int getMinCount(int brokerId, double allowedFraction) {
    return computeMinCount(getShare(brokerId), allowedFraction);
  }

  int getMaxCount(int brokerId, double allowedFraction) {
    return computeMaxCount(getShare(brokerId), allowedFraction);
  }

  boolean isWithinTolerance(int brokerId, int replicaCount) {
    return replicaCount >= getMinCount(brokerId, tolerance)
        && replicaCount <= getMaxCount(brokerId, tolerance);
  }

  private static PartitionShape computeShape(
      int[] replicas, Map<Integer, String> fixedRacksByBrokerId) {
    List<String> fixedRacks =
        Arrays.stream(replicas)
            .mapToObj(fixedRacksByBrokerId::get)
            .filter(Objects::nonNull)
            .sorted()
            .toList();
    return new PartitionShape(replicas.length - fixedRacks.size(), fixedRacks);
  }

  /**
   * Returns the most replicas that one rack has of a partition that is spread as widely as
   * possible.
   */
  private static int findRackLevel(
      Collection<List<BrokerLocation>> brokersByRack, PartitionShape shape) {
    int replicationFactor = shape.movableCount + shape.fixedRacks.size();
    return IntStream.range(1, replicationFactor)
        .filter(
            level ->
                brokersByRack.stream()
                        .mapToInt(members -> shape.countMovableReplicas(members, level))
                        .sum()
                    >= shape.movableCount)
        .findFirst()
        .orElse(replicationFactor);
  }
}
