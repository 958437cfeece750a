package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.RecoveryState.CommitBound;
import io.quorumlog.runtime.Service;
import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulation.client.AdminRequests;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Partitions that must get a leader without an operator, and without a broker that stays down. */
class RecoveryProgressTest {
  private static final List<String> VALUES = Scenario.createValues("value", 300);

  private final Scenario scenario = new Scenario(RecoveryScenario.createBuilder());
  private final RecoveryScenario recovery = new RecoveryScenario(scenario);

  @BeforeEach
  void produceValues() {
    scenario.produceValues(VALUES);
    scenario.runForMillis(5000);
  }

  /** Each replica has answered the controller before any peer can serve its missing range. */
  @Test
  void electsReplicaOnceItsRangesAreRepaired() {
    List.of(1, 2, 3).forEach(scenario::crashAndFence);
    recovery.truncateSegment(1, VALUES.getFirst());
    recovery.truncateSegment(2, VALUES.getLast());
    recovery.truncateSegment(3, VALUES.getLast());
    scenario.cutLink(1, 2);
    scenario.cutLink(1, 3);
    scenario.startBrokers(1, 2, 3);
    scenario.assertStaysLeaderless();

    scenario.network.heal();

    scenario.assertReplicasHold(VALUES);
  }

  @ParameterizedTest
  @CsvSource({"retention.ms, 86400000", "min.insync.replicas, 3"})
  void keepsCommitBoundAcrossChangeOfTopicSettings(String key, String value) {
    recovery.crashAndForget(3);
    recovery.losePower(2);
    recovery.waitForCommitBound();
    recovery.losePower(1);
    recovery.configureTopic(key, value);

    scenario.startBrokers(2, 3);

    assertThat(scenario.waitForLeaderOtherThan(1)).isEqualTo(2);
  }

  @Test
  void keepsCommitBoundAcrossReassignmentOfLeaderlessPartition() {
    recovery.losePower(2, 3);
    recovery.waitForCommitBound();
    scenario.crashAndFence(1);
    scenario.<AlterPartitionReassignmentsResponseData>callClient(
        callback ->
            new AdminRequests(scenario.client, 4)
                .reassignPartition(scenario.partition, List.of(4, 2, 3), callback));
    assertThat(scenario.getState().getTargetReplicas()).containsExactly(4, 2, 3);

    scenario.startBrokers(2, 3);

    scenario.waitForLeaderOtherThan(1);
  }

  @Test
  void keepsCommitBoundWhenMinIsrOfLeaderlessPartitionIsLowered() {
    recovery.losePower(2, 3);
    recovery.waitForCommitBound();
    scenario.crashAndFence(1);
    recovery.configureTopic("min.insync.replicas", "1");

    scenario.startBrokers(2);

    assertThat(scenario.waitForLeaderOtherThan(1)).isEqualTo(2);
    assertThat(recovery.findCommitBound()).isNull();
  }

  @Test
  void recordsCommitBoundAfterControllerFailover() {
    SimulatedMachine controller = scenario.waitForActiveController().getMachine();
    recovery.losePower(2, 3);
    scenario.cluster.waitUntil("the ISR has shrunk", () -> scenario.getState().isrMask() == 0b001);
    controller.crash();
    assertThat(recovery.findCommitBound()).isNull();
    scenario.runForMillis(5000);
    recovery.losePower(1);

    scenario.startBrokers(2);

    assertThat(scenario.waitForLeaderOtherThan(1)).isEqualTo(2);
  }

  @Test
  void recordsCommitBoundAgainAfterMinIsrIsLowered() {
    recovery.configureTopic("min.insync.replicas", "3");
    recovery.losePower(2, 3);
    scenario.waitForIsr(1);
    recovery.waitForCommitBound();
    recovery.configureTopic("min.insync.replicas", "2");
    recovery.losePower(1);

    scenario.startBrokers(2);

    assertThat(scenario.waitForLeaderOtherThan(1)).isEqualTo(2);
  }

  /** The other topic keeps the original configuration object, which the first then shares again. */
  @Test
  void recordsNoCommitBoundFromBeforeMinIsrWasLoweredAndRestored() {
    shrinkIsrAndDelayProbeAnswer();
    // Without the leader's ISR proposals, the partition epoch stays, and the ELR member
    // acknowledges.
    List<SimulatedMachine> controllers = scenario.getControllerMachines();
    scenario.network.addSendListener(
        (service, _) -> {
          if (service == Service.CONTROLLER || service == Service.RELAY) {
            for (SimulatedMachine controller : controllers) {
              scenario.network.delayService(
                  scenario.getMachine(1), controller, service, Duration.ofSeconds(30));
            }
          }
        });
    scenario.getMachine(2).resume();
    recovery.configureTopic("min.insync.replicas", "1");
    scenario.produceValues("last");
    recovery.configureTopic("min.insync.replicas", null);

    scenario.runForMillis(2000);

    assertThat(recovery.findCommitBound()).isEqualTo(new CommitBound(0, VALUES.size() + 1L));
  }

