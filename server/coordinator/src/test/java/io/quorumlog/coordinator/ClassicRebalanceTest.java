package io.quorumlog.coordinator;

import static io.quorumlog.coordinator.GroupClient.REBALANCE_TIMEOUT_MILLIS;
import static io.quorumlog.coordinator.GroupClient.SESSION_TIMEOUT_MILLIS;
import static io.quorumlog.coordinator.GroupClient.rebalanceGroup;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class ClassicRebalanceTest {
  private final CoordinatorFixture fixture =
      new CoordinatorFixture(1, Map.of("group.max.size", "3", "group.max.metadata.bytes", "4096"));
  private final GroupClient first = new GroupClient(fixture, "group");
  private final GroupClient second = new GroupClient(fixture, "group");
  private final GroupClient third = new GroupClient(fixture, "group");

  @Test
  void gathersMembersThatStartTogetherIntoOneGeneration() {
    first.startJoin();
    fixture.runForMillis(200);
    second.startJoin();
    fixture.runForMillis(200);
    assertThat(third.joinGroup()).isEqualTo(Errors.NONE);
    first.finishJoin();

    assertThat(List.of(first.generation, third.generation)).containsOnly(1);
    assertThat(first.joinResponse.members()).hasSize(3);
    assertThat(third.joinResponse.members()).isEmpty();
    assertThat(third.joinResponse.leader()).isEqualTo(first.memberId);
  }

  @Test
  void selectsTheCommonProtocolWithTheMostVotes() {
    first.protocolNames = List.of("range", "sticky");
    second.protocolNames = List.of("custom", "sticky", "range");
    third.protocolNames = List.of("sticky", "sticky", "range");
    rebalanceGroup(first, second, third);

    assertThat(first.joinResponse.protocolName()).isEqualTo("sticky");
  }

  @Test
  void refusesIncompatibleMemberWithoutRebalancing() {
    rebalanceGroup(first);
    second.protocolNames = List.of("sticky");
    third.protocolType = "connect";

    assertThat(second.joinGroup()).isEqualTo(Errors.INCONSISTENT_GROUP_PROTOCOL);
    assertThat(third.joinGroup()).isEqualTo(Errors.INCONSISTENT_GROUP_PROTOCOL);
    assertThat(first.sendHeartbeat()).isEqualTo(Errors.NONE);
  }

  @Test
  void refusesInvalidJoinRequests() {
    assertThat(
            first
                .sendRequest(
                    first.createJoinRequest().setSessionTimeoutMs(1), new JoinGroupResponseData())
                .waitForResponse()
                .errorCode())
        .isEqualTo(Errors.INVALID_SESSION_TIMEOUT.code());
    assertThat(new GroupClient(fixture, "").joinGroup()).isEqualTo(Errors.INVALID_GROUP_ID);
    first.memberId = "never-issued";
    assertThat(first.joinGroup()).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    second.topics = List.of("t".repeat(5000));
    assertThat(second.joinGroup()).isEqualTo(Errors.GROUP_MAX_SIZE_REACHED);
    assertThat(first.describeGroup().groupState()).isEqualTo("Dead");
  }

  @Test
  void describesPreviousAssignmentWhileCollectingMembers() {
    rebalanceGroup(first, second);
    first.startJoin();

    var group = first.describeGroup();

    assertThat(group.groupState()).isEqualTo("PreparingRebalance");
    assertThat(group.members().getLast().memberAssignment()).isNotEmpty();
    assertThat(group.members().getLast().clientHost()).startsWith("/");
  }

  @Test
  void limitsTheMemberCount() {
    rebalanceGroup(first, second, third);

    assertThat(new GroupClient(fixture, "group").joinGroup())
        .isEqualTo(Errors.GROUP_MAX_SIZE_REACHED);
    assertThat(first.sendHeartbeat()).isEqualTo(Errors.NONE);
  }

  @Test
  void dropsUnusedMemberIdsBeyondTheLimitAndAfterTheSessionTimeout() {
    List<String> memberIds =
        Stream.generate(
                () ->
                    first
                        .sendRequest(first.createJoinRequest(), new JoinGroupResponseData())
                        .waitForResponse()
                        .memberId())
            .limit(4)
            .toList();

    first.memberId = memberIds.getFirst();
    assertThat(first.joinGroup()).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    first.memberId = memberIds.get(1);
    rebalanceGroup(first);
    assertThat(first.sendHeartbeatsFor(SESSION_TIMEOUT_MILLIS)).isEqualTo(Errors.NONE);
    second.memberId = memberIds.getLast();
    assertThat(second.joinGroup()).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }

  @Test
  void acceptsCommitsUntilTheJoinPhaseEndsAndFencesThemAfterwards() {
    rebalanceGroup(first);
    second.startJoin();
    assertThat(first.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    assertThat(first.commitOffset(0, 10)).isEqualTo(Errors.NONE);

    first.joinGroup();
    assertThat(first.commitOffset(0, 11)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    first.generation--;
    assertThat(first.commitOffset(0, 12)).isEqualTo(Errors.ILLEGAL_GENERATION);
    assertThat(third.commitOffset(0, 13)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    assertThat(third.readOffset(0)).isEqualTo(10);
  }

  /** A cooperative member rejoins with changed metadata after it has revoked partitions. */
  @Test
  void rebalancesForChangedMetadataButNotForRetriedJoin() {
    rebalanceGroup(first, second);
    assertThat(second.joinGroup()).isEqualTo(Errors.NONE);
    assertThat(second.generation).isEqualTo(1);
    assertThat(first.sendHeartbeat()).isEqualTo(Errors.NONE);

    second.topics = List.of("other");
    second.startJoin();
    assertThat(first.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
  }

  @Test
  void removesMemberAtItsSessionTimeout() {
    rebalanceGroup(first, second);

    assertThat(first.sendHeartbeatsFor(SESSION_TIMEOUT_MILLIS - 1000)).isEqualTo(Errors.NONE);
    assertThat(first.sendHeartbeatsFor(2000)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    assertThat(second.sendHeartbeat()).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }

  @Test
  void removesMemberThatSendsHeartbeatsButDoesNotRejoin() {
    rebalanceGroup(first);
    second.startJoin();

    assertThat(first.sendHeartbeatsFor(REBALANCE_TIMEOUT_MILLIS + 1000))
        .isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    assertThat(second.finishJoin()).isEqualTo(Errors.NONE);
    assertThat(second.joinResponse.members()).hasSize(1);
  }

  @Test
  void removesLeaderThatSendsNoAssignment() {
    first.startJoin();
    second.joinGroup();
    first.finishJoin();
    var sync = second.startSync();

    assertThat(first.sendHeartbeatsFor(REBALANCE_TIMEOUT_MILLIS + 1000))
        .isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    assertThat(sync.waitForResponse().errorCode()).isEqualTo(Errors.REBALANCE_IN_PROGRESS.code());
    rebalanceGroup(second);
  }

  @Test
  void discardsAssignmentThatCommitsAfterTheNextRebalanceBegan() {
    first.joinGroup();
    fixture.partition.setStalled(true);
    var sync = first.startSync();
    second.startJoin();
    fixture.partition.setStalled(false);
    fixture.runForMillis(10);

    assertThat(sync.waitForResponse().errorCode()).isEqualTo(Errors.REBALANCE_IN_PROGRESS.code());
    assertThat(first.describeGroup().groupState()).isEqualTo("PreparingRebalance");
  }
}
