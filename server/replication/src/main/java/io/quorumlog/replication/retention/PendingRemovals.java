package io.quorumlog.replication.retention;

import io.quorumlog.metadata.TopicConfig;
import io.quorumlog.replication.ReplicationEnvironment;
import io.quorumlog.replication.partition.PartitionReplica;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Holds the removals of one sweep until the controller quorum has shown that the image is current.
 *
 * <p>A removal fixes its offsets and its time when it is added, and gets its settings after the
 * barrier. Those settings were therefore in force at an instant at which the records existed and
 * had that age, however long this broker pauses before or after. The ISR cannot give this proof,
 * because all its members can miss a change together.
 */
final class PendingRemovals {
  private static final long BARRIER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private record Removal(PartitionReplica replica, int leaderEpoch, Consumer<TopicConfig> action) {}

  private final ReplicationEnvironment environment;
  private final ReplicaTraversal traversal;
  private final Queue<Removal> removals = new ArrayDeque<>();

  PendingRemovals(ReplicationEnvironment environment, ReplicaTraversal traversal) {
    this.environment = environment;
    this.traversal = traversal;
  }

  /**
   * @param leaderEpoch the epoch in which the offsets were chosen. After a later one they may
   *     belong to other records, so the removal is dropped
   * @param action receives the topic's current configuration
   */
  void addRemoval(PartitionReplica replica, int leaderEpoch, Consumer<TopicConfig> action) {
    removals.add(new Removal(replica, leaderEpoch, action));
  }

  /**
   * Applies the added removals after one barrier, or drops them and reports false if it fails.
   * Nothing may be added until {@code onComplete} runs.
   */
  void applyRemovals(Consumer<Boolean> onComplete) {
    if (removals.isEmpty()) {
      onComplete.accept(true);
      return;
    }
    environment
        .session()
        .waitForCurrentMetadata(
            BARRIER_TIMEOUT_NANOS,
            isCurrent -> {
              if (isCurrent) {
                environment.loop().execute(() -> applyNextRemovals(onComplete));
              } else {
                environment.runtime().countEvent("replication.removal_deferred");
                removals.clear();
                onComplete.accept(false);
              }
            });
  }

  private void applyNextRemovals(Consumer<Boolean> onComplete) {
    for (int count = 0; count < ReplicaTraversal.PARTITIONS_PER_TASK; count++) {
      Removal removal = removals.poll();
      if (removal == null) {
        onComplete.accept(true);
        return;
      }
      PartitionReplica replica = removal.replica();
      TopicConfig config = traversal.findConfig(replica.getPartitionId());
      if (config != null
          && traversal.containsReplica(replica)
          && replica.getLeaderEpoch() == removal.leaderEpoch()) {
        removal.action().accept(config);
      }
    }
    environment.loop().execute(() -> applyNextRemovals(onComplete));
  }
}
