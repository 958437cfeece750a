package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.TopicConfig;
import io.quorumlog.recovery.RecoveredImage;
import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.MetadataRecoveryProcedure;
import io.quorumlog.simulation.client.Acks;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.Outcome;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restored controllers have run, so the log with the highest Raft epoch is the outdated one. */
class DivergedMetadataTest {
  private final Scenario scenario =
      new Scenario(Scenario.createBuilder().voterCount(3).brokerCount(6).initialBrokerCount(4));
  private final RecoveryScenario recovery = new RecoveryScenario(scenario);

  @Test
  void keepsEveryCopyAfterLostMoveThatKeptOneReplica() throws IOException {
    MetadataLoss loss = moveAfterBackup(3, 4, 5);

    loss.recoverMetadata(Set.of());
    startControllersAnd(loss, 1, 2, 4, 5, 6);
    scenario.getDisk(3).wipe();
    scenario.startBrokers(3);

    scenario.assertReplicasHold("first", "second");
    assertThat(scenario.getState().replicas()).containsExactly(3, 4, 5);
  }

  @Test
  void waitsForAbsentTargetsOfLostMove() throws IOException {
    MetadataLoss loss = moveAfterBackup(4, 5);

    loss.recoverMetadata(Set.of(4, 5));
    startControllersAnd(loss, 1, 2, 3, 6);

    scenario.assertStaysLeaderless();
    assertThat(loss.warnings).anyMatch(warning -> warning.matches(".*will wait.*orders-0.*"));
    scenario.startStoppedNodes();
    scenario.assertReplicasHold("first", "second");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void electsNoEmptyDiskOfBrokerThatJoinedAfterTheBackup(boolean hasBrokerMetadata)
      throws IOException {
    MetadataLoss.forgetBroker(scenario, 5);
    MetadataLoss.forgetBroker(scenario, 6);
    MetadataLoss loss = moveAfterBackup(5, 6);
    for (int brokerId = 1; !hasBrokerMetadata && brokerId <= 6; brokerId++) {
      recovery.deleteMetadata(brokerId);
    }

    loss.recoverMetadata(Set.of());
    scenario.getDisk(5).wipe();
    startControllersAnd(loss, 1, 2, 3, 4, 5);

    scenario.assertStaysLeaderless();
    scenario.startStoppedNodes();
    scenario.assertReplicasHold("first", "second");
  }

  @Test
  void restoresTopicWithItsLatestSettings() throws IOException {
    var loss = new MetadataLoss(scenario);
    TopicPartition partition = scenario.cluster.createPartition("later", List.of(2, 1, 3));
    recovery.configureTopic("later", "retention.ms", "20000");
    assertThat(scenario.cluster.produceRecord(2, partition, "first", Acks.ALL).isSuccess())
        .isTrue();
    scenario.runForMillis(2000);
    scenario.crashAndFence(1);
    recovery.configureTopic("later", "retention.ms", "-1");
    recovery.configureTopic("later", "max.message.bytes", "5000");
    loss.restoreAndRunControllers();

    recoverAndStart(loss);

    assertThat(getConfig("later").retentionMillis()).isEqualTo(-1);
    assertThat(getConfig("later").maxMessageBytes()).isEqualTo(5000);
  }

  @Test
  void keepsRetentionThatTheLostMetadataHadRaised() throws IOException {
    recovery.configureTopic("retention.ms", "20000");
    recovery.configureTopic("cleanup.policy", "compact,delete");
    var loss = new MetadataLoss(scenario);
    recovery.configureTopic("retention.ms", "3600000");
    recovery.configureTopic("cleanup.policy", "delete");
    scenario.produceValues("first");
    loss.restoreAndRunControllers();

    recoverAndStart(loss);

    assertThat(getConfig("orders").retentionMillis()).isEqualTo(3_600_000);
    assertThat(getConfig("orders").compactionEnabled()).isFalse();
    assertThat(loss.warnings).anyMatch(warning -> warning.contains("settings of topic orders"));
    scenario.assertReplicasHold("first");
  }

  @Test
  void keepsDefaultRetentionThatTheLostMetadataHadRaised() throws IOException {
    var loss = new MetadataLoss(scenario);
    assertSucceeds(
        scenario.<IncrementalAlterConfigsResponseData>callClient(
            callback ->
                new AdminRequests(scenario.client, 4)
                    .changeConfig(AdminRequests.ALL_BROKERS, "log.retention.ms", "-1", callback)));
    loss.restoreAndRunControllers();

    recoverAndStart(loss);

    assertThat(getConfig("orders").retentionMillis()).isEqualTo(-1);
  }

  @Test
  void keepsMinIsrThatTheLostMetadataHadRaised() throws IOException {
    var loss = new MetadataLoss(scenario);
    recovery.configureTopic("min.insync.replicas", "3");
    loss.restoreAndRunControllers();

    recoverAndStart(loss);

    assertThat(getConfig("orders").overrides()).containsEntry("min.insync.replicas", "3");
  }

  @Test
  void givesNameToTopicThatTheLostMetadataHadCreatedAgain() throws IOException {
    scenario.produceValues("deleted");
    var loss = new MetadataLoss(scenario);
    assertSucceeds(
        scenario.<String>callClient(
            callback -> new AdminRequests(scenario.client, 4).deleteTopic("orders", callback)));
    scenario.runForMillis(2000);
    TopicPartition partition = scenario.cluster.createPartition("orders", List.of(4, 5, 6));
    assertSucceeds(scenario.cluster.produceRecord(4, partition, "kept", Acks.ALL));
    loss.restoreAndRunControllers();

    recoverAndStart(loss);

    assertThat(scenario.cluster.readCommittedValues(partition)).containsExactly("kept");
  }

  @Test
  void electsNoLongerLogThatMissedDeletionOfRecords() throws IOException {
    var loss = new MetadataLoss(scenario);
    scenario.produceValues("first", "second");
    scenario.cutLink(1, 2);
    scenario.cutLink(1, 3);
    scenario.startProduce(1, "uncommitted");
    scenario.runForMillis(100);
    scenario.crashAndFence(1);
    scenario.network.heal();
    scenario.waitForIsr(2, 3);
    recovery.deleteRecordsBefore(1);
    loss.restoreAndRunControllers();

    loss.recoverMetadata(Set.of());
    startControllersAnd(loss, 1);

    scenario.assertStaysLeaderless();
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();
    assertThat(recovery.readStartOffset().getResult()).isEqualTo(1);
  }

  @Test
  void electsNoReplicaThatMissedDeletionOfRemoteRecords() throws IOException {
    var tier = new TierScenario();
    tier.enableTier();
    tier.produceRemoteValues("value", 12);
    var loss = new MetadataLoss(tier.scenario);
    tier.scenario.runForMillis(2000);
    tier.scenario.crashAndFence(1);
    tier.recovery.deleteRecordsBefore(6);
    loss.emptyControllers();

    loss.recoverMetadata(Set.of());
    loss.startControllers();
    tier.scenario.startBrokers(1);
    tier.recovery.waitUntilServingClients(1);

    tier.scenario.assertStaysLeaderless();
    tier.scenario.startStoppedNodes();
    tier.scenario.waitUntilConverged();
    assertThat(tier.listOffset(ListOffsetsRequest.EARLIEST_TIMESTAMP).getResult()).isEqualTo(6);
  }

  /** Follows "Restore in place" in docs/backup.md. */
  @Test
  void haltsControllerThatRestoreHasLeftOut() throws IOException {
    List<ClusterNode> nodes = scenario.cluster.getNodes();
    List<SimulatedDisk.Snapshot> backups = deleteTopicAfterBackup(nodes);
    SimulatedMachine newer = nodes.getFirst().getMachine();
    SimulatedDisk.Snapshot newerDisk = newer.getDisk().takeSnapshot();
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).getMachine().getDisk().restoreSnapshot(backups.get(index));
    }
    RecoveredImage image =
        MetadataRecoveryProcedure.recoverMetadata(
            scenario.cluster, nodes.subList(1, nodes.size()), Set.of(), _ -> {});
    for (ClusterNode broker : scenario.cluster.getBrokers()) {
      image.installImage(broker.getMachine().getDisk().openRoot());
    }
    newer.getDisk().restoreSnapshot(newerDisk);
    scenario.simulator.allowHalts(halt -> halt.machine().equals(newer));

