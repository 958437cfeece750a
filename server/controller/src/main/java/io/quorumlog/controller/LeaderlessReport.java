package io.quorumlog.controller;

import io.quorumlog.common.PartitionId;
import io.quorumlog.controllerclient.LocalReplicas.ReplicaPosition;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs periodically why partitions have no leader, and what an operator can do about it. */
final class LeaderlessReport {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderlessReport.class);
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int MAX_PARTITION_COUNT = 5;

  private final ControllerContext context;
  private final DecisionPipeline pipeline;
  private final ReplicaAnswers answers;

  LeaderlessReport(ControllerContext context, DecisionPipeline pipeline, ReplicaAnswers answers) {
    this.context = context;
    this.pipeline = pipeline;
    this.answers = answers;
  }

  /**
   * Reports those of the oldest leaderless partitions that still have no leader after one interval.
   * Repeats until the pipeline closes.
   */
  void scheduleReport() {
    List<PartitionId> partitionIds =
        context.tracker().getLeaderlessPartitions().stream().limit(MAX_PARTITION_COUNT).toList();
    context
        .loop()
        .schedule(
            INTERVAL_NANOS,
            () -> {
              if (!pipeline.isClosed()) {
                partitionIds.forEach(this::reportPartition);
                scheduleReport();
              }
            });
  }

  private void reportPartition(PartitionId partitionId) {
    ClusterImage image = pipeline.getImage();
    TopicImage topic = image.getTopic(partitionId.topicId());
    PartitionState state = image.getPartition(partitionId);
    if (topic == null || state == null || state.leaderId() != PartitionState.NO_LEADER) {
      return;
    }
    Map<Integer, ReplicaPosition> positionsByBrokerId = new TreeMap<>();
    List<Integer> missingIds = new ArrayList<>();
    for (int brokerId : state.replicas()) {
      ReplicaPosition position = answers.findPosition(partitionId, brokerId);
      if (position != null) {
        positionsByBrokerId.put(brokerId, position);
      } else if (image.getBroker(brokerId) != null) {
        missingIds.add(brokerId);
      }
    }
    context.runtime().countEvent("controller.leaderless_partition_reported");
    LOG.warn(
        "Partition {}-{} has no leader: {}. Eligible replicas: {}. Logs by broker id: {}. {} partitions have no leader",
        topic.getName(),
        partitionId.partitionIndex(),
        missingIds.isEmpty()
            ? "every replica that held all committed records is wiped, rolled back, damaged or unregistered, so it needs an unclean election"
            : "it waits for brokers %s, which may hold records that the others lack. Start them, or unregister them if their disks are lost"
                .formatted(missingIds),
        state.selectReplicas(state.elrMask()),
        positionsByBrokerId,
        context.tracker().getLeaderlessPartitions().size());
  }
}
