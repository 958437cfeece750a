package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulated.SimulatedMachine;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The start offset and the high watermark across elections. */
class ReplicatedOffsetsTest {
  private static final List<String> VALUES = Scenario.createValues("value", 10);

  private final Scenario scenario =
      new Scenario(Scenario.createBuilder().setting("offsets.topic.replication.factor", 5));
  private final RecoveryScenario recovery = new RecoveryScenario(scenario);

  @BeforeEach
  void produceValues() {
    scenario.produceValues(VALUES);
  }

  /** Broker 1 has every record and the current caught-up epoch, and is the preferred replica. */
  @Test
  void powerLossDoesNotUndoAcknowledgedDeletion() {
    scenario.crashAndFence(1);
    scenario.startBrokers(1);
    scenario.waitForIsr(1, 2, 3);
    recovery.crashAndForget(1);
    recovery.deleteRecordsBefore(8);
    recovery.losePower(2, 3);

    scenario.startBrokers(1);
    scenario.runForMillis(3000);
    scenario.startBrokers(2, 3);
    scenario.waitForLeader();

    assertThat(scenario.getLog(scenario.getState().leaderId()).getStartOffset()).isEqualTo(8);
    scenario.waitUntilConverged();
    assertThat(List.of(1, 2, 3)).allMatch(id -> scenario.getLog(id).getStartOffset() == 8);
  }

  /** The deletion reaches only broker 3, and broker 2 succeeds the leader. */
  @Test
  void newLeaderAdoptsStartOffsetOfIsrMember() {
    scenario.runForMillis(500);
    scenario.cutLink(1, 2);
    scenario.client.deleteRecords(1, scenario.partition, 8, _ -> {});
    scenario.cluster.waitUntil(
        "broker 3 has deleted the records", () -> scenario.getLog(3).getStartOffset() == 8);
    scenario.crashAndFence(1);

    assertThat(scenario.waitForLeader()).isEqualTo(2);
    assertThat(recovery.readStartOffset().getResult()).isEqualTo(8);
  }

  /** The leader deletes the records, but is replaced before any follower learns of that. */
  @Test
  void leaderAdoptsStartOffsetOfReturningReplicaWithSameHistory() {
    scenario.client.deleteRecords(1, scenario.partition, 8, _ -> {});
    scenario.cluster.waitUntil(
        "broker 1 has deleted the records", () -> scenario.getLog(1).getStartOffset() == 8);
    scenario.cluster.isolateNode(scenario.cluster.getBroker(1));
    scenario.waitForLeaderOtherThan(1);
    scenario.runForMillis(1000);

    scenario.network.heal();

    scenario.waitUntilConverged();
    assertThat(List.of(1, 2, 3)).allMatch(id -> scenario.getLog(id).getStartOffset() == 8);
    assertThat(scenario.getEventCount("replication.log_reset")).isZero();
  }

  @Test
  void newLeaderBelowMinIsrReportsStartOffsetDespiteUncommittedRecord() {
    recovery.crashAndForget(3);
    scenario.startProduce(1, "uncommitted");
    scenario.cluster.waitUntil(
        "broker 2 has the record", () -> scenario.getLog(2).getEndOffset() > VALUES.size());
    scenario.crashAndFence(1);
    scenario.runForMillis(1000);

    assertThat(recovery.readStartOffset().getResult()).isZero();
    assertThat(recovery.fetchValues(0)).isEqualTo(VALUES);
    // The record may have been acknowledged, so the high watermark could be stale.
    assertThat(recovery.readEndOffset().error()).isEqualTo(Errors.OFFSET_NOT_AVAILABLE);
  }

  @Test
  void soleSurvivorOfCrashServesAcknowledgedRecords() {
    scenario.runForMillis(2000);
    List.of(1, 2, 3).forEach(brokerId -> scenario.getMachine(brokerId).crash());
    scenario.runForMillis(3000);

    scenario.startBrokers(2);
    scenario.waitForIsr(2);
    scenario.runForMillis(1000);

    assertThat(recovery.fetchValues(0)).isEqualTo(VALUES);
    assertThat(recovery.readEndOffset().getResult()).isEqualTo(VALUES.size());
  }

  @Test
  @ExpectedToFail("a replica cannot know whether its last records were acknowledged")
  void soleSurvivorServesRecordAcknowledgedJustBeforeCrash() {
    scenario.produceValues("last");
    List.of(1, 2, 3).forEach(brokerId -> scenario.getMachine(brokerId).crash());
    scenario.runForMillis(3000);

    scenario.startBrokers(2);
    scenario.waitForIsr(2);
    scenario.runForMillis(1000);

    assertThat(recovery.fetchValues(0)).endsWith("last");
  }

  /** Broker 2 has the same disk as if the record had been acknowledged, and broker 3 lacks it. */
  @Test
  void soleSurvivorServesNoRecordThatTheNextOneLacks() {
    scenario.runForMillis(1000);
    scenario.cutLink(1, 3);
    scenario.startProduce(1, "last");
    scenario.runForMillis(20);
    List.of(1, 2, 3).forEach(brokerId -> scenario.getMachine(brokerId).crash());
    scenario.runForMillis(3000);
    scenario.startBrokers(2);
    scenario.waitForIsr(2);
    scenario.runForMillis(1000);
    assertThat(scenario.readLog(2)).endsWith("last");
    List<String> servedValues = recovery.fetchValues(0);

    scenario.crashAndFence(2);
    scenario.startBrokers(3);
    scenario.waitForIsr(3);
    scenario.runForMillis(1000);

    assertThat(recovery.fetchValues(0)).isEqualTo(servedValues).isEqualTo(VALUES);
  }

  /** Broker 2 crashes before it learns of the last commit, which the controllers record. */
  @Test
  void newLeaderTakesHighWatermarkFromCommitBound() {
    recovery.crashAndForget(3);
    scenario.produceValues("last");
    scenario.getMachine(2).crash();
    recovery.waitForCommitBound();
    scenario.crashAndFence(1);

    scenario.startBrokers(2);
    scenario.waitForIsr(2);
    scenario.runForMillis(1000);

    assertThat(recovery.fetchValues(VALUES.size())).containsExactly("last");
    assertThat(recovery.readEndOffset().getResult()).isEqualTo(VALUES.size() + 1);
  }

  @Test
  void leaderBelowMinIsrReportsOffsetsAfterControllerOutage() {
    recovery.crashAndForget(3);
    scenario.getMachine(2).pause();
    scenario.startProduce(1, "uncommitted");
    scenario.waitForIsr(1);
    scenario.getControllerMachines().forEach(SimulatedMachine::crash);
    scenario.waitForEvent("replication.leader_unconfirmed");

    scenario.cluster.getControllers().forEach(scenario::startNode);
    scenario.runForMillis(5000);

    assertThat(recovery.readStartOffset().getResult()).isZero();
    assertThat(recovery.readEndOffset().getResult()).isEqualTo(VALUES.size());
  }
}