    scenario.startStoppedNodes();
    scenario.runForMillis(10_000);

    assertThat(scenario.simulator.getHalts().getFirst().cause())
        .hasMessageContaining("the controllers have lost committed metadata");
    newer.getDisk().wipe();
    scenario.cluster.resetImage();
    scenario.startStoppedNodes();
    scenario.assertReplicasHold("first");
  }

  @Test
  @ExpectedToFail("only recover-metadata tells a restore from controllers that have fallen behind")
  void keepsRestoredTopicIfOneControllerIsLeftOutWithoutRecovery() {
    List<ClusterNode> nodes = scenario.cluster.getNodes();
    List<SimulatedDisk.Snapshot> backups = deleteTopicAfterBackup(nodes);
    for (int index = 1; index < nodes.size(); index++) {
      nodes.get(index).getMachine().getDisk().restoreSnapshot(backups.get(index));
    }
    scenario.cluster.resetImage();
    scenario.simulator.allowHalts(halt -> halt.machine().equals(nodes.getFirst().getMachine()));

    // Every majority includes the newer controller until the last one has started.
    nodes.subList(0, 2).forEach(scenario::startNode);
    scenario.runForMillis(5000);
    scenario.startStoppedNodes();
    scenario.runForMillis(10_000);

    assertThat(scenario.cluster.getImage().getTopic("orders")).isNotNull();
  }

  /** Returns the backups of {@code nodes}, and leaves them stopped. */
  private List<SimulatedDisk.Snapshot> deleteTopicAfterBackup(List<ClusterNode> nodes) {
    scenario.produceValues("first");
    scenario.runForMillis(2000);
    scenario.cluster.stopCheckingHistory();
    nodes.forEach(node -> node.getMachine().crash());
    List<SimulatedDisk.Snapshot> backups =
        nodes.stream().map(node -> node.getMachine().getDisk().takeSnapshot()).toList();
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();
    assertSucceeds(
        scenario.<String>callClient(
            callback -> new AdminRequests(scenario.client, 4).deleteTopic("orders", callback)));
    scenario.runForMillis(2000);
    nodes.forEach(node -> node.getMachine().crash());
    return backups;
  }

  private MetadataLoss moveAfterBackup(Integer... targetIds) {
    scenario.produceValues("first");
    var loss = new MetadataLoss(scenario);
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();
    new AdminRequests(scenario.client, 4)
        .reassignPartition(scenario.partition, List.of(targetIds), _ -> {});
    scenario.cluster.waitUntil(
        "the move has completed",
        () ->
            Arrays.stream(scenario.getState().replicas())
                .boxed()
                .toList()
                .equals(List.of(targetIds)));
    scenario.produceValues("second");
    loss.restoreAndRunControllers();
    return loss;
  }

  private void startControllersAnd(MetadataLoss loss, int... brokerIds) {
    loss.startControllers();
    scenario.startBrokers(brokerIds);
    recovery.waitUntilServingClients(brokerIds);
    scenario.runForMillis(2000);
  }

  private void recoverAndStart(MetadataLoss loss) throws IOException {
    loss.recoverMetadata(Set.of());
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();
  }

  private TopicConfig getConfig(String topicName) {
    return scenario.cluster.getImage().getTopic(topicName).getConfig();
  }

  private static void assertSucceeds(Outcome<?> outcome) {
    assertThat(outcome.error()).isEqualTo(Errors.NONE);
  }
}
