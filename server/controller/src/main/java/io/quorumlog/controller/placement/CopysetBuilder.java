package io.quorumlog.controller.placement;

import io.quorumlog.common.BrokerIds;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the sets of brokers that may hold a partition together (Cidon et al., "Copysets", USENIX
 * ATC 2013). Sets that already hold partitions are kept, and new ones are formed only for brokers
 * that have too few, so a change of membership gives few brokers new peers. A set leaves its cell
 * only for a rack or host that the cell lacks.
 */
final class CopysetBuilder {
  /** Sums of the lower penalties stay below the next higher one, which makes the order strict. */
  private static final long SHARED_NODE_PENALTY = 1L << 40;

  private static final long SHARED_RACK_PENALTY = 1L << 30;

  private static final long INACTIVE_PENALTY = 1L << 20;
  private static final long SHARED_HOST_PENALTY = 1L << 10;
  private static final long OTHER_CELL_PENALTY = 1;

  /**
   * The greedy choice can leave a cell's last brokers without fitting partners, so it is retried.
   */
  private static final int MAX_ATTEMPT_COUNT = 24;

  private final Map<Integer, Member> membersById = new TreeMap<>();
  private final List<Member> members;
  private final Map<Integer, List<Member>> membersByCell;
  private final long rackCount;
  private final long hostCount;
  private final int replicationFactor;
  private final int minCopysetCount;
  private final List<List<Member>> copysets = new ArrayList<>();

  /** Varies the tie breaker between the attempts for one cell. */
  private int attempt;

  private static final class Member {
    final int brokerId;
    final boolean active;
    final int rackIndex;
    final int hostIndex;
    final int cell;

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
      this.cell = location.cell();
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
    this.membersByCell =
        members.stream()
            .collect(
                Collectors.groupingBy(member -> member.cell, TreeMap::new, Collectors.toList()));
    this.rackCount = countLabels(members, member -> member.rackIndex);
    this.hostCount = countLabels(members, member -> member.hostIndex);
    this.replicationFactor = replicationFactor;
    this.minCopysetCount =
        replicationFactor == 1 ? 1 : Math.ceilDiv(peerCount, replicationFactor - 1);
  }

  /**
   * Returns copysets that give every active broker about {@code peerCount} peers. A copyset that is
   * listed twice stands for two.
   *
   * @param brokers those of at least {@code replicationFactor} nodes, one of them active
   * @param usedCopysets those that hold partitions, in order of preference
   */
  static List<int[]> buildCopysets(
      List<BrokerLocation> brokers,
      int replicationFactor,
      int peerCount,
      List<int[]> usedCopysets) {
    var builder = new CopysetBuilder(brokers, replicationFactor, peerCount);
    builder.keepCopysets(usedCopysets);
    builder.membersByCell.values().forEach(builder::coverCell);
    return builder.copysets.stream()
        .map(copyset -> copyset.stream().mapToInt(member -> member.brokerId).toArray())
        .toList();
  }

  /**
   * Skips the sets that are spread less widely than a new one would be, or that no member needs.
   */
  private void keepCopysets(List<int[]> usedCopysets) {
    Map<Integer, Long> achievablePenaltiesByCell = new HashMap<>();
    for (Member member : members) {
      if (member.active) {
        achievablePenaltiesByCell.computeIfAbsent(
            member.cell, _ -> computeTotalPenalty(formCopyset(member)));
      }
    }
    for (int[] brokerIds : usedCopysets) {
      List<Member> copyset =
          Arrays.stream(brokerIds).mapToObj(membersById::get).filter(Objects::nonNull).toList();
      if (copyset.size() == replicationFactor
          && copyset.stream()
              .anyMatch(
                  member ->
                      member.active
                          && member.copysetCount < minCopysetCount
                          && computeTotalPenalty(copyset)
                              <= achievablePenaltiesByCell.getOrDefault(member.cell, 0L))) {
        addCopyset(copyset);
      }
    }
  }

  /** Adds the sets of the best attempt, until each active member of {@code cell} has enough. */
  private void coverCell(List<Member> cell) {
    int keptCount = copysets.size();
    List<List<Member>> best = List.of();
    int bestWaste = Integer.MAX_VALUE;
    for (attempt = 0; attempt < MAX_ATTEMPT_COUNT && bestWaste > 0; attempt++) {
      for (Member first = findUncoveredMember(cell);
          first != null;
          first = findUncoveredMember(cell)) {
        addCopyset(formCopyset(first));
      }
      int waste = copysets.size() == keptCount ? 0 : computeWaste(cell);
      if (waste < bestWaste) {
        best = List.copyOf(copysets.subList(keptCount, copysets.size()));
        bestWaste = waste;
      }
      while (copysets.size() > keptCount) {
        removeLastCopyset();
      }
    }
    best.forEach(this::addCopyset);
  }

