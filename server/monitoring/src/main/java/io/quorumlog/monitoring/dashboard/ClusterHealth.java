package io.quorumlog.monitoring.dashboard;

import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.LeaderlessSummary;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A summary of one metadata image, and of the brokers that send no heartbeats. Without a quorum
 * those stay unfenced. Computing it reads every partition, so it is done on an HTTP thread.
 *
 * @param underReplicatedCount includes the partitions that also have a worse condition
 * @param partitionsAtRisk a bounded number of unhealthy partitions, the worst first
 */
public record ClusterHealth(
    long metadataOffset,
    List<BrokerHealth> brokers,
    List<TopicHealth> topics,
    Map<PartitionCondition, Integer> partitionCounts,
    int underReplicatedCount,
    List<PartitionRow> partitionsAtRisk,
    LeaderlessSummary leaderless) {
  private static final int MAX_LISTED_PARTITION_COUNT = 100;

  /** One registered broker and its replicas. */
  public record BrokerHealth(
      int id,
      String rack,
      String host,
      BrokerRegistration.State state,
      boolean isReachable,
      boolean isSlow,
      boolean isDiskFull,
      int leaderCount,
      int replicaCount,
      int outOfSyncCount) {}

  /** One topic, with the number of its partitions that are not healthy. */
  public record TopicHealth(
      String name, int partitionCount, int replicationFactor, int unhealthyCount) {}

  private static final class ReplicaCounts {
    int leaderCount;
    int replicaCount;
    int outOfSyncCount;
  }

  public static ClusterHealth examineImage(ClusterImage image, Set<Integer> unreachableBrokerIds) {
    Map<Integer, ReplicaCounts> countsByBroker = new HashMap<>();
    Map<PartitionCondition, Integer> partitionCounts = new EnumMap<>(PartitionCondition.class);
    Arrays.stream(PartitionCondition.values())
        .forEach(condition -> partitionCounts.put(condition, 0));
    List<PartitionRow> atRisk = new ArrayList<>();
    List<PartitionId> leaderlessIds = new ArrayList<>();
    List<TopicHealth> topics = new ArrayList<>();
    int underReplicatedCount = 0;
    for (TopicImage topic : image.getTopics()) {
      int unhealthyCount = 0;
      for (int index = 0; index < topic.getPartitionCount(); index++) {
        PartitionState partition = topic.getPartition(index);
        countReplicas(partition, countsByBroker);
        PartitionCondition condition =
            PartitionCondition.classifyPartition(
                topic, partition, unreachableBrokerIds, image.getFullBrokerIds());
        underReplicatedCount += PartitionCondition.isUnderReplicated(partition) ? 1 : 0;
        int conditionCount = partitionCounts.merge(condition, 1, Integer::sum);
        if (condition == PartitionCondition.LEADERLESS) {
          leaderlessIds.add(new PartitionId(topic.getId(), index));
        }
        if (condition != PartitionCondition.HEALTHY) {
          unhealthyCount++;
          if (conditionCount <= MAX_LISTED_PARTITION_COUNT) {
            atRisk.add(PartitionRow.createRow(topic, index, condition));
          }
        }
      }
      topics.add(
          new TopicHealth(
              topic.getName(),
              topic.getPartitionCount(),
              topic.getPartition(0).replicas().length,
              unhealthyCount));
    }

    topics.sort(Comparator.comparing(TopicHealth::name));
    return new ClusterHealth(
        image.getEndOffset(),
        describeBrokers(image, countsByBroker, unreachableBrokerIds),
        topics,
        partitionCounts,
        underReplicatedCount,
        atRisk.stream()
            .sorted(Comparator.comparing(PartitionRow::condition))
            .limit(MAX_LISTED_PARTITION_COUNT)
            .toList(),
        LeaderlessSummary.summarizePartitions(image, leaderlessIds));
  }

  private static void countReplicas(
      PartitionState partition, Map<Integer, ReplicaCounts> countsByBroker) {
    for (int brokerId : partition.replicas()) {
      ReplicaCounts counts = countsByBroker.computeIfAbsent(brokerId, _ -> new ReplicaCounts());
      counts.replicaCount++;
      counts.leaderCount += partition.leaderId() == brokerId ? 1 : 0;
      counts.outOfSyncCount += partition.isInSync(brokerId) ? 0 : 1;
    }
  }

  private static List<BrokerHealth> describeBrokers(
      ClusterImage image,
      Map<Integer, ReplicaCounts> countsByBroker,
      Set<Integer> unreachableBrokerIds) {
    List<BrokerHealth> brokers = new ArrayList<>();
    for (BrokerRegistration broker : image.getBrokers()) {
      ReplicaCounts counts =
          countsByBroker.computeIfAbsent(broker.brokerId(), _ -> new ReplicaCounts());
      brokers.add(
          new BrokerHealth(
              broker.brokerId(),
              broker.rack(),
              broker.internalEndpoint().host(),
              broker.state(),
              !unreachableBrokerIds.contains(broker.brokerId()),
              image.getSlowBrokerIds().contains(broker.brokerId()),
              image.getFullBrokerIds().contains(broker.brokerId()),
              counts.leaderCount,
              counts.replicaCount,
              counts.outOfSyncCount));
    }
    return brokers;
  }
}
