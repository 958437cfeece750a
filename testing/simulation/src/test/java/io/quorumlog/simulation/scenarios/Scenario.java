package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.broker.BrokerNode;
import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.replication.Replica;
import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.SimulatedNetwork;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.ClusterBuilder;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.check.Observation;
import io.quorumlog.simulation.client.Acks;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.ProducerBatch;
import io.quorumlog.simulation.client.SimulatedClient;
import io.quorumlog.storage.ReadableLog;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.ElectLeadersResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of five controllers and five brokers, with one partition on brokers 1, 2 and 3, and the
 * steps that scenarios share. Leaderships stay where a failover puts them.
 */
final class Scenario {
  /** Large enough that a batch fills a sector and a catch-up chunk of 512 bytes. */
  static final int PADDING_BYTES = 500;

  final SimulatedCluster cluster;
  final Simulator simulator;
  final SimulatedNetwork network;
  final SimulatedClient client;
  final TopicPartition partition;
  final PartitionId partitionId;

  Scenario() {
    this(createBuilder());
  }

  Scenario(ClusterBuilder builder) {
    this(builder.build());
  }

  Scenario(SimulatedCluster cluster) {
    this.cluster = cluster;
    simulator = cluster.getSimulator();
    network = simulator.getNetwork();
    client = cluster.createClient(Duration.ofSeconds(3));
    partition = cluster.createPartition("orders", List.of(1, 2, 3));
    partitionId =
        new PartitionId(Objects.requireNonNull(cluster.getImage().getTopic("orders")).getId(), 0);
    // Until then the brokers have the longer session timeout of their warm-up period.
    runForMillis(3500);
  }

  static ClusterBuilder createBuilder() {
    return SimulatedCluster.builder()
        .seed(Long.getLong("scenario.seed", 1))
        .voterCount(5)
        .brokerCount(5)
        .setting("leader.failback.delay.ms", 3_600_000);
  }

