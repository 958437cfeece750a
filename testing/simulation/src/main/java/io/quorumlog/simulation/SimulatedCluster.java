package io.quorumlog.simulation;

import io.quorumlog.common.BrokerIds;
import io.quorumlog.common.Endpoint;
import io.quorumlog.coordinator.partition.GroupRouter;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.ClusterImages;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.simulated.SimulatedEventLoop;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.check.DurableMetadataLog;
import io.quorumlog.simulation.check.History;
import io.quorumlog.simulation.check.Observation;
import io.quorumlog.simulation.client.Acks;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.SimulatedClient;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableReplicaAssignment;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;

/**
 * Production controllers and brokers on simulated machines, with blocking operations for scenario
 * tests. Every safety property is checked as the simulation runs.
 */
public final class SimulatedCluster {
  static final int CLIENT_PORT = 9092;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final Simulator simulator;
  private final History history;
  private final List<ClusterNode> controllers;
  private final List<ClusterNode> brokers;
  private final List<ClusterNode> nodes;
  private final NavigableMap<Integer, Endpoint> clientEndpoints = new TreeMap<>();
  private final Topology topology;
  private final SimulatedMachine clientMachine;
  private final SimulatedEventLoop clientLoop;
  private final BlockingClient client;
  private ClusterImage latestImage = ClusterImages.createEmpty();

  SimulatedCluster(
      Simulator simulator,
      History history,
      List<ClusterNode> controllers,
      List<ClusterNode> brokers,
      Topology topology) {
    this.simulator = simulator;
    this.history = history;
    this.controllers = controllers;
    this.brokers = brokers;
    this.nodes = Stream.concat(controllers.stream(), brokers.stream()).toList();
    this.topology = topology;
    for (ClusterNode broker : brokers) {
      clientEndpoints.put(broker.getId(), new Endpoint(broker.getMachine().getHost(), CLIENT_PORT));
      broker.getMachine().addCheck(() -> BufferCheck.checkBudget(broker));
    }
    this.clientMachine = simulator.addMachine("client");
    this.clientLoop = clientMachine.startProcess().createEventLoop("client");
    this.client = new BlockingClient(this, createClient(Duration.ofSeconds(3)));
    for (ClusterNode controller : controllers) {
      controller.getMachine().addCheck(() -> recordImage(controller.getImage()));
      controller.getMachine().addCheck(controller::recordActivation);
    }
  }

  /** Runs {@code check} after every event, for each node whose code has run in it. */
  public void addNodeCheck(Consumer<ClusterNode> check) {
    nodes.forEach(node -> node.getMachine().addCheck(() -> check.accept(node)));
  }

  public static ClusterBuilder builder() {
    return new ClusterBuilder();
  }

  /** Ends the safety checks, for a test that leaves the fault model or reuses topic names. */
  public void stopCheckingHistory() {
    history.stopChecking();
  }

  /** Lets {@link #getImage} follow controllers that have been restored to an earlier offset. */
  public void resetImage() {
    latestImage = ClusterImages.createEmpty();
  }

  public Simulator getSimulator() {
    return simulator;
  }

  public Topology getTopology() {
    return topology;
  }

  public History getHistory() {
    return history;
  }

  /** Returns the machine on which all clients run. */
  public SimulatedMachine getClientMachine() {
    return clientMachine;
  }

  public List<ClusterNode> getControllers() {
    return controllers;
  }

  /** Returns the controllers of the voter set in the most recent synced log. */
  public List<ClusterNode> getVoters() {
    List<Integer> voterIds =
        listVoterLogs().stream()
            .max(DurableMetadataLog.BY_END_POSITION)
            .map(DurableMetadataLog::voterIds)
            .orElse(List.of());
    return controllers.stream()
        .filter(node -> voterIds.isEmpty() || voterIds.contains(node.getId()))
        .toList();
  }

  /** Returns the controllers' synced logs that have a voter set. */
  public List<DurableMetadataLog> listVoterLogs() {
    return controllers.stream()
        .map(node -> node.readMetadataLog().withSnapshotVoters(node.getMachine().getDisk()))
        .filter(log -> !log.voterIds().isEmpty())
        .toList();
  }

  public List<ClusterNode> getBrokers() {
    return brokers;
  }

  public List<ClusterNode> getNodes() {
    return nodes;
  }

  public ClusterNode getBroker(int brokerId) {
    return BrokerIds.isDerived(brokerId)
        ? brokers.stream().filter(broker -> broker.getId() == brokerId).findAny().orElseThrow()
        : brokers.get(brokerId - 1);
  }

  /** Returns the first {@code count} of {@code brokerIds} that share no node. */
  public static List<Integer> selectSeparateNodes(Stream<Integer> brokerIds, int count) {
    Set<Integer> nodeIds = new HashSet<>();
    return brokerIds.filter(id -> nodeIds.add(BrokerIds.getNodeId(id))).limit(count).toList();
  }

