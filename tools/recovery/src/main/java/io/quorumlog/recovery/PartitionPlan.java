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
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The leaderless state from which a partition starts after a metadata recovery. Brokers sync their
 * metadata after they have acted on it, so the latest image may be outdated too, and the logs
 * decide which replicas may lead.
 *
 * @param endsOtherHistories whether a log outside the candidates could win the election, or has
 *     records that the ELR lacks. The recovery then counts as an unclean election, so that such a
 *     log is ignored and saves what it discards.
 * @param needsOperator whether the election needs an absent broker or {@code recover}
 */
record PartitionPlan(
    MetadataRecord.ChangeReplicas change, boolean endsOtherHistories, boolean needsOperator) {
  private static final Comparator<LogInventory> RECENCY =
      Comparator.comparingInt(LogInventory::getLatestEpoch)
          .thenComparingLong(LogInventory::endOffset)
          .thenComparingLong(LogInventory::startOffset);

  /**
   * Plans one partition of {@code image}.
   *
   * @param logs by broker id, with an empty log for each inventoried replica that has none
   * @param absentIds the brokers without an inventory
   * @param replacedIds the brokers whose data directory is not the registered one
   */
  static PartitionPlan planPartition(
      ClusterImage image,
      PartitionId partitionId,
      NavigableMap<Integer, LogInventory> logs,
      Set<Integer> absentIds,
      Set<Integer> replacedIds) {
    PartitionState state = Objects.requireNonNull(image.getPartition(partitionId));
    LogInventory best = selectBestLog(partitionId, logs.values());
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
    PartitionState assigned = assignHolders(assignHolders(state, bestIds), longerDamagedIds);

    List<Integer> eligibleIds =
        Arrays.stream(state.selectReplicas(state.isrMask() | state.elrMask()))
            .boxed()
            .filter(brokerId -> !replacedIds.contains(brokerId))
            .toList();
    int eligibleMask = computeMask(assigned, eligibleIds);
    int intactMask = computeMask(assigned, selectBrokers(logs, log -> !log.isDamaged()));
    CommitBound bound = image.getRecoveryStates().getState(partitionId).commitBound();
    boolean isBestComplete =
        best.caughtUpEpoch() > state.leaderEpoch()
            || ((eligibleMask & intactMask) != 0
                && (bound == null || best.endOffset() >= bound.endOffset()));

    int bestMask = computeMask(assigned, bestIds);
    int absentMask = computeMask(assigned, absentIds);
    int elrMask = isBestComplete ? bestMask : eligibleMask & ~intactMask;
    int candidateMask = elrMask | bestMask | absentMask | computeMask(assigned, longerDamagedIds);
    int unverifiedMask = isBestComplete && candidateMask == elrMask ? 0 : candidateMask;
    int minCaughtUpEpoch =
        bestIds.stream()
            .map(logs::get)
            .mapToInt(LogInventory::caughtUpEpoch)
            .min()
            .orElse(ReadableLog.NO_EPOCH);
    List<Integer> conflictingIds =
        selectBrokers(
            logs, log -> !best.containsLog(log) || log.caughtUpEpoch() > minCaughtUpEpoch);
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
        conflictingIds.stream()
            .anyMatch(brokerId -> (assigned.getReplicaBit(brokerId) & candidateMask) == 0),
        absentMask != 0 || !isBestComplete);
  }

  /**
   * Returns the most recent intact log, or the one that continues it: controllers that have lost
   * entries may have given a later epoch to a log that lacks acknowledged records.
   */
  private static LogInventory selectBestLog(
      PartitionId partitionId, Collection<LogInventory> logs) {
    return logs.stream()
        .filter(log -> !log.isDamaged())
        .sorted(RECENCY.reversed())
        .reduce(
            (best, log) -> log.endOffset() > best.endOffset() && log.containsLog(best) ? log : best)
        .orElseGet(() -> LogInventory.createEmpty(partitionId));
  }

  /** Unless one of {@code holderIds} is a replica, adds them as the sources of a reassignment. */
  private static PartitionState assignHolders(PartitionState state, List<Integer> holderIds) {
    if (holderIds.isEmpty() || computeMask(state, holderIds) != 0) {
      return state;
    }
    int[] target = state.getTargetReplicas();
    int[] replicas =
        Stream.of(
                Arrays.stream(target).boxed(),
                holderIds.stream(),
                Arrays.stream(state.replicas()).boxed())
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
