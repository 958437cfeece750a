package io.quorumlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.PartitionId;
import io.quorumlog.controllerclient.LocalReplicas.ReplicaPosition;
import io.quorumlog.metadata.BrokerRegistration.State;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.simulated.SimulatedMachine;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Elections after all candidates of a partition on brokers 1, 2 and 3 have restarted. Unless a test
 * says otherwise, the restarts lose the shared memory, so no broker has a proof.
 */
class RecoveryElectionTest {
  private final ControlPlane cluster = new ControlPlane(1, 3, 3);
  private final PartitionId partitionId = cluster.createPartition(1, 2, 3);

  @Test
  void electsMostCompleteLogAfterEveryMachineLosesPower() {
    PartitionId unreplicated = cluster.createPartition(2);
    cluster.simulator.getMachines().forEach(SimulatedMachine::losePower);
    cluster.getBroker(1).position = new ReplicaPosition(0, 500, false);
    cluster.getBroker(2).position = new ReplicaPosition(1, 101, false);
    cluster.getBroker(3).position = new ReplicaPosition(1, 102, false);
    cluster.controllerMachines.forEach(cluster::startController);
    startBrokers(1, 2, 3);

    assertThat(waitForElection(1500)).isEqualTo(3);
    cluster.waitUntil(
        "the only replica leads again",
        100,
        () ->
            cluster.getPartition(unreplicated).leaderId() == 2
                && cluster.getPartition(unreplicated).leaderEpoch() > 0);
  }

  /** A power loss could remove the records for which broker 3 wins the comparison. */
  @Test
  void electsReplicaOnlyOnceItsReportedPositionIsSynced() {
    crashBrokers(3, 2, 1);
    cluster.getBroker(3).position = new ReplicaPosition(1, 102, false);
    cluster.getBroker(3).isWalSynced = false;
    startBrokers(1, 2, 3);
    cluster.runForMillis(1000);
    assertThat(cluster.getPartition(partitionId).leaderId()).isEqualTo(PartitionState.NO_LEADER);

    cluster.getBroker(3).isWalSynced = true;
    assertThat(waitForElection(300)).isEqualTo(3);
  }

  @Test
  void recoversWithAnyOneBrokerStayingDownAfterProcessesCrashOneByOne() {
    for (int absentId = 1; absentId <= 3; absentId++) {
      crashProcesses(1, 2, 3);
      int stoppedId = absentId;
      startBrokers(IntStream.of(1, 2, 3).filter(brokerId -> brokerId != stoppedId).toArray());

      assertThat(waitForElection(2500)).isNotEqualTo(absentId);

      startBrokers(absentId);
      cluster.waitUntil(
          "the ISR is full", 1000, () -> cluster.getPartition(partitionId).isrMask() == 0b111);
    }
  }

  @Test
  void electsFirstFencedReplicaWhenTheOthersComeBackEmpty() {
    crashBrokers(3, 2, 1);
    for (int brokerId : new int[] {1, 2}) {
      cluster.getBroker(brokerId).machine.getDisk().wipe();
      cluster.getBroker(brokerId).position = new ReplicaPosition(-1, 0, false);
    }
    startBrokers(1, 2);
    assertStaysLeaderless();

    startBrokers(3);
    assertThat(waitForElection(300)).isEqualTo(3);
  }

  /**
   * The last leader returns without its tail, and must not lead over the eligible replica that has
   * it.
   */
  @Test
  void waitsForEligibleReplicaWhenLastLeaderComesBackRolledBack() {
    cluster.getBroker(1).walPosition = 1000;
    crashBrokers(3);
    cluster.runForMillis(4500);
    crashBrokers(2, 1);
    cluster.getBroker(1).walPosition = 900;
    cluster.getBroker(1).position = new ReplicaPosition(0, 90, false);
    cluster.getBroker(3).position = new ReplicaPosition(0, 50, false);
    startBrokers(1, 3);
    assertStaysLeaderless();
    assertThat(cluster.getRegistration(1).rolledBack()).isTrue();

    startBrokers(2);
    assertThat(waitForElection(300)).isEqualTo(2);
  }

  @Test
  void neverElectsReplicaThatLeftIsrLongBeforeTheOthersWereLost() {
    crashBrokers(3);
    cluster.runForMillis(4500);
    crashBrokers(2, 1);
    cluster.getBroker(1).machine.getDisk().wipe();
    cluster.getBroker(2).machine.getDisk().wipe();
    startBrokers(1, 2, 3);

    assertStaysLeaderless();
  }