  public int drawBrokerId(RandomGenerator random) {
    return brokers.get(random.nextInt(brokers.size())).getId();
  }

  /** Returns a client with connections of its own. */
  public SimulatedClient createClient(Duration requestTimeout) {
    return new SimulatedClient(simulator, history, clientLoop, clientEndpoints, requestTimeout);
  }

  /** Returns a client whose requests no checker sees, for a topic whose name is reused. */
  public SimulatedClient createUncheckedClient(Duration requestTimeout) {
    History unchecked = new History();
    unchecked.stopChecking();
    return new SimulatedClient(simulator, unchecked, clientLoop, clientEndpoints, requestTimeout);
  }

  /**
   * Returns the most recent metadata that any controller process has applied, including processes
   * that have ended. Its end offset never decreases.
   */
  public ClusterImage getImage() {
    return latestImage;
  }

  public PartitionState getState(TopicPartition partition) {
    return Objects.requireNonNull(getImage().getTopic(partition.topic()), partition::topic)
        .getPartition(partition.partition());
  }

  public int getLeaderId(TopicPartition partition) {
    return getState(partition).leaderId();
  }

  /** Returns the coordinator of a group or transactional id, or a negative value. */
  public int getCoordinatorId(String key) {
    TopicImage topic = getImage().getTopic(TopicImage.OFFSETS_TOPIC_NAME);
    return topic == null
        ? PartitionState.NO_LEADER
        : topic.getLeaderId(GroupRouter.computePartitionIndex(key, topic.getPartitionCount()));
  }

  public boolean hasLeaderOtherThan(TopicPartition partition, int brokerId) {
    return getLeaderId(partition) != PartitionState.NO_LEADER && getLeaderId(partition) != brokerId;
  }

  public boolean isFenced(int brokerId) {
    BrokerRegistration registration = getImage().getBroker(brokerId);
    return registration == null || registration.state() == BrokerRegistration.State.FENCED;
  }

  /** Cuts {@code node} off from all other nodes. Clients still reach it. */
  public void isolateNode(ClusterNode node) {
    simulator
        .getNetwork()
        .partition(
            List.of(node.getMachine()), getNodes().stream().map(ClusterNode::getMachine).toList());
  }

  public void waitUntil(String description, BooleanSupplier condition) {
    simulator.waitUntil(description, condition);
  }

  /**
   * Waits until all nodes run and have the same metadata, every broker is active and every replica
   * is in sync.
   */
  public void waitUntilConverged() {
    for (int attempt = 0; attempt < 1200; attempt++) {
      if (Convergence.findUnmetCondition(this).isEmpty()) {
        history.recordObservation(
            new Observation.TopicsListed(
                getImage().getTopics().stream()
                    .collect(
                        Collectors.toMap(TopicImage::getName, TopicImage::getPartitionCount))));
        return;
      }
      simulator.runFor(POLL_INTERVAL);
    }
    throw simulator.createFailure(
        "no convergence within 60 s: " + Convergence.findUnmetCondition(this).orElse(""), null);
  }

  /** Creates a topic with one partition on {@code replicaIds}, the first of which leads. */
  public TopicPartition createPartition(String topicName, List<Integer> replicaIds) {
    CreatableTopic topic =
        new CreatableTopic()
            .setName(topicName)
            .setNumPartitions(-1)
            .setReplicationFactor((short) -1);
    topic.assignments().add(new CreatableReplicaAssignment().setBrokerIds(replicaIds));
    return createTopic(topic).getFirst();
  }

  /** Creates a topic whose replicas the controller places. */
  public List<TopicPartition> createTopic(
      String topicName, int partitionCount, int replicationFactor) {
    return createTopic(
        new CreatableTopic()
            .setName(topicName)
            .setNumPartitions(partitionCount)
            .setReplicationFactor((short) replicationFactor));
  }

  /** See {@link BlockingClient#createTopic}. */
  public List<TopicPartition> createTopic(CreatableTopic topic) {
    return client.createTopic(topic);
  }

  /** See {@link BlockingClient#setTopicConfig}. */
  public void setTopicConfig(String topicName, String key, Object value) {
    client.setTopicConfig(topicName, key, value.toString());
  }

  /** See {@link BlockingClient#produceRecord}. */
  public Outcome<Long> produceRecord(
      int brokerId, TopicPartition partition, String value, Acks acks) {
    return client.produceRecord(brokerId, partition, value, acks);
  }

  /** See {@link BlockingClient#readCommittedValues}. */
  public List<String> readCommittedValues(TopicPartition partition) {
    return client.readCommittedValues(partition);
  }

  private void recordImage(ClusterImage image) {
    if (image.getEndOffset() > latestImage.getEndOffset()) {
      HandoverCheck.findViolation(brokers, latestImage, image)
          .ifPresent(
              violation -> {
                throw new AssertionError("HandoverCheck: " + violation);
              });
      latestImage = image;
    }
  }
}
