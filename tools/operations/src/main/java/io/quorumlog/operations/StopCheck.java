package io.quorumlog.operations;

import io.quorumlog.common.StartupException;
import io.quorumlog.common.config.NodeSettings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether nodes can stop together while every partition stays writable and the controllers
 * keep a quorum.
 *
 * @param ignoresUnreplicated whether to pass over the partitions that become unwritable even when
 *     all their replicas are in sync, because of their replication factor and min ISR
 */
public record StopCheck(Admin admin, boolean ignoresUnreplicated) {
  /** Several Raft heartbeat intervals. */
  private static final long MAX_VOTER_LAG_MILLIS = 500;

  /** Returns why {@code nodeIds} must not stop now, or nothing. */
  public List<String> findUnsafeReasons(Set<Integer> nodeIds) throws InterruptedException {
    return findUnsafeReasons(nodeIds, new DiskUsage());
  }

  private List<String> findUnsafeReasons(Set<Integer> nodeIds, DiskUsage usage)
      throws InterruptedException {
    QuorumInfo quorum = readQuorum(admin);
    ClusterState state = ClusterState.readState(admin);
    Set<Integer> voterIds =
        quorum.voters().stream()
            .map(QuorumInfo.ReplicaState::replicaId)
            .collect(Collectors.toCollection(TreeSet::new));
    for (int nodeId : nodeIds) {
      if (!voterIds.contains(nodeId) && !state.brokersById().containsKey(nodeId)) {
        throw new StartupException(
            "node %d is neither a controller of %s nor a registered broker"
                .formatted(nodeId, voterIds));
      }
    }
    List<Integer> runningIds = nodeIds.stream().filter(state::isRunning).toList();
    List<Partition> partitions =
        state.partitions().stream()
            .filter(partition -> !Collections.disjoint(partition.replicaIds(), runningIds))
            .toList();
    Set<Integer> queriedIds = selectQueriedBrokerIds(state, partitions, runningIds, usage);
    if (!usage.getBrokerIds().containsAll(queriedIds)) {
      // This can wait for a paused broker, so the quorum and the ISRs are read again afterwards.
      return findUnsafeReasons(nodeIds, state.readDiskUsage(admin, queriedIds));
    }
    List<String> reasons = findPartitionReasons(partitions, runningIds, usage);
    Set<Integer> remainingIds = listCurrentVoters(quorum, MAX_VOTER_LAG_MILLIS);
    int majorityCount = voterIds.size() / 2 + 1;
    if (remainingIds.removeAll(nodeIds)
        && remainingIds.size() < majorityCount
        && !(ignoresUnreplicated && voterIds.size() - 1 < majorityCount)) {
      reasons.add(
          "the controllers would lose their majority: it takes %d of %s, and only %s would be up and caught up"
              .formatted(majorityCount, voterIds, remainingIds));
    }
    String witnessReason = findWitnessReason(quorum, state, nodeIds);
    if (remainingIds.size() == majorityCount
        && majorityCount < voterIds.size()
        && witnessReason != null) {
      reasons.add(witnessReason);
    }
    return reasons;
  }

  /** Fails without an active controller, when no node is safe to stop. */
  static QuorumInfo readQuorum(Admin admin) throws InterruptedException {
    return AdminCalls.getResult(
        "reach an active controller", admin.describeMetadataQuorum().quorumInfo());
  }

