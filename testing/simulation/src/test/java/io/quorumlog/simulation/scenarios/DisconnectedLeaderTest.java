package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.PartitionState;
import io.quorumlog.simulation.client.AdminRequests;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The only ISR member, broker 2, reaches the controllers but no other replica. */
class DisconnectedLeaderTest {
  private final Scenario scenario = new Scenario();

  @BeforeEach
  void disconnectLeader() {
    scenario.produceValues("first");
    scenario.crashAndFence(3);
    scenario.produceValues("second");
    List.of(1, 3, 4).forEach(brokerId -> scenario.cutLink(2, brokerId));
    scenario.startProduce(1, "unacknowledged");
    scenario.waitForIsr(2);
  }

  @Test
  void electsElrMemberThatReachesAddedReplica() {
    new AdminRequests(scenario.client, 5)
        .reassignPartition(scenario.partition, List.of(1, 2, 4), _ -> {});

    assertWritableWithFollower(4);
  }

  @Test
  void electsElrMemberOnceItsLinkToAnotherReplicaReturns() {
    scenario.cutLink(1, 3);
    scenario.startBrokers(3);
    assertLeaderStays();

    scenario.network.heal();
    List.of(1, 3).forEach(brokerId -> scenario.cutLink(2, brokerId));

    assertWritableWithFollower(3);
  }

  @Test
  void keepsLeaderWhileNoTwoReplicasReachEachOther() {
    assertLeaderStays();
  }

  @Test
  void electsNoReplicaThatMayLackCommittedRecords() {
    scenario.getMachine(1).losePower();
    scenario.startBrokers(1, 3);

    assertLeaderStays();
    PartitionState state = scenario.getState();
    assertThat(state.selectReplicas(state.elrMask() & state.unverifiedMask())).containsExactly(1);
  }

  private void assertWritableWithFollower(int followerId) {
    scenario.simulator.waitUntil(
        "broker " + followerId + " is in sync",
        Duration.ofSeconds(4),
        () -> scenario.getState().isInSync(followerId));
    scenario.cluster.waitUntil(
        "no reassignment is in progress", () -> scenario.getState().reassignment() == null);
    assertLeaderStays();
    scenario.produceValues("third");

    assertThat(scenario.getState().leaderId()).isOne();
    assertThat(scenario.readLog(followerId)).startsWith("first", "second").endsWith("third");
  }

  private void assertLeaderStays() {
    int leaderEpoch = scenario.getState().leaderEpoch();
    scenario.runForMillis(20_000);
    assertThat(scenario.getState().leaderEpoch()).isEqualTo(leaderEpoch);
  }
}
