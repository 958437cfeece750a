package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.common.PartitionId;
import io.quorumlog.recovery.NodeInventory;
import io.quorumlog.recovery.RecoveredImage;
import io.quorumlog.runtime.Disk;
import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.MetadataRecoveryProcedure;
import io.quorumlog.simulation.check.Observation;
import io.quorumlog.simulation.client.Acks;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.ProducerBatch;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsAssignment;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * All controllers return to a backup, while the brokers keep their records. Without the brokers'
 * metadata logs, which stands for any lag of their syncs, the recovery has only that backup and the
 * partition logs.
 */
@ParameterizedClass
@ValueSource(booleans = {true, false})
class LostMetadataTest {
  @Parameter private boolean hasBrokerMetadata;
  private final List<String> warnings = new ArrayList<>();
  private Scenario scenario =
      new Scenario(Scenario.createBuilder().brokerCount(3).setting("min.insync.replicas", 1));
  private List<ClusterNode> controllers = scenario.cluster.getControllers();
  private final List<SimulatedDisk.Snapshot> backups = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storesRecordsOfNewProducers(boolean areClocksSetBack) throws IOException {
    backUpControllers();
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();
    List<String> expectedValues = new ArrayList<>(produceWithNewProducers("before"));

    restoreControllers(areClocksSetBack);
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();
    expectedValues.addAll(produceWithNewProducers("after"));

    scenario.assertReplicasHold(expectedValues);
  }

  @Test
  void leadsAboveStoredEpochsAlthoughClocksAreSetBack() throws IOException {
    backUpControllers();
    scenario.startStoppedNodes();
    for (int index = 0; index < 3; index++) {
      scenario.waitUntilConverged();
      int leaderId = scenario.waitForLeader();
      scenario.crashAndFence(leaderId);
      scenario.startBrokers(leaderId);
    }
    scenario.waitUntilConverged();
    scenario.produceValues("before");
    int lostEpoch = scenario.getState().leaderEpoch();

    restoreControllers(/* areClocksSetBack= */ true);
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();
    scenario.produceValues("after");

    assertThat(scenario.getState().leaderEpoch()).isGreaterThan(lostEpoch);
    scenario.assertReplicasHold("before", "after");
  }

  /** No inventory shows that metadata was lost. */
  @Test
  void leadsAboveEpochsOfBrokerThatIsStillDown() throws IOException {
    backUpControllers();
    controllers.forEach(scenario::startNode);
    scenario.startBrokers(2);
    scenario.waitForLeaderOtherThan(1);
    for (int index = 0; index < 3; index++) {
      scenario.getMachine(2).crash();
      scenario.startBrokers(2);
      scenario.waitForLeader();
    }
    scenario.produceValues("lost");
    int lostEpoch = scenario.getState().leaderEpoch();

    restoreControllersWithout(2);
    controllers.forEach(scenario::startNode);
    scenario.startBrokers(1, 3);
    new RecoveryScenario(scenario).waitUntilServingClients(1, 3);
    scenario.assertStaysLeaderless();
    scenario.electUncleanLeaders(1);
    scenario.produceValues("kept");

    assertThat(scenario.getLog(scenario.waitForLeader()).getLastEpoch()).isGreaterThan(lostEpoch);
  }

  @Test
  void electsNoReplicaThatLeftTheIsrInTheLostMetadata() throws IOException {
    scenario.produceValues("first");
    scenario.cluster.stopCheckingHistory();
    controllers.forEach(node -> backups.add(node.getMachine().getDisk().takeSnapshot()));
    scenario.crashAndFence(1);
    scenario.waitForIsr(2, 3);
    scenario.produceValues("second");

    assertKeepsBothValuesIfFirstToStart(1);
  }

