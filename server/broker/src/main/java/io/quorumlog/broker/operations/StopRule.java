package io.quorumlog.broker.operations;

import io.quorumlog.common.BrokerIds;
import io.quorumlog.common.Lists;
import io.quorumlog.common.PartitionId;
import io.quorumlog.controllerclient.message.HealthReport;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.raft.QuorumDescription;
import io.quorumlog.raft.QuorumDescription.VoterProgress;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether {@code nodeIds} can stop together while every partition stays writable and the
 * controllers keep a quorum.
 *
 * @param reports by broker id, from the brokers that have just reached the active controller and
 *     synced a write. No other broker counts as an ISR member or witness
 * @param ignoresUnreplicated whether to pass over what becomes unavailable even when all its
 *     replicas are in sync, because of its replication factor and min ISR
 */
record StopRule(
    ClusterImage image,
    QuorumDescription quorum,
    Map<Integer, HealthReport> reports,
    Set<Integer> nodeIds,
    boolean ignoresUnreplicated) {
  /** Several Raft heartbeat intervals. */
  private static final long MAX_VOTER_LAG_MILLIS = 500;

  /** Returns {@code nodeIds} and all brokers that stop with them, because they share a node. */
  static Set<Integer> addBrokersOfNodes(ClusterImage image, Set<Integer> nodeIds) {
    Set<Integer> stoppedIds = new TreeSet<>(nodeIds);
    Set<Integer> configuredIds =
        nodeIds.stream().map(BrokerIds::getNodeId).collect(Collectors.toSet());
    for (BrokerRegistration broker : image.getBrokers()) {
      if (configuredIds.contains(BrokerIds.getNodeId(broker.brokerId()))) {
        stoppedIds.add(broker.brokerId());
      }
    }
    return stoppedIds;
  }

  /** Returns the brokers whose reports the decision needs: the other replicas and witnesses. */
  static Set<Integer> selectProbedIds(
      ClusterImage image, QuorumDescription quorum, Set<Integer> nodeIds) {
    Set<Integer> brokerIds = new TreeSet<>(quorum.witnessIds());
    for (PartitionId partitionId : listAffectedPartitions(image, nodeIds)) {
      brokerIds.addAll(
          IntList.of(Objects.requireNonNull(image.getPartition(partitionId)).replicas()));
    }
    // The free space of a stopped broker shows whether its stop makes anything worse.
    return brokerIds;
  }

  /**
   * Returns why the nodes must not stop now, or nothing. Names only the topics that satisfy {@code
   * isVisible}.
   */
  List<String> findUnsafeReasons(Predicate<String> isVisible) {
    Map<String, Set<String>> partitionNamesByReason = new TreeMap<>();
    for (PartitionId partitionId : listAffectedPartitions(image, nodeIds)) {
      TopicImage topic = Objects.requireNonNull(image.getTopic(partitionId.topicId()));
      PartitionState partition = topic.getPartition(partitionId.partitionIndex());
      String reason =
          findPartitionReason(partition, topic.getConfig().getEffectiveMinIsr(partition));
      if (reason != null) {
        String topicName =
            isVisible.test(topic.getName())
                ? topic.getName()
                : "(hidden topic %s)".formatted(topic.getId());
        partitionNamesByReason
            .computeIfAbsent(reason, _ -> new TreeSet<>())
            .add(topicName + "-" + partitionId.partitionIndex());
      }
    }
    List<String> reasons = new ArrayList<>();
    partitionNamesByReason.forEach(
        (reason, names) ->
            reasons.add("partitions %s %s".formatted(Lists.abbreviateList(names), reason)));
    String quorumReason = findQuorumReason();
    if (quorumReason != null) {
      reasons.add(quorumReason);
    }
    return reasons;
  }

  private static Set<PartitionId> listAffectedPartitions(ClusterImage image, Set<Integer> nodeIds) {
    Set<PartitionId> partitionIds = new LinkedHashSet<>();
    for (int nodeId : nodeIds) {
      BrokerRegistration broker = image.getBroker(nodeId);
      if (broker != null && broker.state() != BrokerRegistration.State.FENCED) {
        partitionIds.addAll(image.listPartitionsOfBroker(nodeId));
      }
    }
    return partitionIds;
  }

  /** A bare majority of the controllers is a quorum only with most of the witness brokers. */
  private @Nullable String findQuorumReason() {
    List<Integer> voterIds = quorum.voters().stream().map(VoterProgress::nodeId).sorted().toList();
    Set<Integer> remainingIds = listCaughtUpVoters(quorum);
    int majorityCount = voterIds.size() / 2 + 1;
    boolean stopsVoter = remainingIds.removeAll(nodeIds);
    remainingIds.retainAll(reports.keySet());
    if (stopsVoter
        && remainingIds.size() < majorityCount
        && !(ignoresUnreplicated && voterIds.size() - 1 < majorityCount)) {
      return "the controllers would lose their majority: it takes %d of %s, and only %s would be up, caught up and able to sync a write"
          .formatted(majorityCount, voterIds, remainingIds);
    }
    List<Integer> witnessIds = quorum.witnessIds().stream().sorted().toList();
    List<Integer> votingIds =
        witnessIds.stream()
            .filter(id -> !nodeIds.contains(id) && hasReport(id, HealthReport::canVote))
            .toList();
    boolean needsWitnesses =
        remainingIds.size() <= majorityCount && majorityCount < voterIds.size();
    if (!needsWitnesses || witnessIds.isEmpty()) {
      return null;
    }
    if (2 * votingIds.size() <= witnessIds.size()) {
      return "a bare majority of the controllers would remain, which needs most of the witness brokers %s, and only %s would be up and able to store a vote"
          .formatted(witnessIds, votingIds);
    }
    // One suffices, because a leader that lacks the witnesses yields to a voter that has them.
    return remainingIds.stream()
            .anyMatch(voterId -> 2 * countConnected(voterId, votingIds) > witnessIds.size())
        ? null
        : "a bare majority of the controllers would remain, and none of %s would be connected to most of the witness brokers %s"
            .formatted(remainingIds, witnessIds);
  }

  private long countConnected(int voterId, List<Integer> witnessIds) {
    List<Integer> unconnectedIds =
        Objects.requireNonNull(reports.get(voterId)).unconnectedWitnessIds();
    return witnessIds.stream().filter(id -> !unconnectedIds.contains(id)).count();
  }

  static Set<Integer> listCaughtUpVoters(QuorumDescription quorum) {
    // The leader's own timestamp is the time of the description.
    long leaderMillis =
        quorum.voters().stream()
            .filter(voter -> voter.nodeId() == quorum.leaderId())
            .mapToLong(VoterProgress::lastContactMillis)
            .findAny()
            .orElse(Long.MAX_VALUE);
    return quorum.voters().stream()
        .filter(voter -> voter.lastCaughtUpMillis() > leaderMillis - MAX_VOTER_LAG_MILLIS)
        .map(VoterProgress::nodeId)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private @Nullable String findPartitionReason(PartitionState partition, int minIsr) {
    if (partition.leaderId() == PartitionState.NO_LEADER) {
      return "have no leader, and their election may need the node";
    }
    List<Integer> isrIds = IntList.of(partition.selectReplicas(partition.isrMask()));
    List<Integer> remainingIds = selectIds(isrIds, id -> !nodeIds.contains(id));
    if (BrokerIds.countNodes(remainingIds) < minIsr) {
      return findSmallIsrReason(partition, minIsr);
    }
    List<Integer> silentIds = selectIds(remainingIds, id -> !hasReport(id, _ -> true));
    List<Integer> respondingIds = selectIds(remainingIds, id -> !silentIds.contains(id));
    // A leader that does not learn of the smaller ISR waits for the stopped follower.
    if (BrokerIds.countNodes(respondingIds) < minIsr || silentIds.contains(partition.leaderId())) {
      return "would depend on brokers %s, which did not prove within %d s that they reach the active controller and can sync a write"
          .formatted(silentIds, HealthProbe.TIMEOUT.toSeconds());
    }
    return findDiskSpaceReason(selectIds(isrIds, nodeIds::contains), respondingIds, minIsr);
  }

  private @Nullable String findSmallIsrReason(PartitionState partition, int minIsr) {
    List<Integer> laggingIds =
        selectIds(IntList.of(partition.replicas()), id -> !partition.isInSync(id));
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

  /** The stop of a broker that is itself full makes nothing worse. */
  private @Nullable String findDiskSpaceReason(
      List<Integer> stoppedIds, List<Integer> remainingIds, int minIsr) {
    Predicate<Integer> refusesBatches = id -> hasReport(id, HealthReport::refusesReplicatedBatches);
    List<Integer> fullIds = selectIds(remainingIds, refusesBatches);
    if (BrokerIds.countNodes(selectIds(remainingIds, refusesBatches.negate())) < minIsr
        && !stoppedIds.stream().allMatch(refusesBatches)) {
      return "would be below min.insync.replicas, because brokers %s lack disk space"
          .formatted(fullIds);
    }
    Predicate<Integer> refusesProducers = id -> hasReport(id, HealthReport::refusesProducers);
    return remainingIds.stream().allMatch(refusesProducers)
            && !stoppedIds.stream().allMatch(refusesProducers)
        ? "would refuse producers, because brokers %s lack disk space".formatted(remainingIds)
        : null;
  }

  /** A report counts only while the process that sent it is active. */
  private boolean hasReport(int brokerId, Predicate<HealthReport> condition) {
    HealthReport report = reports.get(brokerId);
    BrokerRegistration broker = image.getBroker(brokerId);
    return report != null
        && broker != null
        && isFromActiveProcess(report, broker)
        && condition.test(report);
  }

  static boolean isFromActiveProcess(HealthReport report, BrokerRegistration broker) {
    return broker.state() == BrokerRegistration.State.ACTIVE
        && broker.brokerEpoch() == report.brokerEpoch();
  }

  private static List<Integer> selectIds(List<Integer> brokerIds, Predicate<Integer> condition) {
    return brokerIds.stream().filter(condition).sorted().toList();
  }
}
