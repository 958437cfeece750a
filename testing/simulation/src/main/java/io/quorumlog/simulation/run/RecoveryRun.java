package io.quorumlog.simulation.run;

import io.quorumlog.metadata.PartitionState;
import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.ClusterBuilder;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.check.Observation.ReplicaRead;
import io.quorumlog.simulation.check.Observation.StoredRecord;
import io.quorumlog.simulation.client.Acks;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.ProducerBatch;
import io.quorumlog.simulation.client.SimulatedClient;
import io.quorumlog.simulation.replica.EvictionInvariant;
import io.quorumlog.simulation.replica.RemoteLog;
import io.quorumlog.simulation.replica.ReplicaReader;
import io.quorumlog.simulation.run.workload.TieredTopics;
import io.quorumlog.storage.ReadableLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.ElectLeadersResponseData;
import org.apache.kafka.common.message.UnregisterBrokerRequestData;
import org.apache.kafka.common.message.UnregisterBrokerResponseData;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One randomized run of outages, which may exceed the faults that a partition survives by itself.
 * Disks have several kinds of damage at once, an operator elects leaders, and writes and deletions
 * continue in between. {@link RecoveryLedger} says what must remain.
 */
final class RecoveryRun {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveryRun.class);
  private static final List<Integer> REPLICA_IDS = List.of(1, 2, 3);

  /** Holds no replica of the checked partitions, and takes the operator's requests. */
  private static final int OPERATOR_BROKER_ID = 4;

  private static final int PARTITION_COUNT = 4;
  private static final int OUTAGE_COUNT = 6;
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);

  private final Simulator simulator;
  private final RandomGenerator random;
  private final SimulatedCluster cluster;
  private final ReplicaReader reader;
  private final int minIsr;

  /** The brokers up to this id get disk faults. */
  private final int maxFaultyBrokerId;

  private final boolean electsDuringOutages;
  private final Map<TopicPartition, RecoveryLedger> ledgers = new LinkedHashMap<>();
  private final Map<Integer, SimulatedDisk.Snapshot> imagesByBrokerId = new HashMap<>();
  private final @Nullable TieredTopics tier;
  private int valueCount;

  RecoveryRun(Simulator simulator, RandomGenerator random) {
    this.simulator = simulator;
    this.random = random;
    this.minIsr = 1 + random.nextInt(2);
    this.maxFaultyBrokerId = random.nextInt(REPLICA_IDS.size() + 1);
    this.electsDuringOutages = random.nextBoolean();
    this.tier = TieredTopics.drawForSeed(simulator);
    ClusterBuilder builder = SimulatedCluster.builder();
    if (tier != null) {
      tier.configureCluster(builder);
    }
    this.cluster =
        builder
            .brokerCount(OPERATOR_BROKER_ID)
            .setting("offsets.topic.replication.factor", OPERATOR_BROKER_ID)
            .setting("min.insync.replicas", minIsr)
            .setting("replica.slice.partitions", 2)
            .setting("replica.chunk.bytes", 512)
            .setting("replica.window.bytes", 8192)
            .setting("log.cache.retention.ms", 0)
            .setting("log.wal.bypass.bytes", 128)
            .setting("log.scrub.interval.ms", 3000)
            .setting("log.checkpoint.interval.ms", random.nextBoolean() ? 300 : 60_000)
            .setting("broker.position.checkpoint.interval.ms", random.nextBoolean() ? 500 : 60_000)
            .build(simulator);
    this.reader = new ReplicaReader(cluster);
  }

  /** Throws an {@link AssertionError} if a property is violated. */
  void execute() {
    LOG.info(
        "minIsr={}, maxFaultyBrokerId={}, electsDuringOutages={}",
        minIsr,
        maxFaultyBrokerId,
        electsDuringOutages);
    cluster.stopCheckingHistory();
    for (int index = 0; index < PARTITION_COUNT; index++) {
      List<Integer> replicaIds = new ArrayList<>(REPLICA_IDS);
      Collections.rotate(replicaIds, index);
      ledgers.put(cluster.createPartition("orders-" + index, replicaIds), new RecoveryLedger());
    }
    if (tier != null) {
      ledgers.keySet().forEach(partition -> tier.offloadTopic(cluster, List.of(partition)));
      EvictionInvariant.install(cluster);
      tier.startFaults();
    }
    REPLICA_IDS.forEach(this::saveImage);
    for (int count = 0; count < OUTAGE_COUNT; count++) {
      sendRequests();
      injectOutage();
      if (electsDuringOutages && random.nextBoolean()) {
        runForUpTo(4000);
        electLeaders(/* unregistersBrokers= */ random.nextBoolean());
      }
      runForUpTo(random.nextBoolean() ? 100 : 4000);
    }
    sendRequests();
    if (tier != null) {
      tier.stopFaults();
    }
    recoverCluster();
    checkReplicas();
  }

  private void sendRequests() {
    // A new client has no connection that a power loss has left open.
    SimulatedClient client = cluster.createClient(Duration.ofSeconds(1));
    List<TopicPartition> partitions = List.copyOf(ledgers.keySet());
    for (int count = random.nextInt(100); count > 0; count--) {
      TopicPartition partition = partitions.get(random.nextInt(partitions.size()));
      PartitionState state = cluster.getState(partition);
      int choice = random.nextInt(100);
      if (choice == 0) {
        stopNode(cluster.getBroker(drawReplicaId()));
      } else if (choice < 4) {
        saveImage(drawReplicaId());
      } else if (state.leaderId() != PartitionState.NO_LEADER) {
        if (choice < 8) {
          deleteRecords(client, partition, state.leaderId());
        } else {
          produceRecord(client, partition, state);
        }
      }
      runForUpTo(random.nextInt(20) == 0 ? 600 : 5);
    }
  }

  private void produceRecord(
      SimulatedClient client, TopicPartition partition, PartitionState state) {
    String value = "value-" + valueCount++;
    client.produceBatch(
        state.leaderId(),
        new ProducerBatch(partition, List.of(value), 200, Acks.ALL, null),
        false,
        outcome -> {
          PartitionState current = cluster.getState(partition);
          // After a change, the ISR that has synced the record is not known.
          if (outcome.isSuccess() && current.partitionEpoch() == state.partitionEpoch()) {
            getLedger(partition)
                .recordWrite(
                    new StoredRecord(outcome.getResult(), state.leaderEpoch(), value),
                    REPLICA_IDS.stream()
                        .filter(id -> state.isInSync(id) && isRegisteredProcessRunning(id))
                        .collect(Collectors.toSet()));
          }
        });
  }

  private void deleteRecords(SimulatedClient client, TopicPartition partition, int leaderId) {
    ReadableLog log = reader.findLog(partition, leaderId);
    if (log == null || !isRegisteredProcessRunning(leaderId)) {
      return;
    }
    long offset = Math.max(0, log.getHighWatermark() - (random.nextBoolean() ? 0 : 5));
    getLedger(partition).recordDeletionRequest(offset, log);
    List<Boolean> results = new ArrayList<>();
    client.deleteRecords(leaderId, partition, offset, outcome -> results.add(outcome.isSuccess()));
    cluster.waitUntil("the deletion has ended", () -> !results.isEmpty());
    if (results.getFirst()) {
      getLedger(partition).recordDeletion(offset);
    }
  }

  /** Stops most brokers, may damage the stopped ones, and starts most of them again. */
  private void injectOutage() {
    if (random.nextInt(3) == 0) {
      cluster.getControllers().forEach(this::stopNode);
    }
    for (int brokerId : REPLICA_IDS) {
      if (random.nextInt(4) > 0) {
        stopNode(cluster.getBroker(brokerId));
        runForUpTo(random.nextInt(3) == 0 ? 1000 : 1);
      }
    }
    for (int brokerId : REPLICA_IDS) {
      while (brokerId <= maxFaultyBrokerId
          && !cluster.getBroker(brokerId).getMachine().isRunning()
          && random.nextInt(4) == 0) {
        injectDiskFault(brokerId);
      }
    }
    for (ClusterNode node : cluster.getNodes()) {
      if (!node.getMachine().isRunning()
          && (!REPLICA_IDS.contains(node.getId()) || random.nextInt(3) > 0)) {
        LOG.info("Starting {}", node);
        node.start();
      }
    }
  }

  private void injectDiskFault(int brokerId) {
    SimulatedDisk disk = cluster.getBroker(brokerId).getMachine().getDisk();
    int choice = random.nextInt(6);
    if (choice == 0) {
      wipeDisk(brokerId);
      return;
    }
    if (choice < 3) {
      LOG.info("Rolling back the disk of broker {}", brokerId);
      disk.restoreSnapshot(Objects.requireNonNull(imagesByBrokerId.get(brokerId)));
    } else {
      String prefix =
          choice == 3
              ? "records/wal-"
              : random.nextBoolean() ? "records/segment-" : "records/tail-";
      List<String> paths =
          disk.listPaths().stream()
              .filter(path -> path.startsWith(prefix) && disk.getWrittenBytes(path) > 0)
              .toList();
      if (paths.isEmpty()) {
        return;
      }
      String path = paths.get(random.nextInt(paths.size()));
      LOG.info("Truncating {} on broker {}", path, brokerId);
      disk.truncateFile(path, random.nextLong(disk.getWrittenBytes(path)));
    }
    simulator.countEvent("fault.recovery_disk_fault");
    ledgers.values().forEach(ledger -> ledger.recordDiskFault(brokerId));
  }

  private void wipeDisk(int brokerId) {
    LOG.info("Wiping the disk of broker {}", brokerId);
    cluster.getBroker(brokerId).getMachine().getDisk().wipe();
    ledgers.values().forEach(ledger -> ledger.recordDiskFault(brokerId));
  }

  private void electLeaders(boolean unregistersBrokers) {
    SimulatedClient client = cluster.createClient(Duration.ofSeconds(3));
    ledgers.values().forEach(RecoveryLedger::recordIntervention);
    List<Object> outcomes = new ArrayList<>();
    for (int brokerId : REPLICA_IDS) {
      if (cluster.getBroker(brokerId).getMachine().isRunning()) {
        continue;
      }
      new AdminRequests(client, OPERATOR_BROKER_ID).confirmStopped(brokerId, _ -> {});
      if (unregistersBrokers) {
        LOG.info("Unregistering broker {}", brokerId);
        var request = new UnregisterBrokerRequestData().setBrokerId(brokerId);
        client.sendRequest(
            OPERATOR_BROKER_ID, request, 0, UnregisterBrokerResponseData.class, _ -> {});
      }
    }
    new AdminRequests(client, OPERATOR_BROKER_ID).confirmReplacedProcesses(cluster.getImage());
    LOG.info("Requesting unclean elections");
    simulator.countEvent("workload.operator_election");
    var request =
        new ElectLeadersRequestData()
            .setElectionType(ElectionType.UNCLEAN.value)
            .setTopicPartitions(null)
            .setTimeoutMs(2000);
    client.sendRequest(
        OPERATOR_BROKER_ID, request, 2, ElectLeadersResponseData.class, outcomes::add);
    cluster.waitUntil("the election request has ended", () -> !outcomes.isEmpty());
  }

  /** With fewer faulty disks than the min ISR, every partition must recover by itself. */
  private void recoverCluster() {
    LOG.info("The faults have ended");
    cluster.getNodes().stream()
        .filter(node -> !node.getMachine().isRunning())
        .forEach(ClusterNode::start);
    simulator.runFor(Duration.ofSeconds(10));
    boolean mayLoseAllCopies = maxFaultyBrokerId >= minIsr;
    if ((mayLoseAllCopies || electsDuringOutages) && !waitForFullIsrs()) {
      electLeaders(/* unregistersBrokers= */ false);
    }
    // A range that no replica can read, or records that several faults took from the leader, end
    // with the replacement of that disk.
    for (int count = 0;
        (mayLoseAllCopies || (electsDuringOutages && maxFaultyBrokerId > 0))
            && count < REPLICA_IDS.size()
            && !waitForFullIsrs();
        count++) {
      int brokerId = findBlockingBrokerId();
      simulator.countEvent("workload.operator_replaced_disk");
      cluster.getBroker(brokerId).getMachine().crash();
      wipeDisk(brokerId);
      cluster.getBroker(brokerId).start();
      simulator.runFor(Duration.ofSeconds(10));
      electLeaders(/* unregistersBrokers= */ false);
    }
    cluster.waitUntilConverged();
  }

  private boolean waitForFullIsrs() {
    return simulator.runUntil(
        RECOVERY_TIMEOUT,
        () ->
            cluster.getBrokers().stream().allMatch(node -> countStuckReplicas(node.getId()) == 0));
  }

  /** Prefers a broker with a damaged log to one that is merely outside an ISR. */
  private int findBlockingBrokerId() {
    return Collections.max(
        REPLICA_IDS,
        Comparator.comparing(this::hasUnreadableLog).thenComparingLong(this::countStuckReplicas));
  }

  private boolean hasUnreadableLog(int brokerId) {
    var store = Objects.requireNonNull(cluster.getBroker(brokerId).findBrokerNode()).getLogStore();
    return store.listPartitions().stream().anyMatch(id -> store.openLog(id).hasUnreadableRange());
  }

  private long countStuckReplicas(int brokerId) {
    return cluster.getImage().listPartitionsOfBroker(brokerId).stream()
            .filter(
                id ->
                    !Objects.requireNonNull(cluster.getImage().getPartition(id)).isInSync(brokerId))
            .count()
        + (hasUnreadableLog(brokerId) ? 1 : 0);
  }

  private void checkReplicas() {
    Set<String> divergedValues = new HashSet<>();
    REPLICA_IDS.forEach(brokerId -> divergedValues.addAll(reader.readDivergedValues(brokerId)));
    ledgers.forEach(
        (partition, ledger) -> {
          List<ReplicaRead> logs =
              REPLICA_IDS.stream().map(id -> reader.readSnapshot(partition, id)).toList();
          if (tier != null) {
            // The objects of an abandoned history are kept, like diverged files.
            RemoteLog.open(cluster, partition)
                .readAllRecords()
                .forEach(stored -> divergedValues.add(stored.value()));
            checkServedValues(partition, logs.getFirst());
          }
          for (ReplicaRead log : logs) {
            ledger.checkLog(log, divergedValues);
            if (!log.records().equals(logs.getFirst().records())) {
              throw new AssertionError("the replicas differ: " + logs);
            }
          }
        });
  }

  /** The leader must choose the objects of its own history. */
  private void checkServedValues(TopicPartition partition, ReplicaRead log) {
    List<String> values = cluster.readCommittedValues(partition);
    if (!values.equals(log.records().stream().map(StoredRecord::value).toList())) {
      throw new AssertionError("the leader serves %s instead of %s".formatted(values, log));
    }
  }

  private void stopNode(ClusterNode node) {
    if (node.getMachine().isRunning()) {
      boolean losesPower = random.nextBoolean();
      LOG.info("Stopping {} with losesPower={}", node, losesPower);
      if (losesPower) {
        node.getMachine().losePower();
      } else {
        node.getMachine().crash();
      }
    }
  }

  /** Otherwise the broker's disk may have had a fault since it acknowledged anything. */
  private boolean isRegisteredProcessRunning(int brokerId) {
    var process = cluster.getBroker(brokerId).findBrokerNode();
    var registration = cluster.getImage().getBroker(brokerId);
    return cluster.getBroker(brokerId).getMachine().isRunning()
        && process != null
        && registration != null
        && process.getBrokerEpoch() == registration.brokerEpoch();
  }

  private void saveImage(int brokerId) {
    imagesByBrokerId.put(
        brokerId, cluster.getBroker(brokerId).getMachine().getDisk().takeSnapshot());
  }

  private RecoveryLedger getLedger(TopicPartition partition) {
    return Objects.requireNonNull(ledgers.get(partition));
  }

  private int drawReplicaId() {
    return REPLICA_IDS.get(random.nextInt(REPLICA_IDS.size()));
  }

  private void runForUpTo(int maxMillis) {
    simulator.runFor(Duration.ofNanos(random.nextLong(maxMillis * 1_000_000L)));
  }
}