  /** Counts the memberships beyond the minimum, which unbalance the load, and repeated peers. */
  private int computeWaste(List<Member> cell) {
    int waste = 0;
    for (Member member : cell) {
      int excessCount = Math.max(0, member.copysetCount - minCopysetCount);
      waste +=
          2 * excessCount * excessCount + member.peers.size() - new HashSet<>(member.peers).size();
    }
    return waste;
  }

  private @Nullable Member findUncoveredMember(List<Member> cell) {
    return cell.stream()
        .filter(member -> member.active && member.copysetCount < minCopysetCount)
        .min(this::compareCoverage)
        .orElse(null);
  }

  /**
   * A greedy second member can leave no third with both a new rack and a new host, so the others of
   * the cell are tried then.
   */
  private List<Member> formCopyset(Member first) {
    List<Member> best = completeCopyset(List.of(first));
    for (Member second : membersByCell.getOrDefault(first.cell, List.of())) {
      if (isWidelySpread(best)) {
        break;
      }
      if (second.rackIndex != first.rackIndex && second.hostIndex != first.hostIndex) {
        List<Member> copyset = completeCopyset(List.of(first, second));
        if (computeTotalPenalty(copyset) < computeTotalPenalty(best)) {
          best = copyset;
        }
      }
    }
    return best;
  }

  private boolean isWidelySpread(List<Member> copyset) {
    return countLabels(copyset, member -> member.rackIndex)
            >= Math.min(replicationFactor, rackCount)
        && countLabels(copyset, member -> member.hostIndex)
            >= Math.min(replicationFactor, hostCount);
  }

  private static long countLabels(List<Member> brokers, ToIntFunction<Member> label) {
    return brokers.stream().mapToInt(label).distinct().count();
  }

  private List<Member> completeCopyset(List<Member> firstMembers) {
    List<Member> copyset = new ArrayList<>(firstMembers);
    firstMembers
        .subList(0, firstMembers.size() - 1)
        .forEach(member -> member.peers.forEach(peer -> peer.sharedCopysetCount++));
    while (copyset.size() < replicationFactor) {
      copyset.getLast().peers.forEach(peer -> peer.sharedCopysetCount++);
      Member next =
          findNextMember(copyset, membersByCell.getOrDefault(copyset.getFirst().cell, List.of()));
      if (next == null || computePenalty(next, copyset) > 0) {
        next = findNextMember(copyset, members);
      }
      copyset.add(Objects.requireNonNull(next));
    }
    copyset.forEach(member -> member.peers.forEach(peer -> peer.sharedCopysetCount = 0));
    return copyset;
  }

  /**
   * Prefers the lowest penalty, then a new peer, then the broker that is in the fewest copysets.
   */
  private @Nullable Member findNextMember(List<Member> copyset, List<Member> candidates) {
    Member best = null;
    long bestPenalty = Long.MAX_VALUE;
    for (Member candidate : candidates) {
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
    return best;
  }

  /** Ties go by a hash that changes with each copyset, so that peers do not form closed groups. */
  private int compareCoverage(Member first, Member second) {
    return first.copysetCount != second.copysetCount
        ? Integer.compare(first.copysetCount, second.copysetCount)
        : Long.compare(computeTieBreaker(first), computeTieBreaker(second));
  }

  private long computeTieBreaker(Member member) {
    return HashCommon.murmurHash3(
        ((long) (copysets.size() * MAX_ATTEMPT_COUNT + attempt) << Integer.SIZE) + member.brokerId);
  }

  /** As in Kafka, a fenced broker in a new rack is preferred to an active one in a used rack. */
  private static long computePenalty(Member candidate, List<Member> others) {
    long penalty = candidate.active ? 0 : INACTIVE_PENALTY;
    for (int index = 0; index < others.size(); index++) {
      penalty +=
          BrokerIds.haveSameNode(others.get(index).brokerId, candidate.brokerId)
              ? SHARED_NODE_PENALTY
              : 0;
      penalty += others.get(index).rackIndex == candidate.rackIndex ? SHARED_RACK_PENALTY : 0;
      penalty += others.get(index).hostIndex == candidate.hostIndex ? SHARED_HOST_PENALTY : 0;
      penalty += others.get(index).cell == candidate.cell ? 0 : OTHER_CELL_PENALTY;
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
    copysets.add(copyset);
  }

  private void removeLastCopyset() {
    List<Member> copyset = copysets.removeLast();
    for (Member member : copyset) {
      member.copysetCount--;
      member.peers.subList(member.peers.size() - copyset.size() + 1, member.peers.size()).clear();
    }
  }
}
