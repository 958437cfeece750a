package io.quorumlog.controller.balancer;

import io.quorumlog.controller.placement.PlannedChange;
import java.util.List;
import java.util.Map;

/**
 * What the balancer is doing and has done since this controller became active.
 *
 * @param detail one sentence for the operator
 * @param brokerIdsByCell the members of each cell
 * @param costFactorsByHost the machines that need more or less CPU time than the usual one
 * @param movedPartitionCounts the partitions whose move has been planned, by reason
 * @param recentChanges newest first
 */
public record BalancerStatus(
    State state,
    String detail,
    Map<Integer, List<Integer>> brokerIdsByCell,
    Map<String, Double> costFactorsByHost,
    int waitingMoveCount,
    int runningMoveCount,
    Map<PlannedChange.Reason, Long> movedPartitionCounts,
    List<Change> recentChanges) {
  public static final BalancerStatus STANDBY =
      new BalancerStatus(
          State.STANDBY,
          "The balancer runs on the active controller.",
          Map.of(),
          Map.of(),
          0,
          0,
          Map.of(),
          List.of());

  /** The balancer's activity. */
  public enum State {
    STANDBY,
    /** An operator has set {@code balancer.enable=false}. */
    PAUSED,
    /** It lacks measurements, or a failure or another reassignment keeps it from copying. */
    WAITING,
    /** It has found something to improve, which has not lasted long enough or has no room yet. */
    OBSERVING,
    MOVING,
    BALANCED;

    boolean isIdle() {
      return this == OBSERVING || this == BALANCED;
    }
  }

  /** The planned moves of one topic. */
  public record Change(
      long timeMillis,
      String topic,
      PlannedChange.Reason reason,
      String explanation,
      int partitionCount,
      List<Integer> previousLeaderIds,
      List<Integer> leaderIds,
      long copiedBytes) {
    static Change describeChange(PlannedChange change, long timeMillis) {
      return new Change(
          timeMillis,
          change.topicName(),
          change.reason(),
          change.explanation(),
          change.moves().size(),
          change.moves().stream()
              .map(move -> move.previousReplicas()[0])
              .distinct()
              .sorted()
              .toList(),
          change.moves().stream().map(move -> move.replicas()[0]).distinct().sorted().toList(),
          change.sumCopiedBytes());
    }

    /** Returns one line for a log or a terminal. */
    public String formatLine() {
      return "%d partitions of %s from leaders %s to %s, copying %d bytes (%s): %s"
          .formatted(
              partitionCount,
              topic,
              formatIds(previousLeaderIds),
              formatIds(leaderIds),
              copiedBytes,
              reason,
              explanation);
    }

    private static String formatIds(List<Integer> brokerIds) {
      return brokerIds.size() <= 12
          ? brokerIds.toString()
          : "on %d brokers".formatted(brokerIds.size());
    }
  }
}
