package io.quorumlog.coordinator;

import static io.quorumlog.coordinator.ConsumerClient.convergeGroup;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.coordinator.state.PartitionSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConsumerProtocolTest {
  private final CoordinatorFixture fixture =
      new CoordinatorFixture(1, Map.of("offsets.checkpoint.interval.bytes", "512"));
  private final ConsumerClient first = new ConsumerClient(fixture, "first");
  private final ConsumerClient second = new ConsumerClient(fixture, "second");

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void movesPartitionOnlyAfterItsOwnerGaveItUp(int version) {
    first.version = version;
    first.sendHeartbeat();
    second.sendHeartbeat();
    first.sendHeartbeat();
    second.sendHeartbeat();
    assertThat(List.of(first.countPartitions(), second.countPartitions())).containsExactly(3L, 0L);
    assertThat(describeGroup(version).groupState()).isEqualTo("Reconciling");

    first.sendHeartbeat();
    second.sendHeartbeat();
    assertThat(second.countPartitions()).isEqualTo(3);
    assertThat(describeGroup(version).groupState()).isEqualTo("Stable");
  }

  /**
   * The refusal is reported after an earlier write, and a later change must not be stored without
   * it.
   */
  @Test
  void storesNoChangeAfterRefusedOne() {
    convergeGroup(List.of(first));
    fixture.partition.setStalled(true);
    second.startHeartbeat();
    fixture.runForMillis(10);
    fixture.partition.belowMinIsr = true;
    new ConsumerClient(fixture, "refused").startHeartbeat();
    fixture.runForMillis(10);
    fixture.partition.belowMinIsr = false;
    new ConsumerClient(fixture, "later").startHeartbeat();
    fixture.runForMillis(10);
    fixture.partition.setStalled(false);
    fixture.runForMillis(100);

    assertThat(describeGroup(1).members())
        .extracting(member -> member.memberId())
        .containsExactly("first", "second");
  }

  @Test
  void failoverChangesNoEpoch() {
    convergeGroup(List.of(first, second));
    int epoch = first.memberEpoch;
    fixture.restartBroker(fixture.getFollowerId());
    fixture.failOver();
    convergeGroup(List.of(first, second));

    assertThat(List.of(first.memberEpoch, second.memberEpoch)).containsOnly(epoch);
  }

  @Test
  void fencesOldCommitsOnlyOnceThePartitionsWereGivenUp() {
    convergeGroup(List.of(first, second));
    int sharedEpoch = first.memberEpoch;
    int movedIndex = second.getFirstPartitionIndex();
    second.leaveGroup();
    first.sendHeartbeat();

    assertThat(first.commitOffset(sharedEpoch, movedIndex)).isEqualTo(Errors.NONE);
    assertThat(first.commitOffset(sharedEpoch - 1, movedIndex))
        .isEqualTo(Errors.STALE_MEMBER_EPOCH);
    assertThat(second.commitOffset(sharedEpoch, movedIndex)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }

  @Test
  void acceptsCommitOfEarlierEpochForRetainedPartitionUntilMemberJoinsAgain() {
    convergeGroup(List.of(first));
    int earlierEpoch = first.memberEpoch;
    convergeGroup(List.of(first, second));
    int retainedIndex = first.getFirstPartitionIndex();
    assertThat(first.commitOffset(earlierEpoch, retainedIndex)).isEqualTo(Errors.NONE);

    first.memberEpoch = 0;
    first.sendHeartbeat();

    assertThat(first.getFirstPartitionIndex()).isEqualTo(retainedIndex);
    assertThat(first.commitOffset(earlierEpoch, retainedIndex))
        .isEqualTo(Errors.STALE_MEMBER_EPOCH);
  }

  @Test
  void describesPartitionsUnderTheirOwnerUntilTheyAreGivenUp() {
    first.sendHeartbeat();
    second.sendHeartbeat();
    first.sendHeartbeat();

    var member = describeGroup(1).members().getFirst();

    assertThat(member.assignment().topicPartitions().getFirst().partitions()).hasSize(6);
    assertThat(member.targetAssignment().topicPartitions().getFirst().partitions()).hasSize(3);
    assertThat(member.clientHost()).startsWith("/");
  }

  @Test
  void administratorRemovesStaticAndDynamicMembers() {
    second.instanceId = "instance";
    ConsumerClient third = new ConsumerClient(fixture, "third");
    convergeGroup(List.of(first, second, third));
    var request =
        new LeaveGroupRequestData()
            .setGroupId("group")
            .setMembers(
                List.of(
                    new MemberIdentity().setGroupInstanceId("instance"),
                    new MemberIdentity().setMemberId("third"),
                    new MemberIdentity().setGroupInstanceId("absent")));

    var response = fixture.sendRequest(request, 5, new LeaveGroupResponseData()).waitForResponse();
    fixture.failOver();
    first.sendHeartbeat();

    assertThat(response.members())
        .extracting(member -> Errors.forCode(member.errorCode()))
        .containsExactly(Errors.NONE, Errors.NONE, Errors.UNKNOWN_MEMBER_ID);
    assertThat(first.countPartitions()).isEqualTo(6);
    assertThat(third.sendHeartbeat()).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }

  @Test
  void removesMemberThatKeepsRevokedPartitions() {
    first.sendHeartbeat();
    second.sendHeartbeat();
    first.startHeartbeat();
    fixture.runForMillis(ConsumerClient.REBALANCE_TIMEOUT_MILLIS + 100);

    assertThat(first.sendHeartbeat()).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    second.sendHeartbeat();
    assertThat(second.countPartitions()).isEqualTo(6);
  }

  @Test
  void followsTopicsThatMatchTheRegex() {
    first.topicNames = List.of();
    first.topicRegex = ".*s";
    first.sendHeartbeat();
    fixture.runForMillis(300);
    first.sendHeartbeat();
    assertThat(first.countPartitions()).isEqualTo(6);
    fixture.createTopic("returns", 2);
    fixture.createTopic("other", 1);
    fixture.applyMetadata(CoordinatorFixture.createPartitions(fixture.topicId, 1));
    first.sendHeartbeat();
    fixture.runForMillis(10);
    first.sendHeartbeat();

    assertThat(first.countPartitions()).isEqualTo(9);
  }

  @Test
  void refusesUnknownAssignorAndInvalidRegex() {
    first.assignorName = "custom";
    assertThat(first.sendHeartbeat()).isEqualTo(Errors.UNSUPPORTED_ASSIGNOR);
    for (String regex : List.of("(", "((a{1000}){1000}){1000}")) {
      second.topicRegex = regex;
      assertThat(second.sendHeartbeat()).isEqualTo(Errors.INVALID_REGULAR_EXPRESSION);
    }
  }

  @Test
  void staticMemberReturnsToItsPartitions() {
    second.instanceId = "instance";
    convergeGroup(List.of(first, second));
    PartitionSet partitions = second.owned;
    ConsumerClient successor = new ConsumerClient(fixture, "successor");
    successor.instanceId = "instance";
    assertThat(successor.sendHeartbeat()).isEqualTo(Errors.UNRELEASED_INSTANCE_ID);

    second.leaveGroup();
    first.sendHeartbeat();
    successor.sendHeartbeat();
    assertThat(successor.owned).isEqualTo(partitions);
    assertThat(second.sendHeartbeat()).isEqualTo(Errors.FENCED_INSTANCE_ID);
  }

  @Test
  void emptyGroupChangesProtocolAndKeepsItsOffsets() {
    GroupClient classic = new GroupClient(fixture, "group");
    GroupClient.rebalanceGroup(classic);
    classic.commitOffset(1, 7);
    classic.leaveGroup();

    assertThat(first.sendHeartbeat()).isEqualTo(Errors.NONE);
    assertThat(classic.readOffset(1)).isEqualTo(7);
    first.leaveGroup();
    assertThat(describeGroup(1).groupState()).isEqualTo("Empty");
  }

  /** Members join, leave and miss responses while coordinators fail with uncommitted records. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void noPartitionEverHasTwoOwners(int seed) {
    var random = new SplittableRandom(seed);
    List<ConsumerClient> clients = new ArrayList<>(List.of(first, second));
    for (int step = 0; step < 400; step++) {
      ConsumerClient client = clients.get(random.nextInt(clients.size()));
      switch (random.nextInt(12)) {
        case 0 -> {
          clients.add(new ConsumerClient(fixture, "member-" + step));
          clients.getLast().assignorName = seed % 2 == 0 ? "range" : "uniform";
        }
        case 1 -> {
          if (clients.size() > 2 && clients.remove(client)) {
            client.leaveGroup();
          }
        }
        case 2 -> {
          client.startHeartbeat();
          fixture.changeLeader(random.nextInt(fixture.partition.getUncommittedCount() + 1));
          fixture.runForMillis(10);
        }
        default -> {
          if (client.sendHeartbeat() == Errors.FENCED_MEMBER_EPOCH) {
            client.memberEpoch = 0;
            client.owned = PartitionSet.EMPTY;
          }
        }
      }
      assertThat(clients.stream().flatMap(member -> member.owned.stream())).doesNotHaveDuplicates();
    }
    convergeGroup(clients);
    assertThat(clients.stream().flatMap(member -> member.owned.stream()))
        .hasSize(CoordinatorFixture.PARTITION_COUNT)
        .doesNotHaveDuplicates();
  }

  private ConsumerGroupDescribeResponseData.DescribedGroup describeGroup(int version) {
    return fixture
        .sendRequest(
            new ConsumerGroupDescribeRequestData().setGroupIds(List.of("group")),
            version,
            new ConsumerGroupDescribeResponseData())
        .waitForResponse()
        .groups()
        .getFirst();
  }

  @Test
  void repeatsFailedLeaveWhenAnotherMemberJoins() {
    var leaving = new ConsumerClient(fixture, "leaving");
    ConsumerClient.convergeGroup(List.of(leaving));
    fixture.partition.belowMinIsr = true;
    assertThat(leaving.leaveGroup()).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
    fixture.partition.belowMinIsr = false;

    var successor = new ConsumerClient(fixture, "successor");
    ConsumerClient.convergeGroup(List.of(successor));

    assertThat(successor.countPartitions()).isEqualTo(CoordinatorFixture.PARTITION_COUNT);
  }
}