  /** Broker 3 lacks what was committed without it, so it cannot reveal a rollback of broker 1. */
  @Test
  void doesNotAcceptFormerMemberAsSecondCandidate() {
    crashBrokers(3);
    cluster.waitUntil(
        "the leader has confirmed the ISR",
        200,
        () -> cluster.getPartition(partitionId).elrMask() == 0);
    crashBrokers(2, 1);
    startBrokers(1, 3);

    assertStaysLeaderless();

    cluster.getBroker(2).position = new ReplicaPosition(0, 101, false);
    startBrokers(2);
    assertThat(waitForElection(300)).isEqualTo(2);
  }

  @Test
  void waitsForEveryCandidateBecauseRollbacksCanGoUnnoticed() {
    crashBrokers(3, 2, 1);
    startBrokers(1, 2);

    assertStaysLeaderless();
  }

  @Test
  void recoversPartitionCreatedBelowMinIsrAfterItsOnlyMemberIsWiped() {
    crashBrokers(2, 3);
    PartitionId created = cluster.createPartition(1, 2, 3);
    crashBrokers(1);
    cluster.getBroker(1).machine.getDisk().wipe();
    startBrokers(1, 2, 3);

    cluster.waitUntil(
        "the partition has a leader",
        500,
        () -> cluster.getPartition(created).leaderId() != PartitionState.NO_LEADER);
  }

  @Test
  void startsWithEveryReplicaInIsrThatIsNotBehindTheLeader() {
    crashBrokers(3, 2, 1);
    cluster.getBroker(1).position = new ReplicaPosition(0, 99, false);
    startBrokers(1, 2, 3);

    assertThat(waitForElection(300)).isEqualTo(2);
    assertThat(cluster.getPartition(partitionId).isrMask()).isEqualTo(0b110);
  }

  @Test
  void skipsDamagedReplicaThatIsNotAhead() {
    crashBrokers(3, 2, 1);
    cluster.getBroker(1).position = new ReplicaPosition(0, 100, true);
    startBrokers(1, 2, 3);

    assertThat(waitForElection(300)).isEqualTo(2);
    assertThat(cluster.getPartition(partitionId).isrMask()).isEqualTo(0b110);
  }

  /** The other two may have been rolled back, so its last record may have been acknowledged. */
  @Test
  void electsDamagedReplicaThatIsAhead() {
    crashBrokers(3, 2, 1);
    cluster.getBroker(3).position = new ReplicaPosition(0, 101, true);
    startBrokers(1, 2, 3);

    assertThat(waitForElection(300)).isEqualTo(3);
  }

  @Test
  void electsVerifiedReplicaWithoutWaitingForOthers() {
    crashBrokers(3);
    cluster.getBroker(2).machine.pause();
    cluster.getBroker(1).unreachablePeerIds = new int[] {2};
    cluster.waitForState(2, State.FENCED, 500);
    crashBrokers(1);
    cluster.getBroker(2).machine.resume();

    assertThat(waitForElection(300)).isEqualTo(2);
  }

  private void crashBrokers(int... brokerIds) {
    crashProcesses(brokerIds);
    Arrays.stream(brokerIds)
        .forEach(brokerId -> cluster.getBroker(brokerId).machine.getSharedMemory().clear());
  }

  private void crashProcesses(int... brokerIds) {
    for (int brokerId : brokerIds) {
      cluster.getBroker(brokerId).machine.crash();
      cluster.waitForState(brokerId, State.FENCED, 20);
    }
  }

  private void startBrokers(int... brokerIds) {
    Arrays.stream(brokerIds).forEach(brokerId -> cluster.getBroker(brokerId).startProcess());
  }

  private int waitForElection(long timeoutMillis) {
    cluster.waitUntil(
        "the partition is leaderless",
        timeoutMillis,
        () -> getLeaderId() == PartitionState.NO_LEADER);
    cluster.waitUntil(
        "the partition has a leader",
        timeoutMillis,
        () -> getLeaderId() != PartitionState.NO_LEADER);
    return getLeaderId();
  }

  private void assertStaysLeaderless() {
    assertThat(
            cluster.simulator.runUntil(
                Duration.ofSeconds(6), () -> getLeaderId() != PartitionState.NO_LEADER))
        .isFalse();
  }

  private int getLeaderId() {
    return cluster.getPartition(partitionId).leaderId();
  }
}