  @Test
  void electsNoReplicaByCommitBoundThatTheLostMetadataHadDropped() throws IOException {
    startSixBrokersWithDefaultMinIsr();
    scenario.produceValues("first");
    scenario.crashAndFence(3);
    scenario.crashAndFence(2);
    new RecoveryScenario(scenario).waitForCommitBound();
    backUpControllers();
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();
    scenario.crashAndFence(2);
    scenario.waitForIsr(1, 3);
    scenario.produceValues("second");

    assertKeepsBothValuesIfFirstToStart(2);
  }

  @Test
  void waitsForReplicasThatJoinedTheIsrInTheLostMetadata() throws IOException {
    scenario.crashAndFence(3);
    scenario.crashAndFence(2);
    scenario.produceValues("first");
    scenario.runForMillis(10_000);
    backUpControllers();
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();
    scenario.crashAndFence(1);
    scenario.waitForIsr(2, 3);
    scenario.produceValues("second");

    assertKeepsBothValuesIfFirstToStart(1);
  }

  @Test
  void keepsRecordsOfMovedPartition() throws IOException {
    startSixBrokersWithDefaultMinIsr();
    scenario.produceValues("first");
    backUpControllers();
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();
    moveToOtherBrokers();
    scenario.produceValues("second");
    restoreControllers(/* areClocksSetBack= */ false);
    scenario.startStoppedNodes();
    scenario.assertReplicasHold("first", "second");
    crashAllNodes();
    scenario.startStoppedNodes();

    scenario.assertReplicasHold("first", "second");
  }

  @Test
  void electsNoFormerReplicaThatWasDownDuringLostMove() throws IOException {
    startSixBrokersWithDefaultMinIsr();
    scenario.produceValues("first");
    backUpControllers();
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();
    scenario.crashAndFence(3);
    moveToOtherBrokers();
    scenario.produceValues("second");
    restoreControllers(/* areClocksSetBack= */ false);

    assertWaitsForTargetsOfMove();
  }

  @Test
  void electsNoFormerReplicaIfAllWereDownWhenLostMoveCompleted() throws IOException {
    startSixBrokersWithDefaultMinIsr();
    scenario.produceValues("first");
    backUpControllers();
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();
    scenario.crashAndFence(6);
    new AdminRequests(scenario.client, 4)
        .reassignPartition(scenario.partition, List.of(4, 5, 6), _ -> {});
    scenario.waitForIsr(1, 2, 3, 4, 5);
    IntStream.of(1, 2, 3).forEach(scenario::crashAndFence);
    scenario.startBrokers(6);
    moveToOtherBrokers();
    scenario.produceValues("second");
    restoreControllers(/* areClocksSetBack= */ false);

    assertWaitsForTargetsOfMove();
  }

  /** Broker 1 has a verified disk, and never halts, because it lacks the lost entries too. */
  @Test
  void electsNoVerifiedReplicaThatWasDownDuringTheProcedure() throws IOException {
    scenario.produceValues("first");
    scenario.cluster.stopCheckingHistory();
    controllers.forEach(node -> backups.add(node.getMachine().getDisk().takeSnapshot()));
    scenario.crashAndFence(1);
    scenario.waitForIsr(2, 3);
    scenario.produceValues("second");
    restoreControllersWithout(1);
    controllers.forEach(scenario::startNode);
    scenario.startBrokers(2, 3);
    scenario.runForMillis(10_000);

    scenario.startBrokers(1);

    scenario.assertReplicasHold("first", "second");
  }

  @Test
  void waitsForAbsentBrokerAfterStaleIsrMemberHasStarted() throws IOException {
    restoreIsrOfUnreachableBrokers();

    assertWaitsForBroker2();
  }

  @Test
  void waitsForAbsentBrokerAcrossReassignment() throws IOException {
    startSixBrokersWithDefaultMinIsr();
    restoreIsrOfUnreachableBrokers();

    new AdminRequests(scenario.client, 4)
        .reassignPartition(scenario.partition, List.of(3, 2, 1), _ -> {});
    scenario.cluster.waitUntil(
        "the replicas are reordered", () -> scenario.getState().getTargetReplicas()[0] == 3);

    assertWaitsForBroker2();
  }

