package io.quorumlog.controller.placement;

import io.quorumlog.common.BrokerIds;
import io.quorumlog.metadata.PartitionState;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Moves replicas to drain a broker or to even out the replica counts.
 *
 * <p>The unit of planning is the copyset. Replacing one member in many of its partitions at once
 * keeps the number of copysets, and with it each broker's number of peers, nearly constant. Moving
 * single partitions to the least loaded broker would soon make every broker a peer of all others.
 */
final class CopysetTransfers {
  private static final int MAX_PASS_COUNT = 4;

  private final List<int[]> assignments;
  private final PlacementLoad load;
  private final CopySpace space;
  private final Map<Integer, Long> copiedBytesByBrokerId = new HashMap<>();
  private final Map<Integer, Integer> copiedCountsByBrokerId = new HashMap<>();
  private final ReplicaQuotas quotas;
  private final Map<Integer, BrokerLocation> locationsById = new TreeMap<>();
  private final List<BrokerLocation> receivers;
  private final Map<List<Integer>, Copyset> copysetsByMembers = new LinkedHashMap<>();
  private final Map<Integer, List<Copyset>> copysetsByBrokerId = new HashMap<>();
  private final Map<Integer, Set<Integer>> peerIdsByBrokerId = new HashMap<>();

  /** The movable partitions, by index, whose replicas are {@code brokerIds} in any order. */
  private record Copyset(List<Integer> brokerIds, List<Integer> partitionIndexes) {}

  /** The replacement of one member in up to {@code partitionCount} partitions of a copyset. */
  private record Transfer(Copyset copyset, int sourceId, int receiverId, int partitionCount) {}

  /**
   * Moves only {@code assignments}, which {@code load} includes. The moves are applied to {@code
   * load}.
   *
   * @param brokers all known brokers. Only the active ones receive replicas.
   * @param fixedBrokers the inactive brokers whose replicas count toward no share
   * @param tolerance the fraction by which a broker may differ from its share without being
   *     corrected
   */
  private CopysetTransfers(
      List<BrokerLocation> brokers,
      List<BrokerLocation> fixedBrokers,
      List<int[]> assignments,
      PlacementLoad load,
      CopySpace space,
      double tolerance) {
    this.space = space;
    this.assignments = new ArrayList<>(assignments);
    this.load = load;
    brokers.forEach(broker -> locationsById.put(broker.brokerId(), broker));
    receivers = locationsById.values().stream().filter(BrokerLocation::active).toList();
    quotas = new ReplicaQuotas(receivers, fixedBrokers, load, tolerance);
    load.listCopysets().forEach(this::recordPeers);
    for (int index = 0; index < assignments.size(); index++) {
      findOrCreateCopyset(assignments.get(index)).partitionIndexes.add(index);
    }
  }

  /**
   * Plans for {@code assignments}, which {@code load} includes, and applies the moves to {@code
   * load}.
   */
  static CopysetTransfers createForDraining(
      List<BrokerLocation> brokers,
      List<int[]> assignments,
      PlacementLoad load,
      CopySpace space,
      double tolerance) {
    return new CopysetTransfers(brokers, List.of(), assignments, load, space, tolerance);
  }

  /** Plans for a whole cluster or cell, whose inactive brokers keep their replicas. */
  static CopysetTransfers createForBalancing(
      List<BrokerLocation> brokers, List<int[]> assignments, CopySpace space, double tolerance) {
    return new CopysetTransfers(
        brokers,
        brokers.stream().filter(broker -> !broker.active()).toList(),
        assignments,
        PlacementLoad.countPartitions(assignments),
        space,
        tolerance);
  }

  /** Returns the replicas of each partition after the moves planned so far. */
  List<int[]> getAssignments() {
    return Collections.unmodifiableList(assignments);
  }