  @Test
  void recordsCommitBoundAlthoughMinIsrOfAnotherTopicChangesDuringProbe() {
    shrinkIsrAndDelayProbeAnswer();

    recovery.configureTopic("other", "min.insync.replicas", "1");

    recovery.waitForCommitBound();
  }

  @Test
  void electsCrashedBrokerThatHadStartedOnFullDisk() {
    scenario.crashAndFence(1);
    scenario.getDisk(1).setFull(true);
    scenario.startBrokers(1);
    scenario.runForMillis(3000);
    scenario.getDisk(1).setFull(false);
    scenario.waitUntilConverged();
    scenario.produceValues("last");
    scenario.runForMillis(2000);
    List.of(1, 2, 3).forEach(brokerId -> scenario.getMachine(brokerId).crash());
    scenario.assertStaysLeaderless();

    scenario.startBrokers(1);

    assertThat(scenario.waitForLeader()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void electsIntactDisksThatLostTheirHistoriesBeforeUnregisteredProcesses(boolean isDiskFull) {
    scenario.produceValues("last");
    scenario.getControllerMachines().forEach(machine -> machine.crash());
    recovery.losePower(1, 2, 3);
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      SimulatedDisk disk = scenario.getDisk(brokerId);
      if (isDiskFull) {
        disk.setFull(true);
        scenario.startBrokers(brokerId);
        recovery.losePower(brokerId);
        disk.setFull(false);
      } else {
        disk.flipBit("incarnations", 10);
      }
      scenario.startBrokers(brokerId);
      scenario.runForMillis(500);
      recovery.losePower(brokerId);
    }

    scenario.startStoppedNodes();
    scenario.waitUntilConverged();

    assertThat(scenario.cluster.readCommittedValues(scenario.partition)).endsWith("last");
    // The new history gives a proof again.
    scenario.runForMillis(2000);
    List.of(1, 2, 3).forEach(brokerId -> scenario.getMachine(brokerId).crash());
    scenario.assertStaysLeaderless();
    scenario.startBrokers(1);
    assertThat(scenario.waitForLeader()).isEqualTo(1);
  }

  @Test
  @ExpectedToFail(
      value = "the outdated history is deleted only after the registration, and lacks its process",
      withExceptions = AssertionError.class)
  void electsIntactDisksThatWereFullAndLostPowerJustAfterTheirRegistration() {
    scenario.produceValues("last");
    recovery.losePower(1, 2, 3);
    for (int brokerId : List.of(1, 2, 3)) {
      long previousEpoch = getBrokerEpoch(brokerId);
      scenario.getDisk(brokerId).setFull(true);
      scenario.startBrokers(brokerId);
      scenario.cluster.waitUntil(
          "the registration is committed", () -> getBrokerEpoch(brokerId) != previousEpoch);
      recovery.losePower(brokerId);
      scenario.getDisk(brokerId).setFull(false);
    }

    scenario.startStoppedNodes();
    scenario.runForMillis(10_000);

    assertThat(scenario.getState().leaderId()).isIn(1, 2, 3);
  }

  private long getBrokerEpoch(int brokerId) {
    return Objects.requireNonNull(scenario.cluster.getImage().getBroker(brokerId)).brokerEpoch();
  }

  /** The ISR has two members, and commits nothing, when broker 3 registers again. */
  @Test
  void keepsCommitBoundWhileIsrStaysBelowMinimumOfThree() {
    recovery.configureTopic("min.insync.replicas", "3");
    recovery.losePower(3);
    recovery.waitForCommitBound();
    scenario.cutLink(1, 3);
    scenario.startBrokers(3);
    scenario.cluster.waitUntil(
        "broker 3 is unverified", () -> scenario.getState().unverifiedMask() != 0);
    recovery.losePower(1, 2);

    scenario.waitForIsr(3);
  }

  /** No WAL position is recorded after the copy, so only the bound reveals the rollback. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesDisconnectedLeaderOnlyWithLogThatReachesCommitBound(boolean isRolledBack) {
    recovery.crashAndForget(3);
    SimulatedDisk.Snapshot oldCopy = scenario.getDisk(2).takeSnapshot();
    scenario.produceValues("last");
    recovery.losePower(2);
    recovery.waitForCommitBound();
    scenario.cutLink(1, 2);
    scenario.cutLink(1, 3);
    if (isRolledBack) {
      scenario.getDisk(2).restoreSnapshot(oldCopy);
    }

    scenario.startBrokers(2, 3);
    scenario.runForMillis(10_000);

    if (isRolledBack) {
      assertThat(scenario.getState().elrMask()).isEqualTo(0b010);
      assertThat(scenario.getState().leaderId()).isOne();
    } else {
      assertThat(scenario.getState().isrMask()).isEqualTo(0b110);
    }
    assertThat(recovery.fetchValues(VALUES.size())).containsExactly("last");
  }

  /** The partition is idle, so the lost link leaves the ISR as it is. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void electsIsrMemberDespiteOldRemovalProposal(boolean doControllersSeeCrashes) {
    scenario.cutLink(1, 2);
    scenario.runForMillis(2000);
    assertThat(scenario.getState().isrMask()).isEqualTo(0b111);
    if (doControllersSeeCrashes) {
      scenario.getMachine(2).crash();
      recovery.losePower(1, 3);
    } else {
      scenario.cluster.getBrokers().forEach(node -> node.getMachine().crash());
    }
    scenario.network.heal();
    scenario.runForMillis(5000);

    scenario.startBrokers(2);

    scenario.waitForIsr(2);
  }

  @Test
  void doesNotWaitForLongGoneBrokerAfterAnotherHasJoinedIsr() {
    rebuildBroker2WithoutBroker3();
    recovery.losePower(1, 2);

    scenario.startBrokers(1, 2);
    scenario.runForMillis(5000);

    scenario.waitForIsr(1, 2);
  }

  /** The volumes are not mounted at the first start. An old copy of a disk does not count. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void electsReplicaWhoseOwnDiskIsPutBack(boolean isOldCopy) {
    SimulatedDisk.Snapshot oldCopy = scenario.getDisk(2).takeSnapshot();
    scenario.produceValues("last");
    scenario.runForMillis(3000);
    recovery.losePower(1, 2, 3);
    scenario.waitForIsr();
    SimulatedDisk.Snapshot ownDisk = scenario.getDisk(2).takeSnapshot();
    List.of(1, 2, 3).forEach(brokerId -> scenario.getDisk(brokerId).wipe());
    scenario.startBrokers(1, 2, 3);
    scenario.assertStaysLeaderless();
    scenario.crashAndFence(2);

    scenario.getDisk(2).restoreSnapshot(isOldCopy ? oldCopy : ownDisk);
    scenario.startBrokers(2);

    if (isOldCopy) {
      scenario.assertStaysLeaderless();
    } else {
      scenario.waitForIsr(1, 2, 3);
      assertThat(recovery.fetchValues(0)).hasSize(VALUES.size() + 1).endsWith("last");
    }
  }

  /** Only the position in shared memory, which a reboot erases, shows that the copy is old. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void electsReplicaWhoseOwnDiskReplacesOldCopy(boolean isCopyRestoredAgain) {
    SimulatedDisk.Snapshot oldCopy = scenario.getDisk(2).takeSnapshot();
    scenario.produceValues("last");
    scenario.cluster.getNodes().forEach(node -> node.getMachine().crash());
    SimulatedDisk.Snapshot ownDisk = scenario.getDisk(2).takeSnapshot();
    List.of(1, 3).forEach(brokerId -> scenario.getDisk(brokerId).wipe());
    scenario.getDisk(2).restoreSnapshot(oldCopy);
    scenario.cluster.getControllers().forEach(scenario::startNode);
    scenario.startBrokers(1, 3, 4, 5);
    scenario.waitForIsr();
    scenario.startBrokers(2);
    scenario.assertStaysLeaderless();
    recovery.losePower(2);
    if (isCopyRestoredAgain) {
      scenario.getDisk(2).restoreSnapshot(oldCopy);
    }
    scenario.startBrokers(2);
    scenario.assertStaysLeaderless();
    scenario.crashAndFence(2);

    scenario.getDisk(2).restoreSnapshot(ownDisk);
    scenario.startBrokers(2);

    scenario.waitForIsr(1, 2, 3);
    assertThat(recovery.fetchValues(VALUES.size())).containsExactly("last");
  }

  @Test
  void electsIsrMemberThatCrashedJustAfterItsLinkWasCut() {
    scenario.cutLink(1, 2);
    scenario.network.resetConnections(scenario.getMachine(1), scenario.getMachine(2));
    scenario.runForMillis(500);
    scenario.getMachine(2).crash();
    recovery.losePower(1, 3);
    scenario.network.heal();
    scenario.runForMillis(5000);

    scenario.startBrokers(2);
    scenario.runForMillis(10_000);

    assertThat(scenario.getState().leaderId()).isEqualTo(2);
  }

  @Test
  void doesNotWaitForBrokerThatLeftJustBeforeIsrFellBelowMinimum() {
    scenario.crashAndFence(3);
    scenario.produceValues("last");
    recovery.losePower(1);
    scenario.runForMillis(20_000);
    recovery.losePower(2);

    scenario.startBrokers(1, 2);
    scenario.runForMillis(10_000);

    assertThat(scenario.getState().isrMask()).isEqualTo(0b011);
  }

  @Test
  void doesNotWaitForLeaderThatFailedJustBeforeControllers() {
    scenario.crashAndFence(1);
    scenario.produceValues("last");
    scenario.runForMillis(200);
    scenario.getControllerMachines().forEach(SimulatedMachine::crash);
    recovery.losePower(2, 3);

    scenario.cluster.getControllers().forEach(scenario::startNode);
    scenario.startBrokers(2, 3);
    scenario.runForMillis(10_000);

    assertThat(scenario.getState().isrMask()).isEqualTo(0b110);
    assertThat(recovery.fetchValues(VALUES.size())).containsExactly("last");
  }

  /** Broker 3 has the only remaining copy of the record, and is no longer a candidate. */
  @Test
  void detectsRollbackToBeforeRecordOfForgottenBroker() {
    SimulatedDisk.Snapshot firstCopy = scenario.getDisk(1).takeSnapshot();
    SimulatedDisk.Snapshot secondCopy = scenario.getDisk(2).takeSnapshot();
    scenario.produceValues("last");
    recovery.crashAndForget(3);
    scenario.getControllerMachines().forEach(SimulatedMachine::crash);
    recovery.losePower(1, 2);
    scenario.getDisk(1).restoreSnapshot(firstCopy);
    scenario.getDisk(2).restoreSnapshot(secondCopy);

    scenario.cluster.getControllers().forEach(scenario::startNode);
    scenario.startBrokers(1, 2);
    scenario.runForMillis(5000);

    scenario.assertStaysLeaderless();
  }

  /** The copy of broker 2's disk precedes its catch-up, and broker 1's disk is lost. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void doesNotWaitForLongGoneBrokerAfterElectionFromOutsideElr(boolean isRolledBack) {
    recovery.crashAndForget(3);
    scenario.crashAndFence(2);
    scenario.getDisk(2).wipe();
    scenario.cutLink(1, 2);
    scenario.startBrokers(2);
    scenario.runForMillis(3000);
    SimulatedDisk.Snapshot emptyCopy = scenario.getDisk(2).takeSnapshot();
    scenario.getControllerMachines().forEach(SimulatedMachine::crash);
    scenario.network.heal();
    scenario.runForMillis(3000);
    assertThat(scenario.getLog(2).getEndOffset()).isEqualTo(VALUES.size());
    scenario.getMachine(1).crash();
    scenario.cluster.getControllers().forEach(scenario::startNode);
    scenario.waitForIsr();
    assertThat(scenario.getState().elrMask()).isEqualTo(0b001);
    scenario.startBrokers(1);
    scenario.cluster.waitUntil("the election", () -> scenario.getState().isrMask() != 0);
    assertThat(scenario.getState().isrMask()).isEqualTo(0b011);

    recovery.losePower(1, 2);
    if (isRolledBack) {
      scenario.getDisk(1).wipe();
      scenario.getDisk(2).restoreSnapshot(emptyCopy);
    }
    scenario.startBrokers(1, 2);
    scenario.runForMillis(10_000);

    assertThat(scenario.getState().isrMask()).isEqualTo(isRolledBack ? 0 : 0b011);
  }

  private void rebuildBroker2WithoutBroker3() {
    recovery.crashAndForget(3);
    scenario.crashAndFence(2);
    scenario.getDisk(2).wipe();
    scenario.startBrokers(2);
    scenario.waitForIsr(1, 2);
  }

  private void shrinkIsrAndDelayProbeAnswer() {
    scenario.cluster.createPartition("other", List.of(4, 5));
    SimulatedMachine controller = scenario.waitForActiveController().getMachine();
    recovery.crashAndForget(3);
    var isDelaying = new AtomicBoolean(true);
    scenario.network.addSendListener(
        (service, _) -> {
          if (service == Service.BROKER_PROBE && isDelaying.get()) {
            scenario.network.delayService(
                scenario.getMachine(1), controller, service, Duration.ofSeconds(2));
          }
        });
    scenario.getMachine(2).pause();
    scenario.waitForIsr(1);
    scenario.runForMillis(200);
    isDelaying.set(false);
    assertThat(recovery.findCommitBound()).isNull();
  }
}
