package io.quorumlog.controller.placement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The copysets of each broker, which are built for a replication factor at its first use. */
final class Copysets {
  private final List<BrokerLocation> brokers;
  private final int peerCount;
  private final PlacementLoad load;
  private final Map<Integer, Map<Integer, List<LedCopyset>>> copysetsByReplicationFactor =
      new HashMap<>();

  /** A copyset as one of its members leads it. */
  static final class LedCopyset {
    final int leaderId;
    final int[] followerIds;
    int placedCount;

    LedCopyset(int leaderId, int[] members) {
      this.leaderId = leaderId;
      this.followerIds = Arrays.stream(members).filter(brokerId -> brokerId != leaderId).toArray();
    }

    int[] listMembers() {
      return IntStream.concat(IntStream.of(leaderId), Arrays.stream(followerIds)).toArray();
    }

    /** Returns the replicas of one more partition. The followers take turns at being second. */
    int[] placePartition() {
      int[] replicas = new int[followerIds.length + 1];
      replicas[0] = leaderId;
      for (int index = 0; index < followerIds.length; index++) {
        replicas[index + 1] = followerIds[(index + placedCount) % followerIds.length];
      }
      placedCount++;
      return replicas;
    }
  }

  /** Keeps the copysets that hold partitions in {@code load}, as far as they fit the cells. */
  Copysets(List<BrokerLocation> brokers, int peerCount, PlacementLoad load) {
    this.brokers = brokers;
    this.peerCount = peerCount;
    this.load = load;
  }

  /** Returns at least one copyset if {@code leaderId} is active and there are enough nodes. */
  List<LedCopyset> listCopysets(int leaderId, int replicationFactor) {
    return copysetsByReplicationFactor
        .computeIfAbsent(replicationFactor, this::buildCopysetsByLeader)
        .getOrDefault(leaderId, List.of());
  }

  private Map<Integer, List<LedCopyset>> buildCopysetsByLeader(int replicationFactor) {
    Map<Integer, List<LedCopyset>> copysetsByLeader = new HashMap<>();
    if (replicationFactor <= BrokerLocation.countNodes(brokers)
        && brokers.stream().anyMatch(BrokerLocation::active)) {
      for (int[] members :
          CopysetBuilder.buildCopysets(
              brokers, replicationFactor, peerCount, load.listCopysets(replicationFactor))) {
        for (int leaderId : members) {
          copysetsByLeader
              .computeIfAbsent(leaderId, _ -> new ArrayList<>())
              .add(new LedCopyset(leaderId, members));
        }
      }
    }
    return copysetsByLeader;
  }
}
