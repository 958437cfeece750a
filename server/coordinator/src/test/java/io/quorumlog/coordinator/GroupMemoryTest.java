package io.quorumlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.runtime.MemoryBudget;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The broker's heap leaves 120 kB to groups. */
class GroupMemoryTest {
  private final CoordinatorFixture fixture = new CoordinatorFixture();
  private final GroupClient first = new GroupClient(fixture, "group-0");

  @BeforeEach
  void restartWithSmallHeap() {
    fixture.machine.setMemoryBudget(new MemoryBudget(2_000_000, 2_000_000));
    fixture.restartBroker(fixture.getFollowerId());
    fixture.failOver();
  }

  @Test
  void refusesGrowthWithRetriableErrorAndServesExistingState() {
    GroupClient.rebalanceGroup(first);
    int groupCount = fillMemory();
    assertThat(groupCount).isBetween(20, 30);

    // Stored groups can add offsets until their margin is used too.
    assertThat(
            IntStream.range(2, groupCount)
                .mapToObj(
                    index ->
                        new GroupClient(fixture, "group-" + index)
                            .startCommit(1, 1, "m".repeat(4096)))
                .map(GroupClient::waitForCommit)
                .filter(Errors.NONE::equals))
        .hasSizeBetween(3, 4);
    assertThat(GroupClient.waitForCommit(first.startCommit(1, 1, "m".repeat(4096))))
        .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(first.commitOffset(0, 2)).isEqualTo(Errors.NONE);
    GroupClient.rebalanceGroup(first);

    assertThat(new GroupClient(fixture, "group-1").deleteGroup()).isEqualTo(Errors.NONE);
    assertThat(GroupClient.waitForCommit(first.startCommit(1, 1, "m".repeat(4096))))
        .isEqualTo(Errors.NONE);
  }

  @Test
  void admitsMembersOfStoredGroupsWhileNewGroupsAreRefused() {
    first.commitOffset(0, 1);
    new GroupClient(fixture, "group").commitOffset(0, 1);
    int unusedCount = 0;
    while (new GroupClient(fixture, "unused-" + unusedCount).commitOffset(0, 1) == Errors.NONE) {
      assertThat(++unusedCount).isLessThan(200);
    }

    GroupClient.rebalanceGroup(first);
    assertThat(first.commitOffset(1, 1)).isEqualTo(Errors.NONE);
    ConsumerClient consumer = new ConsumerClient(fixture, "member");
    ConsumerClient.convergeGroup(List.of(consumer));
    assertThat(consumer.countPartitions()).isEqualTo(CoordinatorFixture.PARTITION_COUNT);
    assertThat(new GroupClient(fixture, "unused-999").joinGroup())
        .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
  }

  @Test
  void admitsNewGroupOfAnotherClientAfterLeakOfGroupIds() {
    fixture.clientId = "leaking";
    var _ = fillMemory();

    fixture.clientId = "other";

    assertThat(
            GroupClient.waitForCommit(
                new GroupClient(fixture, "new").startCommit(0, 1, "m".repeat(4096))))
        .isEqualTo(Errors.NONE);
  }

  @Test
  void shrinksLimitWhileBrokerHoldsReplicas() {
    fixture.runtime.setReplicaCount(500);
    assertThat(fillMemory()).isBetween(10, 15);

    fixture.runtime.setReplicaCount(0);
    assertThat(fillMemory()).isBetween(20, 30);
  }

