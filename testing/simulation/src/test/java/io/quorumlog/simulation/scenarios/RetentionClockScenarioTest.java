package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.Outcome;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The time by which broker 1 dates and removes records, with and without connected peers. */
class RetentionClockScenarioTest {
  private final CleanupScenario cleanup =
      new CleanupScenario(
          CleanupScenario.createBuilder().setting("offsets.topic.replication.factor", 1));
  private final Scenario scenario = cleanup.scenario;

  @Test
  void datesBatchesByControllersWhenOwnClockIsBehind() {
    cleanup.changeConfig("message.timestamp.type", "LogAppendTime");
    stopFollowers();
    restartLeader(Duration.ofDays(-8));
    cleanup.produceUpdates(1, 10);

    jumpClock(1, Duration.ofDays(8));
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();
    scenario.runForMillis(3_000);

    assertThat(cleanup.listRecordCounts()).containsOnly(10);
  }

  @Test
  void datesBatchesByMajorityWhenPeerSharesClockThatIsBehind() {
    cleanup.changeConfig("message.timestamp.type", "LogAppendTime");
    jumpClock(1, Duration.ofDays(-8));
    jumpClock(2, Duration.ofDays(-8));
    scenario.runForMillis(2_000);
    cleanup.produceUpdates(1, 10);

    jumpClock(1, Duration.ofDays(8));
    jumpClock(2, Duration.ofDays(8));
    scenario.runForMillis(5_000);

    assertThat(cleanup.listRecordCounts()).containsOnly(10);
  }

  @Test
  void datesNoBatchByOnlyConnectedPeerThatIsAhead() {
    cleanup.changeConfig("message.timestamp.type", "LogAppendTime");
    scenario.crashAndFence(3);
    jumpClock(2, Duration.ofDays(30));
    scenario.runForMillis(2_000);
    cleanup.produceUpdates(1, 10);

    cleanup.changeConfig("retention.ms", 1_000);
    scenario.runForMillis(5_000);

    assertThat(cleanup.countRecords(1)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"cleanup.policy,compact,1", "retention.ms,1000,0"})
  void removesRecordsWhenPeersHaveBeenDownSinceStart(String key, String value, int expectedCount) {
    cleanup.produceUpdates(1, 10);
    stopFollowers();
    restartLeader(Duration.ZERO);

    cleanup.changeConfig("segment.ms", 1);
    cleanup.changeConfig(key, value);
    scenario.runForMillis(5_000);

    assertThat(cleanup.countRecords(1)).isEqualTo(expectedCount);
  }

  @Test
  void ignoresWrongClocksOfStoppedPeers() {
    cleanup.produceUpdates(1, 10);
    jumpClock(2, Duration.ofDays(-1));
    jumpClock(3, Duration.ofDays(-1));
    scenario.runForMillis(2_000);
    stopFollowers();

    cleanup.changeConfig("retention.ms", 1_000);
    scenario.runForMillis(5_000);

    assertThat(cleanup.countRecords(1)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 1})
  void expiresRecordsAfterWrongClockOfStartIsCorrected(int offsetDays) {
    cleanup.changeConfig("message.timestamp.type", "LogAppendTime");
    removeFollowers();
    restartLeader(Duration.ofDays(offsetDays));
    scenario.runForMillis(2_000);
    jumpClock(1, Duration.ofDays(-offsetDays));

    cleanup.produceUpdates(1, 10);
    cleanup.changeConfig("retention.ms", 1_000);
    scenario.runForMillis(5_000);

    assertThat(cleanup.countRecords(1)).isZero();
  }

  /** That is what a step of the clock looks like if all nodes run on one machine. */
  @Test
  void keepsRecordsWhenOwnAndControllerClocksJumpTogether() {
    removeFollowers();
    cleanup.produceUpdates(1, 10);

    for (ClusterNode node : scenario.cluster.getNodes()) {
      node.getMachine().getClock().jumpWallClock(Duration.ofDays(8));
    }
    scenario.runForMillis(5_000);

    assertThat(cleanup.countRecords(1)).isEqualTo(10);
  }

  @Test
  void keepsRecordsWhenClocksOfLeaderAndPeerJumpTogether() {
    cleanup.produceUpdates(1, 10);

    jumpClock(1, Duration.ofDays(8));
    jumpClock(2, Duration.ofDays(8));
    scenario.runForMillis(5_000);

    assertThat(cleanup.listRecordCounts()).containsOnly(10);
  }