  /** Returns {@code count} distinct values that start with {@code prefix}. */
  static List<String> createValues(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> prefix + "-" + index).toList();
  }

  SimulatedMachine getMachine(int brokerId) {
    return cluster.getBroker(brokerId).getMachine();
  }

  SimulatedDisk getDisk(int brokerId) {
    return getMachine(brokerId).getDisk();
  }

  List<SimulatedMachine> getControllerMachines() {
    return cluster.getControllers().stream().map(ClusterNode::getMachine).toList();
  }

  PartitionState getState() {

    return cluster.getState(partition);
  }

  long getEventCount(String eventName) {
    return simulator.getEventCount(eventName);
  }

  Replica getReplica(int brokerId) {
    return Objects.requireNonNull(findReplica(brokerId), "the replica on broker " + brokerId);
  }

  ReadableLog getLog(int brokerId) {
    return getReplica(brokerId).getLog();
  }

  void runForMillis(long durationMillis) {
    simulator.runFor(Duration.ofMillis(durationMillis));
  }

  void startBrokers(int... brokerIds) {
    Arrays.stream(brokerIds).forEach(brokerId -> startNode(cluster.getBroker(brokerId)));
  }

  void startStoppedNodes() {
    cluster.getNodes().stream()
        .filter(node -> !node.getMachine().isRunning())
        .forEach(this::startNode);
  }

  void crashAndFence(int brokerId) {
    getMachine(brokerId).crash();
    cluster.waitUntil("broker " + brokerId + " is fenced", () -> cluster.isFenced(brokerId));
  }

  /** Cuts both directions between two brokers. */
  void cutLink(int brokerId, int otherBrokerId) {
    network.partition(List.of(getMachine(brokerId)), List.of(getMachine(otherBrokerId)));
  }

  /** Waits until the next occurrence of {@code eventName}. */
  void waitForEvent(String eventName) {
    long eventCount = getEventCount(eventName);
    cluster.waitUntil(eventName + " occurs", () -> getEventCount(eventName) > eventCount);
  }

  ClusterNode waitForActiveController() {
    List<ClusterNode> controllers = cluster.getControllers();
    cluster.waitUntil(
        "exactly one controller is active",
        () -> controllers.stream().filter(ClusterNode::isActiveController).count() == 1);
    return controllers.stream().filter(ClusterNode::isActiveController).findFirst().orElseThrow();
  }

  /** Waits until a restarted broker has opened its log of the partition. */
  void waitForReplica(int brokerId) {
    cluster.waitUntil(
        "broker " + brokerId + " has its replica", () -> findReplica(brokerId) != null);
  }

  /** Waits for convergence on metadata that includes the registration of every running broker. */
  void waitUntilConverged() {
    cluster.waitUntil(
        "every broker serves",
        () ->
            cluster.getBrokers().stream()
                .allMatch(
                    node ->
                        node.getNode() instanceof BrokerNode broker && broker.isServingClients()));
    cluster.waitUntilConverged();
  }

  void waitForIsr(int... brokerIds) {
    cluster.waitUntil(
        "the ISR is " + Arrays.toString(brokerIds),
        () -> Arrays.equals(getState().selectReplicas(getState().isrMask()), brokerIds));
  }

  /** Waits until the committed leader has taken up its role, and returns its id. */
  int waitForLeader() {
    cluster.waitUntil(
        "the partition has a leader",
        () -> {
          PartitionState state = getState();
          Replica replica =
              state.leaderId() == PartitionState.NO_LEADER ? null : findReplica(state.leaderId());
          return replica != null
              && replica.isLeader()
              && replica.getLeaderEpoch() == state.leaderEpoch();
        });
    return getState().leaderId();
  }

  int waitForLeaderOtherThan(int brokerId) {
    cluster.waitUntil(
        "broker " + brokerId + " is replaced",
        () -> cluster.hasLeaderOtherThan(partition, brokerId));
    return waitForLeader();
  }

  /** Starts an operation that reports to a callback. */
  <T> Pending<T> startOperation(Consumer<Consumer<T>> operation) {
    Pending<T> pending = new Pending<>(simulator);
    operation.accept(pending::complete);
    return pending;
  }

  /** Runs a request of the client to its end. */
  <T> Outcome<T> callClient(Consumer<Consumer<Outcome<T>>> request) {
    return startOperation(request).waitForResult();
  }

  Pending<Outcome<Long>> startProduce(int brokerId, String value) {
    return startProduce(brokerId, createBatch(value, null), false);
  }

  Pending<Outcome<Long>> startProduce(int brokerId, ProducerBatch batch, boolean retried) {
    return startOperation(callback -> client.produceBatch(brokerId, batch, retried, callback));
  }

  ProducerBatch createBatch(String value, Observation.@Nullable ProducerSequence sequence) {
    return new ProducerBatch(partition, List.of(value), PADDING_BYTES, Acks.ALL, sequence);
  }

  /** Sends each value to the leader once, and requires its acknowledgement. */
  void produceValues(List<String> values) {
    for (String value : values) {
      assertThat(startProduce(waitForLeader(), value).waitForResult().error())
          .as("outcome of %s", value)
          .isEqualTo(Errors.NONE);
    }
  }

  void produceValues(String... values) {
    produceValues(List.of(values));
  }

  /** Waits for convergence, and compares what a consumer reads and what each replica stores. */
  void assertReplicasHold(List<String> expectedValues) {
    waitUntilConverged();
    assertThat(cluster.readCommittedValues(partition)).isEqualTo(expectedValues);
    for (int brokerId : getState().replicas()) {
      assertThat(readLog(brokerId)).as("log of broker %d", brokerId).isEqualTo(expectedValues);
    }
  }

  void assertReplicasHold(String... expectedValues) {
    assertReplicasHold(List.of(expectedValues));
  }

  /** Requires that the partition gets no leader in 20 s. */
  void assertStaysLeaderless() {
    cluster.waitUntil(
        "the partition has no leader", () -> getState().leaderId() == PartitionState.NO_LEADER);
    assertThat(
            simulator.runUntil(
                Duration.ofSeconds(20), () -> getState().leaderId() != PartitionState.NO_LEADER))
        .as("an election that results in %s", getState())
        .isFalse();
  }

  /** Requests an unclean election for all leaderless partitions, and returns their results. */
  List<Errors> electUncleanLeaders() {
    return electUncleanLeaders(4);
  }

  List<Errors> electUncleanLeaders(int brokerId) {
    return electLeaders(brokerId, ElectionType.UNCLEAN);
  }

  List<Errors> electLeaders(int brokerId, ElectionType type) {
    var request =
        new ElectLeadersRequestData().setElectionType(type.value).setTopicPartitions(null);
    Outcome<ElectLeadersResponseData> outcome =
        callClient(
            callback ->
                client.sendRequest(brokerId, request, 2, ElectLeadersResponseData.class, callback));
    return outcome.getResult().replicaElectionResults().stream()
        .flatMap(topic -> topic.partitionResult().stream())
        .map(result -> Errors.forCode(result.errorCode()))
        .toList();
  }

  /** Reads the log of one replica from its disk, up to its end or its first unreadable batch. */
  List<String> readLog(int brokerId) {
    ReadableLog log = getLog(brokerId);
    List<String> values = new ArrayList<>();
    while (values.size() < log.getEndOffset()) {
      ByteBuf batches = Unpooled.buffer();
      this.<Boolean>startOperation(
              callback ->
                  log.readFromDisk(
                      values.size(),
                      log.getEndOffset(),
                      1 << 20,
                      slice -> {
                        if (slice != null) {
                          slice.writeTo(batches);
                        }
                        callback.accept(true);
                      }))
          .waitForResult();
      if (!batches.isReadable()) {
        break;
      }
      MemoryRecords.readableRecords(batches.nioBuffer())
          .records()
          .forEach(stored -> values.add(StandardCharsets.UTF_8.decode(stored.key()).toString()));
    }
    return values;
  }

  /**
   * Also breaks the client's connection to the previous process, which a power loss leaves open.
   */
  void startNode(ClusterNode node) {
    simulator.getMachines().stream()
        .filter(machine -> machine.getHost().equals("client"))
        .forEach(machine -> network.resetConnections(machine, node.getMachine()));
    node.start();
  }

  private @Nullable Replica findReplica(int brokerId) {

    return getMachine(brokerId).isRunning()
            && cluster.getBroker(brokerId).getNode() instanceof BrokerNode broker
        ? broker.getReplicas().getReplica(partitionId)
        : null;
  }
}