  @Test
  void waitsForAbsentBrokerWhenMinIsrIsLowered() throws IOException {
    startSixBrokersWithDefaultMinIsr();
    restoreIsrOfUnreachableBrokers();

    new RecoveryScenario(scenario).configureTopic("min.insync.replicas", "1");

    assertWaitsForBroker2();
  }

  /** Broker 2 follows the restored controllers before the operator learns of the loss. */
  @Test
  void electsNoReplicaThatTheRestoredControllersHadElected() throws IOException {
    startSixBrokersWithDefaultMinIsr();
    var recovery = new RecoveryScenario(scenario);
    scenario.produceValues("first");
    recovery.losePower(2, 3);
    recovery.waitForCommitBound();
    backUpControllers();
    controllers.forEach(scenario::startNode);
    scenario.startBrokers(1, 3);
    scenario.runForMillis(5000);
    scenario.waitForIsr(1, 3);
    scenario.produceValues("second");
    rollBackControllers(/* areClocksSetBack= */ false);
    controllers.forEach(scenario::startNode);
    scenario.startBrokers(2);
    scenario.runForMillis(10_000);
    assertThat(scenario.getState().leaderId()).isEqualTo(2);
    // Without a proof for their disks, the logs of brokers 1 and 3 are compared with that of broker
    // 2.
    recovery.losePower(1, 3);

    recoverMetadata(Set.of());
    controllers.forEach(scenario::startNode);
    scenario.startBrokers(2);
    new RecoveryScenario(scenario).waitUntilServingClients(2);

    scenario.assertStaysLeaderless();
    scenario.startStoppedNodes();
    scenario.assertReplicasHold("first", "second");
  }

  @Test
  void admitsBrokerThatWasDownWhilePartitionWasAddedAgain() throws IOException {
    backUpControllers();
    List<SimulatedDisk.Snapshot> disks =
        List.of(scenario.getDisk(1).takeSnapshot(), scenario.getDisk(2).takeSnapshot());
    startNodesAndAddPartition();
    crashAllNodes();
    scenario.getDisk(1).restoreSnapshot(disks.getFirst());
    scenario.getDisk(2).restoreSnapshot(disks.getLast());
    restoreControllersWithout(3);
    controllers.forEach(scenario::startNode);
    scenario.startBrokers(1, 2);
    scenario.runForMillis(10_000);

    assertThat(addPartitionAndProduce("new")).isZero();

    assertBroker3ReplacesLostLogAfterRestart();
  }

  @Test
  void startsPartitionThatIsAddedAgainWithEmptyLogs() throws IOException {
    loseAddedPartitionUnnoticed();
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();

    assertThat(addPartitionAndProduce("new")).isZero();
    assertThat(new RecoveryScenario(scenario).readDivergedValues(1)).containsExactly("old");
  }

  @Test
  void admitsBrokerThatWasDownButUnfencedWhilePartitionWasAddedAgain() throws IOException {
    loseAddedPartitionUnnoticed();
    // A refused connection would fence broker 3 before its session timeout.
    scenario.network.partition(List.of(scenario.getMachine(3)), scenario.getControllerMachines());
    controllers.forEach(scenario::startNode);
    scenario.startBrokers(1, 2);
    new RecoveryScenario(scenario).waitUntilServingClients(1, 2);
    addPartition();
    assertThat(scenario.cluster.isFenced(3)).isFalse();
    scenario.cluster.waitUntil("broker 3 is fenced", () -> scenario.cluster.isFenced(3));
    scenario.network.heal();
    produceToAddedPartition("new");

    assertBroker3ReplacesLostLogAfterRestart();
  }

  @Test
  void keepsAddedPartition() throws IOException {
    backUpControllers();
    startNodesAndAddPartition();

    restoreControllers(/* areClocksSetBack= */ false);
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();

    assertThat(scenario.cluster.readCommittedValues(new TopicPartition("orders", 1)))
        .containsExactly("old");
  }