  /** Returns the voters that have been verified and caught up less than {@code ageMillis} ago. */
  static Set<Integer> listCurrentVoters(QuorumInfo quorum, long ageMillis) {
    // The leader's own timestamp is the time of the description.
    long leaderMillis =
        quorum.voters().stream()
            .filter(voter -> voter.replicaId() == quorum.leaderId())
            .mapToLong(voter -> voter.lastFetchTimestamp().orElseThrow())
            .findAny()
            .orElse(Long.MAX_VALUE);
    return quorum.voters().stream()
        .filter(
            voter ->
                voter.lastCaughtUpTimestamp().orElse(Long.MIN_VALUE) > leaderMillis - ageMillis)
        .map(QuorumInfo.ReplicaState::replicaId)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** A bare majority of the controllers is a quorum only with most of the witness brokers. */
  private static @Nullable String findWitnessReason(
      QuorumInfo quorum, ClusterState state, Set<Integer> nodeIds) {
    List<Integer> witnessIds =
        quorum.nodes().values().stream()
            .filter(
                node ->
                    node.endpoints().getFirst().listener().equals(NodeSettings.INTERNAL_LISTENER))
            .map(QuorumInfo.Node::nodeId)
            .sorted()
            .toList();
    List<Integer> remainingIds =
        witnessIds.stream().filter(id -> state.isRunning(id) && !nodeIds.contains(id)).toList();
    return witnessIds.isEmpty() || 2 * remainingIds.size() > witnessIds.size()
        ? null
        : "a bare majority of the controllers would remain, which needs most of the witness brokers %s, and only %s would be up"
            .formatted(witnessIds, remainingIds);
  }

  /** The space of a stopped broker matters only if a remaining ISR member lacks space. */
  private static Set<Integer> selectQueriedBrokerIds(
      ClusterState state, List<Partition> partitions, List<Integer> stoppedIds, DiskUsage usage) {
    Set<Integer> brokerIds =
        partitions.stream()
            .flatMap(partition -> partition.isrIds().stream())
            .filter(brokerId -> state.isRunning(brokerId) && !stoppedIds.contains(brokerId))
            .collect(Collectors.toCollection(TreeSet::new));
    if (brokerIds.stream().anyMatch(usage::refusesProducers)) {
      brokerIds.addAll(stoppedIds);
    }
    return brokerIds;
  }

  private List<String> findPartitionReasons(
      List<Partition> partitions, List<Integer> runningIds, DiskUsage usage)
      throws InterruptedException {
    Map<String, Integer> minIsrs = ClusterState.readMinIsrs(admin, partitions);
    Map<String, List<TopicPartition>> partitionsByReason = new TreeMap<>();
    for (Partition partition : partitions) {
      int minIsr =
          Math.min(
              minIsrs.getOrDefault(partition.id().topic(), 0), partition.getOriginalReplicaCount());
      String reason = findUnsafeReason(partition, minIsr, runningIds, usage);
      if (reason != null) {
        partitionsByReason.computeIfAbsent(reason, _ -> new ArrayList<>()).add(partition.id());
      }
    }
    List<String> reasons = new ArrayList<>();
    partitionsByReason.forEach(
        (reason, ids) ->
            reasons.add("partitions %s %s".formatted(Lists.abbreviateList(ids), reason)));
    return reasons;
  }

  private @Nullable String findUnsafeReason(
      Partition partition, int minIsr, List<Integer> stoppedIds, DiskUsage usage) {
    if (partition.leaderId() < 0) {
      return "have no leader, and their election may need the node";
    }
    List<Integer> remainingIds =
        partition.isrIds().stream().filter(brokerId -> !stoppedIds.contains(brokerId)).toList();
    if (remainingIds.size() >= minIsr) {
      List<Integer> fullIds =
          remainingIds.stream().filter(usage::refusesReplicatedBatches).toList();
      boolean stopsOnlyFullBrokers =
          partition.isrIds().stream()
              .filter(stoppedIds::contains)
              .allMatch(usage::refusesReplicatedBatches);
      if (!stopsOnlyFullBrokers && remainingIds.size() - fullIds.size() < minIsr) {
        return "would be below min.insync.replicas, because brokers %s lack disk space"
            .formatted(fullIds);
      }
      boolean stopsLastWritableBroker =
          !remainingIds.isEmpty()
              && remainingIds.stream().allMatch(usage::refusesProducers)
              && !partition.isrIds().stream().allMatch(usage::refusesProducers);
      return stopsLastWritableBroker
          ? "would refuse producers, because brokers %s lack disk space".formatted(remainingIds)
          : null;
    }
    List<Integer> laggingIds =
        partition.replicaIds().stream()
            .filter(brokerId -> !partition.isrIds().contains(brokerId))
            .toList();
    if (!laggingIds.isEmpty()) {
      return "would be below min.insync.replicas, because brokers %s are not in sync"
          .formatted(laggingIds);
    }
    if (minIsr < partition.getOriginalReplicaCount()) {
      return "have too many of their replicas on these nodes";
    }
    return ignoresUnreplicated
        ? null
        : "need all their replicas to be writable: raise their replication factor, or pass --ignore-unreplicated";
  }
}
