package io.quorumlog.simulation;

import io.quorumlog.broker.BrokerNode;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controller.ControllerNode;
import io.quorumlog.controller.ControllerObserver;
import io.quorumlog.controller.liveness.FencingDecision;
import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.ClusterImages;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.runtime.Node;
import io.quorumlog.runtime.NodeIdentity;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.SimulatedObjectStore;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.check.DurableMetadataLog;
import io.quorumlog.simulation.check.History;
import io.quorumlog.simulation.check.MetadataLogParser;
import io.quorumlog.simulation.check.Observation;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * A controller or broker across its restarts. It reports the metadata that each incarnation applies
 * to the history.
 */
public final class ClusterNode {
  private final int nodeId;
  private final NodeIdentity.Role role;
  private final SimulatedMachine machine;

  private final History history;
  private final MetadataLogParser logParser = new MetadataLogParser();
  private final List<Consumer<BrokerRegistration>> fencingListeners = new ArrayList<>();
  private Settings settings;
  private @Nullable Node node;
  private @Nullable SimulatedObjectStore objectStore;
  private OptionalInt activeEpoch = OptionalInt.empty();

  ClusterNode(
      int nodeId,
      NodeIdentity.Role role,
      SimulatedMachine machine,
      Settings settings,
      History history) {
    this.nodeId = nodeId;
    this.role = role;
    this.machine = machine;
    machine.setNodeId(nodeId);
    this.settings = settings;
    this.history = history;
  }

  public int getId() {
    return nodeId;
  }

  /** Returns the machine, on which faults are injected. */
  public SimulatedMachine getMachine() {
    return machine;
  }

  /** Returns the running process, or the last one. */
  public Node getNode() {
    return Objects.requireNonNull(node);
  }

  /** Returns the running broker process or the last one, or null if its start failed. */
  public @Nullable BrokerNode findBrokerNode() {
    return node instanceof BrokerNode broker ? broker : null;
  }

  /** Makes the next process act like a release whose highest feature level is {@code maxLevel}. */
  public void setMaxFeatureLevel(int maxLevel) {
    setSetting(NodeSettings.SIMULATED_MAX_FEATURE_LEVEL.key(), Integer.toString(maxLevel));
  }

  Settings getSettings() {
    return settings;
  }

  /** Changes a key for the next process. */
  public void setSetting(String key, String value) {
    settings = settings.withValue(key, value);
  }

  /** Starts a process over whatever the disk holds. */
  public void start() {
    node = null;
    node =
        machine.start(
            runtime ->
                role == NodeIdentity.Role.BROKER ? startBroker(runtime) : startController(runtime));
    getMetadataView().addListener(this::recordDelta);
  }

  /** Reports each broker that this controller, in any of its processes, decides to fence. */
  public void addFencingListener(Consumer<BrokerRegistration> listener) {
    fencingListeners.add(listener);
  }

  private ControllerNode startController(NodeRuntime runtime) {
    ControllerNode controller = ControllerNode.start(runtime, settings);
    controller.setObserver(
        new ControllerObserver() {
          @Override
          public void handleFailures(List<FencingDecision.Failure> failures) {
            for (FencingDecision.Failure failure : failures) {
              fencingListeners.forEach(listener -> listener.accept(failure.broker()));
            }
          }
        });
    return controller;
  }

  private BrokerNode startBroker(NodeRuntime runtime) {
    return objectStore == null
        ? BrokerNode.start(runtime, settings)
        : BrokerNode.startWithTier(runtime, settings, objectStore::connectClient);
  }

  /** Gives the next broker process a storage tier, or none. */
  public void setObjectStore(@Nullable SimulatedObjectStore objectStore) {
    this.objectStore = objectStore;
  }

  public @Nullable SimulatedObjectStore findObjectStore() {
    return objectStore;
  }

  /** Begins a controlled shutdown, at the end of which the process exits. */
  public void shutDown() {
    Objects.requireNonNull(node).shutDown(machine::crash);
  }

  /**
   * Returns the metadata of the running process, or of the last one. It is empty after a failed
   * start.
   */
  public ClusterImage getImage() {
    return node == null ? ClusterImages.createEmpty() : getMetadataView().getImage();
  }

  /** Parses what the node has synced of its metadata log. */
  public DurableMetadataLog readMetadataLog() {
    return logParser.parseFile(machine.getDisk().readDurableBytes(DurableMetadataLog.PATH));
  }

  /** Returns whether this is a running controller that considers itself active. */
  public boolean isActiveController() {
    return machine.isRunning()
        && node instanceof ControllerNode controller
        && controller.isActive();
  }

  @Override
  public String toString() {
    return machine.getHost();
  }

  /**
   * Returns whether this is a broker process that has applied its registration, and so acts on its
   * metadata.
   */
  boolean isRegisteredBroker() {
    return node instanceof BrokerNode broker
        && broker.getBrokerEpoch() != ControllerSession.UNREGISTERED;
  }

  void recordActivation() {
    if (node instanceof ControllerNode controller
        && !controller.getActiveEpoch().equals(activeEpoch)) {
      activeEpoch = controller.getActiveEpoch();
      activeEpoch.ifPresent(
          leaderEpoch ->
              history.recordObservation(new Observation.ControllerActivated(nodeId, leaderEpoch)));
    }
  }

  private MetadataView getMetadataView() {
    return node instanceof BrokerNode broker
        ? broker.getMetadataView()
        : ((ControllerNode) Objects.requireNonNull(node)).getMetadataView();
  }

  private void recordDelta(MetadataDelta delta) {
    history.recordObservation(new Observation.MetadataApplied(nodeId, delta.image()));
    if (isRegisteredBroker()) {
      recordLeaders(delta);
    }
  }

  private void recordLeaders(MetadataDelta delta) {
    ClusterImage image = delta.image();
    for (PartitionId partitionId : delta.changedPartitions()) {
      TopicImage topic = Objects.requireNonNull(image.getTopic(partitionId.topicId()));
      PartitionState state = topic.getPartition(partitionId.partitionIndex());
      history.recordObservation(
          new Observation.LeaderAssigned(
              topic.getId(),
              new TopicPartition(topic.getName(), partitionId.partitionIndex()),
              state.leaderEpoch(),
              state.leaderId()));
    }
  }

  /**
   * Starts this broker's id on the new machine {@code host}, with a copy of the current disk. The
   * copy has no client endpoint in {@link SimulatedCluster}.
   */
  public ClusterNode startCopy(Simulator simulator, String host) {
    return startCopy(simulator, host, host, _ -> {});
  }

  /**
   * Like {@link #startCopy(Simulator, String)}, with the addresses of {@code advertisedHost}, after
   * {@code prepareDisk} has changed the copy.
   */
  public ClusterNode startCopy(
      Simulator simulator,
      String host,
      String advertisedHost,
      Consumer<SimulatedDisk> prepareDisk) {
    SimulatedMachine copyMachine = simulator.addMachine(host);
    copyMachine.getDisk().restoreSnapshot(machine.getDisk().takeSnapshot());
    prepareDisk.accept(copyMachine.getDisk());
    var copy = new ClusterNode(nodeId, role, copyMachine, settings, history);
    copy.setSetting("listeners", "PLAINTEXT://%s:9092,INTERNAL://%s:9192".formatted(host, host));
    copy.setSetting(
        "advertised.listeners",
        "PLAINTEXT://%1$s:9092,INTERNAL://%1$s:9192".formatted(advertisedHost));
    copy.setObjectStore(objectStore);
    copy.start();
    return copy;
  }
}