  @Test
  void keepsCreatedTopic() throws IOException {
    backUpControllers();
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();
    TopicPartition partition = scenario.cluster.createPartition("later", List.of(1, 2, 3));
    UUID topicId = scenario.cluster.getImage().getTopic("later").getId();
    assertThat(scenario.cluster.produceRecord(1, partition, "first", Acks.ALL).isSuccess())
        .isTrue();
    scenario.runForMillis(1000);

    restoreControllers(/* areClocksSetBack= */ false);
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();

    String expectedName = hasBrokerMetadata ? "later" : "recovered-" + topicId;
    assertThat(scenario.cluster.readCommittedValues(new TopicPartition(expectedName, 0)))
        .containsExactly("first");
  }

  @Test
  void savesRecordsOfEarlierHistoryIfBothHaveAcknowledgedOneOffset() throws IOException {
    scenario.produceValues("first");
    scenario.cluster.stopCheckingHistory();
    controllers.forEach(node -> backups.add(node.getMachine().getDisk().takeSnapshot()));
    scenario.crashAndFence(1);
    scenario.waitForIsr(2, 3);
    scenario.produceValues("earlier");
    rollBackControllers(/* areClocksSetBack= */ false);
    controllers.forEach(scenario::startNode);
    scenario.startBrokers(1);
    scenario.runForMillis(10_000);
    scenario.produceValues("later");

    recoverMetadata(Set.of());
    scenario.startStoppedNodes();

    scenario.assertReplicasHold("first", "later");
    assertThat(new RecoveryScenario(scenario).readDivergedValues(2)).containsExactly("earlier");
    assertThat(warnings).anyMatch(warning -> warning.contains("orders-0"));
  }

  @Test
  void keepsStartOffsetOfEmptiedLogBesideLongerUncommittedTail() throws IOException {
    var recovery = new RecoveryScenario(scenario);
    scenario.produceValues("first");
    scenario.cluster.stopCheckingHistory();
    controllers.forEach(node -> backups.add(node.getMachine().getDisk().takeSnapshot()));
    scenario.cutLink(1, 2);
    scenario.cutLink(1, 3);
    Scenario.createValues("uncommitted", 3).forEach(value -> scenario.startProduce(1, value));
    scenario.runForMillis(100);
    scenario.crashAndFence(1);
    scenario.network.heal();
    scenario.waitForIsr(2, 3);
    scenario.produceValues("second");
    recovery.deleteRecordsBefore(2);
    scenario.runForMillis(1000);

    restoreControllers(/* areClocksSetBack= */ false);
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();

    assertThat(recovery.readStartOffset().getResult()).as("start offset").isEqualTo(2);
  }

  @Test
  void refusesToOmitBroker() {
    backUpControllers();
    List<ClusterNode> sources = scenario.cluster.getBrokers().subList(0, 1);

    assertThatThrownBy(
            () ->
                MetadataRecoveryProcedure.recoverMetadata(
                    scenario.cluster, sources, Set.of(2), warnings::add))
        .hasMessageContaining("brokers [3]")
        .hasMessageContaining("--without 3");
  }

  @Test
  void haltsAbsentBrokerWithLaterMetadataUntilImageIsInstalled() throws IOException {
    scenario.produceValues("first");
    backUpControllers();
    controllers.forEach(scenario::startNode);
    scenario.startBrokers(2);
    scenario.waitForLeaderOtherThan(1);
    scenario.produceValues("second");
    scenario.runForMillis(1000);
    rollBackControllers(/* areClocksSetBack= */ false);
    Disk disk = scenario.getDisk(2).openRoot();
    NodeInventory expected = NodeInventory.readDirectory(disk, warnings::add);

    RecoveredImage image = recoverMetadata(Set.of(2));
    scenario.simulator.allowHalts(halt -> halt.machine().equals(scenario.getMachine(2)));
    scenario.startStoppedNodes();
    scenario.runForMillis(5000);

    assertThat(scenario.simulator.getHalts().getFirst().cause())
        .hasMessageContaining("the controllers have lost committed metadata");
    assertThat(NodeInventory.readDirectory(scenario.getDisk(2).openRoot(), warnings::add))
        .usingRecursiveComparison()
        .ignoringFields("quorumEpoch")
        .isEqualTo(expected);
    image.installImage(scenario.getDisk(2).openRoot());
    scenario.startBrokers(2);
    scenario.assertReplicasHold("first", "second");
  }

