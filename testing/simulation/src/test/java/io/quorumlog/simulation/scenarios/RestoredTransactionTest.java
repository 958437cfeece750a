package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.broker.BrokerNode;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.coordinator.state.ProducerIdentity;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.TransactionRequests;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.UpdateFeaturesResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A producer that was fenced after the backup, and outlives the restore of all nodes. */
class RestoredTransactionTest {
  private static final String TRANSACTIONAL_ID = "billing";

  private Scenario scenario = new Scenario(Scenario.createBuilder().brokerCount(3));
  private TransactionRequests requests = createRequests();

  @Test
  void fencedProducerStaysFencedAfterRestoreInPlace() throws IOException {
    var metadataLoss = new MetadataLoss(scenario);
    ProducerIdentity predecessor = startInstance();
    ProducerIdentity successor = restoreNodesAfterStartOfInstance(metadataLoss);
    metadataLoss.recoverMetadata(Set.of());
    startNodes();

    assertThat(addPartition(predecessor)).isEqualTo(Errors.PRODUCER_FENCED);
    ProducerIdentity restarted = startInstance();
    assertThat(restarted).isNotEqualTo(successor);
    assertThat(addPartition(restarted)).isEqualTo(Errors.NONE);
  }

  @Test
  void fencedProducerStaysFencedAfterRestoreOfCopiedFiles() {
    var metadataLoss = new MetadataLoss(scenario);
    ProducerIdentity predecessor = startInstance();
    ProducerIdentity successor = restoreNodesAfterStartOfInstance(metadataLoss);
    scenario.cluster.getNodes().forEach(node -> node.getMachine().getDisk().setCopyName("copy"));
    startNodes();

    assertThat(addPartition(predecessor)).isEqualTo(Errors.PRODUCER_FENCED);
    ProducerIdentity restarted = startInstance();
    assertThat(restarted).isNotEqualTo(successor);
    stopBrokers(1, 2, 3);
    startNodes();
    assertThat(addPartition(restarted)).isEqualTo(Errors.NONE);
  }

  @Test
  void keepsProducerWhileEachBrokerMovesToCopyOfItsDisk() {
    ProducerIdentity producer = startInstance();

    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      stopBrokers(brokerId);
      scenario.getDisk(brokerId).setCopyName("copy");
      startNodes();
    }

