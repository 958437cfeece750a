package io.quorumlog.bench.fault;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.quorumlog.bench.cluster.ClusterClient;
import io.quorumlog.bench.cluster.ClusterView;
import io.quorumlog.bench.report.FaultResult;
import io.quorumlog.harness.fault.FaultTargets;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DescribeQuorumResponseData.ReplicaState;
import org.jspecify.annotations.Nullable;

/**
 * Faults at fixed times after {@code --start-at}. Every machine of a run reads the same schedule,
 * so injectors and load generators act together without exchanging a message.
 */
public record FaultSchedule(List<Entry> faults) {
  /** How long before a fault, by default, its targets are resolved and its probes are prepared. */
  static final Duration PREPARATION_TIME = Duration.ofSeconds(1);

  /** The default interval of heartbeats. */
  private static final int MAX_OFFSET_MILLIS = 100;

  /** What happens to the targets. Another tool injects and undoes an {@code external} fault. */
  public enum Action {
    @JsonProperty("kill")
    KILL,
    @JsonProperty("terminate")
    TERMINATE,
    @JsonProperty("pause")
    PAUSE,
    @JsonProperty("external")
    EXTERNAL
  }

  /**
   * One fault.
   *
   * @param name the row of the result table that it belongs to
   * @param outageSeconds the time from the fault until its undo
   * @param recoverySeconds how long the cluster is observed after the undo
   * @param leaderOf a partition, as {@code TOPIC-NUMBER}, whose preferred leader is a target too
   * @param controllerCount how many controllers are targets: the active one, then the lowest ids
   * @param preparationSeconds replaces {@link #PREPARATION_TIME} if it is longer
   */
  public record Entry(
      String name,
      Action action,
      int atSeconds,
      int outageSeconds,
      int recoverySeconds,
      List<Integer> brokerIds,
      @Nullable String leaderOf,
      int controllerCount,
      int preparationSeconds) {
    public Entry {
      brokerIds = brokerIds == null ? List.of() : List.copyOf(brokerIds);
      preparationSeconds = Math.max(preparationSeconds, (int) PREPARATION_TIME.toSeconds());
      if (name == null || !name.matches("\\S+") || action == null) {
        throw new IllegalArgumentException(
            "a fault needs a name without spaces and an action, got name=%s, action=%s"
                .formatted(name, action));
      }
      if (outageSeconds < 1 || recoverySeconds < 1) {
        throw new IllegalArgumentException(
            "%s needs outageSeconds and recoverySeconds of at least 1, got %d and %d"
                .formatted(name, outageSeconds, recoverySeconds));
      }
      if (leaderOf != null && !leaderOf.matches(".+-[0-9]{1,9}")) {
        throw new IllegalArgumentException(
            "%s needs leaderOf as TOPIC-NUMBER, got %s".formatted(name, leaderOf));
      }
      if (controllerCount < 0 || (brokerIds.size() + controllerCount == 0 && leaderOf == null)) {
        throw new IllegalArgumentException(
            "%s needs a target, got brokerIds=%s, controllerCount=%d"
                .formatted(name, brokerIds, controllerCount));
      }
    }

    boolean hasBrokerTarget() {
      return !brokerIds.isEmpty() || leaderOf != null;
    }

    public boolean isQuorumLost(int voterCount) {
      return 2 * controllerCount >= voterCount;
    }

    /**
     * Adds an offset that every machine derives from {@code atSeconds}. Heartbeats are aligned to
     * the wall clock, so faults at whole seconds would all directly follow one.
     */
    Instant getFaultTime(Instant startTime) {
      int offsetMillis =
          action == Action.EXTERNAL
              ? 0
              : new SplittableRandom(atSeconds).nextInt(MAX_OFFSET_MILLIS);
      return startTime.plusSeconds(atSeconds).plusMillis(offsetMillis);
    }

    Instant getUndoTime(Instant startTime) {
      return startTime.plusSeconds(atSeconds).plusSeconds(outageSeconds);
    }

    Instant getEndTime(Instant startTime) {
      return getUndoTime(startTime).plusSeconds(recoverySeconds);
    }

    FaultResult.Span getSpan() {
      return new FaultResult.Span(
          atSeconds,
          atSeconds + outageSeconds,
          atSeconds + outageSeconds + recoverySeconds,
          hasBrokerTarget());
    }

    /** Sleeps until the observation of the recovery has ended. */
    public void awaitEnd(Instant startTime) throws InterruptedException {
      sleepUntil(getEndTime(startTime).plus(PREPARATION_TIME));
    }

    /** Sleeps until the preparation begins, and returns the ids of the targets at that time. */
    Set<Integer> awaitTargetIds(Instant startTime, ClusterClient client)
        throws IOException, InterruptedException {
      sleepUntil(startTime.plusSeconds(atSeconds - preparationSeconds));
      Set<Integer> targetIds = new TreeSet<>(brokerIds);
      if (leaderOf != null) {
        int separatorIndex = leaderOf.lastIndexOf('-');
        var name =
            new TopicPartition(
                leaderOf.substring(0, separatorIndex),
                Integer.parseInt(leaderOf.substring(separatorIndex + 1)));
        var partition =
            ClusterView.fromMetadata(client.fetchMetadata(List.of(name.topic())))
                .partitions()
                .get(name);
        if (partition == null) {
          throw new IOException(
              "leaderOf=%s is not a partition of this cluster".formatted(leaderOf));
        }
        targetIds.add(partition.replicaNodes().getFirst());
      }
      if (controllerCount > 0) {
        var quorum = client.describeQuorum();
        List<Integer> voterIds =
            quorum.currentVoters().stream().map(ReplicaState::replicaId).sorted().toList();
        targetIds.addAll(
            new FaultTargets(brokerIds, voterIds)
                .selectControllers(quorum.leaderId(), controllerCount));
      }
      return targetIds;
    }
  }

  public FaultSchedule {
    if (faults == null || faults.isEmpty()) {
      throw new IllegalArgumentException("faults must list at least one fault");
    }
    faults = List.copyOf(faults);
    Instant previousEndTime = Instant.EPOCH;
    for (Entry fault : faults) {
      long minSeconds = previousEndTime.getEpochSecond() + fault.preparationSeconds;
      if (fault.atSeconds < minSeconds) {
        throw new IllegalArgumentException(
            "%s overlaps the previous fault: atSeconds must be at least %d, got %d"
                .formatted(fault.name, minSeconds, fault.atSeconds));
      }
      previousEndTime = fault.getEndTime(Instant.EPOCH);
    }
  }

  /** Returns the {@link System#nanoTime} of {@code time}, even if that has already passed. */
  static long sleepUntil(Instant time) throws InterruptedException {
    Duration delay = Duration.between(Instant.now(), time);
    long timeNanos = System.nanoTime() + delay.toNanos();
    Thread.sleep(delay);
    return timeNanos;
  }
}
