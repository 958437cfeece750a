package io.quorumlog.monitoring.dashboard;

import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.BrokerRegistration.State;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.PartitionGroup;
import io.quorumlog.metadata.PartitionList;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Follows one broker from its fencing or shutdown until it is in every ISR again. */
final class BrokerLoss {
  /** The phases after the commit, each of which ends with a later metadata change. */
  private enum Stage {
    HANDOVER("handover"),
    OUTAGE("outage"),
    CATCH_UP("catch-up"),
    ENDED("");

    final String phaseName;

    Stage(String phaseName) {
      this.phaseName = phaseName;
    }
  }

  /** Why a broker has stopped being active. */
  enum Cause {
    FENCING("was fenced", null),
    RESTART("restarted", "a new process has registered"),
    SHUTDOWN("shut down", "it has requested a controlled shutdown");

    final String predicate;
    final @Nullable String reason;

    Cause(String predicate, @Nullable String reason) {
      this.predicate = predicate;
      this.reason = reason;
    }
  }

  /** The active controller's decision to fence a broker. */
  record FencingDecision(long brokerEpoch, long nanos, String reason) {}

  private final int brokerId;
  private final String id;
  private final String title;
  private final String detail;
  private final @Nullable String reason;
  private final @Nullable FencingDecision decision;
  private final long commitNanos;
  private final long commitMillis;

  /** The phases up to the commit, as far as they are known without the last heartbeat's time. */
  private final List<Failover.Phase> initialPhases;

  private final List<Failover.Phase> laterPhases = new ArrayList<>();
  private @Nullable Long lastHeartbeatNanos;
  private Stage stage = Stage.HANDOVER;
  private long stageStartNanos;

  /** The partitions that have not yet been seen to complete the stage. */
  private PartitionList pendingPartitions;

  BrokerLoss(
      MetadataDelta delta,
      int brokerId,
      Cause cause,
      @Nullable FencingDecision decision,
      long commitNanos,
      long commitMillis) {
    this.commitMillis = commitMillis;
    reason = cause.reason;
    this.brokerId = brokerId;
    this.decision = decision;
    this.commitNanos = commitNanos;
    stageStartNanos = commitNanos;
    if (decision != null) {
      initialPhases =
          List.of(
              new Failover.Phase("detection", null),
              new Failover.Phase("commit", commitNanos - decision.nanos()));
    } else {
      initialPhases =
          cause == Cause.SHUTDOWN
              ? List.of()
              : List.of(new Failover.Phase("detection and commit", null));
    }
    PartitionList partitions = delta.previousImage().listPartitionsOfBroker(brokerId);
    pendingPartitions = partitions;
    int ledCount = 0;
    for (PartitionGroup group : partitions.listGroups(delta.previousImage())) {
      ledCount += group.state().leaderId() == brokerId ? group.getPartitionCount() : 0;
    }
    int unwritableCount = 0;
    for (PartitionGroup group : partitions.listGroups(delta.image())) {
      unwritableCount +=
          lacksReplicas(group.topic(), group.state()) ? group.getPartitionCount() : 0;
    }
    id = "broker-%d-%d".formatted(brokerId, delta.image().getEndOffset());
    title = "Broker %d %s".formatted(brokerId, cause.predicate);
    detail =
        "It led %d of its %d partitions.".formatted(ledCount, pendingPartitions.size())
            + (unwritableCount == 0
                ? ""
                : " Without it, %d were not writable.".formatted(unwritableCount));
  }

  private BrokerLoss(
      Failover failover, Stage stage, ClusterImage image, long nowNanos, long nowMillis) {
    this.stage = stage;
    brokerId = failover.nodeId();
    id = failover.id();
    title = failover.title();
    detail = failover.detail();
    reason = failover.reason();
    decision = null;
    initialPhases =
        failover.phases().stream()
            .takeWhile(phase -> !phase.name().equals(Stage.HANDOVER.phaseName))
            .toList();
    laterPhases.addAll(failover.phases().subList(initialPhases.size(), failover.phases().size()));
    commitMillis = failover.startMillis() + sumKnownMillis(initialPhases);
    commitNanos = nowNanos - TimeUnit.MILLISECONDS.toNanos(nowMillis - commitMillis);
    long outageNanos =
        stage == Stage.CATCH_UP ? Objects.requireNonNull(laterPhases.getLast().nanos()) : 0;
    stageStartNanos = Math.min(nowNanos, commitNanos + outageNanos);
    pendingPartitions = image.listPartitionsOfBroker(brokerId);
  }

