package io.quorumlog.tier;

import io.quorumlog.metadata.PendingDeletion;
import io.quorumlog.protocol.admin.AdminRequest;
import io.quorumlog.replication.Replica;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Tells the controller which partitions of one sweep have completed a {@link PendingDeletion}. */
final class DeletionReports {
  private record Order(UUID topicId, long orderId) {}

  private final TierEnvironment environment;
  private final Map<Order, List<Integer>> partitionIndexesByOrder = new LinkedHashMap<>();

  DeletionReports(TierEnvironment environment) {
    this.environment = environment;
  }

  /** A deletion is complete once no successor in the ISR can have remote records. */
  void visitLeader(Replica leader, @Nullable PendingDeletion pending) {
    int partitionIndex = leader.getPartitionId().partitionIndex();
    if (pending != null
        && pending.containsPartition(partitionIndex)
        && leader.getCommittedEarliestOffset() >= leader.getLog().getStartOffset()) {
      partitionIndexesByOrder
          .computeIfAbsent(
              new Order(leader.getPartitionId().topicId(), pending.orderId()),
              _ -> new ArrayList<>())
          .add(partitionIndex);
    }
  }

  /** The next sweep repeats a report that fails. */
  void sendReports() {
    partitionIndexesByOrder.forEach(
        (order, partitionIndexes) ->
            environment
                .session()
                .sendAdminRequest(
                    AdminRequest.CODEC.encodeToBytes(
                        new AdminRequest.CompleteRemoteDeletion(
                            order.topicId, order.orderId, partitionIndexes)),
                    TierSweep.BARRIER_TIMEOUT_NANOS,
                    _ -> {}));
    partitionIndexesByOrder.clear();
  }
}