    assertThat(addPartition(producer)).isEqualTo(Errors.NONE);
  }

  @Test
  void restoreFencesProducerOfIdThatWasLastWrittenBelowFeatureLevelOfRestores() throws IOException {
    ProducerIdentity predecessor = startInstanceAndRaiseLevel();
    var metadataLoss = new MetadataLoss(scenario);
    restoreNodesAfterStartOfInstance(metadataLoss);
    metadataLoss.recoverMetadata(Set.of());
    startNodes();

    assertThat(addPartition(predecessor)).isEqualTo(Errors.PRODUCER_FENCED);
    assertThat(addPartition(startInstance())).isEqualTo(Errors.NONE);
  }

  @Test
  void keepsProducerAcrossRaiseOfFeatureLevelAndRestart() {
    ProducerIdentity producer = startInstanceAndRaiseLevel();

    stopBrokers(1, 2, 3);
    startNodes();

    assertThat(addPartition(producer)).isEqualTo(Errors.NONE);
  }

  @Test
  void uncleanElectionFencesProducerOfIdThatWasLastWrittenBelowFeatureLevelOfRestores() {
    ProducerIdentity producer = startInstanceAndRaiseLevel();
    var recovery = new RecoveryScenario(scenario);
    recovery.losePower(1, 2, 3);
    scenario.startBrokers(1);
    recovery.waitUntilServingClients(1);
    scenario.runForMillis(5000);
    for (int brokerId : List.of(2, 3)) {
      new AdminRequests(scenario.client, 1).confirmStopped(brokerId, _ -> {});
    }
    scenario.runForMillis(1000);

    scenario.electUncleanLeaders(1);
    startNodes();

    assertThat(addPartition(producer)).isEqualTo(Errors.PRODUCER_FENCED);
  }

  @Test
  @ExpectedToFail(
      value = "only recover-metadata distinguishes a rollback of all volumes from a restart",
      withExceptions = AssertionError.class)
  void fencedProducerStaysFencedAfterRestoreWithoutMetadataRecovery() {
    var metadataLoss = new MetadataLoss(scenario);
    ProducerIdentity predecessor = startInstance();
    restoreNodesAfterStartOfInstance(metadataLoss);
    startNodes();

    assertThat(addPartition(predecessor)).isEqualTo(Errors.PRODUCER_FENCED);
  }

  /** Returns the instance that has started after the backup. Leaves all nodes stopped. */
  private ProducerIdentity restoreNodesAfterStartOfInstance(MetadataLoss metadataLoss) {
    stopBrokers(1, 2, 3);
    List<ClusterNode> nodes = scenario.cluster.getNodes();
    List<SimulatedDisk.Snapshot> backups =
        nodes.stream().map(node -> node.getMachine().getDisk().takeSnapshot()).toList();
    startNodes();
    ProducerIdentity successor = startInstance();

    metadataLoss.emptyControllers();
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).getMachine().getDisk().restoreSnapshot(backups.get(index));
    }
    return successor;
  }

  private ProducerIdentity startInstanceAndRaiseLevel() {
    int level = FeatureLevels.TRANSACTION_RECOVERY;
    scenario =
        new Scenario(
            Scenario.createBuilder()
                .brokerCount(3)
                .setting(NodeSettings.SIMULATED_MAX_FEATURE_LEVEL.key(), level - 1));
    requests = createRequests();
    ProducerIdentity producer = startInstance();
    stopBrokers(1, 2, 3);
    scenario.getControllerMachines().forEach(machine -> machine.crash());
    scenario.cluster.getNodes().forEach(node -> node.setMaxFeatureLevel(level));
    startNodes();
    scenario
        .<UpdateFeaturesResponseData>callClient(
            callback ->
                new AdminRequests(scenario.client, 1)
                    .raiseFeatureLevel(level, /* validateOnly= */ false, callback))
        .getResult();
    scenario.runForMillis(1000);
    return producer;
  }

  private TransactionRequests createRequests() {
    return new TransactionRequests(scenario.client, TRANSACTIONAL_ID, /* usesVersion2= */ false);
  }

  private void stopBrokers(int... brokerIds) {
    for (int brokerId : brokerIds) {
      ClusterNode broker = scenario.cluster.getBroker(brokerId);
      broker.shutDown();
      scenario.cluster.waitUntil("the broker has stopped", () -> !broker.getMachine().isRunning());
    }
  }

  private void startNodes() {
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();
    scenario.runForMillis(2000);
  }

  /**
   * The backup of the offsets partition precedes the transaction, and needs no unclean election.
   */
  @Test
  void abortsTransactionThatTheRestoredCoordinatorLacks() throws IOException {
    var restore = new Scenario(Scenario.createBuilder().setting("offsets.topic.num.partitions", 1));
    var metadataLoss = new MetadataLoss(restore);
    int[] offsetsReplicaIds =
        getTopic(restore, TopicImage.OFFSETS_TOPIC_NAME).getPartition(0).replicas();
    List<Integer> dataReplicaIds =
        IntStream.rangeClosed(1, 5)
            .filter(id -> Arrays.stream(offsetsReplicaIds).noneMatch(other -> other == id))
            .boxed()
            .toList();
    TopicPartition partition = restore.cluster.createPartition("invoices", dataReplicaIds);
    for (int brokerId : offsetsReplicaIds) {
      ClusterNode broker = restore.cluster.getBroker(brokerId);
      broker.shutDown();
      restore.cluster.waitUntil("the broker has stopped", () -> !broker.getMachine().isRunning());
    }
    List<SimulatedDisk.Snapshot> backups =
        Arrays.stream(offsetsReplicaIds)
            .mapToObj(id -> restore.getDisk(id).takeSnapshot())
            .toList();
    restore.startStoppedNodes();
    restore.waitUntilConverged();
    restore.runForMillis(2000);
    var version2 =
        new TransactionRequests(restore.client, TRANSACTIONAL_ID, /* usesVersion2= */ true);
    int coordinatorId = restore.cluster.getCoordinatorId(TRANSACTIONAL_ID);
    ProducerIdentity producer =
        restore
            .<ProducerIdentity>callClient(
                callback ->
                    version2.initProducer(coordinatorId, ProducerIdentity.NONE, 60_000, callback))
            .getResult();
    restore
        .<Long>callClient(
            callback ->
                version2.produceValue(
                    dataReplicaIds.getFirst(), producer, partition, 0, "open", callback))
        .getResult();

    metadataLoss.emptyControllers();
    for (int index = 0; index < offsetsReplicaIds.length; index++) {
      restore.getDisk(offsetsReplicaIds[index]).restoreSnapshot(backups.get(index));
    }
    // Their inventories would reveal the rollback.
    metadataLoss.recoverMetadata(Set.copyOf(dataReplicaIds));
    restore.startStoppedNodes();
    restore.waitUntilConverged();
    restore.runForMillis(10_000);

    TopicImage topic = getTopic(restore, partition.topic());
    var leader = (BrokerNode) restore.cluster.getBroker(topic.getLeaderId(0)).getNode();
    var replica =
        Objects.requireNonNull(leader).getReplicas().getReplica(new PartitionId(topic.getId(), 0));
    var log = Objects.requireNonNull(replica).getLog();
    assertThat(log.listOpenTransactions()).isEmpty();
    assertThat(log.listAbortedTransactions(0, 2)).hasSize(1);
  }

  private static TopicImage getTopic(Scenario source, String name) {
    return Objects.requireNonNull(source.cluster.getImage().getTopic(name));
  }

  private ProducerIdentity startInstance() {
    return scenario
        .<ProducerIdentity>callClient(
            callback ->
                requests.initProducer(getCoordinatorId(), ProducerIdentity.NONE, 60_000, callback))
        .getResult();
  }

  private Errors addPartition(ProducerIdentity producer) {
    Outcome<Boolean> outcome =
        scenario.callClient(
            callback ->
                requests.addPartition(getCoordinatorId(), producer, scenario.partition, callback));
    return outcome.error();
  }

  private int getCoordinatorId() {
    return scenario.cluster.getCoordinatorId(TRANSACTIONAL_ID);
  }
}
