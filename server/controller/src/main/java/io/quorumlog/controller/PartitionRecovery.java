package io.quorumlog.controller;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.Timing;
import io.quorumlog.controller.leadership.OperatorElections;
import io.quorumlog.controller.leadership.PartitionTracker;
import io.quorumlog.controller.leadership.RecoveryRule;
import io.quorumlog.controller.leadership.RecoveryRule.Election;
import io.quorumlog.controller.leadership.RecoveryRule.Outcome;
import io.quorumlog.controller.liveness.BrokerProbe;
import io.quorumlog.controller.liveness.LivenessMonitor;
import io.quorumlog.controllerclient.LocalReplicas.ReplicaPosition;
import io.quorumlog.controllerclient.message.ProbeRequest;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.Handovers;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects the log positions of all replicas of leaderless partitions, and elects by {@link
 * RecoveryRule}. A partition is examined only when it, one of its brokers or its answers change.
 *
 * <p>A broker answers after applying the committed leader epoch that has no leader, so an answer
 * stays true for as long as that leader epoch and the broker's incarnation last. Only damage can
 * end meanwhile, by a range repair, so a broker that reports some is polled.
 */
final class PartitionRecovery implements ReplicaAnswers {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionRecovery.class);
  private static final int MAX_PARTITIONS_PER_TASK = 10_000;

  /** With fewer answers from ELR members, a single rollback would lose records. */
  private static final int MIN_ELR_COUNT_AFTER_TIMEOUT = 2;

  private record Answer(long brokerEpoch, ReplicaPosition position, long receivedNanos) {}

  /** The results of one task. {@code waitingPartitions} have just started their timeout. */
  private record Round(
      List<Election> elections,
      List<Election> uncleanElections,
      List<PartitionId> waitingPartitions) {}

  /** The recovery of one partition in one leader epoch. */
  private static final class Recovery {
    final int leaderEpoch;
    final Map<Integer, Answer> answersByBrokerId = new HashMap<>(4);

    /** When the wait for inactive brokers ends. Never, unless the timeout is switched on. */
    long deadlineNanos = Long.MAX_VALUE;

    Recovery(int leaderEpoch) {
      this.leaderEpoch = leaderEpoch;
    }
  }

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final MetadataView committed;
  private final PartitionTracker tracker;
  private final DecisionPipeline pipeline;
  private final LivenessMonitor liveness;

  /** The value of {@link ControllerSettings#RECOVERY_WAIT}, which is negative if it is off. */
  private final long waitNanos;

  private final Map<PartitionId, Recovery> recoveries = new HashMap<>();
  private final LinkedHashSet<PartitionId> changedPartitions = new LinkedHashSet<>();

  /** The partitions that each broker has yet to be asked about. */
  private final Map<Integer, Set<PartitionId>> unaskedPartitions = new TreeMap<>();

  private final Set<Integer> probedBrokerIds = new HashSet<>();
  private boolean examinationScheduled;

  PartitionRecovery(ControllerContext context, DecisionPipeline pipeline) {
    this.runtime = context.runtime();
    this.loop = context.loop();
    this.committed = context.committed();
    this.tracker = context.tracker();
    this.pipeline = pipeline;
    this.liveness = context.liveness();
    this.waitNanos = context.config().recoveryWaitNanos();
    markChanged(tracker.getLeaderlessPartitions());
  }

  /** Follows the committed image. The tracker has already applied {@code delta}. */
  void handleDelta(MetadataDelta delta) {
    if (!delta.deletedTopicIds().isEmpty()) {
      recoveries.keySet().retainAll(tracker.getLeaderlessPartitions());
    }
    if (tracker.getLeaderlessPartitions().isEmpty()) {
      recoveries.clear();
      return;
    }
    markChanged(delta.changedPartitions());
    Handovers before = delta.previousImage().getHandovers();
    Handovers after = delta.image().getHandovers();
    markRemovedBrokers(
        delta.image(), before.detachedProcessesByBrokerId(), after.detachedProcessesByBrokerId());
    markRemovedBrokers(
        delta.image(),
        before.presumedRestartOffsetsByBrokerId(),
        after.presumedRestartOffsetsByBrokerId());
    for (int brokerId : delta.changedBrokerIds()) {
      BrokerRegistration previous = delta.previousImage().getBroker(brokerId);
      BrokerRegistration current = delta.image().getBroker(brokerId);
      if (previous == null || current == null || previous.state() != current.state()) {
        markChanged(delta.image().listPartitionsOfBroker(brokerId));
      }
    }
  }

  @Override
  public @Nullable ReplicaPosition findPosition(PartitionId partitionId, int brokerId) {
    Recovery recovery = recoveries.get(partitionId);
    PartitionState state = pipeline.getImage().getPartition(partitionId);
    BrokerRegistration broker = pipeline.getImage().getBroker(brokerId);
    if (recovery == null
        || state == null
        || state.leaderEpoch() != recovery.leaderEpoch
        || broker == null
        || broker.state() != BrokerRegistration.State.ACTIVE) {
      return null;
    }
    Answer answer = recovery.answersByBrokerId.get(brokerId);
    return answer != null && answer.brokerEpoch() == broker.brokerEpoch()
        ? answer.position()
        : null;
  }

  /** Marks the partitions of the broker ids that are keys of {@code before} alone. */
  private void markRemovedBrokers(
      ClusterImage image, Map<Integer, ?> before, Map<Integer, ?> after) {
    before.keySet().stream()
        .filter(brokerId -> !after.containsKey(brokerId))
        .forEach(brokerId -> markChanged(image.listPartitionsOfBroker(brokerId)));
  }

  private void markChanged(Collection<PartitionId> partitionIds) {
    Set<PartitionId> leaderlessPartitions = tracker.getLeaderlessPartitions();
    for (PartitionId partitionId : partitionIds) {
      if (leaderlessPartitions.contains(partitionId)) {
        changedPartitions.add(partitionId);
      } else {
        recoveries.remove(partitionId);
      }
    }
    if (!examinationScheduled && !changedPartitions.isEmpty()) {
      examinationScheduled = true;
      loop.execute(this::examineChangedPartitions);
    }
  }

  private void examineChangedPartitions() {
    if (pipeline.isClosed()) {
      return;
    }
    Round round = new Round(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (int count = 0; count < MAX_PARTITIONS_PER_TASK && !changedPartitions.isEmpty(); count++) {
      examinePartition(changedPartitions.removeFirst(), round);
    }
    if (!round.elections().isEmpty()) {
      LOG.info("Electing leaders in {} partitions with an empty ISR", round.elections().size());
      runtime.countEvent("controller.recovery_election");
      pipeline.appendRecords(RecoveryRule.planElections(pipeline.getImage(), round.elections()));
    }
    if (!round.uncleanElections().isEmpty()) {
      LOG.warn(
          "Electing leaders in {} partitions without their missing brokers, because {} has passed",
          round.uncleanElections().size(),
          ControllerSettings.RECOVERY_WAIT.key());
      runtime.countEvent("controller.recovery_timed_out");
      pipeline.appendRecords(
          OperatorElections.planUncleanElections(pipeline.getImage(), round.uncleanElections()));
    }
    if (!round.waitingPartitions().isEmpty()) {
      loop.schedule(waitNanos, () -> markChanged(round.waitingPartitions()));
    }
    List.copyOf(unaskedPartitions.keySet()).forEach(this::probeBroker);
    examinationScheduled = false;
    markChanged(List.of());
  }

  private void examinePartition(PartitionId partitionId, Round round) {
    ClusterImage image = pipeline.getImage();
    PartitionState state = image.getPartition(partitionId);
    PartitionState committedState = committed.getImage().getPartition(partitionId);
    if (state == null
        || committedState == null
        || state.leaderId() != PartitionState.NO_LEADER
        || state.leaderEpoch() != committedState.leaderEpoch()) {
      return;
    }
    Recovery recovery =
        recoveries.compute(
            partitionId,
            (_, existing) ->
                existing != null && existing.leaderEpoch == state.leaderEpoch()
                    ? existing
                    : new Recovery(state.leaderEpoch()));
    Outcome outcome = RecoveryRule.evaluateAnswers(image, partitionId, state, this);
    if (outcome instanceof Outcome.Electable(Election election)) {
      round.elections().add(election);
      return;
    }
    requestMissingPositions(image, partitionId, state, recovery);
    if (waitNanos >= 0
        && outcome instanceof Outcome.AwaitsBrokers(Election election, int intactElrCount)
        && intactElrCount >= MIN_ELR_COUNT_AFTER_TIMEOUT) {
      if (recovery.deadlineNanos == Long.MAX_VALUE) {
        recovery.deadlineNanos = loop.getNanos() + waitNanos;
        round.waitingPartitions().add(partitionId);
      } else if (loop.getNanos() >= recovery.deadlineNanos) {
        round.uncleanElections().add(election);
      }
    }
  }

  /** Only an active broker's answer counts, because the best replica must be able to lead. */
  private void requestMissingPositions(
      ClusterImage image, PartitionId partitionId, PartitionState state, Recovery recovery) {
    for (int brokerId : state.replicas()) {
      BrokerRegistration broker = image.getBroker(brokerId);
      if (broker != null
          && broker.state() == BrokerRegistration.State.ACTIVE
          && needsAnswer(partitionId, recovery, brokerId)) {
        unaskedPartitions.computeIfAbsent(brokerId, _ -> new LinkedHashSet<>()).add(partitionId);
      }
    }
  }

  private boolean needsAnswer(PartitionId partitionId, Recovery recovery, int brokerId) {
    Answer answer = recovery.answersByBrokerId.get(brokerId);
    return answer == null
        || findPosition(partitionId, brokerId) == null
        || (answer.position().damaged()
            && loop.getNanos() - answer.receivedNanos() >= Timing.POLL_INTERVAL_NANOS);
  }

  private void probeBroker(int brokerId) {
    if (pipeline.isClosed() || probedBrokerIds.contains(brokerId)) {
      return;
    }
    Set<PartitionId> partitionIds = unaskedPartitions.remove(brokerId);
    BrokerRegistration broker = pipeline.getImage().getBroker(brokerId);
    if (partitionIds == null || broker == null) {
      return;
    }
    Map<PartitionId, Recovery> askedRecoveries = new LinkedHashMap<>();
    for (PartitionId partitionId : partitionIds) {
      Recovery recovery = recoveries.get(partitionId);
      if (recovery != null && needsAnswer(partitionId, recovery, brokerId)) {
        askedRecoveries.put(partitionId, recovery);
      }
    }
    if (!askedRecoveries.isEmpty()) {
      probedBrokerIds.add(brokerId);
      ProbeRequest request =
          new ProbeRequest(
              committed.getImage().getEndOffset(), List.copyOf(askedRecoveries.keySet()));
      liveness.sendProbe(
          broker,
          request,
          Timing.QUERY_TIMEOUT_NANOS,
          result -> handleProbeResult(broker, askedRecoveries, result));
    }
  }

  private void handleProbeResult(
      BrokerRegistration broker,
      Map<PartitionId, Recovery> askedRecoveries,
      BrokerProbe.Result result) {
    Runnable reexamine =
        () -> {
          probedBrokerIds.remove(broker.brokerId());
          markChanged(askedRecoveries.keySet());
          probeBroker(broker.brokerId());
        };
    if (result instanceof BrokerProbe.Result.Answered(List<ReplicaPosition> positions)
        && positions.size() == askedRecoveries.size()) {
      int index = 0;
      for (Recovery recovery : askedRecoveries.values()) {
        recovery.answersByBrokerId.put(
            broker.brokerId(),
            new Answer(broker.brokerEpoch(), positions.get(index++), loop.getNanos()));
      }
      if (positions.stream().anyMatch(ReplicaPosition::damaged)) {
        loop.schedule(Timing.POLL_INTERVAL_NANOS, () -> markChanged(askedRecoveries.keySet()));
      }
      reexamine.run();
    } else {
      runtime.countEvent("controller.position_probe_failed");
      loop.schedule(Timing.RETRY_BACKOFF_NANOS, reexamine);
    }
  }
}
