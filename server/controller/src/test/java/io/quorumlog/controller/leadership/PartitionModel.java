package io.quorumlog.controller.leadership;

import static io.quorumlog.controllerclient.EndedIncarnation.UNKNOWN_POSITION;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.FeatureRange;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.Uuids;
import io.quorumlog.controller.leadership.RecoveryRule.Outcome;
import io.quorumlog.controllerclient.EndedIncarnation;
import io.quorumlog.controllerclient.IsrProposal;
import io.quorumlog.controllerclient.IsrProposalGrouping;
import io.quorumlog.controllerclient.LocalReplicas.ReplicaPosition;
import io.quorumlog.controllerclient.message.ControllerRequest;
import io.quorumlog.controllerclient.message.LivenessMessage;
import io.quorumlog.controllerclient.message.LivenessMessage.Heartbeat;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.BrokerRegistration.State;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.ClusterImages;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.PartitionState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One partition whose logs are lists of numbers, driven by random events through the production
 * rules. It throws if a leader lacks an acknowledged record that an intact disk still holds.
 */
final class PartitionModel {
  private static final UUID TOPIC_ID = new UUID(1, 1);
  private static final PartitionId PARTITION_ID = new PartitionId(TOPIC_ID, 0);
  private static final Endpoint ENDPOINT = new Endpoint("broker", 1);

  /** What may happen to a disk while its broker is down. */
  enum DiskFaults {
    NONE,
    /** Wipes, and rollbacks below the recorded WAL position. */
    DETECTABLE,
    /** Wipes, and rollbacks to any earlier state. */
    ANY,
    /**
     * Like {@link #ANY}, but with one undetectable rollback at a time. It lasts until its broker is
     * in the ISR again.
     */
    SINGLE_UNDETECTABLE
  }

  private record DiskState(
      UUID directoryId, long walPosition, int caughtUpEpoch, List<Integer> log) {}

  private static final class Broker {
    final int id;
    final List<DiskState> history = new ArrayList<>();

    /** The records that this broker acknowledged and has not lost to a disk fault. */
    final Set<Integer> acknowledgedRecords = new TreeSet<>();

    boolean running;

    /** Whether the disk was rolled back undetectably, and is not repaired yet. */
    boolean faulty;

    /** The last process, with its final WAL position unless that was lost with the power. */
    EndedIncarnation predecessor = new EndedIncarnation(TOPIC_ID, UNKNOWN_POSITION, 0);

    Broker(int id) {
      this.id = id;
      history.add(new DiskState(new UUID(id, 0), 0, -1, List.of()));
    }

    DiskState getDisk() {
      return history.getLast();
    }

    void writeLog(int caughtUpEpoch, List<Integer> log) {
      history.add(
          new DiskState(
              getDisk().directoryId(),
              getDisk().walPosition() + 1,
              caughtUpEpoch,
              List.copyOf(log)));
    }
  }

  private final RandomGenerator random;
  private final DiskFaults diskFaults;
  private final boolean electsWithMissingReplicas;
  private final int minIsr;
  private final List<Broker> brokers;
  private final PartitionTracker tracker = new PartitionTracker();
  private ClusterImage image = ClusterImages.createEmpty();
  private int nextRecord;
  private int recoveryCount;

  PartitionModel(long seed, DiskFaults diskFaults, boolean electsWithMissingReplicas) {
    this.random = new SplittableRandom(seed);
    this.diskFaults = diskFaults;
    this.electsWithMissingReplicas = electsWithMissingReplicas;
    int replicaCount = random.nextInt(1, 6);
    this.minIsr = random.nextInt(1, replicaCount + 1);
    this.brokers = IntStream.range(0, replicaCount).mapToObj(Broker::new).toList();
    applyRecords(List.of(new MetadataRecord.SetFeatureLevel(FeatureLevels.LATEST)));
    brokers.forEach(this::activateBroker);
    applyRecords(
        List.of(
            new MetadataRecord.CreateTopic(
                TOPIC_ID, "topic", Map.of("min.insync.replicas", Integer.toString(minIsr))),
            new MetadataRecord.AddPartitions(
                TOPIC_ID,
                List.of(
                    new MetadataRecord.NewPartition(
                        IntStream.range(0, replicaCount).toArray(), 0, (1 << replicaCount) - 1)))));
  }

  void runRandomEvents(int eventCount) {
    for (int index = 0; index < eventCount; index++) {
      Broker broker = brokers.get(random.nextInt(brokers.size()));
      switch (random.nextInt(26)) {
        case 0, 1 -> crashBroker(broker);
        case 2, 3 -> brokers.forEach(this::crashBroker);
        case 4, 5 -> changeState(broker, State.FENCED);
        case 6 -> startBroker(broker);
        case 7, 8, 9, 10, 11, 12 -> activateBroker(broker);
        case 13 -> toggleIsrMembership(broker);
        case 14 -> recordPositions();
        case 15, 16 -> repairPartition();
        case 17, 18 -> proposeIsr(getState().isrMask());
        default -> appendRecord();
      }
      attemptRecovery();
      checkLeader();
    }
  }

