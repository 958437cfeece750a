package io.quorumlog.controller.placement;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  ReplicaQuotas(
      List<BrokerLocation> brokers,
      Map<Integer, Integer> partitionCountsByReplicationFactor,
      double tolerance) {
    this.tolerance = tolerance;
    Collection<List<BrokerLocation>> brokersByRack =
        brokers.stream()
            .collect(Collectors.groupingBy(BrokerLocation::rack, TreeMap::new, Collectors.toList()))
            .values();
    List<Rack> racks = new ArrayList<>();
    for (List<BrokerLocation> members : brokersByRack) {
      double minCount = 0;
      double maxCount = 0;
      for (var entry : partitionCountsByReplicationFactor.entrySet()) {
        int level = findRackLevel(brokersByRack, entry.getKey());
        minCount += (double) entry.getValue() * Math.min(members.size(), level - 1);
        maxCount += (double) entry.getValue() * Math.min(members.size(), level);
      }
      racks.add(new Rack(members, minCount / members.size(), maxCount / members.size()));
    }
    double replicaCount =
        partitionCountsByReplicationFactor.entrySet().stream()
            .mapToDouble(entry -> (double) entry.getKey() * entry.getValue())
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

  /**
   * Returns the most replicas that one rack has of a partition that is spread as widely as
   * possible.
   */
  private static int findRackLevel(
      Collection<List<BrokerLocation>> brokersByRack, int replicationFactor) {
    return IntStream.range(1, replicationFactor)
        .filter(
            level ->
                brokersByRack.stream().mapToInt(members -> Math.min(members.size(), level)).sum()
                    >= replicationFactor)
        .findFirst()
        .orElse(replicationFactor);
  }
}
