package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulation.client.OffsetRequests;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.SimulatedClient;
import java.time.Duration;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A classic member disconnects while its JoinGroup waits for a member that is busy. */
class ParkedJoinTest {
  private static final String GROUP_ID = "group";
  private static final int JOIN_VERSION = 4;

  private final Scenario scenario = new Scenario();
  private final int coordinatorId = scenario.cluster.getCoordinatorId(GROUP_ID);

  /** Without a LeaveGroup, the member counts as joined until its session expires, as in Kafka. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void startsLeaveThatWaitsBehindTheJoin(boolean sendsCommit, boolean sendsLeave) {
    SimulatedClient busy = scenario.cluster.createClient(Duration.ofSeconds(30));
    String busyId = joinGroup(busy, "").memberId();
    assertThat(joinGroup(busy, busyId).errorCode()).isZero();
    SimulatedClient closing = scenario.cluster.createClient(Duration.ofSeconds(2));
    String closingId = joinGroup(closing, "").memberId();

    closing.sendRequest(
        coordinatorId, createJoin(closingId), JOIN_VERSION, JoinGroupResponseData.class, _ -> {});
    if (sendsCommit) {
      new OffsetRequests(closing, coordinatorId)
          .commitOffset(GROUP_ID, scenario.partition, 1, _ -> {});
    }
    if (sendsLeave) {
      var leave = new LeaveGroupRequestData().setGroupId(GROUP_ID).setMemberId(closingId);
      closing.sendRequest(coordinatorId, leave, 2, LeaveGroupResponseData.class, _ -> {});
    }
    scenario.runForMillis(10_000);

    assertThat(joinGroup(busy, busyId).members()).hasSize(sendsLeave ? 1 : 2);
  }

  private JoinGroupResponseData joinGroup(SimulatedClient client, String memberId) {
    Outcome<JoinGroupResponseData> outcome =
        scenario.callClient(
            callback ->
                client.sendRequest(
                    coordinatorId,
                    createJoin(memberId),
                    JOIN_VERSION,
                    JoinGroupResponseData.class,
                    callback));
    return outcome.getResult();
  }

  private static JoinGroupRequestData createJoin(String memberId) {
    var request =
        new JoinGroupRequestData()
            .setGroupId(GROUP_ID)
            .setMemberId(memberId)
            .setProtocolType("connect")
            .setSessionTimeoutMs(45_000)
            .setRebalanceTimeoutMs(300_000);
    request.protocols().add(new JoinGroupRequestProtocol().setName("default"));
    return request;
  }
}
