package io.quorumlog.controller;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.Timing;
import io.quorumlog.controller.leadership.HandoverRule;
import io.quorumlog.controllerclient.LocalReplicas.ReplicaPosition;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.LeaderlessSummary;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs periodically why partitions have no leader, and what an operator can do about it. */
final class LeaderlessReport {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderlessReport.class);
  private static final int MAX_EXAMPLE_COUNT = 5;

  private final ControllerContext context;
  private final DecisionPipeline pipeline;
  private final ReplicaAnswers answers;

  LeaderlessReport(ControllerContext context, DecisionPipeline pipeline, ReplicaAnswers answers) {
    this.context = context;
    this.pipeline = pipeline;
    this.answers = answers;
  }

  /**
   * Reports if one of the oldest leaderless partitions still has no leader after one interval.
   * Repeats until the pipeline closes.
   */
  void scheduleReport() {
    List<PartitionId> oldestIds =
        context.tracker().getLeaderlessPartitions().stream().limit(MAX_EXAMPLE_COUNT).toList();
    context
        .loop()
        .schedule(
            Timing.WARNING_INTERVAL_NANOS,
            () -> {
              if (!pipeline.isClosed()) {
                reportPartitions(oldestIds);
                scheduleReport();
              }
            });
  }

  private void reportPartitions(List<PartitionId> oldestIds) {
    Set<PartitionId> leaderlessIds = context.tracker().getLeaderlessPartitions();
    List<PartitionId> exampleIds = oldestIds.stream().filter(leaderlessIds::contains).toList();
    if (exampleIds.isEmpty()) {
      return;
    }
    ClusterImage image = context.committed().getImage();
    context.runtime().countEvent("controller.leaderless_partition_reported");
    LOG.warn("{}", LeaderlessSummary.summarizePartitions(image, leaderlessIds).describeCause());
    exampleIds.forEach(partitionId -> reportExample(image, partitionId));
  }

  private void reportExample(ClusterImage image, PartitionId partitionId) {
    TopicImage topic = Objects.requireNonNull(image.getTopic(partitionId.topicId()));
    PartitionState state = topic.getPartition(partitionId.partitionIndex());
    Map<Integer, ReplicaPosition> positionsByBrokerId = new TreeMap<>();
    for (int brokerId : state.replicas()) {
      ReplicaPosition position = answers.findPosition(partitionId, brokerId);
      if (position != null) {
        positionsByBrokerId.put(brokerId, position);
      }
    }
    LOG.warn(
        "Partition {}-{} has no leader. It waits for brokers {}. Eligible replicas: {}. Logs by broker id: {}",
        topic.getName(),
        partitionId.partitionIndex(),
        LeaderlessSummary.summarizePartitions(image, List.of(partitionId))
            .blockedCountsByBrokerId()
            .keySet(),
        state.selectReplicas(state.elrMask()),
        positionsByBrokerId);
    SortedSet<Integer> blockingIds = HandoverRule.findBlockingBrokers(image, state);
    if (!blockingIds.isEmpty()) {
      LOG.warn(
          "Partition {}-{}: {}",
          topic.getName(),
          partitionId.partitionIndex(),
          HandoverRule.describeRemedy(blockingIds));
    }
  }
}
