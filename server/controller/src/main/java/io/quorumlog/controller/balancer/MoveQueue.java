package io.quorumlog.controller.balancer;

import io.quorumlog.common.PartitionId;
import io.quorumlog.controller.placement.PartitionMove;
import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.PartitionState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Releases planned moves at the pace that their receivers may copy, and follows them until they
 * end. The relief of a hot broker overtakes the other moves.
 */
final class MoveQueue {
  private static final int MAX_RUNNING_COUNT_PER_BROKER = 64;

  /**
   * Moves start in this many batches per interval, as each makes clients refresh their metadata.
   */
  static final int BATCHES_PER_INTERVAL = 5;

  /** Bounds the time that each node needs to apply a batch. */
  private static final int MAX_BATCH_SIZE = 500;

  private final Map<PartitionId, QueuedMove> urgentMoves = new LinkedHashMap<>();
  private final Map<PartitionId, QueuedMove> otherMoves = new LinkedHashMap<>();
  private final Map<PartitionId, Started> startedMoves = new LinkedHashMap<>();

  /** When each broker has paid for its started copies at the copy rate, by broker id. */
  private final Map<Integer, Long> paidUntilNanos = new HashMap<>();

  private final long intervalNanos;

  /** Spreads the urgent moves of one plan over its interval. */
  private int urgentBatchSize;

  private record Started(QueuedMove queued, long startNanos) {}

  /** A move that the metadata does not show {@code intervalNanos} after its start was refused. */
  MoveQueue(long intervalNanos) {
    this.intervalNanos = intervalNanos;
  }

  void addMove(QueuedMove queued, boolean isUrgent) {
    (isUrgent ? urgentMoves : otherMoves).put(queued.partitionId(), queued);
    urgentBatchSize =
        Math.min(MAX_BATCH_SIZE, Math.ceilDiv(urgentMoves.size(), BATCHES_PER_INTERVAL));
  }

  /** Drops the moves that have not started. */
  void clearWaitingMoves() {
    urgentMoves.clear();
    otherMoves.clear();
  }

  /**
   * Drops the moves that have not started and would copy replicas. Returns whether there were any.
   */
  boolean clearWaitingCopies() {
    int waitingCount = getWaitingCount();
    urgentMoves.values().removeIf(queued -> queued.move().listReceiverIds().length > 0);
    otherMoves.clear();
    return getWaitingCount() < waitingCount;
  }

  int getWaitingCount() {
    return urgentMoves.size() + otherMoves.size();
  }

  int getStartedCount() {
    return startedMoves.size();
  }

  /** Returns the waiting and the started moves. */
  List<QueuedMove> listMoves() {
    return Stream.of(
            urgentMoves.values().stream(),
            otherMoves.values().stream(),
            startedMoves.values().stream().map(Started::queued))
        .flatMap(moves -> moves)
        .toList();
  }

  void removeEndedMoves(ClusterImage image, long nowNanos) {
    startedMoves
        .values()
        .removeIf(
            started -> {
              PartitionState state = image.getPartition(started.queued.partitionId());
              if (state == null || state.reassignment() != null) {
                return state == null
                    || !Arrays.equals(state.getTargetReplicas(), started.queued.move().replicas());
              }
              return !Arrays.equals(state.replicas(), started.queued.move().previousReplicas())
                  || nowNanos - started.startNanos > intervalNanos;
            });
  }

  /**
   * Returns the moves to start now. Urgent ones are charged to their receivers, but do not wait for
   * the copy rate. A move waits while its partition recovers, and is dropped if another has
   * replaced it.
   *
   * @param moveLimits maps a broker id to the count of its running moves from which only urgent
   *     ones start
   * @param periodNanos the time until the next call
   */
  List<QueuedMove> pollMoves(
      ClusterImage image,
      IntUnaryOperator moveLimits,
      boolean allowsCopies,
      long nowNanos,
      long periodNanos) {
    removeEndedMoves(image, nowNanos);
    Map<Integer, Integer> runningCounts = new HashMap<>();
    startedMoves.values().forEach(started -> countReceivers(started.queued, runningCounts));
    Map<Integer, Integer> participantCounts = new HashMap<>();
    startedMoves.values().forEach(started -> countParticipants(started.queued, participantCounts));
    IntPredicate isAtLimit =
        brokerId -> participantCounts.getOrDefault(brokerId, 0) >= moveLimits.applyAsInt(brokerId);
    List<QueuedMove> released = new ArrayList<>();
    for (boolean isUrgent : new boolean[] {true, false}) {
      Iterator<QueuedMove> waiting = (isUrgent ? urgentMoves : otherMoves).values().iterator();
      while (waiting.hasNext() && released.size() < (isUrgent ? urgentBatchSize : MAX_BATCH_SIZE)) {
        QueuedMove queued = waiting.next();
        PartitionState state = image.getPartition(queued.partitionId());
        if (state == null
            || !Arrays.equals(state.getTargetReplicas(), queued.move().previousReplicas())) {
          waiting.remove();
        } else if (MoveStarts.isSettled(state)
            && (isUrgent || streamParticipantIds(queued).noneMatch(isAtLimit))
            && Arrays.stream(queued.move().listReceiverIds())
                .allMatch(
                    brokerId ->
                        allowsCopies
                            && runningCounts.getOrDefault(brokerId, 0)
                                < MAX_RUNNING_COUNT_PER_BROKER
                            && (isUrgent
                                || paidUntilNanos.getOrDefault(brokerId, nowNanos) - nowNanos
                                    < periodNanos))) {
          waiting.remove();
          countReceivers(queued, runningCounts);
          countParticipants(queued, participantCounts);
          chargeReceivers(image, queued.move(), nowNanos);
          startedMoves.put(queued.partitionId(), new Started(queued, nowNanos));
          released.add(queued);
        }
      }
    }
    return released;
  }

  private void chargeReceivers(ClusterImage image, PartitionMove move, long nowNanos) {
    for (int brokerId : move.listReceiverIds()) {
      long bytesPerSecond =
          image
              .getBrokerConfigs()
              .getValue(BrokerConfigs.CLUSTER_DEFAULT, BrokerConfigs.BALANCER_COPY_RATE);
      long startNanos = Math.max(nowNanos, paidUntilNanos.getOrDefault(brokerId, nowNanos));
      // The limit keeps a mistaken rate from blocking a broker after the rate has been corrected.
      long durationNanos =
          (long)
              Math.min(
                  move.getChargedBytes() * 1e9 / bytesPerSecond,
                  (double) TimeUnit.HOURS.toNanos(1));
      paidUntilNanos.put(brokerId, startNanos + durationNanos);
    }
  }

  private static IntStream streamParticipantIds(QueuedMove queued) {
    return IntStream.concat(
        Arrays.stream(queued.move().previousReplicas()),
        Arrays.stream(queued.move().listReceiverIds()));
  }

  private static void countParticipants(QueuedMove queued, Map<Integer, Integer> counts) {
    streamParticipantIds(queued).forEach(brokerId -> counts.merge(brokerId, 1, Integer::sum));
  }

  private static void countReceivers(QueuedMove queued, Map<Integer, Integer> counts) {
    Arrays.stream(queued.move().listReceiverIds())
        .forEach(brokerId -> counts.merge(brokerId, 1, Integer::sum));
  }
}
