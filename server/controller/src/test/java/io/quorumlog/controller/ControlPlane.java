package io.quorumlog.controller;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.Settings;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.BrokerRegistration.State;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.ClusterImages;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.protocol.admin.AdminRequest;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Production controllers and {@link ScriptedBroker}s on the simulated runtime. Broker ids start at
 * 1.
 */
final class ControlPlane {
  private static final int FIRST_CONTROLLER_ID = 1000;

  final Simulator simulator;
  final List<SimulatedMachine> controllerMachines = new ArrayList<>();
  final List<ScriptedBroker> brokers = new ArrayList<>();

  /** The image in which the last broker became active. */
  final ClusterImage startupImage;

  private final Map<Integer, ControllerNode> controllersByIndex = new TreeMap<>();
  private final Settings settings;
  private ClusterImage latestImage = ClusterImages.createEmpty();
  private int topicCount;

  /** Starts all nodes, and runs until the brokers are active and past their warm-up. */
  ControlPlane(long seed, int controllerCount, int brokerCount) {
    this(seed, controllerCount, brokerCount, Map.of());
  }

  ControlPlane(long seed, int controllerCount, int brokerCount, Map<String, String> overrides) {
    simulator = new Simulator(seed);
    List<String> voters = new ArrayList<>();
    for (int index = 0; index < controllerCount; index++) {
      controllerMachines.add(simulator.addMachine("controller" + index));
      voters.add(
          (FIRST_CONTROLLER_ID + index) + "@" + controllerMachines.getLast().getInternalEndpoint());
    }
    settings =
        new Settings(overrides)
            .withValue("controller.quorum.voters", String.join(",", voters))
            .withValue("offsets.topic.num.partitions", "12")
            .withValue("cluster.initial.broker.count", Integer.toString(brokerCount));
    controllerMachines.forEach(this::startController);
    for (int brokerId = 1; brokerId <= brokerCount; brokerId++) {
      brokers.add(createBroker(brokerId, "broker" + brokerId));
      brokers.getLast().startProcess();
    }
    simulator.waitUntil(
        "all brokers are active",
        () -> brokers.stream().allMatch(broker -> hasState(broker.id, State.ACTIVE)));
    startupImage = getImage();
    runForMillis(3500);
  }

  ScriptedBroker createBroker(int brokerId, String host) {
    return new ScriptedBroker(brokerId, simulator.addMachine(host), settings);
  }

  void startController(SimulatedMachine machine) {
    int index = controllerMachines.indexOf(machine);
    controllersByIndex.put(
        index,
        machine.start(
            runtime ->
                ControllerNode.start(
                    runtime,
                    settings.withValue("node.id", Integer.toString(FIRST_CONTROLLER_ID + index)))));
  }

  ScriptedBroker getBroker(int brokerId) {
    return brokers.get(brokerId - 1);
  }

  List<SimulatedMachine> getBrokerMachines(int... brokerIds) {
    return Arrays.stream(brokerIds).mapToObj(brokerId -> getBroker(brokerId).machine).toList();
  }

  /** Returns the running controller that is active in the highest epoch. */
  Optional<SimulatedMachine> findActiveMachine() {
    return controllersByIndex.entrySet().stream()
        .filter(
            entry ->
                entry.getValue().isActive() && controllerMachines.get(entry.getKey()).isRunning())
        .max(Comparator.comparingInt(entry -> entry.getValue().getActiveEpoch().orElseThrow()))
        .map(entry -> controllerMachines.get(entry.getKey()));
  }

  SimulatedMachine getActiveMachine() {
    return findActiveMachine().orElseThrow();
  }

  int getActiveEpoch() {
    return controllersByIndex
        .get(controllerMachines.indexOf(getActiveMachine()))
        .getActiveEpoch()
        .orElseThrow();
  }

  int getActiveId() {
    return FIRST_CONTROLLER_ID + controllerMachines.indexOf(getActiveMachine());
  }

  /** Returns the latest image that any controller has committed. */
  ClusterImage getImage() {
    for (ControllerNode controller : controllersByIndex.values()) {
      ClusterImage image = controller.getMetadataView().getImage();
      if (image.getEndOffset() > latestImage.getEndOffset()) {
        latestImage = image;
      }
    }
    return latestImage;
  }

  BrokerRegistration getRegistration(int brokerId) {
    return Objects.requireNonNull(getImage().getBroker(brokerId));
  }

  boolean hasState(int brokerId, State state) {
    BrokerRegistration broker = getImage().getBroker(brokerId);
    return broker != null && broker.state() == state;
  }

  PartitionState getPartition(PartitionId partitionId) {
    return Objects.requireNonNull(getImage().getPartition(partitionId));
  }

  List<PartitionState> listPartitions() {
    return getImage().getTopics().stream()
        .flatMap(
            topic -> IntStream.range(0, topic.getPartitionCount()).mapToObj(topic::getPartition))
        .toList();
  }

  /**
   * Creates a topic with one partition on {@code replicas}, and waits until every broker knows it.
   */
  PartitionId createPartition(int... replicas) {
    String name = "topic" + topicCount;
    waitForResult(
        startTopicCreation(
            brokers.getFirst(),
            AdminRequest.USE_DEFAULT,
            AdminRequest.USE_DEFAULT,
            List.<int[]>of(replicas)));
    runForMillis(50);
    return new PartitionId(Objects.requireNonNull(getImage().getTopic(name)).getId(), 0);
  }

  /** Returns a list that receives whether a controller answered within five seconds. */
  List<Boolean> startTopicCreation(ScriptedBroker broker, int partitionCount) {
    return startTopicCreation(broker, partitionCount, 3, List.of());
  }

  private List<Boolean> startTopicCreation(
      ScriptedBroker broker, int partitionCount, int replicationFactor, List<int[]> assignments) {
    var creation =
        new AdminRequest.TopicCreation(
            topicCount + 1,
            "topic" + topicCount,
            partitionCount,
            replicationFactor,
            assignments,
            List.of());
    topicCount++;
    byte[] request =
        AdminRequest.CODEC.encodeToBytes(
            new AdminRequest.CreateTopics(List.of(creation), false, ""));
    return broker.startOperation(
        (session, callback) ->
            session.sendAdminRequest(
                request,
                TimeUnit.SECONDS.toNanos(5),
                response -> callback.accept(response != null)));
  }

  <T> T waitForResult(List<T> results) {
    simulator.waitUntil("the operation completes", () -> !results.isEmpty());
    return results.getFirst();
  }

  void waitForState(int brokerId, State state, long timeoutMillis) {
    waitUntil(
        "broker %d is %s".formatted(brokerId, state),
        timeoutMillis,
        () -> hasState(brokerId, state));
  }

  void waitUntil(String description, long timeoutMillis, BooleanSupplier condition) {
    simulator.waitUntil(description, Duration.ofMillis(timeoutMillis), condition);
  }

  void runForMillis(long durationMillis) {
    simulator.runFor(Duration.ofMillis(durationMillis));
  }

  long getFencingCount() {
    return simulator.getEventCount("controller.broker_fenced");
  }
}
