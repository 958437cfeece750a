package io.quorumlog.controller.leadership;

import io.quorumlog.common.PartitionId;
import io.quorumlog.controllerclient.message.LivenessMessage.Heartbeat;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.PartitionState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Returns leadership to preferred replicas, in steps that each broker's own state determines. A
 * restarted broker has neither compiled code nor client connections, so all its leaderships at once
 * would stall its event loop.
 *
 * <p>A step moves all the partitions of a topic together. Their clients are then redirected once,
 * and no refusal waits in a response for the commit of a partition that has stayed.
 *
 * @param delayNanos how long a partition must have been unchanged, with its preferred replica in
 *     sync
 * @param maxChangeCount the most leaderships that one step moves to one broker
 */
public record Failback(long delayNanos, int maxChangeCount) {

  /** What a broker's heartbeats show about its capacity for further leaderships. */
  public enum Capacity {
    /** It has failed, is slow, or has recently stalled, as while it starts on a busy machine. */
    NONE,
    /** Its event loop or disk has recently been late, so its steps keep their initial size. */
    LIMITED,
    /** Each step may double its leaderships. */
    AMPLE
  }

  /** A broker whose recent work was delayed by more than this has limited capacity. */
  private static final long LATE_WORK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A broker whose recent work was delayed by more than this would stall its new clients. */
  private static final long STALLED_WORK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Two topics of the most partitions that placement gives to one leader. */
  private static final int INITIAL_STEP_SIZE = 128;

  /** Keeps the steps of all brokers together below the size limit of an entry. */
  private static final int MAX_ENTRY_CHANGE_COUNT = 100_000;

  /**
   * A broker that is still copying logs would be a slow leader, so its leaderships wait for this
   * many delays at most.
   */
  private static final int MAX_CATCH_UP_DELAY_COUNT = 300;

  /** Returns whether any partition has been stable for long enough. */
  public boolean isDue(PartitionTracker tracker, long nowNanos) {
    var candidates = tracker.getFailbackCandidates().values();
    return !candidates.isEmpty()
        && nowNanos - candidates.iterator().next().appliedNanos() >= delayNanos;
  }

  /** Returns the capacity of a broker that is not known to be slow. */
  public static Capacity assessCapacity(@Nullable Heartbeat heartbeat) {
    if (heartbeat == null || heartbeat.timing().workDelayNanos() > STALLED_WORK_NANOS) {
      return Capacity.NONE;
    }
    return heartbeat.timing().workDelayNanos() > LATE_WORK_NANOS
        ? Capacity.LIMITED
        : Capacity.AMPLE;
  }

  /** Plans the next step of every broker. {@code capacities} maps a broker id to its capacity. */
  public List<MetadataRecord> planBatch(
      ClusterImage image,
      PartitionTracker tracker,
      IntFunction<Capacity> capacities,
      long nowNanos) {
    ChangeBatch batch = new ChangeBatch(image);
    int changeCount = 0;
    for (var broker : groupDuePartitions(image, tracker, nowNanos).entrySet()) {
      int brokerId = broker.getKey();
      int stepSize =
          switch (capacities.apply(brokerId)) {
            case NONE -> 0;
            case LIMITED -> INITIAL_STEP_SIZE;
            case AMPLE -> Math.max(INITIAL_STEP_SIZE, tracker.getLeaderCount(brokerId));
          };
      stepSize = Math.min(stepSize, Math.min(maxChangeCount, MAX_ENTRY_CHANGE_COUNT - changeCount));
      for (PartitionId partitionId : selectStep(broker.getValue().values(), stepSize)) {
        PartitionState state = Objects.requireNonNull(image.getPartition(partitionId));
        batch.addIsrChange(partitionId, state, brokerId, state.isrMask());
        changeCount++;
      }
    }
    return batch.buildRecords();
  }

  /** Returns the partitions that may move now, by preferred broker id and topic id. */
  private Map<Integer, Map<UUID, List<PartitionId>>> groupDuePartitions(
      ClusterImage image, PartitionTracker tracker, long nowNanos) {
    Map<Integer, Map<UUID, List<PartitionId>>> groups = new LinkedHashMap<>();
    Map<Integer, Boolean> catchUpStates = new HashMap<>();
    for (var candidate : tracker.getFailbackCandidates().entrySet()) {
      long ageNanos = nowNanos - candidate.getValue().appliedNanos();
      if (ageNanos < delayNanos) {
        break;
      }
      PartitionId partitionId = candidate.getKey();
      PartitionState state = image.getPartition(partitionId);
      if (state != null
          && state.partitionEpoch() == candidate.getValue().partitionEpoch()
          && (ageNanos / MAX_CATCH_UP_DELAY_COUNT >= delayNanos
              || !catchUpStates.computeIfAbsent(
                  state.replicas()[0], brokerId -> isCatchingUp(image, brokerId)))) {
        groups
            .computeIfAbsent(state.replicas()[0], _ -> new LinkedHashMap<>())
            .computeIfAbsent(partitionId.topicId(), _ -> new ArrayList<>())
            .add(partitionId);
      }
    }
    return groups;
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

  /** A reassignment's copies do not count, because they are throttled. */
  private static boolean isCatchingUp(ClusterImage image, int brokerId) {
    return image.listPartitionsOfBroker(brokerId).stream()
        .map(image::getPartition)
        .anyMatch(
            state ->
                state != null
                    && state.leaderId() != PartitionState.NO_LEADER
                    && ((state.isrMask() | state.getAddedMask()) & state.getReplicaBit(brokerId))
                        == 0);
  }
}
