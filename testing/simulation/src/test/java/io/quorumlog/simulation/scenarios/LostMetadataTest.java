package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.LeaderlessSummary;
import io.quorumlog.runtime.Disk;
import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.check.Observation;
import io.quorumlog.simulation.client.Acks;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.ProducerBatch;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsAssignment;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableReplicaAssignment;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All controllers return to a backup, while the brokers keep their records. */
class LostMetadataTest {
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

  /** No running node knows that metadata was lost. */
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

    restoreControllers(/* areClocksSetBack= */ false);
    controllers.forEach(scenario::startNode);
    scenario.startBrokers(1, 3);
    waitUntilServingClients(1, 3);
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
  void keepsMovedPartitionLeaderlessUntilItsMoveIsRepeated() throws IOException {
    startSixBrokersWithDefaultMinIsr();
    scenario.produceValues("first");
    backUpControllers();
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();
    moveToOtherBrokers();
    scenario.produceValues("second");
    restoreControllers(/* areClocksSetBack= */ false);
    scenario.startStoppedNodes();
    scenario.runForMillis(5000);
    scenario.assertStaysLeaderless();
    crashAllNodes();
    scenario.startStoppedNodes();
    scenario.assertStaysLeaderless();

    moveToOtherBrokers();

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

    scenario.startStoppedNodes();
    scenario.runForMillis(10_000);

    assertThat(scenario.getState().leaderId()).isNotIn(1, 2, 3);
    assertThat(
            LeaderlessSummary.summarizePartitions(
                    scenario.cluster.getImage(), List.of(scenario.partitionId))
                .describeCause())
        .contains("before you run `quorumlog recover`");
    moveToOtherBrokers();
    scenario.assertReplicasHold("first", "second");
  }

  @Test
  @ExpectedToFail("no assigned replica has any evidence of the move")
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

    scenario.startStoppedNodes();
    scenario.runForMillis(10_000);

    assertThat(scenario.getState().leaderId()).isNotIn(1, 2, 3);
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
    rollBackControllers(/* areClocksSetBack= */ false);
    deleteMetadata(scenario.cluster.getBroker(2));
    deleteMetadata(scenario.cluster.getBroker(3));
    controllers.forEach(scenario::startNode);
    scenario.startBrokers(2, 3);
    scenario.runForMillis(10_000);

    scenario.startBrokers(1);

