package io.quorumlog.operations;

import io.quorumlog.common.Lists;
import io.quorumlog.launcher.RequestBatches;
import io.quorumlog.operations.MovePlan.Move;
import io.quorumlog.protocol.admin.BrokerStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterPartitionReassignmentsOptions;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.PartitionReassignment;
import org.apache.kafka.common.TopicPartition;

/**
 * Starts the moves of a plan, a few per receiving broker at a time, so that each ends soon and
 * frees its old replica. Started moves continue without this process.
 *
 * @param pauseCheckInterval the time between two checks whether any move can continue
 */
public record MoveExecutor(
    Admin admin, int maxMovesPerBroker, Progress progress, Duration pauseCheckInterval) {
  public MoveExecutor(Admin admin, int maxMovesPerBroker, Progress progress) {
    this(admin, maxMovesPerBroker, progress, PausedMoveCheck.CHECK_INTERVAL);
  }

  /** Also waits for all other moves in the cluster, which {@code plan} counts at their targets. */
  public boolean executePlan(MovePlan plan) throws InterruptedException {
    return executePlan(plan, _ -> true);
  }

  /**
   * Returns once the moves of {@code plan}, and all others that match {@code isAwaited}, have
   * ended. A move is skipped if its partition's replicas have changed since the plan was made.
   *
   * @param isAwaited must match the moves of {@code plan}
   * @return whether no move was skipped
   */
  public boolean executePlan(MovePlan plan, Predicate<PartitionReassignment> isAwaited)
      throws InterruptedException {
    List<Move> queuedMoves = new ArrayList<>(plan.partitions());
    boolean isComplete = true;
    var pausedMoveCheck = new PausedMoveCheck(admin, pauseCheckInterval);
    while (true) {
      Map<TopicPartition, PartitionReassignment> running = ClusterState.listReassignments(admin);
      if (queuedMoves.isEmpty() && running.values().stream().noneMatch(isAwaited)) {
        return isComplete;
      }
      // Any running move can occupy the receiver of a queued one.
      pausedMoveCheck.checkMoves(
          running.entrySet().stream()
              .filter(move -> !queuedMoves.isEmpty() || isAwaited.test(move.getValue()))
              .map(Map.Entry::getKey)
              .collect(Collectors.toSet()));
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
      isComplete &= startMoves(removeNextMoves(queuedMoves, countsByReceiverId));
      progress.waitForNextPoll(
          progress.isReportDue() && !running.isEmpty()
              ? status
                  + BrokerStatus.formatSlowestCatchUp(
                      OperationsClient.readBrokers(admin, countsByReceiverId.keySet()).values())
              : status);
    }
  }

  /** Takes the moves whose receivers have capacity out of {@code queuedMoves}. */
  private List<Move> removeNextMoves(
      List<Move> queuedMoves, Map<Integer, Integer> countsByReceiverId) {
    List<Move> nextMoves = new ArrayList<>();
    for (Move move : queuedMoves) {
      if (nextMoves.size() < RequestBatches.MAX_ITEM_COUNT
          && move.listReceiverIds().stream()
              .allMatch(
                  brokerId -> countsByReceiverId.getOrDefault(brokerId, 0) < maxMovesPerBroker)) {
        move.listReceiverIds()
            .forEach(brokerId -> countsByReceiverId.merge(brokerId, 1, Integer::sum));
        nextMoves.add(move);
      }
    }
    queuedMoves.removeAll(Set.copyOf(nextMoves));
    return nextMoves;
  }

  /** Returns whether all {@code moves} were still current. */
  private boolean startMoves(List<Move> moves) throws InterruptedException {
    if (moves.isEmpty()) {
      return true;
    }
    Map<TopicPartition, List<Integer>> currentTargets =
        ClusterState.readPartitions(admin, moves.stream().map(Move::topic).distinct().toList())
            .stream()
            .collect(Collectors.toMap(Partition::id, Partition::targetIds));
    Map<TopicPartition, Optional<NewPartitionReassignment>> request = new HashMap<>();
    for (Move move : moves) {
      if (move.previousReplicas().equals(currentTargets.get(move.createPartitionId()))) {
        request.put(
            move.createPartitionId(), Optional.of(new NewPartitionReassignment(move.replicas())));
      }
    }
    // The option covers a change between that check and this request.
    var options = new AlterPartitionReassignmentsOptions().allowReplicationFactorChange(false);
    for (var result : admin.alterPartitionReassignments(request, options).values().entrySet()) {
      AdminCalls.findTopicResult("move partition " + result.getKey(), result.getValue());
    }
    if (request.size() < moves.size()) {
      progress.reportStep(
          "Skipping %d moves, whose partitions have changed since the plan."
              .formatted(moves.size() - request.size()));
    }
    return request.size() == moves.size();
  }
}
