package io.quorumlog.replication.retention;

import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.TopicConfig;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.replication.ReplicationEnvironment;
import io.quorumlog.replication.partition.PartitionReplica;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Visits this broker's replicas in the order of their ids, a bounded number per task. It keeps only
 * its position, so replicas may be created and deleted meanwhile.
 */
final class ReplicaTraversal {
  static final int PARTITIONS_PER_TASK = 256;

  /** What a sweep does with each replica. */
  @FunctionalInterface
  interface Visitor {
    /** Returns false to suspend the traversal until {@link #resumeTraversal}. */
    boolean visitReplica(PartitionReplica replica, TopicConfig config);
  }

  private final ReplicationEnvironment environment;
  private final Map<PartitionId, PartitionReplica> replicas;
  private final Supplier<Visitor> visitorFactory;
  private final Runnable onComplete;
  private @Nullable PartitionId lastPartitionId;

  /**
   * @param visitorFactory is called once per task
   */
  ReplicaTraversal(
      ReplicationEnvironment environment,
      Map<PartitionId, PartitionReplica> replicas,
      Supplier<Visitor> visitorFactory,
      Runnable onComplete) {
    this.environment = environment;
    this.replicas = replicas;
    this.visitorFactory = visitorFactory;
    this.onComplete = onComplete;
  }

  /** Requires that the previous traversal is complete. */
  void startTraversal() {
    lastPartitionId = null;
    visitNextReplicas();
  }

  void resumeTraversal() {
    environment.loop().execute(this::visitNextReplicas);
  }

  /** Returns null for a deleted topic and for the offsets topic, which its coordinator trims. */
  @Nullable TopicConfig findConfig(PartitionId partitionId) {
    TopicImage topic = environment.metadata().getImage().getTopic(partitionId.topicId());
    return topic == null || topic.getName().equals(TopicImage.OFFSETS_TOPIC_NAME)
        ? null
        : topic.getConfig();
  }

  /** Returns false once {@code replica} has been closed. */
  @SuppressWarnings("ReferenceEquality") // A partition that returns gets another replica object.
  boolean containsReplica(PartitionReplica replica) {
    return replicas.get(replica.getPartitionId()) == replica;
  }

  private void visitNextReplicas() {
    Visitor visitor = visitorFactory.get();
    for (int count = 0; count < PARTITIONS_PER_TASK; count++) {
      PartitionId partitionId = environment.store().findNextPartition(lastPartitionId);
      if (partitionId == null) {
        onComplete.run();
        return;
      }
      lastPartitionId = partitionId;
      PartitionReplica replica = replicas.get(partitionId);
      TopicConfig config = findConfig(partitionId);
      if (replica != null && config != null && !visitor.visitReplica(replica, config)) {
        return;
      }
    }
    resumeTraversal();
  }
}
