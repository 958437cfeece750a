package io.quorumlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.runtime.MemoryBudget;
import java.util.List;
import java.util.stream.IntStream;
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

    assertThat(GroupClient.waitForCommit(first.startCommit(1, 1, "m".repeat(4096))))
        .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(first.commitOffset(0, 2)).isEqualTo(Errors.NONE);
    GroupClient.rebalanceGroup(first);

    assertThat(new GroupClient(fixture, "group-1").deleteGroup()).isEqualTo(Errors.NONE);
    assertThat(GroupClient.waitForCommit(first.startCommit(1, 1, "m".repeat(4096))))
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
