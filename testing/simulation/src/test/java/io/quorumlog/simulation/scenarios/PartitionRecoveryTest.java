package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.broker.BrokerNode;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.LeaderlessSummary;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulation.ClusterBuilder;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.client.AdminRequests;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Elections after every replica of the partition on brokers 1, 2 and 3 has stopped. */
class PartitionRecoveryTest {
  private Scenario scenario = new Scenario(createBuilder());
  private final List<String> values = new ArrayList<>();

  /** No WAL position is recorded during a controller outage, so the images can have any age. */
  @ParameterizedTest
  @ValueSource(ints = {0, 30_000})
  void waitsForIntactReplicaAfterTwoRollbacks(int controllerOutageMillis) {
    produceValues(1);
    if (controllerOutageMillis > 0) {
      scenario.getControllerMachines().forEach(SimulatedMachine::losePower);
      scenario.runForMillis(controllerOutageMillis);
    }
    rollBackTwoReplicasInPowerLoss();

    startAllNodesExcept(3);
    scenario.assertStaysLeaderless();
    scenario.startBrokers(3);

    scenario.assertReplicasHold(values);
  }

  /** The reboots clear the shared memory, so the clean shutdowns are the only proof. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesWithoutLastLeaderAfterCleanShutdowns(boolean reboots) {
    produceValues(1);
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      scenario.cluster.getBroker(brokerId).shutDown();
      scenario.runForMillis(1000);
      assertThat(scenario.getMachine(brokerId).isRunning()).isFalse();
      if (reboots) {
        scenario.getMachine(brokerId).losePower();
      }
    }

    scenario.startBrokers(1, 2);

    assertServesWithIsr(1, 2);
  }

  @Test
  void servesWithoutLastLeaderAfterProcessCrashes() {
    produceValues(1);
    crashReplicasInOrder();

    scenario.startBrokers(1, 2);

    assertServesWithIsr(1, 2);
  }

  /** The middle process never registers, and must pass its predecessor's proof on. */
  @Test
  void keepsProofAcrossProcessThatCrashesBeforeRegistering() {
    produceValues(1);
    crashReplicasInOrder();
    scenario.getControllerMachines().forEach(SimulatedMachine::crash);
    scenario.startBrokers(2);
    scenario.runForMillis(100);
    scenario.getMachine(2).losePower();

    startAllNodesExcept(3);

    assertServesWithIsr(1, 2);
  }

  @Test
  void noticesRecentRollbacksAfterProcessCrashes() {
    List<SimulatedDisk.Snapshot> images = takeImages();
    produceValues(1);
    scenario.cluster.getNodes().forEach(node -> node.getMachine().crash());
    restoreImages(images);

    startAllNodesExcept(3);
    scenario.assertStaysLeaderless();
    assertThat(scenario.cluster.getImage().getBroker(1)).matches(BrokerRegistration::rolledBack);
    scenario.startBrokers(3);

    scenario.assertReplicasHold(values);
  }

