package io.quorumlog.coordinator;

import static io.quorumlog.coordinator.GroupClient.rebalanceGroup;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StaticMembershipTest {
  private final CoordinatorFixture fixture = new CoordinatorFixture();
  private final GroupClient leader = createStaticClient("a");
  private final GroupClient follower = createStaticClient("b");

  @BeforeEach
  void formGroup() {
    rebalanceGroup(leader, follower);
  }

  @Test
  void restartKeepsTheAssignmentAndFencesThePredecessorAcrossFailover() {
    GroupClient successor = createStaticClient("b");
    assertThat(successor.joinGroup()).isEqualTo(Errors.NONE);
    fixture.failOver();

    assertThat(successor.startSync().waitForResponse().assignment())
        .asString(StandardCharsets.UTF_8)
        .isEqualTo(follower.memberId);
    assertThat(leader.sendHeartbeat()).isEqualTo(Errors.NONE);
    assertThat(
            List.of(
                follower.sendHeartbeat(),
                follower.commitOffset(0, 1),
                follower.joinGroup(),
                follower.leaveGroup()))
        .containsOnly(Errors.FENCED_INSTANCE_ID);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delayedJoinOfPredecessorDoesNotFenceItsSuccessor(boolean hasConsumerMember) {
    if (hasConsumerMember) {
      leader.leaveGroup();
      follower.leaveGroup();
      assertThat(new ConsumerClient(fixture, "other").sendHeartbeat()).isEqualTo(Errors.NONE);
    }
    long oldConnectionNanos = fixture.openConnection();
    fixture.runForMillis(100);
    GroupClient successor = createStaticClient("b");
    assertThat(successor.joinGroup()).isEqualTo(Errors.NONE);
    successor.startSync().waitForResponse();

    GroupClient predecessor = createStaticClient("b");
    fixture.connectionOpenNanos = oldConnectionNanos;
    var delayedJoin = predecessor.startJoin();
    fixture.connectionOpenNanos = null;

    assertThat(successor.sendHeartbeat()).isEqualTo(Errors.NONE);
    assertThat(delayedJoin.isConnected()).isFalse();
    assertThat(predecessor.joinGroup()).as("the retry of a live client").isEqualTo(Errors.NONE);
    assertThat(successor.sendHeartbeat()).isEqualTo(Errors.FENCED_INSTANCE_ID);
  }

  @Test
  void delayedJoinOfConsumerDoesNotReleaseItsOwnPartitions() {
    long oldConnectionNanos = fixture.openConnection();
    fixture.runForMillis(100);
    var consumer = new ConsumerClient(fixture, "member");
    var abandonedAttempt = new ConsumerClient(fixture, "member");
    consumer.groupId = "other";
    abandonedAttempt.groupId = "other";
    ConsumerClient.convergeGroup(List.of(consumer));

    fixture.connectionOpenNanos = oldConnectionNanos;
    var delayedJoin = abandonedAttempt.startHeartbeat();
    fixture.connectionOpenNanos = null;

    assertThat(consumer.sendHeartbeat()).isEqualTo(Errors.NONE);
    assertThat(delayedJoin.isConnected()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "false,false,true",
    "true,false,true",
    "false,true,false",
    "true,true,false",
    "false,true,true",
    "true,true,true"
  })
  void delayedJoinOfEitherProtocolDoesNotFenceClassicSuccessor(
      boolean hasConsumerMember, boolean usesConsumerProtocol, boolean failsOver) {
    leader.leaveGroup();
    follower.leaveGroup();
    if (hasConsumerMember) {
      assertThat(new ConsumerClient(fixture, "other").sendHeartbeat()).isEqualTo(Errors.NONE);
    }
    long oldConnectionNanos = fixture.openConnection();
    ClassicConsumer successor = new ClassicConsumer(fixture, false);
    successor.client.instanceId = "b";
    for (int step = 0; step < 30; step++) {
      fixture.runForMillis(200);
      successor.takeStep();
    }
    if (failsOver) {
      fixture.failOver();
    }
    assertThat(successor.client.sendHeartbeat()).isEqualTo(Errors.NONE);

    ConsumerClient consumer = new ConsumerClient(fixture, "predecessor");
    consumer.instanceId = "b";
    GroupClient classic = createStaticClient("b");
    fixture.connectionOpenNanos = oldConnectionNanos;
    Call<?> delayedJoin = usesConsumerProtocol ? consumer.startHeartbeat() : classic.startJoin();
    fixture.connectionOpenNanos = null;

    assertThat(successor.client.sendHeartbeat()).isEqualTo(Errors.NONE);
    assertThat(delayedJoin.isConnected()).isFalse();
    assertThat(usesConsumerProtocol ? consumer.sendHeartbeat() : classic.joinGroup())
        .as("the retry of a live client")
        .isEqualTo(Errors.NONE);
    assertThat(successor.client.sendHeartbeat()).isEqualTo(Errors.FENCED_INSTANCE_ID);
  }

  @Test
  void restartedLeaderComputesNoAssignment() {
    GroupClient current = createStaticClient("a");
    current.joinGroup();
    assertThat(current.joinResponse.skipAssignment()).isTrue();
    assertThat(current.joinResponse.members()).hasSize(2);

    GroupClient legacy = createStaticClient("a");
    legacy.maxVersion = 8;
    legacy.joinGroup();
    assertThat(legacy.joinResponse.leader()).isEqualTo(current.memberId);
    assertThat(follower.sendHeartbeat()).isEqualTo(Errors.NONE);
  }

  @Test
  void restartWithOtherTopicsRebalances() {
    GroupClient successor = createStaticClient("b");
    successor.topics = List.of("other");
    successor.startJoin();

    assertThat(leader.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
  }

  @Test
  void staticMemberOutlastsTheRebalanceTimeout() {
    GroupClient newMember = createStaticClient("c");
    newMember.startJoin();
    follower.startJoin();
    leader.sendHeartbeatsFor(GroupClient.REBALANCE_TIMEOUT_MILLIS);

    assertThat(follower.finishJoin()).isEqualTo(Errors.NONE);
    assertThat(follower.joinResponse.members()).hasSize(3);
  }

  @Test
  void administratorRemovesMemberByInstanceId() {
    assertThat(createStaticClient("b").leaveGroup()).isEqualTo(Errors.NONE);

    assertThat(follower.sendHeartbeat()).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    assertThat(leader.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
  }

  @Test
  void absentStaticMemberOutlastsTheRebalanceTimeoutAfterAFailover() {
    GroupClient newMember = createStaticClient("c");
    newMember.startJoin();
    follower.startJoin();
    leader.sendHeartbeatsFor(GroupClient.REBALANCE_TIMEOUT_MILLIS);
    follower.finishJoin();
    newMember.finishJoin();
    fixture.failOver();
    follower.startSync().waitForResponse();
    newMember.startSync().waitForResponse();

    for (int elapsedMillis = 0;
        elapsedMillis <= GroupClient.REBALANCE_TIMEOUT_MILLIS;
        elapsedMillis += 1000) {
      // The absent member's session is what must decide, so it is renewed without a SyncGroup.
      leader.generation = follower.generation;
      assertThat(
              List.of(leader.sendHeartbeat(), follower.sendHeartbeat(), newMember.sendHeartbeat()))
          .containsOnly(Errors.NONE);
      fixture.runForMillis(1000);
    }
    assertThat(follower.sendHeartbeat()).isEqualTo(Errors.NONE);
  }

  @Test
  void removesStaticMemberThatStopsBeforeItsSyncAfterAFailover() {
    leader.startJoin();
    follower.joinGroup();
    leader.finishJoin();
    fixture.failOver();
    leader.startSync().waitForResponse();
    assertThat(leader.describeGroup().members()).hasSize(2);

    assertThat(leader.sendHeartbeatsFor(GroupClient.SESSION_TIMEOUT_MILLIS + 1000))
        .isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    assertThat(leader.describeGroup().members()).hasSize(1);
  }

  private GroupClient createStaticClient(String instanceId) {
    GroupClient client = new GroupClient(fixture, "group");
    client.instanceId = instanceId;
    return client;
  }
}