  /** Broker 3 lacks the second value, although the restored ISR has it. */
  private void restoreIsrOfUnreachableBrokers() throws IOException {
    scenario.produceValues("first");
    scenario.cluster.stopCheckingHistory();
    controllers.forEach(node -> backups.add(node.getMachine().getDisk().takeSnapshot()));
    scenario.crashAndFence(3);
    scenario.waitForIsr(1, 2);
    scenario.produceValues("second");
    restoreControllersWithout(2, 3);
    controllers.forEach(scenario::startNode);
    int[] brokerIds =
        IntStream.concat(
                IntStream.of(1), IntStream.rangeClosed(4, scenario.cluster.getBrokers().size()))
            .toArray();
    scenario.startBrokers(brokerIds);
    new RecoveryScenario(scenario).waitUntilServingClients(brokerIds);
  }

  private void assertWaitsForBroker2() {
    scenario.startBrokers(3);
    scenario.runForMillis(15_000);
    scenario.assertStaysLeaderless();
    scenario.startBrokers(2);
    scenario.assertReplicasHold("first", "second");
  }

  private void assertWaitsForTargetsOfMove() {
    controllers.forEach(scenario::startNode);
    scenario.startBrokers(1, 2, 3);
    new RecoveryScenario(scenario).waitUntilServingClients(1, 2, 3);
    scenario.assertStaysLeaderless();
    scenario.startStoppedNodes();
    assertThat(scenario.waitForLeader()).isIn(4, 5, 6);
    scenario.assertReplicasHold("first", "second");
    assertThat(scenario.getState().replicas()).hasSize(3);
  }

  /** No metadata log has the partition, so no node halts, and nobody recovers the metadata. */
  private void loseAddedPartitionUnnoticed() throws IOException {
    backUpControllers();
    startNodesAndAddPartition();
    rollBackControllers(/* areClocksSetBack= */ false);
    for (ClusterNode broker : scenario.cluster.getBrokers()) {
      new RecoveryScenario(scenario).deleteMetadata(broker.getId());
    }
  }

  private void startNodesAndAddPartition() {
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();
    addPartitionAndProduce("old");
    scenario.runForMillis(1000);
  }

  private void assertBroker3ReplacesLostLogAfterRestart() {
    scenario.startBrokers(3);
    scenario.runForMillis(10_000);

    var addedId = new PartitionId(scenario.partitionId.topicId(), 1);
    assertThat(scenario.cluster.getImage().getPartition(addedId).isrMask()).isEqualTo(0b111);
    assertThat(new RecoveryScenario(scenario).readDivergedValues(3)).containsExactly("old");
  }

  private void startSixBrokersWithDefaultMinIsr() {
    scenario = new Scenario(Scenario.createBuilder().brokerCount(6));
    controllers = scenario.cluster.getControllers();
  }

  private void assertKeepsBothValuesIfFirstToStart(int brokerId) throws IOException {
    restoreControllers(/* areClocksSetBack= */ false);
    controllers.forEach(scenario::startNode);
    scenario.startBrokers(brokerId);
    scenario.runForMillis(10_000);
    scenario.startStoppedNodes();

    scenario.assertReplicasHold("first", "second");
  }

  private void moveToOtherBrokers() {
    new AdminRequests(scenario.client, 4)
        .reassignPartition(scenario.partition, List.of(4, 5, 6), _ -> {});
    scenario.cluster.waitUntil(
        "the move has completed", () -> scenario.getState().getReplicaBit(1) == 0);
    scenario.runForMillis(1000);
  }

