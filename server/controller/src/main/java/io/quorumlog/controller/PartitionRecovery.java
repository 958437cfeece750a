package io.quorumlog.controller;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.Timing;
import io.quorumlog.controller.RecoveryTable.Answer;
import io.quorumlog.controller.RecoveryTable.Recovery;
import io.quorumlog.controller.leadership.OperatorElections;
import io.quorumlog.controller.leadership.PartitionSet;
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
import java.util.HashSet;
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

  /** The share of the heap that the probes in flight may take, and the size of one question. */
  private static final int PROBE_HEAP_DIVISOR = 32;

  private static final int PROBED_PARTITION_BYTES = 128;
  private static final int MIN_PARTITIONS_PER_PROBE = 64;

  /** A question about a partition that has no leader in the committed {@code leaderEpoch}. */
  private record Question(PartitionId partitionId, int leaderEpoch) {}

  /** The results of one task. {@code waitingPartitions} have just started their timeout. */
  private record Round(
      List<Election> elections, List<Election> uncleanElections, PartitionSet waitingPartitions) {}

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final MetadataView committed;
  private final PartitionTracker tracker;
  private final DecisionPipeline pipeline;
  private final LivenessMonitor liveness;

  /** The value of {@link ControllerSettings#RECOVERY_WAIT}, which is negative if it is off. */
  private final long waitNanos;

  private final RecoveryTable recoveries = new RecoveryTable();
  private final PartitionSet changedPartitions = new PartitionSet();

  /** The partitions that each broker has yet to be asked about. */
  private final Map<Integer, PartitionSet> unaskedPartitions = new TreeMap<>();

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
    delta.deletedTopicIds().forEach(recoveries::removeTopic);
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
    PartitionState state = pipeline.getImage().getPartition(partitionId);
    return state == null
        ? null
        : findPosition(recoveries.getRecovery(partitionId, state.leaderEpoch()), brokerId);
  }

  private @Nullable ReplicaPosition findPosition(Recovery recovery, int brokerId) {
    BrokerRegistration broker = pipeline.getImage().getBroker(brokerId);
    Answer answer = recovery.findAnswer(brokerId);
    return broker != null
            && broker.state() == BrokerRegistration.State.ACTIVE
            && answer != null
            && answer.brokerEpoch() == broker.brokerEpoch()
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
        recoveries.removeRecovery(partitionId);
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
    Round round = new Round(new ArrayList<>(), new ArrayList<>(), new PartitionSet());
    for (PartitionId partitionId : changedPartitions.takeOldest(MAX_PARTITIONS_PER_TASK)) {
      examinePartition(partitionId, round);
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
      scheduleExamination(waitNanos, round.waitingPartitions());
    }
    List.copyOf(unaskedPartitions.keySet()).forEach(this::probeBroker);
    examinationScheduled = false;
    markChanged(List.of());
  }

  private void scheduleExamination(long delayNanos, PartitionSet partitionIds) {
    loop.schedule(delayNanos, () -> markChanged(partitionIds));
  }

  /** Returns the partition's state if it has no leader, in a leader epoch that is committed. */
  private @Nullable PartitionState findLeaderlessState(PartitionId partitionId) {
    PartitionState state = pipeline.getImage().getPartition(partitionId);
    PartitionState committedState = committed.getImage().getPartition(partitionId);
    return state != null
            && committedState != null
            && state.leaderId() == PartitionState.NO_LEADER
            && state.leaderEpoch() == committedState.leaderEpoch()
        ? state
        : null;
  }

  private void examinePartition(PartitionId partitionId, Round round) {
    PartitionState state = findLeaderlessState(partitionId);
    if (state == null) {
      return;
    }
    ClusterImage image = pipeline.getImage();
    Recovery recovery = recoveries.getRecovery(partitionId, state.leaderEpoch());
    Outcome outcome =
        RecoveryRule.evaluateAnswers(
            image, partitionId, state, (_, brokerId) -> findPosition(recovery, brokerId));
    if (outcome instanceof Outcome.Electable(Election election)) {
      round.elections().add(election);
      return;
    }
    requestMissingPositions(image, partitionId, state, recovery);
    if (waitNanos >= 0
        && outcome instanceof Outcome.AwaitsBrokers(Election election, int intactElrCount)
        && intactElrCount >= MIN_ELR_COUNT_AFTER_TIMEOUT) {
      if (recovery.deadlineNanos() == 0) {
        recoveries.putRecovery(partitionId, recovery.withDeadline(loop.getNanos() + waitNanos));
        round.waitingPartitions().add(partitionId);
      } else if (loop.getNanos() >= recovery.deadlineNanos()) {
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
          && needsAnswer(recovery, brokerId)) {
        unaskedPartitions.computeIfAbsent(brokerId, _ -> new PartitionSet()).add(partitionId);
      }
    }
  }

  private boolean needsAnswer(Recovery recovery, int brokerId) {
    Answer answer = recovery.findAnswer(brokerId);
    return answer == null
        || findPosition(recovery, brokerId) == null
        || (answer.position().damaged() && loop.getNanos() >= answer.pollNanos());
  }

  private void probeBroker(int brokerId) {
    if (pipeline.isClosed() || probedBrokerIds.contains(brokerId)) {
      return;
    }
    BrokerRegistration broker = pipeline.getImage().getBroker(brokerId);
    if (broker == null || broker.state() != BrokerRegistration.State.ACTIVE) {
      // Its partitions are examined again once it is active.
      unaskedPartitions.remove(brokerId);
      return;
    }
    List<Question> questions = takeQuestions(brokerId);
    if (!questions.isEmpty()) {
      probedBrokerIds.add(brokerId);
      ProbeRequest request =
          new ProbeRequest(committed.getImage().getEndOffset(), listPartitionIds(questions));
      liveness.sendProbe(
          broker,
          request,
          Timing.QUERY_TIMEOUT_NANOS,
          result -> handleProbeResult(broker, questions, result));
    }
  }

  /** Returns the questions of the broker's next probe, or none if all are answered. */
  private List<Question> takeQuestions(int brokerId) {
    int maxCount =
        Math.clamp(
            runtime.getMaxHeapBytes()
                / (PROBE_HEAP_DIVISOR * PROBED_PARTITION_BYTES)
                / pipeline.getImage().getBrokers().size(),
            MIN_PARTITIONS_PER_PROBE,
            MAX_PARTITIONS_PER_TASK);
    List<Question> questions = new ArrayList<>();
    PartitionSet partitionIds = unaskedPartitions.getOrDefault(brokerId, new PartitionSet());
    while (questions.size() < maxCount && !partitionIds.isEmpty()) {
      for (PartitionId partitionId : partitionIds.takeOldest(maxCount - questions.size())) {
        PartitionState state = findLeaderlessState(partitionId);
        if (state != null
            && needsAnswer(recoveries.getRecovery(partitionId, state.leaderEpoch()), brokerId)) {
          questions.add(new Question(partitionId, state.leaderEpoch()));
        }
      }
    }
    if (partitionIds.isEmpty()) {
      unaskedPartitions.remove(brokerId);
    }
    return questions;
  }

  private void handleProbeResult(
      BrokerRegistration broker, List<Question> questions, BrokerProbe.Result result) {
    Runnable reexamine =
        () -> {
          probedBrokerIds.remove(broker.brokerId());
          markChanged(listPartitionIds(questions));
          probeBroker(broker.brokerId());
        };
    if (result instanceof BrokerProbe.Result.Answered(List<ReplicaPosition> positions)
        && positions.size() == questions.size()) {
      recordAnswers(broker, questions, positions);
      reexamine.run();
    } else {
      runtime.countEvent("controller.position_probe_failed");
      loop.schedule(Timing.RETRY_BACKOFF_NANOS, reexamine);
    }
  }

  private void recordAnswers(
      BrokerRegistration broker, List<Question> questions, List<ReplicaPosition> positions) {
    var damagedIds = new PartitionSet();
    for (int index = 0; index < questions.size(); index++) {
      PartitionId partitionId = questions.get(index).partitionId();
      PartitionState state = findLeaderlessState(partitionId);
      if (state == null || state.leaderEpoch() != questions.get(index).leaderEpoch()) {
        continue;
      }
      ReplicaPosition position = positions.get(index);
      long pollNanos = 0;
      if (position.damaged()) {
        pollNanos = loop.getNanos() + Timing.POLL_INTERVAL_NANOS;
        damagedIds.add(partitionId);
      }
      var answer = new Answer(broker.brokerId(), broker.brokerEpoch(), position, pollNanos);
      recoveries.putRecovery(
          partitionId, recoveries.getRecovery(partitionId, state.leaderEpoch()).withAnswer(answer));
    }
    if (!damagedIds.isEmpty()) {
      scheduleExamination(Timing.POLL_INTERVAL_NANOS, damagedIds);
    }
  }

  private static List<PartitionId> listPartitionIds(List<Question> questions) {
    return questions.stream().map(Question::partitionId).toList();
  }
}
