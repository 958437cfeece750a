package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulation.client.Outcome;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** The start offset that ListOffsets reports while its leader cannot reach all followers. */
class StartOffsetTest {
  private final Scenario scenario = new Scenario(Scenario.createBuilder().voterCount(3));

  @Test
  void deposedLeaderReportsNoStartOffsetFromBeforeAcknowledgedDeletion() {
    scenario.produceValues("deleted", "kept");
    scenario.getMachine(1).pause();
    scenario.cluster.isolateNode(scenario.cluster.getBroker(1));
    int leaderId = scenario.waitForLeaderOtherThan(1);
    scenario.produceValues("after");
    Outcome<DeleteRecordsResponseData> deletion =
        scenario.callClient(
            callback -> scenario.client.deleteRecords(leaderId, scenario.partition, 1, callback));
    assertThat(deletion.error()).isEqualTo(Errors.NONE);

    scenario.getMachine(1).resume();

    assertThat(readStartOffset().error()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void reportsNoStartOffsetWithoutControllersAndOneFollower() {
    scenario.produceValues("kept");
    scenario.getControllerMachines().forEach(SimulatedMachine::crash);
    scenario.getMachine(2).crash();
    scenario.runForMillis(3000);

    assertThat(readStartOffset().error()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
  }

  private Outcome<Long> readStartOffset() {
    return scenario.callClient(
        callback -> scenario.client.readStartOffset(1, scenario.partition, callback));
  }
}
