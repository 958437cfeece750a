package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.coordinator.state.ProducerIdentity;
import io.quorumlog.simulated.SimulatedObjectStore;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.ClusterBuilder;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.TransactionRequests;
import io.quorumlog.simulation.replica.EvictionInvariant;
import io.quorumlog.simulation.replica.RemoteLog;
import io.quorumlog.tier.TierStatistics;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** A {@link Scenario} whose brokers have an object store. An object has about four records. */
final class TierScenario {
  final SimulatedObjectStore store;
  final Scenario scenario;
  final RecoveryScenario recovery;
  final RemoteLog remote;

  TierScenario() {
    this(RecoveryScenario.createBuilder());
  }

  TierScenario(ClusterBuilder builder) {
    this(builder, UnaryOperator.identity());
  }

  /** {@code overrides} may replace the tier's settings. */
  TierScenario(ClusterBuilder builder, UnaryOperator<ClusterBuilder> overrides) {
    var simulator = new Simulator(Long.getLong("scenario.seed", 1));
    store = new SimulatedObjectStore(simulator);
    scenario =
        new Scenario(
            overrides
                .apply(
                    builder
                        .objectStore(store)
                        .setting("log.retention.check.interval.ms", 200)
                        .setting("remote.log.manager.task.interval.ms", 200)
                        .setting("remote.log.listing.interval.ms", 5000)
                        .setting("remote.log.request.timeout.ms", 1000))
                .build(simulator));
    recovery = new RecoveryScenario(scenario);
    remote = RemoteLog.open(scenario.cluster, scenario.partition);
    EvictionInvariant.install(scenario.cluster);
  }

  static TierScenario createAtLevel(int featureLevel) {
    return new TierScenario(
        RecoveryScenario.createBuilder()
            .setting(NodeSettings.SIMULATED_MAX_FEATURE_LEVEL.key(), featureLevel));
  }

  /** Every record leaves the disks within a second. */
  void enableTier() {
    recovery.configureTopic("segment.bytes", "2000");
    recovery.configureTopic("segment.ms", "300");
    recovery.configureTopic("local.retention.ms", "0");
    recovery.configureTopic("remote.storage.enable", "true");
  }

  List<String> produceRemoteValues(String prefix, int count) {
    List<String> values = Scenario.createValues(prefix, count);
    scenario.produceValues(values);
    waitUntilEvicted();
    return values;
  }

  /** Waits until no ISR member has a local record. */
  void waitUntilEvicted() {
    long endOffset = scenario.getLog(scenario.waitForLeader()).getEndOffset();
    scenario.cluster.waitUntil(
        "the records are only remote",
        () ->
            Arrays.stream(scenario.getState().selectReplicas(scenario.getState().isrMask()))
                .allMatch(brokerId -> scenario.getLog(brokerId).getStartOffset() == endOffset));
  }

  List<String> readValues() {
    return scenario.cluster.readCommittedValues(scenario.partition);
  }

  Outcome<Long> listOffset(long timestamp) {
    int leaderId = scenario.waitForLeader();
    return scenario.callClient(
        callback -> scenario.client.listOffset(leaderId, scenario.partition, timestamp, callback));
  }

  Errors changeTopic(String key, @Nullable String value) {
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, scenario.partition.topic());
    return scenario
        .<IncrementalAlterConfigsResponseData>callClient(
            callback ->
                new AdminRequests(scenario.client, 4).changeConfig(topic, key, value, callback))
        .error();
  }

  void moveReplicas(int... brokerIds) {
    Outcome<AlterPartitionReassignmentsResponseData> outcome =
        scenario.callClient(
            callback ->
                new AdminRequests(scenario.client, 4)
                    .reassignPartition(
                        scenario.partition, Arrays.stream(brokerIds).boxed().toList(), callback));
    assertThat(outcome.error()).isEqualTo(Errors.NONE);
    scenario.waitForIsr(brokerIds);
    scenario.electLeaders(4, ElectionType.PREFERRED);
    scenario.waitUntilConverged();
    assertThat(scenario.waitForLeader()).isEqualTo(brokerIds[0]);
  }

  List<String> listClaims() {
    return listKeysWithSuffix(".claim");
  }

  List<String> listKeysWithSuffix(String suffix) {
    return store.getObjects().keySet().stream().filter(key -> key.endsWith(suffix)).toList();
  }

  /** Returns all keys but those that state the store's owner and location. */
  List<String> listTopicKeys() {
    return store.getObjects().keySet().stream()
        .filter(key -> !key.contains("/owner/") && !key.endsWith("/location"))
        .toList();
  }

  /** The operator's step that lets a restored or moved cluster take over the bucket. */
  void removeClaims() {
    store.getObjects().keySet().removeIf(key -> key.contains("/owner/"));
  }

  TierStatistics getStatistics(int brokerId) {
    return Objects.requireNonNull(
        Objects.requireNonNull(scenario.cluster.getBroker(brokerId).findBrokerNode())
            .getTier()
            .collectStatistics());
  }

  /** Returns the action that restores every disk to its current contents. */
  Runnable saveDisks() {
    List<ClusterNode> nodes = scenario.cluster.getNodes();
    var snapshots = nodes.stream().map(node -> node.getMachine().getDisk().takeSnapshot()).toList();
    return () -> {
      for (int index = 0; index < nodes.size(); index++) {
        nodes.get(index).getMachine().getDisk().restoreSnapshot(snapshots.get(index));
      }
      scenario.cluster.resetImage();
    };
  }

  void stopNodes() {
    scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());
    // Lets the requests arrive that the nodes have sent to the store.
    scenario.runForMillis(100);
  }

  void startNodes() {
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();
  }

  void electBroker3Uncleanly() {
    recovery.configureTopic("min.insync.replicas", "1");
    recovery.losePower(1, 2);
    scenario.startBrokers(3);
    scenario.runForMillis(5000);
    recovery.confirmStoppedAndUnregister(1);
    recovery.confirmStoppedAndUnregister(2);
    scenario.electUncleanLeaders();
    assertThat(scenario.waitForLeader()).isEqualTo(3);
  }

  /** Starts a new producer, and writes {@code values} in its first transaction. */
  ProducerIdentity beginTransaction(TransactionRequests requests, List<String> values) {
    int coordinatorId = scenario.cluster.getCoordinatorId(requests.transactionalId());
    int leaderId = scenario.waitForLeader();
    ProducerIdentity producer =
        scenario
            .<ProducerIdentity>callClient(
                callback ->
                    requests.initProducer(coordinatorId, ProducerIdentity.NONE, 600_000, callback))
            .getResult();
    for (String value : values) {
      scenario
          .<Long>callClient(
              callback ->
                  requests.produceValue(
                      leaderId,
                      producer,
                      scenario.partition,
                      values.indexOf(value),
                      value,
                      callback))
          .getResult();
    }
    return producer;
  }

  void endTransaction(TransactionRequests requests, ProducerIdentity producer, boolean isCommit) {
    int coordinatorId = scenario.cluster.getCoordinatorId(requests.transactionalId());
    scenario
        .<ProducerIdentity>callClient(
            callback -> requests.endTransaction(coordinatorId, producer, isCommit, callback))
        .getResult();
  }
}
