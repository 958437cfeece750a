package io.quorumlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.runtime.MemoryBudget;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** Each member subscribes to 600 topics, whose names take 30 kB. */
class SharedSubscriptionTest {
  private final CoordinatorFixture fixture =
      new CoordinatorFixture(1, Map.of("offsets.checkpoint.interval.bytes", "4096"));

  @Test
  void storesAndChargesEachDistinctListOnce() {
    // The groups' pool has 1.2 MB, and a list per member would need 17 MB.
    fixture.machine.setMemoryBudget(new MemoryBudget(20_000_000, 20_000_000));
    assertThat(joinMembers(150, 2)).containsOnly(Errors.NONE);
    fixture.runForMillis(5000);
    assertThat(fixture.getReplica(1).getLog().getStartOffset()).isPositive();

    fixture.restartBroker(fixture.getFollowerId());
    fixture.runForMillis(100);
    fixture.failOver();

    var request = new ConsumerGroupDescribeRequestData().setGroupIds(List.of("group"));
    var response =
        fixture.sendRequest(request, 1, new ConsumerGroupDescribeResponseData()).waitForResponse();
    assertThat(response.groups().getFirst().members())
        .hasSize(150)
        .allMatch(
            member ->
                member
                    .subscribedTopicNames()
                    .equals(listTopics(Integer.parseInt(member.memberId()) % 2)));
  }

  @Test
  void limitsDistinctListsAndReleasesUnusedOnes() {
    assertThat(joinMembers(103, 103).indexOf(Errors.GROUP_MAX_SIZE_REACHED)).isEqualTo(102);

    assertThat(new ConsumerClient(fixture, "0").leaveGroup()).isEqualTo(Errors.NONE);
    assertThat(joinMember(102, 102)).isEqualTo(Errors.NONE);
  }

  private List<Errors> joinMembers(int memberCount, int listCount) {
    return IntStream.range(0, memberCount)
        .mapToObj(index -> joinMember(index, index % listCount))
        .toList();
  }

  private Errors joinMember(int memberIndex, int listIndex) {
    ConsumerClient member = new ConsumerClient(fixture, Integer.toString(memberIndex));
    member.topicNames = listTopics(listIndex);
    return member.sendHeartbeat();
  }

  private static List<String> listTopics(int listIndex) {
    return IntStream.range(1000, 1600)
        .mapToObj(index -> "t".repeat(40) + (1000 + listIndex) + index)
        .toList();
  }
}
