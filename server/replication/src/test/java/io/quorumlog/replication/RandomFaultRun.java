package io.quorumlog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.Simulator;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;

/**
 * One seeded run of appends, confirmations and deletions under random faults, followed by recovery.
 */
final class RandomFaultRun {
  private static final int BROKER_COUNT = 4;
  private static final int STEP_COUNT = 3_000;

  /** What has been promised about one partition, and its one idempotent producer. */
  private static final class History {
    final Map<Long, Long> valuesByOffset = new TreeMap<>();
    long acknowledgedEndOffset;
    long deletedOffset;
    int nextSequence;
  }

  private final TestCluster cluster;
  private final RandomGenerator random;
  private final Map<PartitionId, History> histories = new LinkedHashMap<>();
  private long lastValue;

  RandomFaultRun(long seed) {
    random = new SplittableRandom(seed);
    cluster =
        new TestCluster(
            seed,
            BROKER_COUNT,
            Map.of(
                "replica.window.bytes", selectValue("500", "20000", "8000000"),
                "replica.chunk.bytes", selectValue("1", "2000", "1000000"),
                "replica.slice.partitions", selectValue("1", "1024"),
                "log.cache.bytes", selectValue("32768", "1000000"),
                "log.cache.retention.ms", "0",
                "log.checkpoint.bytes", selectValue("16384", "1000000")));
  }

  /** Throws if a promise is broken or the cluster does not recover. */
  Simulator execute() {
    List<int[]> replicaSets =
        IntStream.range(0, 6)
            .mapToObj(
                first ->
                    IntStream.range(first, first + (first == 5 ? 2 : 3))
                        .map(index -> 1 + index % BROKER_COUNT)
                        .toArray())
            .toList();
    cluster
        .createTopic(replicaSets)
        .forEach(partitionId -> histories.put(partitionId, new History()));
    List<PartitionId> partitionIds = List.copyOf(histories.keySet());
    cluster.simulator.getNetwork().setDelaySpikes(random.nextDouble(0.02), Duration.ofMillis(50));
    double faultProbability = random.nextDouble(0.01, 0.1);
    for (int step = 0; step < STEP_COUNT; step++) {
      PartitionId partitionId = partitionIds.get(random.nextInt(partitionIds.size()));
      if (random.nextDouble() < faultProbability) {
        injectFault(partitionId);
      }
      for (TestBroker broker : cluster.getBrokers()) {
        if (broker.machine().isRunning() && broker.isLeader(partitionId)) {
          broker.loop().execute(() -> sendRequest(broker.getReplica(partitionId)));
        }
      }
      cluster.simulator.runFor(
          Duration.ofNanos(random.nextLong(random.nextInt(20) == 0 ? 100_000_000 : 1_000_000)));
    }
    removeFaults();
    partitionIds.forEach(this::checkFinalLogs);
    return cluster.simulator;
  }

  private String selectValue(String... values) {
    return values[random.nextInt(values.length)];
  }

  private void injectFault(PartitionId partitionId) {
    int brokerId = 1 + random.nextInt(BROKER_COUNT);
    TestBroker broker = cluster.getBroker(brokerId);
    SimulatedMachine machine = broker.machine();
    SimulatedMachine otherMachine =
        cluster.getMachine(1 + (brokerId + random.nextInt(BROKER_COUNT - 1)) % BROKER_COUNT);
    if (!machine.isRunning()) {
      cluster.restartBroker(brokerId);
      return;
    }
    switch (random.nextInt(20)) {
      case 0 -> machine.crash();
      case 1 -> machine.losePower();
      case 2 -> machine.pause();
      case 3 -> cluster.simulator.getNetwork().block(machine, otherMachine);
      case 4 -> cluster.simulator.getNetwork().isolate(machine);
      case 5 -> cluster.simulator.getNetwork().resetConnections(machine, otherMachine);
      case 6 -> broker.session().setMetadataHeld(true);
      case 7 -> broker.session().setProposalsHeld(true);
      case 8 -> broker.session().setQuorumReachable(false);
      case 9 -> machine.getDisk().setStalled(true);
      case 10, 11 -> cluster.controller.fenceBroker(brokerId);
      case 12, 13, 14, 15 -> {
        List<Integer> isr = cluster.getIsr(partitionId);
        if (!isr.isEmpty()) {
          cluster.controller.moveLeader(partitionId, isr.get(random.nextInt(isr.size())));
        }
      }
      default -> removeFaults();
    }
  }

