package io.quorumlog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.Settings;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.storage.ReadableLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BiConsumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Brokers with the ids 1 to n on a simulator, and the operations that tests perform on them. */
final class TestCluster {
  /** The outcome of an append. */
  record AppendResult(Errors error, long baseOffset) {}

  /** The result of an asynchronous operation. */
  final class Pending<T> {
    private @Nullable T result;

    void complete(T value) {
      assertThat(result).as("an earlier completion").isNull();
      result = value;
    }

    boolean isDone() {
      return result != null;
    }

    T waitForResult() {
      return waitForResult(Duration.ofSeconds(10));
    }

    T waitForResult(Duration timeout) {
      simulator.waitUntil("the operation completes", timeout, this::isDone);
      return Objects.requireNonNull(result);
    }
  }

  final Simulator simulator;
  final ScriptedController controller = new ScriptedController(this::deliverMetadata);
  private final Settings settings;
  private final Map<Integer, TestBroker> brokers = new TreeMap<>();
  private final int featureLevel;
  private long incarnationCount;

  TestCluster(long seed, int brokerCount, Map<String, String> overrides) {
    this(seed, brokerCount, overrides, FeatureLevels.LATEST);
  }

  TestCluster(long seed, int brokerCount, Map<String, String> overrides, int featureLevel) {
    this.featureLevel = featureLevel;
    Map<String, String> values = new TreeMap<>(overrides);
    values.putIfAbsent("log.wal.file.bytes", "65536");
    values.putIfAbsent("log.disk.min.free.bytes", "0");
    this.settings = new Settings(values);
    this.simulator = new Simulator(seed);
    for (int brokerId = 1; brokerId <= brokerCount; brokerId++) {
      simulator.addMachine("broker" + brokerId);
      restartBroker(brokerId);
    }
  }

  TestBroker getBroker(int brokerId) {
    return Objects.requireNonNull(brokers.get(brokerId));
  }

  SimulatedMachine getMachine(int brokerId) {
    return simulator.getMachines().stream()
        .filter(machine -> machine.getHost().equals("broker" + brokerId))
        .findFirst()
        .orElseThrow();
  }

  Collection<TestBroker> getBrokers() {
    return brokers.values();
  }

  /**
   * Starts a new process, after killing the previous one, and returns the action that registers it.
   */
  Runnable startUnregistered(int brokerId) {
    SimulatedMachine machine = getMachine(brokerId);
    machine.crash();
    UUID incarnationId = new UUID(2, ++incarnationCount);
    brokers.put(
        brokerId,
        TestBroker.startBroker(
            brokerId, machine, settings, controller, incarnationId, featureLevel));
    deliverMetadata();
    return () -> controller.registerBroker(brokerId, incarnationId, machine.getInternalEndpoint());
  }

  void restartBroker(int brokerId) {
    startUnregistered(brokerId).run();
  }

  void crashAndFence(int brokerId) {
    getMachine(brokerId).crash();
    controller.fenceBroker(brokerId);
  }

  void cutLinks(int brokerId, int... otherIds) {
    simulator
        .getNetwork()
        .partition(
            List.of(getMachine(brokerId)),
            Arrays.stream(otherIds).mapToObj(this::getMachine).toList());
  }

  void setQuorumReachable(boolean reachable) {
    brokers.values().forEach(broker -> broker.session().setQuorumReachable(reachable));
  }

  void runMillis(long millis) {
    simulator.runFor(Duration.ofMillis(millis));
  }

  PartitionId createPartition(int... replicas) {
    return createTopic(List.<int[]>of(replicas)).getFirst();
  }

  List<PartitionId> createTopic(List<int[]> replicaSets) {
    List<PartitionId> partitionIds = controller.createTopic(replicaSets);
    runMillis(100);
    return partitionIds;
  }

  Pending<AppendResult> startAppend(int brokerId, PartitionId partitionId, ByteBuf batch) {
    return callReplica(
        brokerId,
        partitionId,
        (replica, pending) ->
            replica.appendBatch(
                batch,
                (error, baseOffset, _) -> pending.complete(new AppendResult(error, baseOffset))));
  }

  Pending<AppendResult> startAppend(int brokerId, PartitionId partitionId, long value) {
    return startAppend(brokerId, partitionId, TestBatches.createBatch(value));
  }