    scenario.assertReplicasHold("first", "second");
  }

  @Test
  void keepsOutdatedBoundAcrossFencingOfStaleIsrMember() throws IOException {
    restoreIsrOfUnreachableBrokers();

    assertWaitsForBroker2();
  }

  @Test
  void keepsOutdatedBoundAcrossReassignmentOfStaleIsr() throws IOException {
    startSixBrokersWithDefaultMinIsr();
    restoreIsrOfUnreachableBrokers();

    new AdminRequests(scenario.client, 4)
        .reassignPartition(scenario.partition, List.of(3, 2, 1), _ -> {});
    scenario.cluster.waitUntil(
        "the replicas are reordered", () -> scenario.getState().replicas()[0] == 3);

    assertWaitsForBroker2();
  }

  @Test
  void keepsOutdatedBoundWhenMinIsrOfStaleIsrIsLowered() throws IOException {
    startSixBrokersWithDefaultMinIsr();
    restoreIsrOfUnreachableBrokers();

    new RecoveryScenario(scenario).configureTopic("min.insync.replicas", "1");

    assertWaitsForBroker2();
  }

  /** Broker 3 cannot rejoin, so no expansion of the ISR drops the bound. */
  @Test
  void dropsOutdatedBoundOfServingPartition() throws IOException {
    startSixBrokersWithDefaultMinIsr();
    var recovery = new RecoveryScenario(scenario);
    scenario.produceValues("first");
    recovery.crashAndForget(3);

    outdateBoundByRestartOfBroker3();
    scenario.runForMillis(2000);

    assertThat(scenario.getState().isrMask()).isEqualTo(0b011);
    assertThat(recovery.findCommitBound()).isNull();
  }

  /** Broker 2 is a verified ELR member, but an election would wait for broker 3. */
  @Test
  void damagedLeaderWithOutdatedBoundResignsOnlyIfAllReplicasCanAnswer() throws IOException {
    scenario = new Scenario(RecoveryScenario.createBuilder());
    controllers = scenario.cluster.getControllers();
    var recovery = new RecoveryScenario(scenario);
    List<String> values = Scenario.createValues("value", 200);
    scenario.produceValues(values);
    recovery.crashAndForget(3);
    scenario.cutLink(1, 2);
    scenario.startProduce(1, "uncommitted");
    scenario.runForMillis(20);
    scenario.crashAndFence(2);
    scenario.network.heal();
    scenario.runForMillis(5000);
    scenario.crashAndFence(1);
    scenario.startBrokers(1);
    scenario.waitForIsr(1);
    outdateBoundByRestartOfBroker3();
    scenario.crashAndFence(3);
    scenario.network.heal();
    recovery.corruptValue(1, "tail-", "uncommitted");

    scenario.startBrokers(2);
    scenario.runForMillis(20_000);

    assertThat(scenario.getState().leaderId()).isEqualTo(1);
    scenario.startBrokers(3);
    scenario.assertReplicasHold(values);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void electsReplicaByCommitBoundIfOneBrokerLosesMetadata(boolean restartsControllers)
      throws IOException {
    startSixBrokersWithDefaultMinIsr();
    var recovery = new RecoveryScenario(scenario);
    if (restartsControllers) {
      controllers.forEach(node -> node.getMachine().crash());
      scenario.startStoppedNodes();
      scenario.runForMillis(5000);
    }
    scenario.produceValues("first");
    scenario.runForMillis(5000);
    recovery.losePower(2, 3);
    recovery.waitForCommitBound();
    scenario.crashAndFence(1);
    deleteMetadata(scenario.cluster.getBroker(3));

    scenario.startBrokers(3);
    waitUntilServingClients(3);
    scenario.startBrokers(2);

    scenario.waitForIsr(2, 3);
    assertThat(recovery.fetchValues(0)).containsExactly("first");
  }

  /** Broker 2 follows the restored controllers before the operator learns of the loss. */
  @Test
  void waitsForAllReplicasIfOnlyOneHasFollowedTheActiveController() throws IOException {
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
    scenario.getMachine(2).crash();
    deleteMetadata(scenario.cluster.getBroker(2));

    scenario.startBrokers(2);
    waitUntilServingClients(2);

    scenario.assertStaysLeaderless();
  }

  @Test
  void electsEligibleReplicaWithoutFormerMemberIfNoMetadataIsLost() {
    losePowerAfterBroker3HasLeftIsr();

    assertElectsLeaderWithoutBroker3();
  }

  @Test
  void electsEligibleReplicaWithoutFormerMemberIfOneBrokerLosesMetadata() throws IOException {
    losePowerAfterBroker3HasLeftIsr();
    deleteMetadata(scenario.cluster.getBroker(1));

    assertElectsLeaderWithoutBroker3();
  }

  @Test
  @ExpectedToFail("restarted controllers cannot rule out that they have lost entries too")
  void electsEligibleReplicaWithoutFormerMemberIfOneBrokerLosesMetadataInFullStop()
      throws IOException {
    losePowerAfterBroker3HasLeftIsr();
    controllers.forEach(controller -> controller.getMachine().losePower());
    deleteMetadata(scenario.cluster.getBroker(1));
    controllers.forEach(scenario::startNode);

    assertElectsLeaderWithoutBroker3();
  }

  @Test
  void electsIntactReplicaIfOneBrokerLosesMetadataAndAnotherRestartsOnANewDisk()
      throws IOException {
    startSixBrokersWithDefaultMinIsr();
    scenario.produceValues("first");
    scenario.runForMillis(5000);
    scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());
    deleteMetadata(scenario.cluster.getBroker(1));
    scenario.getDisk(2).wipe();
    scenario.cluster.getControllers().forEach(scenario::startNode);
    scenario.startBrokers(1, 2);
    scenario.runForMillis(10_000);
    scenario.getMachine(2).crash();

    scenario.startStoppedNodes();
    scenario.runForMillis(20_000);

    assertThat(scenario.getState().leaderId()).isIn(1, 3);
  }

  @Test
  @ExpectedToFail("the absent log looks like one that a lost move has deleted")
  void electsCompleteReplicaIfBrokerWithoutMetadataNeverCreatedItsLog() throws IOException {
    scenario.produceValues("first");
    scenario.crashAndFence(3);
    var partition = new TopicPartition("later", 0);
    CreatableTopic topic =
        new CreatableTopic()
            .setName(partition.topic())
            .setNumPartitions(-1)
            .setReplicationFactor((short) -1);
    topic.assignments().add(new CreatableReplicaAssignment().setBrokerIds(List.of(1, 2, 3)));
    new AdminRequests(scenario.client, 1).createTopic(topic, _ -> {});
    scenario.runForMillis(5000);
    assertThat(scenario.cluster.getLeaderId(partition)).isOne();
    scenario.cluster.getNodes().forEach(node -> node.getMachine().crash());
    deleteMetadata(scenario.cluster.getBroker(3));
    controllers.forEach(scenario::startNode);
    scenario.startBrokers(3);
    scenario.runForMillis(10_000);

    scenario.startStoppedNodes();
    scenario.runForMillis(20_000);

    assertThat(scenario.cluster.getLeaderId(partition)).isIn(1, 2);
  }

  @Test
  void startsPartitionThatIsAddedAgainWithEmptyLogs() throws IOException {
    loseAddedPartition();
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();

    assertThat(addPartitionAndProduce("new")).isZero();
  }

  @Test
  void admitsBrokerThatWasDownWhilePartitionWasAddedAgain() throws IOException {
    loseAddedPartition();
    controllers.forEach(scenario::startNode);
    scenario.startBrokers(1, 2);
    scenario.runForMillis(10_000);
    addPartitionAndProduce("new");

    assertBroker3ReplacesLostLogAfterRestart();
  }

  @Test
  void admitsBrokerThatWasDownButUnfencedWhilePartitionWasAddedAgain() throws IOException {
    loseAddedPartition();
    // A refused connection would fence broker 3 before its session timeout.
    scenario.network.partition(List.of(scenario.getMachine(3)), scenario.getControllerMachines());
    controllers.forEach(scenario::startNode);
    scenario.startBrokers(1, 2);
    waitUntilServingClients(1, 2);
    addPartition();
    assertThat(scenario.cluster.isFenced(3)).isFalse();
    scenario.cluster.waitUntil("broker 3 is fenced", () -> scenario.cluster.isFenced(3));
    scenario.network.heal();
    produceToAddedPartition("new");

    assertBroker3ReplacesLostLogAfterRestart();
  }

  /** Leaves brokers 2 and 3 down but in the ISR, although broker 3 lacks the second value. */
  private void restoreIsrOfUnreachableBrokers() throws IOException {
    scenario.produceValues("first");
    scenario.cluster.stopCheckingHistory();
    controllers.forEach(node -> backups.add(node.getMachine().getDisk().takeSnapshot()));
    scenario.crashAndFence(3);
    scenario.waitForIsr(1, 2);
    scenario.produceValues("second");
    rollBackControllers(/* areClocksSetBack= */ false);
    // A refused connection would fence them before their session timeouts.
    List<ClusterNode> unreachableNodes =
        List.of(scenario.cluster.getBroker(2), scenario.cluster.getBroker(3));
    List<ClusterNode> reachableNodes = new ArrayList<>(scenario.cluster.getNodes());
    reachableNodes.removeAll(unreachableNodes);
    scenario.network.partition(
        unreachableNodes.stream().map(ClusterNode::getMachine).toList(),
        reachableNodes.stream().map(ClusterNode::getMachine).toList());
    for (ClusterNode broker : scenario.cluster.getBrokers()) {
      if (!broker.equals(scenario.cluster.getBroker(3))) {
        deleteMetadata(broker);
      }
    }
    reachableNodes.forEach(scenario::startNode);
    waitForOutdatedBound();
    waitUntilServingClients(
        IntStream.rangeClosed(4, scenario.cluster.getBrokers().size()).toArray());
  }

  private void assertWaitsForBroker2() {
    assertThat(List.of(2, 3)).allMatch(scenario.getState()::isInSync);
    scenario.network.heal();
    scenario.network.partition(List.of(scenario.getMachine(2)), scenario.getControllerMachines());
    scenario.startBrokers(3);
    scenario.runForMillis(15_000);

    scenario.assertStaysLeaderless();
    scenario.network.heal();
    scenario.startBrokers(2);
    scenario.assertReplicasHold("first", "second");
  }

  /** The stopped broker 3 registers without metadata at a controller that has never seen it. */
  private void outdateBoundByRestartOfBroker3() throws IOException {
    controllers.forEach(node -> node.getMachine().crash());
    controllers.forEach(scenario::startNode);
    scenario.runForMillis(5000);
    deleteMetadata(scenario.cluster.getBroker(3));
    scenario.cutLink(1, 3);
    scenario.startBrokers(3);
    waitForOutdatedBound();
  }

  private void waitForOutdatedBound() {
    scenario.cluster.waitUntil(
        "the commit bound is outdated",
        () ->
            scenario
                .cluster
                .getImage()
                .getRecoveryStates()
                .getState(scenario.partitionId)
                .hasOutdatedBound());
  }

  private void waitUntilServingClients(int... brokerIds) {
    scenario.cluster.waitUntil(
        "the started brokers serve clients",
        () ->
            IntStream.of(brokerIds)
                .mapToObj(brokerId -> scenario.cluster.getBroker(brokerId).findBrokerNode())
                .allMatch(broker -> broker != null && broker.isServingClients()));
  }

  private void assertBroker3ReplacesLostLogAfterRestart() {
    scenario.startBrokers(3);
    scenario.runForMillis(10_000);

    var addedId = new PartitionId(scenario.partitionId.topicId(), 1);
    assertThat(scenario.cluster.getImage().getPartition(addedId).isrMask()).isEqualTo(0b111);
    assertThat(new RecoveryScenario(scenario).readDivergedValues(3)).containsExactly("old");
  }

  private void losePowerAfterBroker3HasLeftIsr() {
    startSixBrokersWithDefaultMinIsr();
    var recovery = new RecoveryScenario(scenario);
    scenario.produceValues("first");
    recovery.crashAndForget(3);
    scenario.produceValues("second");
    scenario.runForMillis(5000);
    recovery.losePower(1, 2);
  }

  private void assertElectsLeaderWithoutBroker3() {
    scenario.startBrokers(1, 2);
    scenario.runForMillis(20_000);

    assertThat(scenario.getState().leaderId()).isIn(1, 2);
    assertThat(new RecoveryScenario(scenario).fetchValues(0)).containsExactly("first", "second");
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

  private void loseAddedPartition() throws IOException {
    backUpControllers();
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();
    addPartitionAndProduce("old");
    scenario.runForMillis(1000);
    restoreControllers(/* areClocksSetBack= */ false);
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

  /** Follows "A node holds lost metadata" in docs/emergencies.md, which takes a minute here. */
  private void restoreControllers(boolean areClocksSetBack) throws IOException {
    rollBackControllers(areClocksSetBack);
    for (ClusterNode broker : scenario.cluster.getBrokers()) {
      deleteMetadata(broker);
    }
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

  private static void deleteMetadata(ClusterNode broker) throws IOException {
    Disk metadata = broker.getMachine().getDisk().openRoot().openDirectory("metadata");
    for (String name : metadata.listFiles()) {
      metadata.deleteFile(name);
    }
  }

  private void crashAllNodes() {
    scenario.cluster.getNodes().stream()
        .filter(node -> node.getMachine().isRunning())
        .forEach(node -> node.getMachine().crash());
  }
}
