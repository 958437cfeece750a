package io.quorumlog.controller.leadership;

import io.quorumlog.common.PartitionId;
import io.quorumlog.controller.leadership.PartitionTracker.LastChange;
import io.quorumlog.controllerclient.message.LivenessMessage.Heartbeat;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.PartitionState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Returns leadership to preferred replicas, in steps that each broker's own state determines. A
 * restarted broker has neither compiled code nor client connections, so all its leaderships at once
 * would stall its event loop.
 *
 * <p>A step that is large enough moves all the partitions of a topic together. Their clients are
 * then redirected once, and no refusal waits in a response for the commit of a partition that has
 * stayed.
 *
 * @param delayNanos how long a partition must have been unchanged, with its preferred replica in
 *     sync
 * @param maxChangeCount the most leaderships that one step moves to one broker
 * @param lateWorkNanos the recent delay above which a broker's capacity is limited, or 0 for none
 * @param stalledWorkNanos the recent delay above which a broker has no capacity
 */
public record Failback(
    long delayNanos, int maxChangeCount, long lateWorkNanos, long stalledWorkNanos) {

  /** What a broker's heartbeats show about its capacity for further leaderships. */
  public enum Capacity {
    /** It has failed, is slow, or has recently stalled, as while it starts on a busy machine. */
    NONE,
    /** Its event loop or disk has recently been late, so the size of its steps is limited. */
    LIMITED,
    /** Each step may double its leaderships. */
    HIGH
  }

  /**
   * A restarted broker interprets the code of its first requests, at a fraction of its later speed.
   * The first steps bring just enough traffic to get that code compiled.
   */
  private static final int INITIAL_STEP_SIZE = 4;

  /** Two topics of the most partitions that placement gives to one leader. */
  private static final int LIMITED_STEP_SIZE = 128;

  /**
   * Bounds the task that plans an entry, and those that apply it. It admits the limited steps of a
   * rack of 64 brokers.
   */
  private static final int MAX_ENTRY_CHANGE_COUNT = 64 * LIMITED_STEP_SIZE;

  /** A step is chosen from the broker's oldest candidates, at most this many times its size. */
  private static final int CANDIDATES_PER_CHANGE = 5;

  /**
   * A broker that is still copying logs would be a slow leader. It may have one replica outside the
   * ISR for this many leaderships, so that a few that never catch up do not block all others.
   */
  private static final int LEADERSHIPS_PER_LAGGING_REPLICA = 8;

  /** Returns whether any partition has been stable for long enough. */
  public boolean isDue(PartitionTracker tracker, long nowNanos) {
    return tracker.getFailbackCandidates().getCandidatesByBrokerId().values().stream()
        .anyMatch(candidates -> isStable(candidates.firstEntry().getValue(), nowNanos));
  }

  /** Returns the capacity of a broker that is not known to be slow. */
  public Capacity assessCapacity(@Nullable Heartbeat heartbeat) {
    if (heartbeat == null || heartbeat.timing().workDelayNanos() > stalledWorkNanos) {
      return Capacity.NONE;
    }
    return lateWorkNanos > 0 && heartbeat.timing().workDelayNanos() > lateWorkNanos
        ? Capacity.LIMITED
        : Capacity.HIGH;
  }

  /**
   * Plans the next step of as many brokers as one entry admits. {@code capacities} maps a broker id
   * to its capacity.
   */
  public List<MetadataRecord> planBatch(
      ClusterImage image,
      PartitionTracker tracker,
      IntFunction<Capacity> capacities,
      PeerLinks links,
      long nowNanos) {
    ChangeBatch batch = new ChangeBatch(image);
    int freeCount = MAX_ENTRY_CHANGE_COUNT;
    var turns = new HostTurns(image, capacities);
    for (var broker : tracker.getFailbackCandidates().getCandidatesByBrokerId().entrySet()) {
      int brokerId = broker.getKey();
      if (!turns.hasTurn(brokerId) || isCatchingUp(tracker, brokerId, broker.getValue().size())) {
        continue;
      }
      int doublingSize = Math.max(INITIAL_STEP_SIZE, tracker.getLeaderCount(brokerId));
      int stepSize =
          switch (capacities.apply(brokerId)) {
            case NONE -> 0;
            case LIMITED -> Math.min(doublingSize, LIMITED_STEP_SIZE);
            case HIGH -> doublingSize;
          };
      stepSize = Math.min(stepSize, Math.min(maxChangeCount, freeCount));
      var topics =
          groupDuePartitions(
              image, links, broker.getValue(), CANDIDATES_PER_CHANGE * stepSize, nowNanos);
      List<PartitionId> step = selectStep(topics, stepSize);
      if (!step.isEmpty()) {
        turns.takeTurn(brokerId);
      }
      for (PartitionId partitionId : step) {
        PartitionState state = Objects.requireNonNull(image.getPartition(partitionId));
        batch.addIsrChange(partitionId, state, brokerId, state.isrMask());
        freeCount--;
      }
    }
    return batch.buildRecords();
  }

  private boolean isStable(LastChange lastChange, long nowNanos) {
    return nowNanos - lastChange.appliedNanos() >= delayNanos;
  }

  private static boolean isCatchingUp(PartitionTracker tracker, int brokerId, int candidateCount) {
    return tracker.getFailbackCandidates().getLaggingReplicaCount(brokerId)
        > Math.ceilDiv(
            candidateCount + tracker.getLeaderCount(brokerId), LEADERSHIPS_PER_LAGGING_REPLICA);
  }

  /** Returns those of the first {@code maxCount} candidates that may move now, grouped by topic. */
  private Collection<List<PartitionId>> groupDuePartitions(
      ClusterImage image,
      PeerLinks links,
      Map<PartitionId, LastChange> candidates,
      int maxCount,
      long nowNanos) {
    Map<UUID, List<PartitionId>> topics = new LinkedHashMap<>();
    int visitedCount = 0;
    for (var candidate : candidates.entrySet()) {
      if (visitedCount == maxCount || !isStable(candidate.getValue(), nowNanos)) {
        break;
      }
      PartitionId partitionId = candidate.getKey();
      PartitionState state = image.getPartition(partitionId);
      // A cut link can last, so such a candidate must not hide those behind it.
      if (state != null && !links.reachesFollowers(state, state.replicas()[0])) {
        continue;
      }
      visitedCount++;
      if (state != null && state.partitionEpoch() == candidate.getValue().partitionEpoch()) {
        topics.computeIfAbsent(partitionId.topicId(), _ -> new ArrayList<>()).add(partitionId);
      }
    }
    return topics.values();
  }

  /** Takes whole topics up to {@code stepSize}. Only a topic that is larger by itself is split. */
  private static List<PartitionId> selectStep(Collection<List<PartitionId>> topics, int stepSize) {
    List<PartitionId> step = new ArrayList<>();
    for (List<PartitionId> topic : topics) {
      if (step.size() + topic.size() > stepSize) {
        return step.isEmpty() ? topic.subList(0, stepSize) : step;
      }
      step.addAll(topic);
    }
    return step;
  }
}