  @Test
  void keepsRecordsWhenClocksOfLeaderPeerAndOneControllerJumpTogether() {
    cleanup.produceUpdates(1, 10);

    jumpClock(1, Duration.ofDays(8));
    jumpClock(2, Duration.ofDays(8));
    scenario.waitForActiveController().getMachine().getClock().jumpWallClock(Duration.ofDays(8));
    scenario.runForMillis(5_000);

    assertThat(cleanup.listRecordCounts()).containsOnly(10);
  }

  @Test
  void keepsRecordsWhenBrokersReachOnlyControllerThatSharesTheirClock() {
    cleanup.produceUpdates(1, 10);
    var localController = scenario.waitForActiveController().getMachine();
    scenario.network.partition(
        List.of(scenario.getMachine(1), scenario.getMachine(2)),
        scenario.getControllerMachines().stream()
            .filter(machine -> !machine.equals(localController))
            .toList());
    scenario.runForMillis(5_000);

    jumpClock(1, Duration.ofDays(8));
    jumpClock(2, Duration.ofDays(8));
    localController.getClock().jumpWallClock(Duration.ofDays(8));
    scenario.runForMillis(5_000);

    assertThat(scenario.getState().leaderId()).isOne();
    assertThat(cleanup.listRecordCounts()).containsOnly(10);
  }

  @Test
  void keepsRecordsWhenMostOfABareControllerMajorityJumpForward() {
    cleanup.produceUpdates(1, 10);
    stopTwoControllersAndFollower();

    jumpClocksOfReplicasAndTwoControllers(Duration.ofDays(8));
    scenario.runForMillis(5_000);

    assertThat(scenario.getLog(1).getStartOffset()).isZero();
  }

  @Test
  void datesNoBatchByMostOfABareControllerMajorityThatJumpBackward() {
    cleanup.changeConfig("message.timestamp.type", "LogAppendTime");
    stopTwoControllersAndFollower();
    jumpClocksOfReplicasAndTwoControllers(Duration.ofDays(-8));
    scenario.runForMillis(3_000);
    cleanup.produceUpdates(1, 10);

    jumpClocksOfReplicasAndTwoControllers(Duration.ofDays(8));
    scenario.runForMillis(5_000);

    assertThat(scenario.getLog(1).getStartOffset()).isZero();
  }

  @Test
  void keepsRecordsWhenClockJumpsAfterThatOfAStoppedPeer() {
    jumpClock(3, Duration.ofDays(30));
    scenario.runForMillis(2_000);
    scenario.crashAndFence(3);
    cleanup.produceUpdates(1, 10);

    jumpClock(1, Duration.ofDays(30));
    scenario.runForMillis(5_000);

    assertThat(cleanup.countRecords(1)).isEqualTo(10);
  }

  @Test
  void refusesFutureTimestampAfterWrongClockOfStartIsCorrected() {
    stopFollowers();
    restartLeader(Duration.ofDays(30));
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();
    jumpClock(1, Duration.ofDays(-30));

    scenario.cluster.getClientMachine().getClock().jumpWallClock(Duration.ofDays(20));

    assertThat(scenario.startProduce(1, "future").waitForResult().error())
        .isEqualTo(Errors.INVALID_TIMESTAMP);
  }

  private void stopTwoControllersAndFollower() {
    scenario.crashAndFence(3);
    scenario.runForMillis(3_000);
    scenario.getControllerMachines().subList(3, 5).forEach(machine -> machine.crash());
    scenario.runForMillis(3_000);
  }

  private void jumpClocksOfReplicasAndTwoControllers(Duration offset) {
    jumpClock(1, offset);
    jumpClock(2, offset);
    scenario
        .getControllerMachines()
        .subList(0, 2)
        .forEach(machine -> machine.getClock().jumpWallClock(offset));
  }

  private void stopFollowers() {
    cleanup.changeConfig("min.insync.replicas", 1);
    scenario.crashAndFence(2);
    scenario.crashAndFence(3);
    scenario.waitForIsr(1);
  }

  private void removeFollowers() {
    Outcome<AlterPartitionReassignmentsResponseData> outcome =
        scenario.callClient(
            callback ->
                new AdminRequests(scenario.client, CleanupScenario.ADMIN_BROKER_ID)
                    .reassignPartition(scenario.partition, List.of(1), callback));
    assertThat(outcome.error()).isEqualTo(Errors.NONE);
    scenario.runForMillis(2_000);
    assertThat(scenario.getState().replicas()).containsExactly(1);
  }

  private void restartLeader(Duration clockOffset) {
    scenario.getMachine(1).crash();
    jumpClock(1, clockOffset);
    scenario.startBrokers(1);
    scenario.runForMillis(3_000);
    assertThat(scenario.waitForLeader()).isOne();
  }

  private void jumpClock(int brokerId, Duration offset) {
    scenario.getMachine(brokerId).getClock().jumpWallClock(offset);
  }
}
