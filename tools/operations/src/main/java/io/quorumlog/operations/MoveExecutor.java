package io.quorumlog.operations;

import io.quorumlog.operations.MovePlan.Move;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.PartitionReassignment;
import org.apache.kafka.common.TopicPartition;

/**
 * Starts the moves of a plan, a few per receiving broker at a time, so that each ends soon and
 * frees its old replica. Started moves continue without this process.
 */
public record MoveExecutor(Admin admin, int maxMovesPerBroker, Progress progress) {
  private static final int MAX_MOVES_PER_REQUEST = 5000;

  /** Returns once the moves of {@code plan}, and all others in the cluster, have ended. */
  public void executePlan(MovePlan plan) throws InterruptedException {
    List<Move> queuedMoves = plan.partitions();
    while (true) {
      Map<TopicPartition, PartitionReassignment> running = ClusterState.listReassignments(admin);
      if (queuedMoves.isEmpty() && running.isEmpty()) {
        return;
      }
      Map<Integer, Integer> countsByReceiverId = new TreeMap<>();
      running
          .values()
          .forEach(
              move ->
                  move.addingReplicas()
                      .forEach(brokerId -> countsByReceiverId.merge(brokerId, 1, Integer::sum)));
      String status =
          "%d of %d moves are done, and %d are copying to brokers %s"
              .formatted(
                  Math.max(0, plan.partitions().size() - queuedMoves.size() - running.size()),
                  Math.max(plan.partitions().size(), running.size()),
                  running.size(),
                  Lists.abbreviateList(countsByReceiverId.keySet()));
      queuedMoves = startMoves(queuedMoves, countsByReceiverId);
      progress.waitForNextPoll(status);
    }
  }

  /** Returns the moves that must still wait. */
  private List<Move> startMoves(List<Move> moves, Map<Integer, Integer> countsByReceiverId)
      throws InterruptedException {
    List<Move> queuedMoves = new ArrayList<>();
    Map<TopicPartition, Optional<NewPartitionReassignment>> request = new HashMap<>();
    for (Move move : moves) {
      if (request.size() < MAX_MOVES_PER_REQUEST
          && move.listReceiverIds().stream()
              .allMatch(
                  brokerId -> countsByReceiverId.getOrDefault(brokerId, 0) < maxMovesPerBroker)) {
        move.listReceiverIds()
            .forEach(brokerId -> countsByReceiverId.merge(brokerId, 1, Integer::sum));
        request.put(
            move.createPartitionId(), Optional.of(new NewPartitionReassignment(move.replicas())));
      } else {
        queuedMoves.add(move);
      }
    }
    for (var result : admin.alterPartitionReassignments(request).values().entrySet()) {
      AdminCalls.findTopicResult("move partition " + result.getKey(), result.getValue());
    }
    return queuedMoves;
  }
}
