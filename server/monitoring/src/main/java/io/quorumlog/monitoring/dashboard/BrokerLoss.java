package io.quorumlog.monitoring.dashboard;

import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.BrokerRegistration.State;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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

  /** The active controller's decision to fence a broker. */
  record FencingDecision(long brokerEpoch, long nanos, String evidence) {}

  private final int brokerId;
  private final String title;
  private final String detail;
  private final @Nullable FencingDecision decision;
  private final long commitNanos;
  private final List<Failover.Phase> laterPhases = new ArrayList<>();
  private @Nullable Long lastHeartbeatNanos;
  private Stage stage = Stage.HANDOVER;
  private long stageStartNanos;

  /** The partitions that have not yet been seen to complete the stage. */
  private ArrayDeque<PartitionId> pendingPartitions;

  BrokerLoss(
      MetadataDelta delta,
      int brokerId,
      String cause,
      @Nullable FencingDecision decision,
      long commitNanos) {
    this.brokerId = brokerId;
    this.decision = decision;
    this.commitNanos = commitNanos;
    stageStartNanos = commitNanos;
    pendingPartitions = new ArrayDeque<>(delta.previousImage().listPartitionsOfBroker(brokerId));
    long ledCount =
        pendingPartitions.stream()
            .filter(
                id ->
                    Objects.requireNonNull(delta.previousImage().getPartition(id)).leaderId()
                        == brokerId)
            .count();
    title = "Broker %d %s".formatted(brokerId, cause);
    detail =
        "It led %d of its %d partitions.".formatted(ledCount, pendingPartitions.size())
            + (decision == null ? "" : " Evidence: " + decision.evidence());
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
    if (stage == Stage.HANDOVER && drainPartitions(image, BrokerLoss::isWritable)) {
      startStage(Stage.OUTAGE, nowNanos);
    }
    if (stage == Stage.OUTAGE && broker.state() == State.ACTIVE) {
      pendingPartitions = new ArrayDeque<>(image.listPartitionsOfBroker(brokerId));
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

  /** Describes the loss, given the wall-clock time that corresponds to {@code nowNanos}. */
  Failover describeFailover(long nowNanos, long nowMillis) {
    List<Failover.Phase> phases = new ArrayList<>();
    long startNanos = decision == null ? commitNanos : decision.nanos();
    if (decision != null) {
      phases.add(new Failover.Phase("commit", (commitNanos - startNanos) / 1e6));
    }
    // A broker that is fenced for a stall, or that has returned, has later heartbeats.
    if (lastHeartbeatNanos != null && lastHeartbeatNanos < startNanos) {
      phases.addFirst(
          new Failover.Phase(
              decision == null ? "detection and commit" : "detection",
              (startNanos - lastHeartbeatNanos) / 1e6));
      startNanos = lastHeartbeatNanos;
    }
    phases.addAll(laterPhases);
    return new Failover(
        nowMillis - TimeUnit.NANOSECONDS.toMillis(nowNanos - startNanos),
        title,
        detail,
        phases,
        stage == Stage.ENDED ? null : stage.phaseName);
  }

  private static boolean isWritable(TopicImage topic, PartitionState partition) {
    return partition.elrMask() == 0
        && PartitionCondition.classifyPartition(topic, partition)
                .compareTo(PartitionCondition.BELOW_MIN_ISR)
            > 0;
  }

  private boolean drainPartitions(
      ClusterImage image, BiPredicate<TopicImage, PartitionState> isComplete) {
    while (!pendingPartitions.isEmpty()) {
      PartitionId partitionId = pendingPartitions.getFirst();
      TopicImage topic = image.getTopic(partitionId.topicId());
      if (topic != null
          && !isComplete.test(topic, topic.getPartition(partitionId.partitionIndex()))) {
        return false;
      }
      pendingPartitions.removeFirst();
    }
    return true;
  }

  private void startStage(Stage nextStage, long nowNanos) {
    laterPhases.add(new Failover.Phase(stage.phaseName, (nowNanos - stageStartNanos) / 1e6));
    stage = nextStage;
    stageStartNanos = nowNanos;
  }
}