  @Test
  void refusesFurtherMembersOfBothProtocols() {
    int memberCount = 0;
    while (new ConsumerClient(fixture, "member-" + memberCount).sendHeartbeat() == Errors.NONE) {
      assertThat(++memberCount).isLessThan(100);
    }

    assertThat(new ConsumerClient(fixture, "next").sendHeartbeat())
        .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(first.joinGroup()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
  }

  @Test
  void countsCommitsThatAreInFlight() {
    fixture.partition.setStalled(true);
    var commits =
        IntStream.range(0, 100)
            .mapToObj(
                index ->
                    new GroupClient(fixture, "group-" + index).startCommit(0, 1, "m".repeat(4096)))
            .toList();
    fixture.partition.setStalled(false);

    assertThat(commits.stream().map(GroupClient::waitForCommit).filter(Errors.NONE::equals))
        .hasSizeBetween(20, 30);
  }

  @Test
  void postponesAssignmentUntilItFits() {
    fixture.createTopic("large", 2000);
    ConsumerClient member = new ConsumerClient(fixture, "member");
    member.topicNames = List.of("large");
    member.sendHeartbeat();
    int groupCount = fillMemory();
    fixture.runForMillis(3000);
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
    assertThat(member.countPartitions()).isZero();

    IntStream.range(1, groupCount)
        .forEach(index -> new GroupClient(fixture, "group-" + index).deleteGroup());
    for (int round = 0; round < 3; round++) {
      fixture.runForMillis(2000);
      member.sendHeartbeat();
    }
    assertThat(member.countPartitions()).isEqualTo(2000);
  }

  @Test
  void refusesClassicAssignmentsBeyondTheLimitAndAdmitsTheirReplacement() {
    List<GroupClient> leaders =
        IntStream.range(0, 10)
            .mapToObj(index -> new GroupClient(fixture, "large-" + index))
            .toList();
    leaders.forEach(GroupClient::joinGroup);
    fixture.partition.setStalled(true);
    var syncs = leaders.stream().map(GroupMemoryTest::startLargeSync).toList();
    fixture.partition.setStalled(false);

    assertThat(syncs.stream().map(sync -> Errors.forCode(sync.waitForResponse().errorCode())))
        .containsExactlyElementsOf(
            Stream.concat(
                    Collections.nCopies(2, Errors.NONE).stream(),
                    Collections.nCopies(8, Errors.COORDINATOR_NOT_AVAILABLE).stream())
                .toList());
    leaders.getFirst().joinGroup();
    fillMemory();
    assertThat(startLargeSync(leaders.getFirst()).waitForResponse().errorCode()).isZero();
    leaders.getFirst().leaveGroup();
    assertThat(startLargeSync(leaders.getLast()).waitForResponse().errorCode()).isZero();
  }

  @Test
  void countsMetadataOfClassicMembersThatWaitForARebalance() {
    var joins =
        IntStream.range(0, 10)
            .mapToObj(
                index -> {
                  GroupClient client = new GroupClient(fixture, "large-" + index);
                  client.topics = List.of("t".repeat(20_000));
                  return client.startJoin();
                })
            .toList();

    assertThat(joins.stream().filter(join -> join.waitForResponse().errorCode() == 0)).hasSize(2);
  }

  @Test
  void refusesMuchLargerSubscriptionsOfExistingMembers() {
    GroupClient.rebalanceGroup(first);
    ConsumerClient consumer = new ConsumerClient(fixture, "member");
    consumer.sendHeartbeat();
    fillMemory();

    first.topics = List.of("t".repeat(20_000));
    consumer.topicNames = first.topics;
    assertThat(first.joinGroup()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(consumer.sendHeartbeat()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
  }

  private static Call<SyncGroupResponseData> startLargeSync(GroupClient leader) {
    var assignment =
        new SyncGroupRequestData.SyncGroupRequestAssignment()
            .setMemberId(leader.memberId)
            .setAssignment(new byte[20_000]);
    return leader.sendRequest(
        new SyncGroupRequestData()
            .setGroupId(leader.groupId)
            .setMemberId(leader.memberId)
            .setGenerationId(leader.generation)
            .setAssignments(List.of(assignment)),
        new SyncGroupResponseData());
  }

  /** Returns the number of groups, each with one offset and its metadata. */
  private int fillMemory() {
    int groupCount = 0;
    for (GroupClient client = first;
        GroupClient.waitForCommit(client.startCommit(0, 1, "m".repeat(4096))) == Errors.NONE;
        client = new GroupClient(fixture, "group-" + groupCount)) {
      assertThat(++groupCount).isLessThan(100);
    }
    return groupCount;
  }
}