  /** Appends at the controller's leader, and requires an acknowledgement. */
  void appendValues(PartitionId partitionId, long... values) {
    int leaderId = controller.getState(partitionId).leaderId();
    waitForLeader(partitionId, leaderId);
    for (long value : values) {
      assertThat(startAppend(leaderId, partitionId, value).waitForResult().error())
          .isEqualTo(Errors.NONE);
    }
  }

  boolean confirmLeadership(int brokerId, PartitionId partitionId) {
    return this.<Boolean>callReplica(
            brokerId,
            partitionId,
            (replica, pending) -> replica.confirmLeadership(pending::complete))
        .waitForResult();
  }

  <T> Pending<T> callReplica(
      int brokerId, PartitionId partitionId, BiConsumer<Replica, Pending<T>> call) {
    Pending<T> pending = new Pending<>();
    TestBroker broker = getBroker(brokerId);
    broker.loop().execute(() -> call.accept(broker.getReplica(partitionId), pending));
    return pending;
  }

  void waitForLeader(PartitionId partitionId, int brokerId) {
    simulator.waitUntil(
        "broker %d leads".formatted(brokerId), () -> getBroker(brokerId).isLeader(partitionId));
  }

  List<Integer> getIsr(PartitionId partitionId) {
    PartitionState state = controller.getState(partitionId);
    return Arrays.stream(state.selectReplicas(state.isrMask())).sorted().boxed().toList();
  }

  void waitForIsr(PartitionId partitionId, Integer... expectedIds) {
    simulator.waitUntil(
        "the ISR is " + List.of(expectedIds),
        () -> getIsr(partitionId).equals(List.of(expectedIds)));
  }

  /** Returns whether all replicas are in sync and know that their whole logs are committed. */
  boolean hasConverged(PartitionId partitionId) {
    PartitionState state = controller.getState(partitionId);
    if (Integer.bitCount(state.isrMask()) < state.replicas().length) {
      return false;
    }
    return Arrays.stream(state.replicas())
        .allMatch(
            brokerId -> {
              Replica replica = getBroker(brokerId).replicas().getReplica(partitionId);
              return replica != null
                  && getBroker(state.leaderId()).isLeader(partitionId)
                  && replica.getLog().getHighWatermark() == replica.getLog().getEndOffset()
                  && replica.getLog().getEndOffset()
                      == getBroker(state.leaderId()).getLog(partitionId).getEndOffset();
            });
  }

  /** Waits for convergence, and requires every replica to hold exactly {@code expectedValues}. */
  void assertReplicasHold(PartitionId partitionId, long... expectedValues) {
    simulator.waitUntil("the replicas converge", () -> hasConverged(partitionId));
    for (int brokerId : controller.getState(partitionId).replicas()) {
      assertThat(
              readBatches(brokerId, partitionId).stream()
                  .mapToLong(TestBatches.Stored::value)
                  .toArray())
          .as("log of broker %d", brokerId)
          .containsExactly(expectedValues);
    }
  }

  /** Reads a log up to its end or its first unreadable batch. */
  List<TestBatches.Stored> readBatches(int brokerId, PartitionId partitionId) {
    ReadableLog log = getBroker(brokerId).getLog(partitionId);
    List<TestBatches.Stored> batches = new ArrayList<>();
    long offset = log.getStartOffset();
    while (offset < log.getEndOffset()) {
      long fromOffset = offset;
      List<TestBatches.Stored> chunk =
          this.<List<TestBatches.Stored>>callReplica(
                  brokerId,
                  partitionId,
                  (_, pending) ->
                      log.readFromDisk(
                          fromOffset,
                          log.getEndOffset(),
                          1 << 20,
                          slice ->
                              pending.complete(
                                  slice == null ? List.of() : TestBatches.decodeSlice(slice))))
              .waitForResult();
      batches.addAll(chunk);
      offset = chunk.isEmpty() ? Long.MAX_VALUE : chunk.getLast().endOffset();
    }
    return batches;
  }

  long getEventCount(String eventName) {
    return simulator.getEventCount("replication." + eventName);
  }

  private void deliverMetadata() {
    for (TestBroker broker : brokers.values()) {
      if (broker.machine().isRunning()) {
        broker.session().scheduleDelivery();
      }
    }
  }
}
