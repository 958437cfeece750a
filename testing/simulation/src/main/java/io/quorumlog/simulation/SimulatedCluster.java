package io.quorumlog.simulation;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.config.Settings;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.ClusterImages;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.runtime.NodeIdentity;
import io.quorumlog.simulated.SimulatedEventLoop;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.check.DurableMetadataLog;
import io.quorumlog.simulation.check.History;
import io.quorumlog.simulation.check.Observation;
import io.quorumlog.simulation.check.Observation.StoredRecord;
import io.quorumlog.simulation.client.Acks;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.ProducerBatch;
import io.quorumlog.simulation.client.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableReplicaAssignment;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Production controllers and brokers on simulated machines, with blocking operations for scenario
 * tests. Every safety property is checked as the simulation runs. Brokers have the ids from 1, and
 * controllers those from 101.
 */
public final class SimulatedCluster {
  private static final Logger LOG = LoggerFactory.getLogger(SimulatedCluster.class);
  private static final int FIRST_CONTROLLER_ID = 101;
  private static final int CLIENT_PORT = 9092;
  private static final Duration RETRY_BACKOFF = Duration.ofMillis(50);
  private static final int MAX_ATTEMPT_COUNT = 200;

  private final Simulator simulator;
  private final History history = new History();
  private final List<ClusterNode> controllers = new ArrayList<>();
  private final List<ClusterNode> brokers = new ArrayList<>();
  private final NavigableMap<Integer, Endpoint> clientEndpoints = new TreeMap<>();
  private final Map<SimulatedMachine, ClusterNode> nodesByMachine = new HashMap<>();
  private final Topology topology;
  private final SimulatedMachine clientMachine;
  private final SimulatedEventLoop clientLoop;
  private final SimulatedClient client;

  private SimulatedCluster(Simulator simulator, Builder builder) {
    this.simulator = simulator;
    int[] controllerIds =
        IntStream.range(FIRST_CONTROLLER_ID, FIRST_CONTROLLER_ID + builder.voterCount).toArray();
    Settings settings =
        new Settings(builder.settings)
            .withValue(
                "controller.quorum.voters",
                Arrays.stream(controllerIds)
                    .mapToObj(id -> id + "@controller-" + id + ":9093")
                    .collect(Collectors.joining(",")))
            .withValue("cluster.initial.broker.count", Integer.toString(builder.brokerCount));
    for (int id : controllerIds) {
      String rack = builder.getRack(1 + id - FIRST_CONTROLLER_ID);
      controllers.add(
          createNode(
              id,
              NodeIdentity.Role.CONTROLLER,
              "controller-" + id,
              settings.withValue("broker.rack", rack)));
    }
    for (int index = 0; index < builder.nonVoterCount; index++) {
      int id = FIRST_CONTROLLER_ID + builder.voterCount + index;
      controllers.add(
          createNode(
              id,
              NodeIdentity.Role.CONTROLLER,
              "controller-" + id,
              settings.withValue("listeners", "CONTROLLER://controller-" + id + ":9093")));
    }
    for (int id = 1; id <= builder.brokerCount; id++) {
      Endpoint endpoint = new Endpoint("broker-" + id, CLIENT_PORT);
      clientEndpoints.put(id, endpoint);
      brokers.add(
          createNode(
              id,
              NodeIdentity.Role.BROKER,
              endpoint.host(),
              settings
                  .withValue("broker.rack", builder.getRack(id))
                  .withValue(
                      "listeners",
                      builder.brokerPorts.entrySet().stream()
                          .map(
                              entry ->
                                  "%s://%s:%d"
                                      .formatted(entry.getKey(), endpoint.host(), entry.getValue()))
                          .collect(Collectors.joining(",")))));
    }
    this.topology =
        Topology.create(controllers, brokers, builder.rackCount, builder.brokersPerHost);
    this.clientMachine = simulator.addMachine("client");
    this.clientLoop = clientMachine.startProcess().createEventLoop("client");
    this.client = createClient(Duration.ofSeconds(3));
    getNodes().forEach(node -> nodesByMachine.put(node.getMachine(), node));
    addNodeCheck(ClusterNode::recordActivation);
  }