  /**
   * Continues another controller's {@code failover}, or returns null unless {@code image} confirms
   * its current phase. That phase's duration includes the offset between their wall clocks.
   */
  static @Nullable BrokerLoss resumeFailover(
      Failover failover, ClusterImage image, long nowNanos, long nowMillis) {
    BrokerRegistration broker = image.getBroker(failover.nodeId());
    if (broker == null) {
      return null;
    }
    Stage stage = broker.state() == State.ACTIVE ? Stage.CATCH_UP : Stage.OUTAGE;
    if (!stage.phaseName.equals(failover.currentPhase())) {
      return null;
    }
    var loss = new BrokerLoss(failover, stage, image, nowNanos, nowMillis);
    loss.handleImage(image, nowNanos);
    return loss.stage == stage ? loss : null;
  }

  String getId() {
    return id;
  }

  int getBrokerId() {
    return brokerId;
  }

  void setLastHeartbeatNanos(long nanos) {
    lastHeartbeatNanos = nanos;
  }

  /** Stops following the broker, because a later loss has begun. */
  void abandon() {
    stage = Stage.ENDED;
  }

  /** Costs constant time, amortized over the broker's partitions. */
  void handleImage(ClusterImage image, long nowNanos) {
    BrokerRegistration broker = image.getBroker(brokerId);
    if (broker == null) {
      abandon();
      return;
    }
    if (stage == Stage.HANDOVER && drainPartitions(image, BrokerLoss::isHandedOver)) {
      startStage(Stage.OUTAGE, nowNanos);
    }
    if (stage == Stage.OUTAGE && broker.state() == State.ACTIVE) {
      pendingPartitions = image.listPartitionsOfBroker(brokerId);
      startStage(Stage.CATCH_UP, nowNanos);
    }
    if (stage == Stage.CATCH_UP
        && drainPartitions(
            image,
            (_, partition) ->
                partition.isInSync(brokerId) || partition.getReplicaBit(brokerId) == 0)) {
      startStage(Stage.ENDED, nowNanos);
    }
  }

  Failover describeFailover() {
    List<Failover.Phase> phases = new ArrayList<>(initialPhases);
    long detectionEndNanos = decision == null ? commitNanos : decision.nanos();
    // A broker that is fenced for a stall, or that has returned, has later heartbeats.
    if (!phases.isEmpty() && lastHeartbeatNanos != null && lastHeartbeatNanos < detectionEndNanos) {
      phases.set(
          0, new Failover.Phase(phases.getFirst().name(), detectionEndNanos - lastHeartbeatNanos));
    }
    long startMillis = commitMillis - sumKnownMillis(phases);
    phases.addAll(laterPhases);
    return new Failover(
        id,
        brokerId,
        decision != null,
        startMillis,
        title,
        detail,
        decision == null ? reason : decision.reason(),
        phases,
        stage == Stage.ENDED ? null : stage.phaseName);
  }

  private static long sumKnownMillis(List<Failover.Phase> phases) {
    return TimeUnit.NANOSECONDS.toMillis(
        phases.stream().mapToLong(phase -> Objects.requireNonNullElse(phase.nanos(), 0L)).sum());
  }

  private static boolean lacksReplicas(TopicImage topic, PartitionState partition) {
    PartitionCondition condition =
        PartitionCondition.classifyPartition(topic, partition, Set.of(), Set.of());
    return condition == PartitionCondition.LEADERLESS
        || condition == PartitionCondition.BELOW_MIN_ISR;
  }

  /** A partition that lacks replicas has nothing to hand over: it waits for the outage to end. */
  private static boolean isHandedOver(TopicImage topic, PartitionState partition) {
    return partition.elrMask() == 0 || lacksReplicas(topic, partition);
  }

  private boolean drainPartitions(
      ClusterImage image, BiPredicate<TopicImage, PartitionState> isComplete) {
    pendingPartitions =
        pendingPartitions.dropWhile(image, group -> isComplete.test(group.topic(), group.state()));
    return pendingPartitions.isEmpty();
  }

  private void startStage(Stage nextStage, long nowNanos) {
    // Unless a later entry ends the handover, only the new leaders know when writes resume.
    boolean isUnknown = stage == Stage.HANDOVER && nowNanos == commitNanos;
    laterPhases.add(
        new Failover.Phase(stage.phaseName, isUnknown ? null : nowNanos - stageStartNanos));
    stage = nextStage;
    // The outage includes the handover.
    stageStartNanos = nextStage == Stage.OUTAGE ? commitNanos : nowNanos;
  }
}
