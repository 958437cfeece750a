package io.quorumlog.simulation;

import io.quorumlog.common.BrokerIds;
import io.quorumlog.common.config.Settings;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.runtime.NodeIdentity;
import io.quorumlog.simulated.SimulatedObjectStore;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.check.History;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Describes a cluster. Buffers and files are far smaller than by default, so that short runs fill
 * them. Brokers have the ids from 1, and controllers those from 101.
 */
public final class ClusterBuilder {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterBuilder.class);
  private static final int FIRST_CONTROLLER_ID = 101;

  private final Map<String, Integer> brokerPorts =
      new TreeMap<>(Map.of("PLAINTEXT", SimulatedCluster.CLIENT_PORT, "INTERNAL", 9192));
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
  private int initialBrokerCount = Integer.MAX_VALUE;
  private int rackCount;
  private int brokersPerHost = 1;
  private @Nullable SimulatedObjectStore objectStore;
  private int brokerNodeCount = Integer.MAX_VALUE;

  ClusterBuilder() {}

  public ClusterBuilder seed(long seed) {
    this.seed = seed;
    return this;
  }

  public ClusterBuilder voterCount(int voterCount) {
    this.voterCount = voterCount;
    return this;
  }

  /** Sets the number of further controllers, which start without a vote. */
  public ClusterBuilder nonVoterCount(int nonVoterCount) {
    this.nonVoterCount = nonVoterCount;
    return this;
  }

  /** Adds a listener to every broker. The simulated network encrypts nothing. */
  public ClusterBuilder clientListener(String name, int port) {
    brokerPorts.put(name, port);
    return this;
  }

  public ClusterBuilder brokerCount(int brokerCount) {
    this.brokerCount = brokerCount;
    return this;
  }

  /**
   * Makes the brokers after the first {@code count} further data directories of those, in turn.
   * Each has its own process and disk, and the id that {@link BrokerIds} derives.
   */
  public ClusterBuilder brokerNodeCount(int count) {
    brokerNodeCount = count;
    return this;
  }

  /** Distributes the brokers over racks, round robin by id. By default they have no rack. */
  public ClusterBuilder rackCount(int rackCount) {
    this.rackCount = rackCount;
    return this;
  }

  /** Groups the brokers of each rack into hosts, as {@link Topology} describes. */
  public ClusterBuilder brokersPerHost(int brokersPerHost) {
    this.brokersPerHost = brokersPerHost;
    return this;
  }

  /** {@code nodeNumber} counts the brokers, or the controllers, from 1. */
  private String getRack(int nodeNumber) {
    return rackCount == 0
        ? ""
        : Topology.getRackName(Topology.getRackIndex(nodeNumber - 1, rackCount));
  }

  /** Starts the further brokers only once this many have received the offsets topic. */
  public ClusterBuilder initialBrokerCount(int count) {
    initialBrokerCount = count;
    return this;
  }

  /** Gives every broker a storage tier. The store must belong to the simulator of the build. */
  public ClusterBuilder objectStore(SimulatedObjectStore objectStore) {
    this.objectStore = objectStore;
    return this;
  }

  /** Sets a configuration key on every node. */
  public ClusterBuilder setting(String key, Object value) {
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
    History history = new History();
    List<ClusterNode> controllers =
        IntStream.range(0, voterCount + nonVoterCount)
            .mapToObj(index -> createController(simulator, history, index))
            .toList();
    List<ClusterNode> brokers =
        IntStream.range(0, brokerCount)
            .map(
                index ->
                    BrokerIds.deriveBrokerId(1 + index % brokerNodeCount, index / brokerNodeCount))
            .mapToObj(brokerId -> createBroker(simulator, history, brokerId))
            .toList();
    brokers.forEach(broker -> broker.setObjectStore(objectStore));
    Topology topology = Topology.create(controllers, brokers, rackCount, brokersPerHost);
    var cluster = new SimulatedCluster(simulator, history, controllers, brokers, topology);
    controllers.forEach(ClusterNode::start);
    brokers.stream().limit(initialBrokerCount).forEach(ClusterNode::start);
    if (initialBrokerCount < brokerCount) {
      cluster.waitUntil(
          "the offsets topic exists",
          () -> cluster.getImage().getTopic(TopicImage.OFFSETS_TOPIC_NAME) != null);
      brokers.stream().skip(initialBrokerCount).forEach(ClusterNode::start);
    }
    cluster.waitUntilConverged();
    return cluster;
  }

  private ClusterNode createController(Simulator simulator, History history, int index) {
    int nodeId = FIRST_CONTROLLER_ID + index;
    String host = "controller-" + nodeId;
    Settings common = createNodeSettings(nodeId, host);
    return new ClusterNode(
        nodeId,
        NodeIdentity.Role.CONTROLLER,
        simulator.addMachine(host),
        index < voterCount
            ? common.withValue("broker.rack", getRack(index + 1))
            : common.withValue("listeners", "CONTROLLER://" + host + ":9093"),
        history);
  }

  private ClusterNode createBroker(Simulator simulator, History history, int brokerId) {
    String host = "broker-" + brokerId;
    String listeners =
        brokerPorts.entrySet().stream()
            .map(entry -> "%s://%s:%d".formatted(entry.getKey(), host, entry.getValue()))
            .collect(Collectors.joining(","));
    return new ClusterNode(
        brokerId,
        NodeIdentity.Role.BROKER,
        simulator.addMachine(host),
        createNodeSettings(brokerId, host)
            .withValue("broker.rack", getRack(BrokerIds.getNodeId(brokerId)))
            .withValue("listeners", listeners),
        history);
  }

  private Settings createNodeSettings(int nodeId, String host) {
    String voters =
        IntStream.range(FIRST_CONTROLLER_ID, FIRST_CONTROLLER_ID + voterCount)
            .mapToObj(voterId -> voterId + "@controller-" + voterId + ":9093")
            .collect(Collectors.joining(","));
    return new Settings(settings)
        .withValue("controller.quorum.voters", voters)
        .withValue(
            "cluster.initial.broker.count",
            Integer.toString(Math.min(initialBrokerCount, brokerCount)))
        .withValue("node.id", Integer.toString(nodeId))
        .withValue("log.dirs", "/" + host);
  }
}
