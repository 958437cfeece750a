package io.quorumlog.controller.placement;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * What the balancer remembers between plans: how long each problem has lasted, and which topics it
 * has moved. A new active controller starts without it, which only delays its first moves.
 */
public final class Hysteresis {
  /** A problem must appear in three successive plans, so that one burst moves nothing. */
  private static final double MIN_INTERVAL_COUNT = 1.5;

  /**
   * A problem must also have lasted as long as its copies take at this rate. A short problem then
   * never costs much more than it would have without a move.
   */
  private static final double COPY_BYTES_PER_SECOND = 50e6;

  /** The pause after a topic's second move, which doubles with each further one. */
  private static final int BACKOFF_INTERVAL_COUNT = 120;

  private static final int MAX_MOVE_COUNT = 8;

  private record Moves(int count, long lastNanos) {}

  private final long intervalNanos;
  private final Map<String, Moves> movesByTopic = new HashMap<>();
  private Map<Object, Long> previousStartNanos = new HashMap<>();
  private Map<Object, Long> startNanos = new HashMap<>();
  private final Set<Integer> relievedBrokerIds = new HashSet<>();
  private long nowNanos;

  /** Plans are {@code intervalNanos} apart. */
  public Hysteresis(long intervalNanos) {
    this.intervalNanos = intervalNanos;
  }

  /** Forgets the problems that the previous plan did not find, and the moves of long ago. */
  public void startPlan(long planNanos) {
    nowNanos = planNanos;
    previousStartNanos = startNanos;
    startNanos = new HashMap<>();
    relievedBrokerIds.retainAll(previousStartNanos.keySet());
    movesByTopic
        .values()
        .removeIf(moves -> nowNanos - moves.lastNanos > 2 * computeBackoffNanos(MAX_MOVE_COUNT));
  }

  /** Keeps the problems that this plan could not look for, so that a short pause loses nothing. */
  public void retainProblems() {
    previousStartNanos.forEach(startNanos::putIfAbsent);
  }

  /** Returns the number of brokers and topics that have a problem in this plan. */
  public int getProblemCount() {
    return startNanos.size();
  }

  /**
   * Notes that {@code subject} has a problem, and returns whether that has lasted long enough to
   * copy {@code sizeBytes} for it.
   */
  boolean recordProblem(Object subject, long sizeBytes) {
    long durationNanos =
        nowNanos
            - startNanos.computeIfAbsent(
                subject, _ -> previousStartNanos.getOrDefault(subject, nowNanos));
    return durationNanos
        >= Math.max(MIN_INTERVAL_COUNT * intervalNanos, sizeBytes / COPY_BYTES_PER_SECOND * 1e9);
  }

  void recordRelief(BrokerModel broker) {
    relievedBrokerIds.add(broker.getId());
  }

  /** Returns whether a relief of {@code broker} has begun, and each plan since has continued it. */
  boolean isBeingRelieved(BrokerModel broker) {
    return relievedBrokerIds.contains(broker.getId());
  }

  /** Notes a move that could be part of an oscillation. The topic pauses from its second one on. */
  void recordMove(TopicModel topic) {
    recordMove(topic, 1);
  }

  /** Notes that a relief has taken the topic from its home, to which it must not return at once. */
  void recordDisplacement(TopicModel topic) {
    // One relief takes several steps.
    if (!isBackingOff(topic)) {
      recordMove(topic, 2);
    }
  }

  private void recordMove(TopicModel topic, int minCount) {
    int previousCount = movesByTopic.getOrDefault(topic.name, new Moves(0, 0)).count;
    movesByTopic.put(
        topic.name, new Moves(Math.clamp(previousCount + 1, minCount, MAX_MOVE_COUNT), nowNanos));
  }

  /** Returns whether only a relief may move {@code topic} now. That bounds any oscillation. */
  boolean isBackingOff(TopicModel topic) {
    Moves moves = movesByTopic.get(topic.name);
    return moves != null && nowNanos - moves.lastNanos < computeBackoffNanos(moves.count);
  }

  private long computeBackoffNanos(int moveCount) {
    return moveCount < 2 ? 0 : (BACKOFF_INTERVAL_COUNT * intervalNanos) << (moveCount - 2);
  }
}
