package io.quorumlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Another group's change has failed, and the end of the offsets log cannot commit. */
class StalledLogHeartbeatTest {
  private final CoordinatorFixture fixture = new CoordinatorFixture();
  private final GroupClient classic = new GroupClient(fixture, "classic");
  private final ConsumerClient consumer = new ConsumerClient(fixture, "consumer");

  @BeforeEach
  void failChangeOfAnotherGroup() {
    GroupClient.rebalanceGroup(classic);
    ConsumerClient.convergeGroup(List.of(consumer));
    fixture.partition.setStalled(true);
    classic.startCommit(0, 1, "");
    fixture.partition.belowMinIsr = true;
    assertThat(new GroupClient(fixture, "other").joinGroup())
        .isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
  }

  @Test
  void keepsMembersOfStableGroups() {
    for (int second = 0; second < 70; second++) {
      if (second == 60) {
        fixture.partition.belowMinIsr = false;
        fixture.partition.setStalled(false);
      }
      assertThat(sendHeartbeats()).containsOnly(Errors.NONE);
      assertThat(consumer.countPartitions()).isEqualTo(CoordinatorFixture.PARTITION_COUNT);
      fixture.runForMillis(1000);
    }
  }

  @Test
  void refusesHeartbeatsThatDifferFromTheCommittedState() {
    classic.generation++;
    consumer.topicNames = List.of("other");

    assertThat(sendHeartbeats()).containsOnly(Errors.COORDINATOR_NOT_AVAILABLE);
  }

  @Test
  void refusesHeartbeatsAsDeposedLeader() {
    fixture.partition.confirmsLeadership = false;

    assertThat(sendHeartbeats()).containsOnly(Errors.NOT_COORDINATOR);
  }

  @Test
  void keepsMembersOfStableGroupsAsNewLeader() {
    changeLeaderWithUndecidedRecords();

    assertThat(sendHeartbeats()).containsOnly(Errors.NONE);
  }

  @Test
  void refusesHeartbeatsOfGroupWithUndecidedChangeAsNewLeader() {
    fixture.partition.belowMinIsr = false;
    fixture.partition.commitRecords(fixture.partition.getUncommittedCount());
    new ConsumerClient(fixture, "second").startHeartbeat();
    changeLeaderWithUndecidedRecords();

    assertThat(sendHeartbeats()).containsExactly(Errors.NONE, Errors.COORDINATOR_NOT_AVAILABLE);
  }

  private void changeLeaderWithUndecidedRecords() {
    fixture.changeLeader(fixture.partition.getUncommittedCount());
    fixture.runForMillis(10);
    // The first request starts the read of the undecided records.
    classic.sendHeartbeat();
    fixture.runForMillis(100);
  }

  private List<Errors> sendHeartbeats() {
    return List.of(classic.sendHeartbeat(), consumer.sendHeartbeat());
  }
}