  /** Starts every broker, and returns whether the partition then has a leader. */
  boolean restoreAllBrokers() {
    brokers.forEach(this::activateBroker);
    attemptRecovery();
    checkLeader();
    return findRunningLeader() != null;
  }

  int getRecoveryCount() {
    return recoveryCount;
  }

  private void activateBroker(Broker broker) {
    startBroker(broker);
    changeState(broker, State.ACTIVE);
  }

  private void startBroker(Broker broker) {
    if (!broker.running) {
      broker.running = true;
      BrokerRegistration previous = image.getBroker(broker.id);
      if (previous != null && !previous.directoryId().equals(broker.getDisk().directoryId())) {
        changeState(broker, State.FENCED);
      }
      applyRecords(
          Registrations.decideRegistration(
                  image,
                  TOPIC_ID,
                  tracker::getLeaderCount,
                  new ControllerRequest.Register(
                      TOPIC_ID,
                      broker.id,
                      previous == null ? 0 : previous.brokerEpoch(),
                      Uuids.createRandomUuid(random),
                      broker.getDisk().directoryId(),
                      Map.of("PLAINTEXT", ENDPOINT),
                      ENDPOINT,
                      "",
                      broker.getDisk().walPosition(),
                      /* lastLeaderEpoch= */ -1,
                      List.of(broker.predecessor),
                      false,
                      FeatureRange.createUpTo(FeatureLevels.LATEST),
                      /* fingerprint= */ null))
              .records());
    }
  }

  private void changeState(Broker broker, State state) {
    BrokerTransitions transitions = new BrokerTransitions(image, tracker::getLeaderCount);
    transitions.changeState(getRegistration(broker), state, 0);
    applyRecords(transitions.buildRecords());
  }

  /**
   * Appends on the leader and replicates to most running replicas. The record commits if the ISR is
   * large enough and has it.
   */
  private void appendRecord() {
    Broker leader = findRunningLeader();
    if (leader == null) {
      return;
    }
    PartitionState state = getState();
    List<Integer> log = new ArrayList<>(leader.getDisk().log());
    log.add(nextRecord++);
    List<Broker> receivers =
        brokers.stream()
            .filter(broker -> broker.equals(leader) || (broker.running && random.nextInt(8) > 0))
            .toList();
    receivers.forEach(broker -> broker.writeLog(state.leaderEpoch(), log));
    List<Broker> isr = brokers.stream().filter(broker -> state.isInSync(broker.id)).toList();
    if (isr.size() >= minIsr && state.elrMask() == 0 && receivers.containsAll(isr)) {
      isr.forEach(broker -> broker.acknowledgedRecords.addAll(log));
    }
  }

  private void toggleIsrMembership(Broker follower) {
    Broker leader = findRunningLeader();
    PartitionState state = getState();
    if (leader == null || (!follower.running && !state.isInSync(follower.id))) {
      return;
    }
    if (!state.isInSync(follower.id)) {
      leader.writeLog(state.leaderEpoch(), leader.getDisk().log());
      follower.writeLog(state.leaderEpoch(), leader.getDisk().log());
    }
    proposeIsr(state.isrMask() ^ state.getReplicaBit(follower.id));
    follower.faulty &= !(follower.running && getState().isInSync(follower.id));
  }

  private void proposeIsr(int isrMask) {
    Broker leader = findRunningLeader();
    if (leader == null) {
      return;
    }
    PartitionState state = getState();
    List<IsrProposal.Member> isr =
        brokers.stream()
            .filter(broker -> (isrMask & state.getReplicaBit(broker.id)) != 0)
            .map(
                broker ->
                    new IsrProposal.Member(
                        broker.id,
                        getRegistration(broker).brokerEpoch(),
                        broker.getDisk().walPosition()))
            .toList();
    var changes = new IsrChanges(image, tracker::getLeaderCount);
    var grouping =
        new IsrProposalGrouping(
            List.of(
                new IsrProposal(PARTITION_ID, state.leaderEpoch(), state.partitionEpoch(), isr)));
    changes.decideProposals(
        new ControllerRequest.ChangeIsrGroups(
            leader.id,
            getRegistration(leader).brokerEpoch(),
            false,
            grouping.buildGroupProposals()));
    applyRecords(changes.buildRecords());
  }

