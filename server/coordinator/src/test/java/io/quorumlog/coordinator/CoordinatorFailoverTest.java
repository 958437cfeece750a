package io.quorumlog.coordinator;

import static io.quorumlog.coordinator.GroupClient.rebalanceGroup;
import static io.quorumlog.coordinator.GroupClient.waitForCommit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class CoordinatorFailoverTest {
  private final CoordinatorFixture fixture = new CoordinatorFixture();
  private final GroupClient first = new GroupClient(fixture, "group");
  private final GroupClient second = new GroupClient(fixture, "group");

  @Test
  void membersKeepTheirGenerationAndTheirSessions() {
    rebalanceGroup(first, second);
    fixture.runForMillis(GroupClient.SESSION_TIMEOUT_MILLIS - 1000);
    assertThat(List.of(first.sendHeartbeat(), second.sendHeartbeat())).containsOnly(Errors.NONE);
    fixture.runForMillis(10);
    fixture.failOver();

    assertThat(first.sendHeartbeatsFor(GroupClient.SESSION_TIMEOUT_MILLIS - 1000))
        .isEqualTo(Errors.NONE);
    assertThat(first.commitOffset(0, 5)).isEqualTo(Errors.NONE);
    assertThat(first.sendHeartbeatsFor(2000)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
  }

  @Test
  void completesParkedRequestsWhenLeadershipIsLost() {
    first.startJoin();
    second.joinGroup();
    var sync = second.startSync();
    var join = new GroupClient(fixture, "other").startJoin();
    var commit = new GroupClient(fixture, "third").startCommit(0, 1, "");
    fixture.changeLeader(0);

    assertThat(List.of(sync, join, commit)).allMatch(Call::isCompleted);
    assertThat(
            List.of(
                sync.waitForResponse().errorCode(),
                join.waitForResponse().errorCode(),
                waitForCommit(commit).code()))
        .containsOnly(Errors.NOT_COORDINATOR.code());
  }

  @Test
  void continuesRebalanceWithoutReusingItsGeneration() {
    first.joinGroup();
    fixture.failOver();
    assertThat(first.startSync().waitForResponse().assignment()).isNotEmpty();

    rebalanceGroup(second, first);
    assertThat(first.generation).isEqualTo(2);
  }

  @Test
  void revealsNoGenerationBeforeItIsCommitted() {
    fixture.partition.setStalled(true);
    var join = first.startJoin();
    fixture.runForMillis(2000);

    assertThat(join.isCompleted()).isFalse();
    assertThat(first.finishJoin()).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
    fixture.partition.setStalled(false);
    fixture.runForMillis(10);
    rebalanceGroup(first);
    assertThat(first.generation).isEqualTo(1);
  }

  @Test
  void acknowledgedLeaveSurvivesFailover() {
    rebalanceGroup(first, second);
    assertThat(second.leaveGroup()).isEqualTo(Errors.NONE);
    fixture.failOver();

    assertThat(second.sendHeartbeat()).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    assertThat(first.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
  }

  @Test
  void revertsMembershipChangeThatTheLogRefuses() {
    rebalanceGroup(first, second);
    fixture.partition.belowMinIsr = true;

    assertThat(second.leaveGroup()).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
    assertThat(List.of(first.sendHeartbeat(), second.sendHeartbeat())).containsOnly(Errors.NONE);
  }

  @Test
  void timedOutCommitIsInvisibleAndLeavesTheGroupRunning() {
    rebalanceGroup(first);
    first.commitOffset(0, 1);
    fixture.partition.setStalled(true);

    assertThat(first.commitOffset(0, 2)).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
    assertThat(first.readOffset(0)).isEqualTo(1);
    assertThat(first.sendHeartbeat()).isEqualTo(Errors.NONE);
  }

  /** A successor that is still replaying its log must not serve an early commit (KAFKA-5600). */
  @Test
  void restartedLeaderAnswersOnlyAfterItHasAppliedItsLog() {
    IntStream.rangeClosed(1, 100).forEach(offset -> first.commitOffset(0, offset));
    fixture.restartBroker(fixture.getFollowerId()).cold = true;
    fixture.failOver();

    assertThat(first.fetchOffset(0).error()).isEqualTo(Errors.NOT_COORDINATOR);
    fixture.runForMillis(1000);
    assertThat(first.readOffset(0)).isEqualTo(100);
    assertThat(first.commitOffset(0, 101)).isEqualTo(Errors.NONE);
    assertThat(first.readOffset(0)).isEqualTo(101);
  }

  @Test
  void newLeaderWaitsForItsHighWatermark() {
    fixture.getReplica(fixture.getFollowerId()).lagging = true;
    first.commitOffset(0, 1);
    fixture.changeLeader(0);

    assertThat(first.fetchOffset(0).error()).isEqualTo(Errors.NOT_COORDINATOR);
    fixture.runForMillis(10);
    assertThat(first.readOffset(0)).isEqualTo(1);
  }

  @Test
  void deposedLeaderReturnsNoOffset() {
    first.commitOffset(0, 1);
    fixture.partition.confirmsLeadership = false;

    assertThat(first.fetchOffset(0).error()).isEqualTo(Errors.NOT_COORDINATOR);
  }

  @Test
  void servesCommittedOffsetsWhileTheEndOfTheLogCannotCommit() {
    first.commitOffset(0, 1);
    fixture.partition.setStalled(true);
    first.startCommit(0, 2, "");
    fixture.partition.belowMinIsr = true;
    assertThat(new GroupClient(fixture, "other").joinGroup())
        .isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);

    assertThat(first.readOffset(0)).isEqualTo(1);
    fixture.partition.confirmsLeadership = false;
    assertThat(first.fetchOffset(0).error()).isEqualTo(Errors.NOT_COORDINATOR);
  }

  @Test
  void revertsGroupThatAFailedRequestLeftHalfChanged() {
    rebalanceGroup(first, second);
    GroupClient third = new GroupClient(fixture, "group");
    third.startJoin().failsAtCompletion = true;

    assertThatThrownBy(third::leaveGroup).hasMessage("injected failure");
    assertThat(List.of(first.sendHeartbeat(), second.sendHeartbeat())).containsOnly(Errors.NONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newLeaderBelowMinIsrServesOnlyGroupsWithoutUndecidedOffsets(boolean readsFromDisk) {
    GroupClient other = new GroupClient(fixture, "other");
    other.commitOffset(0, 7);
    first.commitOffset(0, 1);
    fixture.partition.setStalled(true);
    other.startCommit(0, 7, "");
    inheritUndecidedCommit(readsFromDisk);

    assertThat(other.readOffset(0)).isEqualTo(7);
    assertThat(first.fetchOffset(0).error()).isEqualTo(Errors.NOT_COORDINATOR);
  }

  @Test
  @ExpectedToFail("the old offset may be stale, and a later leader may lack the new one")
  void newLeaderBelowMinIsrServesGroupWithUndecidedCommit() {
    first.commitOffset(0, 1);
    fixture.partition.setStalled(true);
    inheritUndecidedCommit(false);

    assertThat(first.readOffset(0)).isEqualTo(2);
  }

  private void inheritUndecidedCommit(boolean readsFromDisk) {
    first.startCommit(0, 2, "");
    fixture.getReplica(fixture.getFollowerId()).cold = readsFromDisk;
    fixture.changeLeader(fixture.partition.getUncommittedCount());
    fixture.runForMillis(10);
    first.fetchOffset(0);
    fixture.runForMillis(100);
  }
}