  /** Runs {@code check} after every event, for each node whose code has run in it. */
  public void addNodeCheck(Consumer<ClusterNode> check) {
    simulator.addMachineCheck(
        machine -> {
          ClusterNode node = nodesByMachine.get(machine);
          if (node != null) {
            check.accept(node);
          }
        });
  }

  public static Builder builder() {
    return new Builder();
  }

  /** Ends the safety checks, for a test that leaves the fault model or reuses topic names. */
  public void stopCheckingHistory() {
    history.stopChecking();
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
    return List.copyOf(controllers);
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
    return List.copyOf(brokers);
  }

  public List<ClusterNode> getNodes() {
    return Stream.concat(controllers.stream(), brokers.stream()).toList();
  }

  public ClusterNode getBroker(int brokerId) {
    return brokers.get(brokerId - 1);
  }

  /** Returns a client with connections of its own. */
  public SimulatedClient createClient(Duration requestTimeout) {
    return new SimulatedClient(simulator, history, clientLoop, clientEndpoints, requestTimeout);
  }

  /** Returns the most recent committed metadata that any controller has applied. */
  public ClusterImage getImage() {
    return controllers.stream()
        .map(ClusterNode::getImage)
        .max(Comparator.comparingLong(ClusterImage::getEndOffset))
        .orElseGet(ClusterImages::createEmpty);
  }

  public PartitionState getState(TopicPartition partition) {
    return Objects.requireNonNull(getImage().getTopic(partition.topic()), partition::topic)
        .getPartition(partition.partition());
  }

  public int getLeaderId(TopicPartition partition) {
    return getState(partition).leaderId();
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
      simulator.runFor(RETRY_BACKOFF);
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

  /** Sends one record to {@code brokerId}, once, and returns its offset or the error. */
  public Outcome<Long> produceRecord(
      int brokerId, TopicPartition partition, String value, Acks acks) {
    return awaitOutcome(
        callback ->
            client.produceBatch(
                brokerId,
                new ProducerBatch(partition, List.of(value), 0, acks, null),
                false,
                callback));
  }

  /** Reads the whole partition from its leader, with retries, and checks that nothing is lost. */
  public List<String> readCommittedValues(TopicPartition partition) {
    long endOffset =
        retryOnLeader(
            partition,
            (Integer leaderId, Consumer<Outcome<Long>> callback) ->
                client.readEndOffset(leaderId, partition, callback));
    long startOffset =
        retryOnLeader(
            partition,
            (Integer leaderId, Consumer<Outcome<Long>> callback) ->
                client.readStartOffset(leaderId, partition, callback));
    List<StoredRecord> records = new ArrayList<>();
    for (int emptyCount = 0; startOffset + records.size() < endOffset; ) {
      List<StoredRecord> fetched =
          retryOnLeader(
              partition,
              (leaderId, callback) ->
                  client.fetchRecords(
                      leaderId, partition, -1, startOffset + records.size(), 1 << 20, callback));
      if (!records.addAll(fetched) && ++emptyCount == MAX_ATTEMPT_COUNT) {
        throw simulator.createFailure(
            "%s returns no record at offset %d, below endOffset=%d"
                .formatted(partition, startOffset + records.size(), endOffset),
            null);
      }
    }
    history.recordObservation(new Observation.LogRead(partition, startOffset, records));
    return records.stream().map(StoredRecord::value).toList();
  }

  /** Creates {@code topic}, and waits until all its replicas are in sync. */
  public List<TopicPartition> createTopic(CreatableTopic topic) {
    Outcome<String> outcome =
        awaitOutcome(callback -> new AdminRequests(client, 1).createTopic(topic, callback));
    if (!outcome.isSuccess()) {
      throw simulator.createFailure(
          "cannot create topic %s: %s".formatted(topic.name(), outcome.error()), null);
    }
    waitUntilConverged();
    int partitionCount =
        Objects.requireNonNull(getImage().getTopic(topic.name())).getPartitionCount();
    return IntStream.range(0, partitionCount)
        .mapToObj(index -> new TopicPartition(topic.name(), index))
        .toList();
  }

  private <T> T retryOnLeader(
      TopicPartition partition, BiConsumer<Integer, Consumer<Outcome<T>>> request) {
    Errors lastError = Errors.LEADER_NOT_AVAILABLE;
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      int leaderId = getLeaderId(partition);
      if (leaderId != PartitionState.NO_LEADER) {
        Outcome<T> outcome = awaitOutcome(callback -> request.accept(leaderId, callback));
        if (outcome.isSuccess()) {
          return outcome.getResult();
        }
        lastError = outcome.error();
      }
      simulator.runFor(RETRY_BACKOFF);
    }
    throw simulator.createFailure(
        "cannot read %s (%s): %s".formatted(partition, getState(partition), lastError), null);
  }