  /** Adds partition 1 with the leader 1, and returns the offset of {@code value} in it. */
  private long addPartitionAndProduce(String value) {
    scenario.runForMillis(1000);
    addPartition();
    return produceToAddedPartition(value);
  }

  private void addPartition() {
    var request = new CreatePartitionsRequestData().setTimeoutMs(2000);
    request
        .topics()
        .add(
            new CreatePartitionsTopic()
                .setName(scenario.partition.topic())
                .setCount(2)
                .setAssignments(
                    List.of(new CreatePartitionsAssignment().setBrokerIds(List.of(1, 2, 3)))));
    Outcome<CreatePartitionsResponseData> outcome =
        scenario.callClient(
            callback ->
                scenario.client.sendRequest(
                    1, request, 3, CreatePartitionsResponseData.class, callback));
    assertThat(outcome.getResult().results().getFirst().errorCode()).isZero();
  }

  private long produceToAddedPartition(String value) {
    scenario.runForMillis(1000);
    var batch =
        new ProducerBatch(
            new TopicPartition(scenario.partition.topic(), 1), List.of(value), 0, Acks.ALL, null);
    return scenario.startProduce(1, batch, false).waitForResult().getResult();
  }

  /** Writes one record with a new producer id from each broker. */
  private List<String> produceWithNewProducers(String prefix) {
    List<String> values = Scenario.createValues(prefix, 3);
    for (int index = 0; index < values.size(); index++) {
      int brokerId = index + 1;
      long producerId =
          scenario
              .<Long>callClient(callback -> scenario.client.createProducerId(brokerId, callback))
              .getResult();
      var batch =
          scenario.createBatch(values.get(index), new Observation.ProducerSequence(producerId, 0));
      assertThat(
              scenario
                  .startProduce(scenario.waitForLeader(), batch, false)
                  .waitForResult()
                  .isSuccess())
          .isTrue();
    }
    return values;
  }

  private void backUpControllers() {
    scenario.cluster.stopCheckingHistory();
    crashAllNodes();
    controllers.forEach(node -> backups.add(node.getMachine().getDisk().takeSnapshot()));
  }

  private void restoreControllers(boolean areClocksSetBack) throws IOException {
    rollBackControllers(areClocksSetBack);
    recoverMetadata(Set.of());
  }

  private void restoreControllersWithout(Integer... absentIds) throws IOException {
    rollBackControllers(/* areClocksSetBack= */ false);
    RecoveredImage image = recoverMetadata(Set.of(absentIds));
    for (int brokerId : absentIds) {
      image.installImage(scenario.getDisk(brokerId).openRoot());
    }
  }

  /** Follows "The controllers have lost metadata" in docs/emergencies.md. */
  private RecoveredImage recoverMetadata(Set<Integer> absentIds) throws IOException {
    crashAllNodes();
    List<ClusterNode> sources = new ArrayList<>(controllers);
    for (ClusterNode broker : scenario.cluster.getBrokers()) {
      if (!absentIds.contains(broker.getId())) {
        sources.add(broker);
        if (!hasBrokerMetadata) {
          new RecoveryScenario(scenario).deleteMetadata(broker.getId());
        }
      }
    }
    return MetadataRecoveryProcedure.recoverMetadata(
        scenario.cluster, sources, absentIds, warnings::add);
  }

  private void rollBackControllers(boolean areClocksSetBack) {
    crashAllNodes();
    scenario.runForMillis(60_000);
    scenario.cluster.resetImage();
    for (int index = 0; index < controllers.size(); index++) {
      controllers.get(index).getMachine().getDisk().restoreSnapshot(backups.get(index));
      if (areClocksSetBack) {
        controllers.get(index).getMachine().getClock().jumpWallClock(Duration.ofDays(-1));
      }
    }
  }

  private void crashAllNodes() {
    scenario.cluster.getNodes().stream()
        .filter(node -> node.getMachine().isRunning())
        .forEach(node -> node.getMachine().crash());
  }
}