  /**
   * Moves all replicas off {@code brokerId}, which must not be active in this plan, to the widest
   * spread of racks and hosts that remains. A partition that has no other broker left stays.
   */
  void drainBroker(int brokerId) {
    for (Copyset copyset : List.copyOf(listCopysets(brokerId))) {
      boolean hasReceiver = true;
      while (hasReceiver && !copyset.partitionIndexes.isEmpty()) {
        hasReceiver = replaceMember(copyset, brokerId, Long.MAX_VALUE);
      }
    }
  }

  /**
   * Brings the brokers whose replica or leader count is outside the tolerance to their share. The
   * others change as little as possible.
   *
   * @return whether the leader counts are within the tolerance
   */
  boolean balanceBrokers() {
    // A corrected broker has the whole tolerance to offer in the next pass.
    for (int pass = 0; pass < MAX_PASS_COUNT; pass++) {
      balanceReplicas();
    }
    receivers.forEach(this::fillWithWholePartitions);
    // An inactive broker neither gives nor takes a leadership, so reordering may not suffice.
    boolean hasFixedReplicas =
        locationsById.values().stream()
            .anyMatch(broker -> !broker.active() && load.getReplicaCount(broker.brokerId()) > 0);
    int relaxedPassCount = 0;
    while (!new LeaderBalancer(receivers, assignments, quotas).balanceLeaders()) {
      if (!hasFixedReplicas) {
        return false;
      }
      if (!moveLeaderReplicas(/* slackCount= */ 0)
          && (relaxedPassCount++ == MAX_PASS_COUNT || !moveLeaderReplicas(/* slackCount= */ 1))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Moves leader replicas from or to the brokers whose leader count is outside the tolerance, and
   * returns whether any moved. Without slack, each move lowers the number of leaders outside the
   * tolerance.
   *
   * @param slackCount how far a partner may leave the tolerance, which reordering may then correct
   */
  private boolean moveLeaderReplicas(int slackCount) {
    var leaderCounts = new Int2IntOpenHashMap();
    assignments.forEach(replicas -> leaderCounts.addTo(replicas[0], 1));
    List<Integer> brokerIds = receivers.stream().map(BrokerLocation::brokerId).toList();
    var shares =
        new Int2DoubleOpenHashMap(
            quotas.computeLeaderShares(
                brokerIds.stream().mapToInt(id -> id).map(leaderCounts::get).sum()));
    IntUnaryOperator minCounts =
        id -> ReplicaQuotas.computeMinCount(shares.get(id), quotas.getTolerance());
    IntUnaryOperator maxCounts =
        id -> ReplicaQuotas.computeMaxCount(shares.get(id), quotas.getTolerance());
    IntPredicate isUnbalanced =
        id ->
            leaderCounts.get(id) < minCounts.applyAsInt(id)
                || leaderCounts.get(id) > maxCounts.applyAsInt(id);
    Comparator<Integer> byExcess =
        Comparator.comparingDouble(
            id -> leaderCounts.get(id.intValue()) - shares.get(id.intValue()));
    boolean hasMoved = false;
    for (int brokerId : brokerIds.stream().filter(isUnbalanced::test).toList()) {
      boolean isGiving = leaderCounts.get(brokerId) > shares.get(brokerId);
      for (int partnerId :
          brokerIds.stream().sorted(isGiving ? byExcess : byExcess.reversed()).toList()) {
        int sourceId = isGiving ? brokerId : partnerId;
        int receiverId = isGiving ? partnerId : brokerId;
        while (isUnbalanced.test(brokerId)
            && leaderCounts.get(sourceId) > minCounts.applyAsInt(sourceId) - slackCount
            && leaderCounts.get(receiverId) < maxCounts.applyAsInt(receiverId) + slackCount
            && moveLeaderReplica(sourceId, receiverId)) {
          leaderCounts.addTo(sourceId, -1);
          leaderCounts.addTo(receiverId, 1);
          hasMoved = true;
        }
      }
    }
    return hasMoved;
  }

  /**
   * Moves one leader replica from {@code sourceId} to {@code receiverId}, if possible. A follower
   * replica moves in the other direction if a replica count would otherwise leave the tolerance.
   */
  private boolean moveLeaderReplica(int sourceId, int receiverId) {
    Integer ledIndex = findMovablePartition(sourceId, receiverId, /* isLeader= */ true);
    if (ledIndex == null) {
      return false;
    }
    if (getCapacity(sourceId, /* isGiving= */ true, quotas.getTolerance()) <= 0
        || getFreeReplicaCount(receiverId) <= 0) {
      Integer followedIndex =
          findMovablePartition(
              /* sourceId= */ receiverId, /* receiverId= */ sourceId, /* isLeader= */ false);
      if (followedIndex == null) {
        return false;
      }
      findOrCreateCopyset(assignments.get(followedIndex))
          .partitionIndexes
          .remove(/* element */ followedIndex);
      moveReplica(followedIndex, /* sourceId= */ receiverId, /* receiverId= */ sourceId);
    }
    findOrCreateCopyset(assignments.get(ledIndex)).partitionIndexes.remove(/* element */ ledIndex);
    moveReplica(ledIndex, sourceId, receiverId);
    return true;
  }

  /**
   * Returns the index of a partition that {@code sourceId} leads or follows, and in which {@code
   * receiverId} can replace it with the fewest new peers.
   */
  private @Nullable Integer findMovablePartition(int sourceId, int receiverId, boolean isLeader) {
    return listCopysets(sourceId).stream()
        .filter(copyset -> canReplaceMember(copyset, sourceId, receiverId))
        .sorted(Comparator.comparingInt(copyset -> countNewPeers(receiverId, copyset, sourceId)))
        .flatMap(copyset -> copyset.partitionIndexes.stream())
        .filter(index -> (assignments.get(index)[0] == sourceId) == isLeader)
        .filter(index -> hasSpace(receiverId, index))
        .findFirst()
        .orElse(null);
  }

  /** Returns whether {@code receiverId} is no member, and keeps the spread of racks and hosts. */
  private boolean canReplaceMember(Copyset copyset, int sourceId, int receiverId) {
    BrokerLocation source = Objects.requireNonNull(locationsById.get(sourceId));
    BrokerLocation receiver = Objects.requireNonNull(locationsById.get(receiverId));
    return canJoin(copyset, sourceId, receiverId)
        && computePenalty(receiver, copyset, sourceId) <= computePenalty(source, copyset, sourceId);
  }

  /**
   * Returns whether {@code receiverId} is no member, and shares a node with none but {@code
   * sourceId}.
   */
  private static boolean canJoin(Copyset copyset, int sourceId, int receiverId) {
    for (int memberId : copyset.brokerIds) {
      if (memberId == sourceId
          ? memberId == receiverId
          : BrokerIds.haveSameNode(memberId, receiverId)) {
        return false;
      }
    }
    return true;
  }

  private void balanceReplicas() {
    Set<Integer> unbalancedIds = new TreeSet<>();
    for (BrokerLocation broker : receivers) {
      if (!quotas.isWithinTolerance(broker.brokerId(), load.getReplicaCount(broker.brokerId()))) {
        unbalancedIds.add(broker.brokerId());
      }
    }
    for (int brokerId : unbalancedIds) {
      for (Transfer transfer = findTransfer(brokerId, unbalancedIds);
          transfer != null;
          transfer = findTransfer(brokerId, unbalancedIds)) {
        applyTransfer(transfer);
      }
    }
  }

  /**
   * Fills a broker that is still below the tolerance. Where a host has brokers of several racks,
   * each replacement of a single member can repeat a rack or host, so this replaces all members.
   */
  private void fillWithWholePartitions(BrokerLocation broker) {
    int brokerId = broker.brokerId();
    if (getCapacity(brokerId, /* isGiving= */ true, quotas.getTolerance()) >= 0
        || getAvailableBytes(brokerId) < 0) {
      return;
    }
    for (Copyset copyset : List.copyOf(copysetsByMembers.values())) {
      while (getExcess(brokerId) <= -1
          && !copyset.partitionIndexes.isEmpty()
          && !copyset.brokerIds.contains(brokerId)) {
        List<Integer> targetIds = selectSeparateBrokers(broker, copyset.brokerIds.size());
        if (targetIds.size() < copyset.brokerIds.size()
            || !targetIds.stream()
                .allMatch(
                    id ->
                        copyset.brokerIds.contains(id)
                            || hasSpace(id, copyset.partitionIndexes.getLast()))
            || !reducesImbalance(copyset.brokerIds, targetIds)) {
          break;
        }
        movePartition(
            copyset.partitionIndexes.removeLast(), targetIds.stream().mapToInt(id -> id).toArray());
      }
    }
  }

  /** Returns {@code first} and the emptiest brokers of its cell, with no rack or host twice. */
  private List<Integer> selectSeparateBrokers(BrokerLocation first, int maxCount) {
    List<BrokerLocation> members = new ArrayList<>(List.of(first));
    for (BrokerLocation broker :
        receivers.stream()
            .filter(
                other -> other.cell() == first.cell() && getAvailableBytes(other.brokerId()) >= 0)
            .sorted(Comparator.comparingDouble(other -> getExcess(other.brokerId())))
            .toList()) {
      if (members.stream()
          .noneMatch(
              member ->
                  member.rack().equals(broker.rack()) || member.host().equals(broker.host()))) {
        members.add(broker);
      }
    }
    return members.stream().limit(maxCount).map(BrokerLocation::brokerId).toList();
  }

  /**
   * Returns whether moving one partition lowers the sum of the squared excesses. An inactive broker
   * has no share, and keeps its replicas.
   */
  private boolean reducesImbalance(List<Integer> sourceIds, List<Integer> targetIds) {
    return sourceIds.stream().allMatch(brokerId -> quotas.getShare(brokerId) > 0)
        && sourceIds.stream().mapToDouble(this::getExcess).sum()
                - targetIds.stream().mapToDouble(this::getExcess).sum()
            > targetIds.stream().filter(brokerId -> !sourceIds.contains(brokerId)).count()
                + ReplicaQuotas.ROUNDING_MARGIN;
  }

  /** Separates replicas that share a rack or host needlessly. */
  void separateReplicas() {
    long rackCount = receivers.stream().map(BrokerLocation::rack).distinct().count();
    long hostCount = receivers.stream().map(BrokerLocation::host).distinct().count();
    for (boolean hasImproved = true; hasImproved; ) {
      hasImproved = false;
      for (Copyset copyset : List.copyOf(copysetsByMembers.values())) {
        List<BrokerLocation> members =
            copyset.brokerIds.stream().map(locationsById::get).filter(Objects::nonNull).toList();
        if (members.stream().map(BrokerLocation::rack).distinct().count()
                < Math.min(members.size(), rackCount)
            || members.stream().map(BrokerLocation::host).distinct().count()
                < Math.min(members.size(), hostCount)) {
          for (BrokerLocation member : members) {
            hasImproved |=
                !copyset.partitionIndexes.isEmpty()
                    && replaceMember(
                        copyset,
                        member.brokerId(),
                        computePenalty(member, copyset, member.brokerId()));
          }
        }
      }
    }
  }

  /**
   * Makes one transfer to the best receiver whose penalty is below {@code penaltyLimit}, if there
   * is one.
   */
  private boolean replaceMember(Copyset copyset, int sourceId, long penaltyLimit) {
    long minSizeBytes =
        copyset.partitionIndexes.stream().mapToLong(space::getSizeBytes).min().orElse(0);
    BrokerLocation receiver =
        receivers.stream()
            .filter(
                broker ->
                    canJoin(copyset, sourceId, broker.brokerId())
                        && computePenalty(broker, copyset, sourceId) < penaltyLimit)
            .sorted(
                Comparator.<BrokerLocation>comparingLong(
                        broker -> computePenalty(broker, copyset, sourceId))
                    .thenComparingInt(broker -> countOtherCells(broker, copyset, sourceId))
                    .thenComparing(broker -> getFreeReplicaCount(broker.brokerId()) <= 0)
                    .thenComparingDouble(
                        broker ->
                            getFreeReplicaCount(broker.brokerId()) <= 0
                                ? getExcess(broker.brokerId())
                                : 0)
                    .thenComparingInt(broker -> countNewPeers(broker.brokerId(), copyset, sourceId))
                    .thenComparingDouble(broker -> getExcess(broker.brokerId())))
            .filter(broker -> canReceiveBytes(broker.brokerId(), minSizeBytes))
            .findFirst()
            .orElse(null);
    if (receiver == null || hasBetterUnreportedReceiver(receiver, copyset, sourceId)) {
      return false;
    }
    int fittingCount = listFittingPartitions(copyset, receiver.brokerId()).size();
    int freeReplicaCount = getFreeReplicaCount(receiver.brokerId());
    int partitionCount = freeReplicaCount > 0 ? freeReplicaCount : Math.ceilDiv(fittingCount, 4);
    applyTransfer(new Transfer(copyset, sourceId, receiver.brokerId(), partitionCount));
    return true;
  }

  /** A report is missing for seconds, whereas replicas would share a rack or host permanently. */
  private boolean hasBetterUnreportedReceiver(
      BrokerLocation receiver, Copyset copyset, int sourceId) {
    long penalty = computePenalty(receiver, copyset, sourceId);
    return penalty > 0
        && receivers.stream()
            .anyMatch(
                broker ->
                    canJoin(copyset, sourceId, broker.brokerId())
                        && computePenalty(broker, copyset, sourceId) < penalty
                        && space.getAvailableBytes(broker.brokerId()) == CopySpace.UNKNOWN_BYTES);
  }

  /** Returns partitions of {@code copyset} that together fit on {@code receiverId}. */
  private List<Integer> listFittingPartitions(Copyset copyset, int receiverId) {
    List<Integer> fittingIndexes = new ArrayList<>();
    long availableBytes = getAvailableBytes(receiverId);
    for (int partitionIndex : copyset.partitionIndexes) {
      long sizeBytes = space.getSizeBytes(partitionIndex);
      if (sizeBytes <= availableBytes
          && fittingIndexes.size() < getAvailableReplicaCount(receiverId)
          && canReceiveBytes(receiverId, sizeBytes)) {
        availableBytes -= sizeBytes;
        fittingIndexes.add(partitionIndex);
      }
    }
    return fittingIndexes;
  }

  private boolean hasSpace(int brokerId, int partitionIndex) {
    return canReceiveBytes(brokerId, space.getSizeBytes(partitionIndex));
  }

  private boolean canReceiveBytes(int brokerId, long partitionBytes) {
    return partitionBytes
            <= Math.min(getAvailableBytes(brokerId), space.getMaxPartitionBytes(brokerId))
        && getAvailableReplicaCount(brokerId) > 0;
  }

  private int getAvailableReplicaCount(int brokerId) {
    return space.getAvailableReplicaCount(brokerId)
        - copiedCountsByBrokerId.getOrDefault(brokerId, 0);
  }

  private long getAvailableBytes(int brokerId) {
    return space.getAvailableBytes(brokerId) - copiedBytesByBrokerId.getOrDefault(brokerId, 0L);
  }

  /**
   * Returns the next transfer that brings {@code brokerId} closer to its share, until it is within
   * half the tolerance. Its partner is the broker that is furthest off in the other direction, and
   * stays within the tolerance.
   */
  private @Nullable Transfer findTransfer(int brokerId, Set<Integer> unbalancedIds) {
    double excess = getExcess(brokerId);
    double slack = quotas.getTolerance() / 2;
    if (Math.abs(excess) < Math.max(1, quotas.getShare(brokerId) * slack)) {
      return null;
    }
    // Each transfer must reduce the excess, or a copyset could move back and forth without end.
    double maxOvershoot = Math.min(quotas.getShare(brokerId) * slack, Math.abs(excess) - 0.5);
    boolean isGiving = excess > 0;
    List<Integer> partnerIds =
        receivers.stream()
            .map(BrokerLocation::brokerId)
            .sorted(
                Comparator.comparingDouble(partnerId -> Math.signum(excess) * getExcess(partnerId)))
            .toList();
    for (int partnerId : partnerIds) {
      // A partner that needs a correction itself must not need another one afterwards.
      boolean isUnbalanced = unbalancedIds.contains(partnerId);
      int splitCount =
          Math.min(
              (int) Math.abs(excess),
              getCapacity(partnerId, !isGiving, isUnbalanced ? 0 : quotas.getTolerance()));
      int wholeCount =
          Math.min(
              (int) (Math.abs(excess) + maxOvershoot),
              getCapacity(partnerId, !isGiving, isUnbalanced ? slack : quotas.getTolerance()));
      Transfer transfer =
          isGiving
              ? findBestCopyset(brokerId, partnerId, splitCount, wholeCount)
              : findBestCopyset(partnerId, brokerId, splitCount, wholeCount);
      if (transfer != null) {
        return transfer;
      }
    }
    return null;
  }

  /**
   * Prefers the transfer that moves the most replicas for each new peer of the receiver. A copyset
   * of up to {@code wholeCount} partitions moves whole. Of a larger one {@code splitCount} move,
   * which adds a copyset and so counts like two peers.
   */
  private @Nullable Transfer findBestCopyset(
      int sourceId, int receiverId, int splitCount, int wholeCount) {
    Transfer best = null;
    double bestScore = 0;
    for (Copyset copyset : listCopysets(sourceId)) {
      boolean isWhole = copyset.partitionIndexes.size() <= wholeCount;
      int partitionCount = isWhole ? copyset.partitionIndexes.size() : splitCount;
      double score =
          partitionCount / ((isWhole ? 1.0 : 3.0) + countNewPeers(receiverId, copyset, sourceId));
      if (score > bestScore
          && getAvailableBytes(receiverId) >= 0
          && canReplaceMember(copyset, sourceId, receiverId)
          && copyset.partitionIndexes.stream().anyMatch(index -> hasSpace(receiverId, index))) {
        best = new Transfer(copyset, sourceId, receiverId, partitionCount);
        bestScore = score;
      }
    }
    return best;
  }

  /**
   * Takes evenly spaced partitions, so that the receiver gets its part of each topic and of the
   * leaderships.
   */
  private void applyTransfer(Transfer transfer) {
    List<Integer> candidates = listFittingPartitions(transfer.copyset, transfer.receiverId);
    transfer.copyset.partitionIndexes.removeAll(new HashSet<>(candidates));
    for (int rank = 0; rank < candidates.size(); rank++) {
      int partitionIndex = candidates.get(rank);
      if ((long) rank * transfer.partitionCount % candidates.size() >= transfer.partitionCount) {
        transfer.copyset.partitionIndexes.add(partitionIndex);
        continue;
      }
      moveReplica(partitionIndex, transfer.sourceId, transfer.receiverId);
    }
  }

  /** The caller has removed {@code partitionIndex} from its previous copyset. */
  private void moveReplica(int partitionIndex, int sourceId, int receiverId) {
    movePartition(
        partitionIndex,
        Arrays.stream(assignments.get(partitionIndex))
            .map(brokerId -> brokerId == sourceId ? receiverId : brokerId)
            .toArray());
  }

  /** The caller has removed {@code partitionIndex} from its previous copyset. */
  private void movePartition(int partitionIndex, int[] replicas) {
    int[] previous = assignments.set(partitionIndex, replicas);
    load.movePartition(previous, replicas);
    for (int brokerId : replicas) {
      if (Arrays.stream(previous).noneMatch(previousId -> previousId == brokerId)) {
        copiedBytesByBrokerId.merge(brokerId, space.getSizeBytes(partitionIndex), Long::sum);
        copiedCountsByBrokerId.merge(brokerId, 1, Integer::sum);
      }
    }
    findOrCreateCopyset(replicas).partitionIndexes.add(partitionIndex);
  }

  private Copyset findOrCreateCopyset(int[] replicas) {
    return copysetsByMembers.computeIfAbsent(
        Arrays.stream(replicas).sorted().boxed().toList(),
        brokerIds -> {
          var copyset = new Copyset(brokerIds, new ArrayList<>());
          brokerIds.forEach(
              brokerId ->
                  copysetsByBrokerId
                      .computeIfAbsent(brokerId, _ -> new ArrayList<>())
                      .add(copyset));
          recordPeers(replicas);
          return copyset;
        });
  }

  private void recordPeers(int[] replicas) {
    for (int brokerId : replicas) {
      Arrays.stream(replicas)
          .forEach(peerIdsByBrokerId.computeIfAbsent(brokerId, _ -> new HashSet<>())::add);
    }
  }

  private List<Copyset> listCopysets(int brokerId) {
    return copysetsByBrokerId.getOrDefault(brokerId, List.of());
  }

  /** Counts the members other than {@code sourceId} that are not in the cell of {@code broker}. */
  private int countOtherCells(BrokerLocation broker, Copyset copyset, int sourceId) {
    int otherCount = 0;
    for (int brokerId : copyset.brokerIds) {
      BrokerLocation member = brokerId == sourceId ? null : locationsById.get(brokerId);
      otherCount += member == null || member.cell() == broker.cell() ? 0 : 1;
    }
    return otherCount;
  }

  private int countNewPeers(int receiverId, Copyset copyset, int sourceId) {
    Set<Integer> peerIds = peerIdsByBrokerId.getOrDefault(receiverId, Set.of());
    int newPeerCount = 0;
    for (int brokerId : copyset.brokerIds) {
      newPeerCount += brokerId == sourceId || peerIds.contains(brokerId) ? 0 : 1;
    }
    return newPeerCount;
  }

  /**
   * Counts the members other than {@code sourceId} in the rack of {@code broker}, and then those on
   * its host.
   */
  private long computePenalty(BrokerLocation broker, Copyset copyset, int sourceId) {
    long penalty = 0;
    for (int brokerId : copyset.brokerIds) {
      BrokerLocation member = brokerId == sourceId ? null : locationsById.get(brokerId);
      if (member != null) {
        penalty += member.rack().equals(broker.rack()) ? PartitionState.MAX_REPLICA_COUNT : 0;
        penalty += member.host().equals(broker.host()) ? 1 : 0;
      }
    }
    return penalty;
  }

  /**
   * Returns how many replicas a broker can give or take and stay within {@code allowedFraction} of
   * its share.
   */
  private int getCapacity(int brokerId, boolean isGiving, double allowedFraction) {
    return isGiving
        ? load.getReplicaCount(brokerId) - quotas.getMinCount(brokerId, allowedFraction)
        : quotas.getMaxCount(brokerId, allowedFraction) - load.getReplicaCount(brokerId);
  }

  private int getFreeReplicaCount(int brokerId) {
    return getCapacity(brokerId, /* isGiving= */ false, quotas.getTolerance());
  }

  private double getExcess(int brokerId) {
    return load.getReplicaCount(brokerId) - quotas.getShare(brokerId);
  }
}
