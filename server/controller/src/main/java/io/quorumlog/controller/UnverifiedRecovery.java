package io.quorumlog.controller;

import io.quorumlog.common.PartitionId;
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
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects the log positions of all replicas of leaderless partitions, and elects by {@link
 * RecoveryRule}. A partition is examined only when it, one of its brokers or its answers change.
 *
 * <p>A broker answers after applying the committed leader epoch that has no leader, so an answer
 * stays true for as long as that leader epoch and the broker's incarnation last.
 */
final class UnverifiedRecovery implements ReplicaAnswers {
  private static final Logger LOG = LoggerFactory.getLogger(UnverifiedRecovery.class);
  private static final long PROBE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MAX_PARTITIONS_PER_TASK = 10_000;

  /** Ends the wait for a broker that sends heartbeats but never answers. */
  private static final int MAX_WAIT_COUNT = 15;

  private record Answer(long brokerEpoch, ReplicaPosition position) {}

  /** The recovery of one partition in one leader epoch. */
  private static final class Recovery {
    final int leaderEpoch;
    final Map<Integer, Answer> answersByBrokerId = new HashMap<>(4);

    /** The end of the wait for missing replicas, or 0 while no election is possible. */
    long deadlineNanos;

    int waitCount;
    boolean isWaitOver;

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
  private final long waitNanos;
  private final Map<PartitionId, Recovery> recoveries = new HashMap<>();
  private final LinkedHashSet<PartitionId> changedPartitions = new LinkedHashSet<>();

  /** The partitions that each broker has yet to be asked about. */
  private final Map<Integer, Set<PartitionId>> unaskedPartitions = new TreeMap<>();

  private final Set<Integer> probedBrokerIds = new HashSet<>();
  private boolean examinationScheduled;

  UnverifiedRecovery(
      NodeRuntime runtime,
      EventLoop loop,
      MetadataView committed,
      PartitionTracker tracker,
      DecisionPipeline pipeline,
      LivenessMonitor liveness,
      long waitNanos) {
    this.liveness = liveness;
    this.runtime = runtime;
    this.loop = loop;
    this.committed = committed;
    this.tracker = tracker;
    this.pipeline = pipeline;
    this.waitNanos = waitNanos;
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
    List<Election> elections = new ArrayList<>();
    List<PartitionId> waitingPartitions = new ArrayList<>();
    for (int count = 0; count < MAX_PARTITIONS_PER_TASK && !changedPartitions.isEmpty(); count++) {
      examinePartition(changedPartitions.removeFirst(), elections, waitingPartitions);
    }
    if (!elections.isEmpty()) {
      LOG.info(
          "Electing leaders in {} partitions with an empty ISR, after comparing their replicas",
          elections.size());
      runtime.countEvent("controller.recovery_election");
      pipeline.appendRecords(RecoveryRule.planElections(pipeline.getImage(), elections));
    }
    if (!waitingPartitions.isEmpty()) {
      loop.schedule(
          waitNanos,
          () ->
              liveness.collectLiveBrokerIds(
                  waitNanos, liveBrokerIds -> endWaits(waitingPartitions, liveBrokerIds)));
    }
    List.copyOf(unaskedPartitions.keySet()).forEach(this::probeBroker);
    examinationScheduled = false;
    markChanged(List.of());
  }

  /**
   * Repeats the wait where a broker that has not answered is alive, because it may have the only
   * complete log.
   */
  private void endWaits(List<PartitionId> partitionIds, Set<Integer> liveBrokerIds) {
    for (PartitionId partitionId : partitionIds) {
      Recovery recovery = recoveries.get(partitionId);
      PartitionState state = pipeline.getImage().getPartition(partitionId);
      if (recovery == null
          || state == null
          || recovery.deadlineNanos == 0
          || loop.getNanos() < recovery.deadlineNanos) {
        continue;
      }
      boolean missesLiveBroker =
          Arrays.stream(state.replicas())
              .anyMatch(
                  brokerId ->
                      liveBrokerIds.contains(brokerId)
                          && findPosition(partitionId, brokerId) == null);
      if (missesLiveBroker && ++recovery.waitCount < MAX_WAIT_COUNT) {
        runtime.countEvent("controller.recovery_waits_for_live_broker");
        recovery.deadlineNanos = 0;
      } else {
        recovery.isWaitOver = true;
      }
    }
    markChanged(partitionIds);
  }

  private void examinePartition(
      PartitionId partitionId, List<Election> elections, List<PartitionId> waitingPartitions) {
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
    List<@Nullable ReplicaPosition> positions = new ArrayList<>();
    int registeredMask = 0;
    for (int brokerId : state.replicas()) {
      BrokerRegistration broker = image.getBroker(brokerId);
      registeredMask |= broker == null ? 0 : state.getReplicaBit(brokerId);
      positions.add(broker == null ? null : findOrRequestPosition(partitionId, broker));
    }
    if (!(RecoveryRule.evaluateAnswers(state, positions, registeredMask)
        instanceof Outcome.Electable electable)) {
      recovery.deadlineNanos = 0;
      recovery.waitCount = 0;
      recovery.isWaitOver = false;
    } else if (!electable.isProvisional() || recovery.isWaitOver) {
      elections.add(new Election(partitionId, electable.leaderId()));
    } else if (recovery.deadlineNanos == 0) {
      recovery.deadlineNanos = loop.getNanos() + waitNanos;
      waitingPartitions.add(partitionId);
    }
  }

  /** Only an active broker's answer counts, because the best replica must be able to lead. */
  private @Nullable ReplicaPosition findOrRequestPosition(
      PartitionId partitionId, BrokerRegistration broker) {
    ReplicaPosition position = findPosition(partitionId, broker.brokerId());
    if (position == null && broker.state() == BrokerRegistration.State.ACTIVE) {
      unaskedPartitions
          .computeIfAbsent(broker.brokerId(), _ -> new LinkedHashSet<>())
          .add(partitionId);
    }
    return position;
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
      if (recovery != null) {
        askedRecoveries.put(partitionId, recovery);
      }
    }
    if (!askedRecoveries.isEmpty()) {
      probedBrokerIds.add(brokerId);
      ProbeRequest request =
          new ProbeRequest(
              committed.getImage().getEndOffset(), List.copyOf(askedRecoveries.keySet()));
      BrokerProbe.sendProbe(
          loop,
          broker,
          request,
          PROBE_TIMEOUT_NANOS,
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
            broker.brokerId(), new Answer(broker.brokerEpoch(), positions.get(index++)));
      }
      reexamine.run();
    } else {
      runtime.countEvent("controller.position_probe_failed");
      loop.schedule(RETRY_DELAY_NANOS, reexamine);
    }
  }
}
