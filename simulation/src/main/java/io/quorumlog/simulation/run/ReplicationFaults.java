package io.quorumlog.simulation.run;

import io.quorumlog.metadata.PartitionState;
import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulated.UnsyncedSurvival;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.client.Acks;
import io.quorumlog.simulation.client.ProducerBatch;
import io.quorumlog.simulation.client.SimulatedClient;
import java.time.Duration;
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
final class ReplicationFaults {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicationFaults.class);
  private static final long MAX_SEQUENCE_MILLIS = 4000;

  private enum Kind {
    STALE_LEADER,
    LEADER_CASCADE,
    DELAYED_EXPANSION,
    MAJORITY_ROLLBACK,
    POWER_LOSS_AT_DIRECTORY_SYNC
  }

  /** A disk image, and the WAL position that it holds at most. */
  private record Backup(SimulatedDisk.Snapshot snapshot, long walPosition) {}

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final Supervisor supervisor;
  private final DiskFaultBudget budget;
  private final List<TopicPartition> partitions;
  private final RandomGenerator random;
  private final SimulatedClient client;
  private final Map<ClusterNode, Backup> backups = new HashMap<>();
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

  void start() {
    for (ClusterNode broker : cluster.getBrokers()) {
      backups.put(
          broker,
          new Backup(
              broker.getMachine().getDisk().takeSnapshot(),
              Objects.requireNonNull(broker.findBrokerNode()).getLogStore().getAppendedPosition()));
    }
    simulator.addEventListener(this::handleEvent);
    scheduleSequence();
  }

  void stop() {
    stopped = true;
    sequence.finish();
  }

  private void scheduleSequence() {
    expansionHandler = null;
    simulator.schedule(Duration.ofMillis(random.nextInt(100, 700)), this::startSequence);
  }

  private void startSequence() {
    if (stopped) {
      return;
    }
    sequence = new FaultSequence(simulator, this::scheduleSequence);
    sequence.scheduleStep(MAX_SEQUENCE_MILLIS, sequence::finish);
    TopicPartition partition = drawElement(partitions);
    Kind kind = drawElement(List.of(Kind.values()));
    Runnable firstStep =
        switch (kind) {
          case STALE_LEADER -> () -> isolateLeader(partition);
          case LEADER_CASCADE -> () -> startCascade(partition);
          case DELAYED_EXPANSION -> () -> provokeExpansion(partition);
          case MAJORITY_ROLLBACK -> () -> rollBackAllButOne(partition);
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
    machine.getClock().setRate(0.05);
    sequence.addRepair(() -> machine.getClock().setRate(1));
    writeBatches(leader, partition, 1, 60);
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
    List<ClusterNode> followers = listOtherBrokers(leader);
    sequence.cutLinks(leader, followers.stream().filter(_ -> random.nextBoolean()).toList());
    if (random.nextInt(3) != 0) {
      followers.forEach(follower -> sequence.cutLinks(follower, followers));
    }
    writeAndStopLeader(partition, random.nextInt(1, 4));
  }

  private void writeAndStopLeader(TopicPartition partition, int remainingCount) {
    ClusterNode leader = getLeader(partition);
    int leaderEpoch = cluster.getState(partition).leaderEpoch();
    writeBatches(leader, partition, random.nextInt(1, 16), 3);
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
    List<ClusterNode> followers =
        listOtherBrokers(leader).stream()
            .filter(broker -> cluster.getState(partition).getReplicaBit(broker.getId()) != 0)
            .toList();
    if (followers.isEmpty()) {
      sequence.finish();
      return;
    }
    ClusterNode follower = drawElement(followers);
    wipeOrStopBroker(follower);
    // A wiped broker is in none of the partition's masks, so its next restart does not change the
    // partition epoch.
    expansionHandler =
        proposer -> {
          if (proposer.equals(leader)) {
            expansionHandler = null;
            delayExpansion(partition, leader, follower);
          }
        };
    sequence.waitUntil(() -> cluster.isFenced(follower.getId()), () -> keepWriting(partition));
  }

  /** Runs within the leader's event, before it sends the proposal. */
  private void delayExpansion(TopicPartition partition, ClusterNode leader, ClusterNode follower) {
    boolean overtaken = random.nextInt(3) == 0;
    Duration delay =
        Duration.ofMillis(overtaken ? random.nextInt(1500, 2800) : random.nextInt(50, 330));
    LOG.info("Delaying the ISR proposal of {} by {} ms", leader, delay.toMillis());
    for (ClusterNode controller : cluster.getControllers()) {
      simulator.getNetwork().delayConnections(leader.getMachine(), controller.getMachine(), delay);
    }
    sequence.scheduleStep(delay.toMillis() + 100, sequence::finish);
    if (overtaken) {
      sequence.waitUntil(
          () -> cluster.getState(partition).isInSync(follower.getId()),
          () -> sequence.cutLinks(follower, List.of(leader)));
      return;
    }
    sequence.cutLinks(follower, List.of(leader));
    if (random.nextInt(3) != 0) {
      sequence.scheduleStep(0, () -> wipeOrStopBroker(follower));
    }
  }

  /**
   * Stops all brokers, restores old disks on all but one ISR member, and keeps that one down for
   * longer than an election waits.
   */
  private void rollBackAllButOne(TopicPartition partition) {
    ClusterNode intactBroker = getLeader(partition);
    stopBroker(intactBroker, 0);
    supervisor.keepDown(intactBroker.getMachine(), FaultScheduler.MAX_FAULT_DURATION);
    for (ClusterNode broker : listOtherBrokers(intactBroker)) {
      stopBroker(broker, 100);
      Backup backup = Objects.requireNonNull(backups.get(broker));
      // A rollback above the recorded position is outside the fault model in this state.
      long recordedPosition =
          Objects.requireNonNull(cluster.getImage().getBroker(broker.getId())).walPosition();
      if (backup.walPosition() < recordedPosition && budget.mayLoseData(broker)) {
        LOG.info("Rolling back the disk of {}", broker);
        budget.recordDataLoss(broker);
        broker.getMachine().getDisk().restoreSnapshot(backup.snapshot());
      }
    }
    sequence.scheduleStep(FaultScheduler.MAX_FAULT_DURATION.toMillis(), sequence::finish);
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
      writeBatches(getLeader(partition), partition, 1, 1);
    }
    sequence.scheduleStep(random.nextInt(1, 20), () -> keepWriting(partition));
  }

  private void writeBatches(
      ClusterNode broker, TopicPartition partition, int count, int recordCount) {
    for (int index = 0; index < count; index++) {
      String prefix = "burst-" + batchCount++ + "#";
      List<String> values =
          IntStream.range(0, recordCount).mapToObj(number -> prefix + number).toList();
      client.produceBatch(
          broker.getId(),
          new ProducerBatch(partition, values, random.nextInt(100), Acks.ALL, null),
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

  private List<ClusterNode> listOtherBrokers(ClusterNode broker) {
    return cluster.getBrokers().stream().filter(other -> !other.equals(broker)).toList();
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