  private <T> Outcome<T> awaitOutcome(Consumer<Consumer<Outcome<T>>> request) {
    List<Outcome<T>> outcomes = new ArrayList<>();
    request.accept(outcomes::add);
    waitUntil("the request has ended", () -> !outcomes.isEmpty());
    return outcomes.getFirst();
  }

  private ClusterNode createNode(
      int nodeId, NodeIdentity.Role role, String host, Settings settings) {
    return new ClusterNode(
        nodeId,
        role,
        simulator.addMachine(host),
        settings.withValue("node.id", Integer.toString(nodeId)).withValue("log.dirs", "/" + host),
        history);
  }

  /**
   * Describes a cluster. Buffers and files are far smaller than by default, so that short runs fill
   * them.
   */
  public static final class Builder {
    private final Map<String, Integer> brokerPorts =
        new TreeMap<>(Map.of("PLAINTEXT", CLIENT_PORT, "INTERNAL", 9192));
    private final Map<String, String> settings =
        new TreeMap<>(
            Map.of(
                "log.wal.file.bytes",
                "32768",
                "log.cache.bytes",
                "65536",
                "log.checkpoint.bytes",
                "65536",
                "offsets.topic.num.partitions",
                "2"));
    private long seed;
    private int voterCount = 3;
    private int nonVoterCount;
    private int brokerCount = 3;
    private int rackCount;
    private int brokersPerHost = 1;

    private Builder() {}

    public Builder seed(long seed) {
      this.seed = seed;
      return this;
    }

    public Builder voterCount(int voterCount) {
      this.voterCount = voterCount;
      return this;
    }

    /** Sets the number of further controllers, which start without a vote. */
    public Builder nonVoterCount(int nonVoterCount) {
      this.nonVoterCount = nonVoterCount;
      return this;
    }

    /** Adds a listener to every broker. The simulated network encrypts nothing. */
    public Builder clientListener(String name, int port) {
      brokerPorts.put(name, port);
      return this;
    }

    public Builder brokerCount(int brokerCount) {
      this.brokerCount = brokerCount;
      return this;
    }

    /** Distributes the brokers over racks, round robin by id. By default they have no rack. */
    public Builder rackCount(int rackCount) {
      this.rackCount = rackCount;
      return this;
    }

    /** Groups the brokers of each rack into hosts, as {@link Topology} describes. */
    public Builder brokersPerHost(int brokersPerHost) {
      this.brokersPerHost = brokersPerHost;
      return this;
    }

    /** {@code nodeNumber} counts the brokers, or the controllers, from 1. */
    private String getRack(int nodeNumber) {
      return rackCount == 0 ? "" : "rack-" + Topology.getRackIndex(nodeNumber - 1, rackCount);
    }

    /** Sets a configuration key on every node. */
    public Builder setting(String key, Object value) {
      settings.put(key, value.toString());
      return this;
    }

    /** Starts all nodes and waits until the cluster serves. */
    public SimulatedCluster build() {
      return build(new Simulator(seed));
    }

    /** Like {@link #build()}, on a simulator that the caller has prepared and seeded. */
    public SimulatedCluster build(Simulator simulator) {
      LOG.info("Starting {} controllers and {} brokers with {}", voterCount, brokerCount, settings);
      SimulatedCluster cluster = new SimulatedCluster(simulator, this);
      cluster.getNodes().forEach(ClusterNode::start);
      cluster.waitUntilConverged();
      return cluster;
    }
  }
}
