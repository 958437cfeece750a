package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulation.client.AdminRequests;
import java.util.List;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An unfinished copy that is made after an unclean election ends in an epoch from before it. */
class CancelledMoveTest {
  private static final List<String> VALUES = Scenario.createValues("value", 10);

  private final Scenario scenario = new Scenario(RecoveryScenario.createBuilder());
  private final RecoveryScenario recovery = new RecoveryScenario(scenario);

  @BeforeEach
  void produceValues() {
    scenario.produceValues(VALUES);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void deletesUnfinishedCopyAfterUncleanElection(
      boolean unregistersBroker, boolean restartsReceiver) {
    electWithoutBroker3(unregistersBroker);

    assertCancelledCopyIsDeleted(restartsReceiver);
  }

  @Test
  void deletesUnfinishedCopyOfRestartedReceiverAfterUnregistration() {
    electWithoutBroker3(/* unregistersBroker= */ true);

    assertCancelledCopyIsDeleted(/* restartsReceiver= */ true);
  }

  @Test
  void deletesUnfinishedCopyOfRestartedReceiverAfterSecondUncleanElection() {
    electWithoutBroker3(/* unregistersBroker= */ false);
    scenario.startBrokers(3);
    scenario.waitUntilConverged();
    electWithoutBroker3(/* unregistersBroker= */ false);

    assertCancelledCopyIsDeleted(/* restartsReceiver= */ true);
  }

  private void assertCancelledCopyIsDeleted(boolean restartsReceiver) {
    var requests = new AdminRequests(scenario.client, 1);
    scenario.<IncrementalAlterConfigsResponseData>callClient(
        callback ->
            requests.changeConfig(
                AdminRequests.ALL_BROKERS, "replica.reassignment.rate", "1024", callback));
    scenario.<AlterPartitionReassignmentsResponseData>callClient(
        callback -> requests.reassignPartition(scenario.partition, List.of(1, 2, 4), callback));
    scenario.runForMillis(1000);
    assertThat(scenario.getLog(4).getEndOffset()).isBetween(1L, VALUES.size() - 1L);
    if (restartsReceiver) {
      scenario.crashAndFence(4);
    }

    scenario.<AlterPartitionReassignmentsResponseData>callClient(
        callback -> requests.reassignPartition(scenario.partition, null, callback));
    if (restartsReceiver) {
      scenario.startBrokers(4);
    }
    scenario.runForMillis(3000);

    assertThat(scenario.getState().replicas()).containsExactly(1, 2, 3);
    assertThat(scenario.getEventCount("replication.unassigned_log_kept")).isZero();
    assertThat(scenario.getEventCount("replication.log_deleted")).isOne();
  }

  private void electWithoutBroker3(boolean unregistersBroker) {
    recovery.losePower(1, 2, 3);
    scenario.waitForIsr();
    scenario.startBrokers(1, 2);
    scenario.assertStaysLeaderless();
    recovery.confirmStopped(3);
    if (unregistersBroker) {
      recovery.unregisterBroker(3);
    } else {
      scenario.electUncleanLeaders();
    }
    scenario.waitForIsr(1, 2);
  }
}
