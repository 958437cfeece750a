package io.quorumlog.simulation.run.fault;

import io.quorumlog.metadata.PartitionState;
import io.quorumlog.runtime.Service;
import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulated.UnsyncedSurvival;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.client.Acks;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.ProducerBatch;
import io.quorumlog.simulation.client.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Injects, one after another, sequences of faults whose steps wait for the cluster's reaction to
 * the previous one. Each reaches a state of the replication protocol that needs three or more
 * independent faults within milliseconds.
 */
public final class ReplicationFaults {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicationFaults.class);
  private static final long MAX_SEQUENCE_MILLIS = 5000;

  private enum Kind {
    STALE_LEADER,
    LEADER_CASCADE,
    DELAYED_EXPANSION,
    MAJORITY_ROLLBACK,
    ROLLBACK_AFTER_SHRINK,
    POWER_LOSS_AT_DIRECTORY_SYNC
  }

  /** What happens while a proposal to add a follower to the ISR is delayed. */
  private enum Interference {
    FOLLOWER_RESTARTS,
    /** A retry commits, and the follower leaves the ISR again. */
    RETRY_OVERTAKES,
    /** The followers are reordered, which withdraws the proposal. */
    PARTITION_EPOCH_ADVANCES
  }

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final Supervisor supervisor;
  private final DiskFaultBudget budget;
  private final List<TopicPartition> partitions;
  private final RandomGenerator random;
  private final SimulatedClient client;
  private final Map<ClusterNode, SimulatedDisk.Snapshot> backups = new HashMap<>();
  private FaultSequence sequence;
  private @Nullable Consumer<ClusterNode> expansionHandler;
  private long batchCount;
  private boolean stopped;

  ReplicationFaults(
      SimulatedCluster cluster,
      List<TopicPartition> partitions,
      Supervisor supervisor,
      DiskFaultBudget budget) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.supervisor = supervisor;
    this.budget = budget;
    this.partitions = partitions;
    this.random = simulator.createRandom();
    this.client = cluster.createClient(Duration.ofMillis(500));
    this.sequence = new FaultSequence(simulator, this::scheduleSequence);
  }

  public void start() {
    for (ClusterNode broker : cluster.getBrokers()) {
      backups.put(broker, broker.getMachine().getDisk().takeSnapshot());
    }
    simulator.addEventListener(this::handleEvent);
    scheduleSequence();
  }

  public void stop() {
    stopped = true;
    sequence.finish();
  }

  /**
   * Sometimes delays a coordinator's replication and then crashes it, so that it loses an outcome
   * that it has appended, while its markers could still leave. Returns whether it does.
   */
  public boolean interruptCommit(int coordinatorId) {
    if (stopped || random.nextInt(20) != 0) {
      return false;
    }
    ClusterNode coordinator = cluster.getBroker(coordinatorId);
    LOG.info("Delaying the replication of {} before a commit", coordinator);
    simulator.countEvent("fault.unreplicated_outcome");
    for (ClusterNode peer : listOtherBrokers(coordinator)) {
      simulator
          .getNetwork()
          .delayService(
              coordinator.getMachine(),
              peer.getMachine(),
              Service.REPLICATION,
              Duration.ofMillis(500));
    }
    simulator.schedule(
        Duration.ofMillis(random.nextInt(5, 50)), () -> stopBroker(coordinator, 400));
    return true;
  }

  private void scheduleSequence() {
    expansionHandler = null;
    simulator.schedule(Duration.ofMillis(random.nextInt(100, 500)), this::startSequence);
  }

  private void startSequence() {
    if (stopped) {
      return;
    }
    sequence = new FaultSequence(simulator, this::scheduleSequence);
    sequence.scheduleStep(MAX_SEQUENCE_MILLIS, sequence::finish);
    TopicPartition partition = drawElement(partitions);
    // A cascade is the shortest sequence, and has the most variants.
    Kind kind = random.nextBoolean() ? Kind.LEADER_CASCADE : drawElement(List.of(Kind.values()));
    Runnable firstStep =
        switch (kind) {
          case STALE_LEADER -> () -> isolateLeader(partition);
          case LEADER_CASCADE -> () -> startCascade(partition);
          case DELAYED_EXPANSION -> () -> provokeExpansion(partition);
          case MAJORITY_ROLLBACK -> () -> rollBackAllButOne(partition);
          case ROLLBACK_AFTER_SHRINK -> () -> rollBackAfterShrink(partition);
          case POWER_LOSS_AT_DIRECTORY_SYNC -> this::interruptDirectorySyncs;
        };
    sequence.waitUntil(
        () -> hasLeader(partition),
        () -> {
          LOG.info("Injecting {} on {} with {}", kind, partition, cluster.getState(partition));
          simulator.countEvent("fault." + kind.name().toLowerCase(Locale.ROOT));
          firstStep.run();
        });
  }

  /**
   * Cuts a leader off and slows its clock, so that it is replaced before its own timeouts expire.
   * It then reaches its followers again before the controllers, or all brokers lose power while it
   * has the longest log.
   */
  private void isolateLeader(TopicPartition partition) {
    ClusterNode leader = getLeader(partition);
    SimulatedMachine machine = leader.getMachine();
    sequence.cutLinks(leader, cluster.getNodes());
    slowClock(leader, 0.05);
    writeBatches(leader, partition, 1, 60, 0);
    Runnable ending =
        random.nextBoolean()
            ? () -> {
              sequence.repairFaults();
              sequence.cutLinks(leader, cluster.getControllers());
              cluster
                  .getBrokers()
                  .forEach(
                      peer -> simulator.getNetwork().resetConnections(machine, peer.getMachine()));
              sequence.scheduleStep(random.nextInt(100, 600), sequence::finish);
            }
            : () -> {
              cluster.getBrokers().forEach(broker -> stopBroker(broker, 300));
              sequence.finish();
            };
    sequence.waitUntil(
        () -> cluster.isFenced(leader.getId()),
        () -> sequence.scheduleStep(random.nextInt(100, 700), ending));
  }

  /** Cuts some links between brokers, so that successive leaders write different suffixes. */
  private void startCascade(TopicPartition partition) {
    ClusterNode leader = getLeader(partition);
    List<ClusterNode> followers = listFollowers(partition);
    if (followers.size() < 2) {
      sequence.finish();
      return;
    }
    sequence.cutLinks(leader, List.of(drawElement(followers)));
    if (random.nextBoolean()) {
      followers.forEach(follower -> sequence.cutLinks(follower, followers));
      writeAndStopLeader(partition, random.nextInt(2, 4));
    } else {
      writeAndStopLeader(partition, 1);
    }
  }

  private void writeAndStopLeader(TopicPartition partition, int remainingCount) {
    ClusterNode leader = getLeader(partition);
    int leaderEpoch = cluster.getState(partition).leaderEpoch();
    writeBatches(leader, partition, random.nextInt(1, 16), 3, random.nextInt(2000));
    sequence.scheduleStep(
        random.nextInt(20, 120),
        () -> {
          stopBroker(leader, 400);
          if (remainingCount == 1) {
            sequence.finish();
          }
          sequence.waitUntil(
              () -> hasLeader(partition) && cluster.getState(partition).leaderEpoch() > leaderEpoch,
              () ->
                  sequence.scheduleStep(
                      20,
                      () -> {
                        if (hasLeader(partition)) {
                          writeAndStopLeader(partition, remainingCount - 1);
                        } else {
                          sequence.finish();
                        }
                      }));
        });
  }

  /** Makes a follower leave the ISR, and interferes when it is about to join again. */
  private void provokeExpansion(TopicPartition partition) {
    ClusterNode leader = getLeader(partition);
    List<ClusterNode> followers = listFollowers(partition);
    if (followers.isEmpty()) {
      sequence.finish();
      return;
    }
    ClusterNode follower = drawElement(followers);
    Interference interference = drawElement(List.of(Interference.values()));
    switch (interference) {
      // A wiped broker is in none of the partition's masks, so its next restart does not change the
      // partition epoch.
      case FOLLOWER_RESTARTS -> wipeOrStopBroker(follower);
      case RETRY_OVERTAKES -> stopBroker(follower, 500);
      case PARTITION_EPOCH_ADVANCES -> {
        stopBroker(follower, 0);
        supervisor.keepDown(follower.getMachine(), Duration.ofMillis(1500));
      }
    }
    expansionHandler =
        proposer -> {
          if (proposer.equals(leader)) {
            expansionHandler = null;
            delayExpansion(partition, leader, follower, interference);
          }
        };
    sequence.waitUntil(() -> cluster.isFenced(follower.getId()), () -> keepWriting(partition));
  }

  /** Runs within the leader's event, before it sends the proposal. */
  private void delayExpansion(
      TopicPartition partition,
      ClusterNode leader,
      ClusterNode follower,
      Interference interference) {
    Duration delay =
        Duration.ofMillis(
            interference == Interference.FOLLOWER_RESTARTS
                ? random.nextInt(50, 900)
                : random.nextInt(2000, 3000));
    LOG.info(
        "Delaying the ISR proposal of {} by {} ms: {}", leader, delay.toMillis(), interference);
    for (ClusterNode controller : cluster.getControllers()) {
      simulator
          .getNetwork()
          .delayService(leader.getMachine(), controller.getMachine(), Service.CONTROLLER, delay);
    }
    sequence.scheduleStep(delay.toMillis() + 100, sequence::finish);
    Runnable cutFollower = () -> sequence.cutLinks(follower, List.of(leader));
    switch (interference) {
      case FOLLOWER_RESTARTS -> {
        cutFollower.run();
        sequence.scheduleStep(0, () -> wipeOrStopBroker(follower));
      }
      case RETRY_OVERTAKES ->
          sequence.waitUntil(
              () -> cluster.getState(partition).isInSync(follower.getId()), cutFollower);
      case PARTITION_EPOCH_ADVANCES -> {
        cutFollower.run();
        // Slow enough to send no retry, and fast enough for the heartbeats.
        sequence.scheduleStep(0, () -> slowClock(leader, 0.3));
        sequence.scheduleStep(500, () -> reorderFollowers(partition, follower.getId()));
      }
    }
  }

  /**
   * Increments the partition epoch by a request to {@code brokerId}, and keeps the leader epoch.
   */
  private void reorderFollowers(TopicPartition partition, int brokerId) {
    PartitionState state = cluster.getState(partition);
    if (state.reassignment() == null) {
      List<Integer> replicaIds = new ArrayList<>(Arrays.stream(state.replicas()).boxed().toList());
      Collections.reverse(replicaIds.subList(1, replicaIds.size()));
      new AdminRequests(client, brokerId).reassignPartition(partition, replicaIds, _ -> {});
    }
  }

  private void slowClock(ClusterNode node, double rate) {
    node.getMachine().getClock().setRate(rate);
    sequence.addRepair(() -> node.getMachine().getClock().setRate(1));
  }

  /** Stops all brokers, restores old disks on all but one ISR member, and keeps that one down. */
  private void rollBackAllButOne(TopicPartition partition) {
    ClusterNode intactBroker = getLeader(partition);
    stopBroker(intactBroker, 0);
    supervisor.keepDown(intactBroker.getMachine(), FaultScheduler.MAX_FAULT_DURATION);
    for (ClusterNode broker : listOtherBrokers(intactBroker)) {
      stopBroker(broker, 100);
      if (budget.mayRollBack(broker)) {
        LOG.info("Rolling back the disk of {}", broker);
        budget.recordRollback(broker);
        broker.getMachine().getDisk().restoreSnapshot(Objects.requireNonNull(backups.get(broker)));
        broker.getMachine().getSharedMemory().clear();
      }
    }
    sequence.scheduleStep(FaultScheduler.MAX_FAULT_DURATION.toMillis(), sequence::finish);
  }

  /**
   * Leaves only a former ISR member and a follower whose unnoticed rollback has erased the records
   * that the former member lacks.
   */
  private void rollBackAfterShrink(TopicPartition partition) {
    List<ClusterNode> followers = listFollowers(partition);
    if (followers.size() != 2) {
      sequence.finish();
      return;
    }
    ClusterNode leader = getLeader(partition);
    ClusterNode faultedNode = followers.getFirst();
    ClusterNode formerMember = followers.getLast();
    SimulatedDisk.Snapshot image = faultedNode.getMachine().getDisk().takeSnapshot();
    stopBroker(formerMember, 0);
    supervisor.keepDown(formerMember.getMachine(), Duration.ofSeconds(1));
    keepWriting(partition);
    Runnable rollback =
        () -> {
          if (budget.mayRollBack(faultedNode)) {
            LOG.info("Rolling back the disk of {}", faultedNode);
            budget.recordRollback(faultedNode);
            // A crash would get the node fenced, which records the WAL position that exposes the
            // rollback.
            faultedNode.getMachine().losePower();
            List.of(leader, formerMember).forEach(broker -> stopBroker(broker, 0));
            supervisor.keepDown(leader.getMachine(), FaultScheduler.MAX_FAULT_DURATION);
            faultedNode.getMachine().getDisk().restoreSnapshot(image);
          }
          sequence.scheduleStep(FaultScheduler.MAX_FAULT_DURATION.toMillis(), sequence::finish);
        };
    sequence.waitUntil(
        () -> {
          PartitionState state = cluster.getState(partition);
          return ((state.isrMask() | state.elrMask()) & state.getReplicaBit(formerMember.getId()))
              == 0;
        },
        () -> sequence.scheduleStep(random.nextInt(50, 200), rollback));
  }

  /** Cuts each broker's power while a directory has unsynced entries. */
  private void interruptDirectorySyncs() {
    for (ClusterNode broker : cluster.getBrokers()) {
      SimulatedMachine machine = broker.getMachine();
      machine
          .getDisk()
          .interruptDirectorySync(
              random.nextInt(3), () -> machine.losePower(UnsyncedSurvival.RANDOM));
      sequence.addRepair(machine.getDisk()::cancelInterruption);
    }
    sequence.scheduleStep(1000, sequence::finish);
  }

  private void handleEvent(String eventName) {
    Consumer<ClusterNode> handler = expansionHandler;
    if (handler != null && eventName.equals("replication.expansion_proposed")) {
      cluster.getBrokers().stream()
          .filter(broker -> broker.getMachine().equals(simulator.getCurrentMachine()))
          .forEach(handler);
    }
  }

  /** Keeps writes in flight, so that the high watermark moves at every step of a join. */
  private void keepWriting(TopicPartition partition) {
    if (hasLeader(partition)) {
      writeBatches(getLeader(partition), partition, 1, 1, 0);
    }
    sequence.scheduleStep(random.nextInt(1, 20), () -> keepWriting(partition));
  }

  private void writeBatches(
      ClusterNode broker, TopicPartition partition, int count, int recordCount, int paddingBytes) {
    for (int index = 0; index < count; index++) {
      String prefix = "burst-" + batchCount++ + "#";
      List<String> values =
          IntStream.range(0, recordCount).mapToObj(number -> prefix + number).toList();
      client.produceBatch(
          broker.getId(),
          new ProducerBatch(partition, values, paddingBytes, Acks.ALL, null),
          /* retried= */ false,
          _ -> {});
    }
  }

  private void wipeOrStopBroker(ClusterNode broker) {
    stopBroker(broker, 50);
    if (budget.mayLoseData(broker)) {
      LOG.info("Wiping the disk of {}", broker);
      budget.recordDataLoss(broker);
      broker.getMachine().getDisk().wipe();
    }
  }

  /** Crashes the process, which the controllers detect at once. */
  private void stopBroker(ClusterNode broker, int maxDowntimeMillis) {
    LOG.info("Crashing {}", broker);
    supervisor.keepDown(
        broker.getMachine(), Duration.ofMillis(random.nextInt(maxDowntimeMillis + 1)));
    broker.getMachine().crash();
  }

  private boolean hasLeader(TopicPartition partition) {
    return cluster.getLeaderId(partition) != PartitionState.NO_LEADER;
  }

  private ClusterNode getLeader(TopicPartition partition) {
    return cluster.getBroker(cluster.getLeaderId(partition));
  }

  private List<ClusterNode> listFollowers(TopicPartition partition) {
    return listOtherBrokers(getLeader(partition)).stream()
        .filter(broker -> cluster.getState(partition).isInSync(broker.getId()))
        .toList();
  }

  private List<ClusterNode> listOtherBrokers(ClusterNode broker) {
    return cluster.getBrokers().stream().filter(other -> !other.equals(broker)).toList();
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
