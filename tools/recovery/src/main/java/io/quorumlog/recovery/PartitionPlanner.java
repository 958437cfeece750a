package io.quorumlog.recovery;

import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.Reassignment;
import io.quorumlog.metadata.RecoveryState.CommitBound;
import io.quorumlog.storage.ReadableLog;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Computes the {@link PartitionPlan} of each partition of {@code image}. Brokers sync their
 * metadata after they have acted on it, so every history may be outdated, and the logs decide which
 * replicas may lead.
 *
 * @param absentIds the brokers without an inventory
 */
record PartitionPlanner(
    ClusterImage image,
    MetadataHistories histories,
    RecoveredBrokers brokers,
    Set<Integer> absentIds) {
  private static final Comparator<LogInventory> RECENCY =
      Comparator.comparingInt(LogInventory::getLatestEpoch)
          .thenComparingLong(LogInventory::endOffset)
          .thenComparingLong(LogInventory::startOffset);

  /**
   * A partition in one history.
   *
   * @param eligibleIds the members of the ISR and the ELR that have kept their data directories
   * @param committedOffset an offset that a complete log reaches
   */
  private record Version(PartitionState state, List<Integer> eligibleIds, long committedOffset) {}

  /** Plans one partition, of which the inventories have {@code storedLogs}, by broker id. */
  PartitionPlan planPartition(PartitionId partitionId, Map<Integer, LogInventory> storedLogs) {
    List<Version> versions = listVersions(partitionId);
    List<Integer> replicaIds =
        versions.stream().flatMap(version -> streamIds(version.state().replicas())).toList();
    NavigableMap<Integer, LogInventory> logs = new TreeMap<>(storedLogs);
    replicaIds.stream()
        .filter(brokers::hasInventory)
        .forEach(brokerId -> logs.putIfAbsent(brokerId, LogInventory.createEmpty(partitionId)));
    LogInventory best = selectBestLog(partitionId, versions, logs);
    List<Integer> bestIds =
        selectBrokers(
            logs,
            log ->
                !log.isDamaged()
                    && log.endOffset() == best.endOffset()
                    && log.startOffset() >= best.startOffset()
                    && log.containsLog(best));
    // The election decides on a damaged log, because only a running broker can verify its tail.
    List<Integer> longerDamagedIds =
        selectBrokers(
            logs,
            log -> log.isDamaged() && !best.containsLog(log) && RECENCY.compare(log, best) > 0);
    List<Integer> absentReplicaIds = replicaIds.stream().filter(absentIds::contains).toList();
    PartitionState assigned =
        assignHolders(
            selectState(versions, logs, best),
            Stream.of(
                    best.endOffset() == 0 ? List.<Integer>of() : bestIds,
                    longerDamagedIds,
                    absentReplicaIds,
                    listCurrentHolders(logs, best, replicaIds))
                .flatMap(List::stream)
                .toList());

    List<Integer> intactIds = selectBrokers(logs, log -> !log.isDamaged());
    List<Version> unprovenVersions =
        versions.stream().filter(version -> !isComplete(best, version, intactIds)).toList();
    boolean isBestComplete = unprovenVersions.isEmpty();
    int eligibleMask =
        computeMask(
            assigned,
            unprovenVersions.stream().flatMap(version -> version.eligibleIds().stream()).toList());
    int bestMask = computeMask(assigned, bestIds);
    int absentMask = computeMask(assigned, absentReplicaIds);
    int minCaughtUpEpoch =
        bestIds.stream()
            .map(logs::get)
            .mapToInt(LogInventory::caughtUpEpoch)
            .min()
            .orElse(ReadableLog.NO_EPOCH);
    List<Integer> conflictingIds =
        selectBrokers(
            logs, log -> !best.containsLog(log) || log.caughtUpEpoch() > minCaughtUpEpoch);
    int elrMask =
        isBestComplete
            ? selectProvingMask(assigned, versions, logs, best, bestIds, conflictingIds)
            : eligibleMask & ~computeMask(assigned, intactIds);
    int otherMask = absentMask | computeMask(assigned, longerDamagedIds);
    int candidateMask = elrMask | bestMask | otherMask;
    boolean isVerified =
        isBestComplete
            && ((elrMask & ~bestMask) | otherMask) == 0
            && (elrMask & computeMask(assigned, listUnconfirmedCopies(versions))) == 0;
    int unverifiedMask = isVerified ? 0 : candidateMask;
    return new PartitionPlan(
        new MetadataRecord.ChangeReplicas(
            partitionId.topicId(),
            assigned.replicas(),
            assigned.reassignment(),
            new MetadataRecord.PartitionChange(
                partitionId.partitionIndex(),
                PartitionState.NO_LEADER,
                /* startsLeaderEpoch= */ true,
                /* isrMask= */ 0,
                elrMask,
                unverifiedMask)),
        (absentMask != 0 && histories.getHeads().size() > 1)
            || conflictingIds.stream()
                .anyMatch(brokerId -> (assigned.getReplicaBit(brokerId) & candidateMask) == 0),
        absentMask != 0 || !isBestComplete);
  }

  /**
   * Returns the replicas whose logs prove that {@code best} is complete. An inventory may be of an
   * older copy of a disk, which only its registration shows, so the election must depend on them.
   */
  private static int selectProvingMask(
      PartitionState assigned,
      List<Version> versions,
      NavigableMap<Integer, LogInventory> logs,
      LogInventory best,
      List<Integer> bestIds,
      List<Integer> conflictingIds) {
    List<Integer> selfProvingIds =
        logs.entrySet().stream()
            .filter(entry -> bestIds.contains(entry.getKey()))
            .filter(
                entry ->
                    versions.stream()
                        .allMatch(
                            version ->
                                isComplete(entry.getValue(), version, List.of(entry.getKey()))))
            .map(Map.Entry::getKey)
            .toList();
    // As a candidate, a conflicting log could outrank the best one.
    List<Integer> eligibleIds =
        selectBrokers(logs, log -> !log.isDamaged()).stream()
            .filter(id -> !conflictingIds.contains(id))
            .filter(
                id ->
                    versions.stream()
                        .filter(version -> best.caughtUpEpoch() <= version.state().leaderEpoch())
                        .anyMatch(version -> version.eligibleIds().contains(id)))
            .toList();
    return Stream.of(selfProvingIds, eligibleIds, bestIds)
        .mapToInt(brokerIds -> computeMask(assigned, brokerIds))
        .filter(mask -> mask != 0)
        .findFirst()
        .orElse(0);
  }

  /** Returns the unverified replicas whose earlier processes may have had a longer log. */
  private List<Integer> listUnconfirmedCopies(List<Version> versions) {
    return versions.stream()
        .map(Version::state)
        .flatMap(state -> streamIds(state.selectReplicas(state.unverifiedMask())))
        .filter(image.getHandovers().detachedProcessesByBrokerId()::containsKey)
        .toList();
  }

  /** A partition that only has logs is represented by its restored state. */
  private List<Version> listVersions(PartitionId partitionId) {
    List<ClusterImage> images =
        histories.listImages().stream()
            .filter(head -> head.getPartition(partitionId) != null)
            .toList();
    return (images.isEmpty() ? List.of(image) : images)
        .stream().map(source -> describeVersion(source, partitionId)).toList();
  }

  private Version describeVersion(ClusterImage source, PartitionId partitionId) {
    PartitionState state = Objects.requireNonNull(source.getPartition(partitionId));
    CommitBound bound = source.getRecoveryStates().getState(partitionId).commitBound();
    return new Version(
        state,
        streamIds(state.selectReplicas(state.isrMask() | state.elrMask()))
            .filter(brokerId -> !brokers.isReplaced(source, brokerId))
            .toList(),
        bound == null ? 0 : bound.endOffset());
  }

  private static boolean isComplete(LogInventory best, Version version, List<Integer> intactIds) {
    return best.caughtUpEpoch() > version.state().leaderEpoch()
        || (!Collections.disjoint(version.eligibleIds(), intactIds)
            && best.endOffset() >= version.committedOffset());
  }

  /**
   * Returns the most recent intact log, or the one that continues it: controllers that have lost
   * entries may have given a later epoch to a log that lacks acknowledged records. Within one
   * history the continuation is an uncommitted tail, which must not undo a deletion of records, nor
   * let a replica from outside the ISR and the ELR displace their members.
   */
  private LogInventory selectBestLog(
      PartitionId partitionId, List<Version> versions, Map<Integer, LogInventory> logs) {
    return logs.entrySet().stream()
        .filter(entry -> !entry.getValue().isDamaged())
        .sorted(Map.Entry.comparingByValue(RECENCY.reversed()))
        .reduce((best, next) -> isContinuation(next, best, versions) ? next : best)
        .map(Map.Entry::getValue)
        .orElseGet(() -> LogInventory.createEmpty(partitionId));
  }

  private boolean isContinuation(
      Map.Entry<Integer, LogInventory> next,
      Map.Entry<Integer, LogInventory> best,
      List<Version> versions) {
    boolean isEligible =
        versions.stream().anyMatch(version -> version.eligibleIds().contains(next.getKey()));
    return next.getValue().endOffset() > best.getValue().endOffset()
        && next.getValue().containsLog(best.getValue())
        && ((isEligible && next.getValue().startOffset() >= best.getValue().startOffset())
            || !histories.shareHistory(next.getKey(), best.getKey()));
  }

  /**
   * Returns the state with the most replicas that have been in the best log's epoch, which shows
   * the later move. A tie goes to the base.
   */
  private static PartitionState selectState(
      List<Version> versions, NavigableMap<Integer, LogInventory> logs, LogInventory best) {
    List<Integer> recentIds = selectBrokers(logs, log -> isRecent(log, best));
    return Collections.max(
        versions.stream().map(Version::state).toList(),
        Comparator.comparingInt(state -> Integer.bitCount(computeMask(state, recentIds))));
  }

  /** Leaves out the logs whose removal every history has committed. */
  private static List<Integer> listCurrentHolders(
      NavigableMap<Integer, LogInventory> logs, LogInventory best, List<Integer> replicaIds) {
    return logs.entrySet().stream()
        .filter(
            entry ->
                isRecent(entry.getValue(), best)
                    || (replicaIds.contains(entry.getKey()) && entry.getValue().endOffset() > 0))
        .sorted(Map.Entry.comparingByValue(RECENCY.reversed()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static boolean isRecent(LogInventory log, LogInventory best) {
    return log.getLatestEpoch() != ReadableLog.NO_EPOCH
        && log.getLatestEpoch() >= best.getLatestEpoch();
  }

  /**
   * Makes {@code holderIds} sources of a reassignment, unless all are replicas. A broker deletes a
   * log that is not assigned to it, and a reassignment ends only once its target is in sync.
   */
  private static PartitionState assignHolders(PartitionState state, List<Integer> holderIds) {
    if (holderIds.stream().allMatch(brokerId -> state.getReplicaBit(brokerId) != 0)) {
      return state;
    }
    int[] target = state.getTargetReplicas();
    int[] replicas =
        Stream.of(streamIds(target), holderIds.stream(), streamIds(state.replicas()))
            .flatMapToInt(ids -> ids.mapToInt(Integer::intValue))
            .distinct()
            .limit(PartitionState.MAX_REPLICA_COUNT)
            .toArray();
    return new PartitionState(
        replicas,
        PartitionState.NO_LEADER,
        state.leaderEpoch(),
        state.partitionEpoch(),
        0,
        0,
        0,
        new Reassignment(replicas.length, target));
  }

  private static Stream<Integer> streamIds(int[] brokerIds) {
    return Arrays.stream(brokerIds).boxed();
  }

  private static List<Integer> selectBrokers(
      NavigableMap<Integer, LogInventory> logs, Predicate<LogInventory> filter) {
    return logs.entrySet().stream()
        .filter(entry -> filter.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static int computeMask(PartitionState state, Collection<Integer> brokerIds) {
    return state.computeMask(brokerIds.stream().mapToInt(Integer::intValue).toArray());
  }
}