  private void removeFaults() {
    cluster.simulator.getNetwork().heal();
    for (TestBroker broker : List.copyOf(cluster.getBrokers())) {
      broker.machine().getDisk().setStalled(false);
      if (broker.machine().isRunning()) {
        broker.machine().resume();
        broker.session().setMetadataHeld(false);
        broker.session().setProposalsHeld(false);
        broker.session().setQuorumReachable(true);
        cluster.controller.activateBroker(broker.id());
      } else {
        cluster.restartBroker(broker.id());
      }
    }
  }

  private void sendRequest(Replica replica) {
    History history = getHistory(replica.getPartitionId());
    int choice = random.nextInt(200);
    if (choice == 0) {
      long startOffset = Math.max(0, replica.getLog().getHighWatermark() - random.nextInt(10));
      history.deletedOffset = Math.max(history.deletedOffset, startOffset);
      replica.deleteRecordsBefore(startOffset, _ -> {});
    } else if (choice < 30) {
      long expectedOffset = history.acknowledgedEndOffset;
      replica.confirmLeadership(
          confirmed ->
              assertThat(!confirmed || replica.getLog().getHighWatermark() >= expectedOffset)
                  .as("a confirmed high watermark covers offset %d", expectedOffset)
                  .isTrue());
    } else if (choice < 60) {
      // Repeats a sequence until it is acknowledged, so a second copy would have the same value.
      int sequence = history.nextSequence;
      appendBatch(
          replica,
          -1 - sequence,
          TestBatches.createBatch(-1 - sequence, 1, sequence, 1, 0),
          1,
          () -> history.nextSequence = Math.max(history.nextSequence, sequence + 1));
    } else {
      int recordCount = 1 + random.nextInt(3);
      appendBatch(
          replica,
          ++lastValue,
          TestBatches.createBatch(lastValue, -1, -1, recordCount, random.nextInt(300)),
          recordCount,
          () -> {});
    }
  }

  private void appendBatch(
      Replica replica, long value, ByteBuf batch, int recordCount, Runnable onSuccess) {
    PartitionId partitionId = replica.getPartitionId();
    History history = getHistory(partitionId);
    replica.appendBatch(
        batch,
        (error, baseOffset, _) -> {
          if (error == Errors.NONE) {
            cluster.simulator.countEvent("test.append_acknowledged");
            assertThat(history.valuesByOffset.computeIfAbsent(baseOffset, _ -> value))
                .as("value at offset %d", baseOffset)
                .isEqualTo(value);
            history.acknowledgedEndOffset =
                Math.max(history.acknowledgedEndOffset, baseOffset + recordCount);
            checkElectableReplicas(partitionId, history);
            onSuccess.run();
          }
        });
  }

  private void checkElectableReplicas(PartitionId partitionId, History history) {
    PartitionState state = cluster.controller.getState(partitionId);
    for (int brokerId : state.selectReplicas(state.isrMask() | state.elrMask())) {
      assertThat(cluster.getBroker(brokerId).store().openLog(partitionId).getEndOffset())
          .as("end offset of electable broker %d", brokerId)
          .isGreaterThanOrEqualTo(history.acknowledgedEndOffset);
    }
  }

  private void checkFinalLogs(PartitionId partitionId) {
    cluster.runMillis(100);
    cluster.simulator.waitUntil(
        "partition %s converges".formatted(partitionId),
        Duration.ofSeconds(10),
        () -> cluster.hasConverged(partitionId));
    History history = getHistory(partitionId);
    Map<Long, Long> expectedValues =
        new TreeMap<>(history.valuesByOffset).tailMap(history.deletedOffset);
    Set<List<TestBatches.Stored>> distinctLogs = new HashSet<>();
    for (int brokerId : cluster.controller.getState(partitionId).replicas()) {
      List<TestBatches.Stored> batches =
          cluster.readBatches(brokerId, partitionId).stream()
              .filter(batch -> batch.baseOffset() >= history.deletedOffset)
              .toList();
      distinctLogs.add(batches);
      Map<Long, Long> storedValues =
          batches.stream()
              .collect(Collectors.toMap(TestBatches.Stored::baseOffset, TestBatches.Stored::value));
      assertThat(storedValues.entrySet().containsAll(expectedValues.entrySet()))
          .as("broker %d holds every acknowledged batch", brokerId)
          .isTrue();
      assertThat(storedValues.values()).doesNotHaveDuplicates();
    }
    assertThat(distinctLogs).hasSize(1);
  }

  private History getHistory(PartitionId partitionId) {
    return Objects.requireNonNull(histories.get(partitionId));
  }
}