  private void recordPositions() {
    Map<Integer, Heartbeat> heartbeats =
        brokers.stream()
            .filter(broker -> broker.running)
            .collect(
                Collectors.toMap(
                    broker -> broker.id,
                    broker ->
                        new Heartbeat(
                            broker.id,
                            getRegistration(broker).incarnationId(),
                            image.getEndOffset(),
                            broker.getDisk().walPosition(),
                            false,
                            false,
                            false,
                            false,
                            new LivenessMessage.Timing(0, 0, 0, 0, 0, 0, 0, 0, 0),
                            List.of(),
                            /* maxHeapBytes= */ Long.MAX_VALUE)));
    applyRecords(PositionCheckpoint.planBatch(image, heartbeats));
  }

  /** Keeps histories from spending most of their events in an outage. */
  private void repairPartition() {
    restoreAllBrokers();
    brokers.stream()
        .filter(broker -> !getState().isInSync(broker.id))
        .forEach(this::toggleIsrMembership);
  }

  private void crashBroker(Broker broker) {
    UUID incarnationId = getRegistration(broker).incarnationId();
    long finalWalPosition =
        broker.running ? broker.getDisk().walPosition() : broker.predecessor.finalWalPosition();
    broker.running = false;
    if (diskFaults != DiskFaults.NONE && random.nextInt(3) == 0) {
      injectDiskFault(broker);
    }
    boolean losesPower = random.nextInt(3) > 0;
    broker.predecessor =
        new EndedIncarnation(
            incarnationId,
            losesPower ? UNKNOWN_POSITION : finalWalPosition,
            broker.getDisk().walPosition());
  }

  private void injectDiskFault(Broker broker) {
    int retainedCount =
        random.nextInt(10) == 0 ? 0 : Math.max(0, broker.history.size() - random.nextInt(1, 3));
    boolean isUndetectable =
        retainedCount > 0
            && broker.history.get(retainedCount - 1).walPosition()
                >= getRegistration(broker).walPosition();
    if (diskFaults == DiskFaults.SINGLE_UNDETECTABLE && isUndetectable) {
      if (brokers.stream().anyMatch(other -> other.faulty && !other.equals(broker))) {
        return;
      }
      broker.faulty = true;
    }
    if (retainedCount == 0 || (diskFaults == DiskFaults.DETECTABLE && isUndetectable)) {
      broker.history.clear();
      broker.history.add(new DiskState(Uuids.createRandomUuid(random), 0, -1, List.of()));
    } else {
      broker.history.subList(retainedCount, broker.history.size()).clear();
    }
    broker.acknowledgedRecords.clear();
  }

  private void attemptRecovery() {
    if (getState().leaderId() != PartitionState.NO_LEADER) {
      return;
    }
    List<MetadataRecord> records =
        switch (RecoveryRule.evaluateAnswers(image, PARTITION_ID, getState(), this::findPosition)) {
          case Outcome.Electable electable ->
              RecoveryRule.planElections(image, List.of(electable.election()));
          case Outcome.AwaitsBrokers waiting
              when electsWithMissingReplicas && waiting.intactElrCount() >= 2 ->
              OperatorElections.planUncleanElections(image, List.of(waiting.election()));
          default -> List.of();
        };
    if (!records.isEmpty()) {
      recoveryCount++;
      applyRecords(records);
    }
  }

  private @Nullable ReplicaPosition findPosition(PartitionId partitionId, int brokerId) {
    Broker broker = brokers.get(brokerId);
    return broker.running && getRegistration(broker).state() == State.ACTIVE
        ? new ReplicaPosition(
                broker.getDisk().caughtUpEpoch(), broker.getDisk().log().size(), false)
            .withWalPosition(broker.getDisk().walPosition())
        : null;
  }

  private void checkLeader() {
    Broker leader = findRunningLeader();
    if (leader != null) {
      leader.faulty = false;
      Set<Integer> leaderRecords = new HashSet<>(leader.getDisk().log());
      for (Broker broker : brokers) {
        if (!leaderRecords.containsAll(broker.acknowledgedRecords)) {
          throw new AssertionError(
              "leader %d has %s, but broker %d acknowledged %s: minIsr=%d, %s"
                  .formatted(
                      leader.id,
                      leaderRecords,
                      broker.id,
                      broker.acknowledgedRecords,
                      minIsr,
                      getState()));
        }
      }
    }
  }

  private @Nullable Broker findRunningLeader() {
    int leaderId = getState().leaderId();
    return leaderId != PartitionState.NO_LEADER && brokers.get(leaderId).running
        ? brokers.get(leaderId)
        : null;
  }

  private BrokerRegistration getRegistration(Broker broker) {
    return Objects.requireNonNull(image.getBroker(broker.id));
  }

  private PartitionState getState() {
    return Objects.requireNonNull(image.getPartition(PARTITION_ID));
  }

  private void applyRecords(List<MetadataRecord> records) {
    MetadataDelta delta = image.applyRecords(image.getEndOffset() + 1, records);
    image = delta.image();
    tracker.applyDelta(delta, 0);
  }
}