  /** A cold backup holds the record of a clean shutdown, but of an earlier process. */
  @Test
  void doesNotTrustRestoredCleanShutdown() {
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      scenario.cluster.getBroker(brokerId).shutDown();
    }
    scenario.runForMillis(1000);
    List<SimulatedDisk.Snapshot> images = takeImages();
    scenario.startBrokers(1, 2, 3);
    scenario.waitUntilConverged();
    produceValues(1);
    scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());
    restoreImages(images);

    startAllNodesExcept(3);
    scenario.assertStaysLeaderless();
    scenario.startBrokers(3);

    scenario.assertReplicasHold(values);
  }

  /** The last leader runs without its followers for long enough to report its high watermark. */
  @Test
  void servesWithoutLastLeaderAfterStaggeredPowerLoss() {
    produceValues(1);
    loseFollowersAndThenLeader();

    scenario.startBrokers(2, 3);

    assertServesWithIsr(2, 3);
  }

  @Test
  void waitsForLastLeaderIfRolledBackFollowersDoNotReachItsHighWatermark() {
    // Keeps the followers' later WAL positions from the controllers.
    scenario.network.partition(
        List.of(scenario.getMachine(2), scenario.getMachine(3)), scenario.getControllerMachines());
    List<SimulatedDisk.Snapshot> images =
        List.of(scenario.getDisk(2).takeSnapshot(), scenario.getDisk(3).takeSnapshot());
    produceValues(1);
    loseFollowersAndThenLeader();
    scenario.network.heal();
    scenario.getDisk(2).restoreSnapshot(images.get(0));
    scenario.getDisk(3).restoreSnapshot(images.get(1));

    scenario.startBrokers(2, 3);
    scenario.assertStaysLeaderless();
    assertThat(scenario.getState().elrMask()).as("the rollbacks are unnoticed").isEqualTo(0b111);
    scenario.startBrokers(1);

    scenario.assertReplicasHold(values);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void waitsForMissingBrokerAfterPowerLossUntilOperatorGoesOn(int missingId) {
    produceValues(1);
    scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());
    startAllNodesExcept(missingId);
    scenario.assertStaysLeaderless();
    assertThat(
            LeaderlessSummary.summarizePartitions(
                    scenario.cluster.getImage(), List.of(scenario.partitionId))
                .blockedCountsByBrokerId())
        .isEqualTo(Map.of(missingId, 1));

    new RecoveryScenario(scenario).confirmStopped(missingId);
    assertThat(scenario.electUncleanLeaders()).containsOnly(Errors.NONE).hasSizeGreaterThan(1);

    assertServesWithIsr(IntStream.of(1, 2, 3).filter(id -> id != missingId).toArray());
    scenario.startBrokers(missingId);
    scenario.assertReplicasHold(values);
    assertThat(readDivergedValues(missingId)).isEmpty();
  }

  @Test
  @ExpectedToFail("every disk is as after an earlier power loss, and no node has a later position")
  void electsNobodyAfterPowerLossAndRecentRollbackOfAllReplicas() {
    produceValues(1);
    scenario.cluster.stopCheckingHistory();
    scenario.getControllerMachines().forEach(SimulatedMachine::losePower);
    SimulatedDisk.Snapshot thirdImage = scenario.getDisk(3).takeSnapshot();
    rollBackTwoReplicasInPowerLoss();
    scenario.getDisk(3).restoreSnapshot(thirdImage);
    scenario.startStoppedNodes();
    scenario.runForMillis(15_000);

    assertThat(scenario.getState().leaderId()).isEqualTo(PartitionState.NO_LEADER);
  }

  @Test
  void goesOnWithoutMissingBrokerIfTimeoutIsSwitchedOn() {
    scenario = new Scenario(createBuilder().setting("partition.recovery.wait.ms", 2000));
    produceValues(1);
    scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());

    startAllNodesExcept(3);

    assertServesWithIsr(1, 2);
  }

  /** Broker 3 has stored no high watermark above a single record, but above the first of three. */
  @ParameterizedTest
  @CsvSource({"1, false", "3, false", "1, true"})
  void savesRecordsThatLeaderElectedWithoutItLacks(int lostCount, boolean unregisters) {
    produceValues(2);
    List<SimulatedDisk.Snapshot> images = takeImages();
    scenario.getControllerMachines().forEach(SimulatedMachine::losePower);
    produceValues(lostCount);
    scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());
    restoreImages(images);
    List<String> lostValues = List.copyOf(values.subList(2, values.size()));
    startAllNodesExcept(3);
    scenario.assertStaysLeaderless();
    new RecoveryScenario(scenario).confirmStopped(3);
    if (unregisters) {
      new RecoveryScenario(scenario).unregisterBroker(3);
    } else {
      scenario.electUncleanLeaders();
    }
    scenario.waitForIsr(1, 2);

    scenario.startBrokers(3);

    // No client reads, because the history checkers would report the loss.
    scenario.waitForIsr(1, 2, 3);
    assertThat(scenario.readLog(3)).isEqualTo(values.subList(0, 2));
    assertThat(readDivergedValues(3)).isEqualTo(lostValues);
  }

  @Test
  void keepsLogOfPartitionThatMovedAwayAfterElectionWithoutIt() {
    produceValues(1);
    rollBackTwoReplicasInPowerLoss();
    startAllNodesExcept(3);
    scenario.assertStaysLeaderless();
    new RecoveryScenario(scenario).confirmStopped(3);
    scenario.electUncleanLeaders();
    scenario.<AlterPartitionReassignmentsResponseData>callClient(
        callback ->
            new AdminRequests(scenario.client, 4)
                .reassignPartition(scenario.partition, List.of(1, 2, 4), callback));
    scenario.cluster.waitUntil(
        "broker 3 is removed", () -> scenario.getState().getReplicaBit(3) == 0);

    scenario.startBrokers(3);
    scenario.waitUntilConverged();

    BrokerNode broker = Objects.requireNonNull(scenario.cluster.getBroker(3).findBrokerNode());
    assertThat(broker.getLogStore().openLog(scenario.partitionId).getEndOffset())
        .isEqualTo(values.size());
    assertThat(scenario.getEventCount("replication.unassigned_log_kept")).isOne();
  }

  private static ClusterBuilder createBuilder() {
    return Scenario.createBuilder().setting("offsets.topic.replication.factor", 5);
  }

  private void crashReplicasInOrder() {
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      scenario.getMachine(brokerId).crash();
      scenario.runForMillis(1000);
    }
  }

  private void loseFollowersAndThenLeader() {
    scenario.getMachine(2).losePower();
    scenario.getMachine(3).losePower();
    new RecoveryScenario(scenario).waitForCommitBound();
    scenario.getMachine(1).losePower();
  }

  private List<String> readDivergedValues(int brokerId) {
    return new RecoveryScenario(scenario).readDivergedValues(brokerId);
  }

  private void rollBackTwoReplicasInPowerLoss() {
    List<SimulatedDisk.Snapshot> images = takeImages();
    produceValues(1);
    scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());
    restoreImages(images);
  }

  private List<SimulatedDisk.Snapshot> takeImages() {
    return List.of(scenario.getDisk(1).takeSnapshot(), scenario.getDisk(2).takeSnapshot());
  }

  private void restoreImages(List<SimulatedDisk.Snapshot> images) {
    scenario.getDisk(1).restoreSnapshot(images.get(0));
    scenario.getDisk(2).restoreSnapshot(images.get(1));
  }

  private void assertServesWithIsr(int... brokerIds) {
    waitUntilLeaderAppliesIsr(brokerIds);
    produceValues(1);
    assertThat(scenario.cluster.readCommittedValues(scenario.partition)).isEqualTo(values);
  }

  private void waitUntilLeaderAppliesIsr(int... brokerIds) {
    scenario.waitForIsr(brokerIds);
    long endOffset = scenario.cluster.getImage().getEndOffset();
    ClusterNode leader = scenario.cluster.getBroker(scenario.waitForLeader());
    scenario.cluster.waitUntil(
        "the leader has applied the ISR", () -> leader.getImage().getEndOffset() >= endOffset);
  }

  private void produceValues(int count) {
    for (int index = 0; index < count; index++) {
      values.add("acknowledged-" + values.size());
      scenario.produceValues(values.getLast());
    }
  }

  private void startAllNodesExcept(int brokerId) {
    for (ClusterNode node : scenario.cluster.getNodes()) {
      if (node.getId() != brokerId && !node.getMachine().isRunning()) {
        scenario.startNode(node);
      }
    }
    scenario.waitForActiveController();
  }
}
