package io.quorumlog.controller.admin;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Chooses the sets of brokers that may hold a partition together (Cidon et al., "Copysets", USENIX
 * ATC 2013). Sets that already hold partitions are kept, and new ones are formed only for brokers
 * that have too few, so a change of membership gives few brokers new peers.
 */
final class CopysetBuilder {
  /** Sums of the lower penalties stay below the next higher one, which makes the order strict. */
  private static final long SHARED_RACK_PENALTY = 1L << 20;

  private static final long INACTIVE_PENALTY = 1L << 10;
  private static final long SHARED_HOST_PENALTY = 1;

  private final Map<Integer, Member> membersById = new TreeMap<>();
  private final List<Member> members;
  private final int replicationFactor;
  private final int minCopysetCount;
  private final List<int[]> copysets = new ArrayList<>();

  private static final class Member {
    final int brokerId;
    final boolean active;
    final int rackIndex;
    final int hostIndex;

    /** Lists a peer once for each shared copyset. */
    final List<Member> peers = new ArrayList<>();

    int copysetCount;

    /** The copysets shared with the members chosen so far for the set that is being formed. */
    int sharedCopysetCount;

    Member(BrokerLocation location, int rackIndex, int hostIndex) {
      this.brokerId = location.brokerId();
      this.active = location.active();
      this.rackIndex = rackIndex;
      this.hostIndex = hostIndex;
    }
  }

  private CopysetBuilder(List<BrokerLocation> brokers, int replicationFactor, int peerCount) {
    Map<String, Integer> labelIndexes = new HashMap<>();
    for (BrokerLocation broker : brokers) {
      labelIndexes.putIfAbsent(broker.rack(), labelIndexes.size());
      labelIndexes.putIfAbsent(broker.host(), labelIndexes.size());
      membersById.put(
          broker.brokerId(),
          new Member(
              broker,
              labelIndexes.getOrDefault(broker.rack(), 0),
              labelIndexes.getOrDefault(broker.host(), 0)));
    }
    this.members = List.copyOf(membersById.values());
    this.replicationFactor = replicationFactor;
    this.minCopysetCount =
        replicationFactor == 1 ? 1 : Math.ceilDiv(peerCount, replicationFactor - 1);
  }

  /**
   * Returns copysets that give every active broker about {@code peerCount} peers. A copyset that is
   * listed twice stands for two.
   *
   * @param brokers at least {@code replicationFactor}, one of them active
   * @param usedCopysets those that hold partitions, in order of preference
   */
  static List<int[]> buildCopysets(
      List<BrokerLocation> brokers,
      int replicationFactor,
      int peerCount,
      List<int[]> usedCopysets) {
    var builder = new CopysetBuilder(brokers, replicationFactor, peerCount);
    builder.keepCopysets(usedCopysets);
    for (Member first = builder.findLeastCoveredMember();
        first.copysetCount < builder.minCopysetCount;
        first = builder.findLeastCoveredMember()) {
      builder.addCopyset(builder.formCopyset(first));
    }
    return builder.copysets;
  }

  /**
   * Skips the sets that are spread less widely than a new one would be, or that no member needs.
   */
  private void keepCopysets(List<int[]> usedCopysets) {
    long achievablePenalty = computeTotalPenalty(formCopyset(findLeastCoveredMember()));
    for (int[] brokerIds : usedCopysets) {
      List<Member> copyset =
          Arrays.stream(brokerIds).mapToObj(membersById::get).filter(Objects::nonNull).toList();
      if (copyset.size() == replicationFactor
          && computeTotalPenalty(copyset) <= achievablePenalty
          && copyset.stream()
              .anyMatch(member -> member.active && member.copysetCount < minCopysetCount)) {
        addCopyset(copyset);
      }
    }
  }

  private Member findLeastCoveredMember() {
    Member best = null;
    for (Member member : members) {
      if (member.active && (best == null || compareCoverage(member, best) < 0)) {
        best = member;
      }
    }
    return Objects.requireNonNull(best);
  }

  private List<Member> formCopyset(Member first) {
    List<Member> copyset = new ArrayList<>(List.of(first));
    while (copyset.size() < replicationFactor) {
      copyset.getLast().peers.forEach(peer -> peer.sharedCopysetCount++);
      copyset.add(findNextMember(copyset));
    }
    copyset.forEach(member -> member.peers.forEach(peer -> peer.sharedCopysetCount = 0));
    return copyset;
  }

  /**
   * Prefers the lowest penalty, then a new peer, then the broker that is in the fewest copysets.
   */
  private Member findNextMember(List<Member> copyset) {
    Member best = null;
    long bestPenalty = Long.MAX_VALUE;
    for (Member candidate : members) {
      long penalty = computePenalty(candidate, copyset);
      if (penalty > bestPenalty || copyset.contains(candidate)) {
        continue;
      }
      if (best == null
          || penalty < bestPenalty
          || candidate.sharedCopysetCount < best.sharedCopysetCount
          || (candidate.sharedCopysetCount == best.sharedCopysetCount
              && compareCoverage(candidate, best) < 0)) {
        best = candidate;
        bestPenalty = penalty;
      }
    }
    return Objects.requireNonNull(best);
  }

  /** Ties go by a hash that changes with each copyset, so that peers do not form closed groups. */
  private int compareCoverage(Member first, Member second) {
    return first.copysetCount != second.copysetCount
        ? Integer.compare(first.copysetCount, second.copysetCount)
        : Long.compare(computeTieBreaker(first), computeTieBreaker(second));
  }

  private long computeTieBreaker(Member member) {
    return HashCommon.murmurHash3(((long) copysets.size() << Integer.SIZE) + member.brokerId);
  }

  /** As in Kafka, a fenced broker in a new rack is preferred to an active one in a used rack. */
  private static long computePenalty(Member candidate, List<Member> others) {
    long penalty = candidate.active ? 0 : INACTIVE_PENALTY;
    for (int index = 0; index < others.size(); index++) {
      penalty += others.get(index).rackIndex == candidate.rackIndex ? SHARED_RACK_PENALTY : 0;
      penalty += others.get(index).hostIndex == candidate.hostIndex ? SHARED_HOST_PENALTY : 0;
    }
    return penalty;
  }

  private static long computeTotalPenalty(List<Member> copyset) {
    long penalty = 0;
    for (int index = 0; index < copyset.size(); index++) {
      penalty += computePenalty(copyset.get(index), copyset.subList(0, index));
    }
    return penalty;
  }

  private void addCopyset(List<Member> copyset) {
    for (Member member : copyset) {
      member.copysetCount++;
      member.peers.addAll(copyset);
      member.peers.remove(member);
    }
    copysets.add(copyset.stream().mapToInt(member -> member.brokerId).toArray());
  }
}
