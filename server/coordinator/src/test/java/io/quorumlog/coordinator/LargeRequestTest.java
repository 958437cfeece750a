package io.quorumlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A request that names many groups is answered in full, but not within the task that received it.
 */
class LargeRequestTest {
  private static final List<String> GROUP_IDS =
      IntStream.range(0, 8000).mapToObj(index -> "group-" + index).toList();

  private final CoordinatorFixture fixture = new CoordinatorFixture();

  @BeforeEach
  void createGroups() {
    GROUP_IDS.forEach(groupId -> new GroupClient(fixture, groupId).startCommit(0, 7, ""));
    fixture.runForMillis(100);
  }

  @Test
  void findsListsAndDescribesEachGroupOnce() {
    List<String> repeatedIds = Stream.concat(GROUP_IDS.stream(), GROUP_IDS.stream()).toList();

    assertThat(
            sendRequest(
                    new FindCoordinatorRequestData().setCoordinatorKeys(GROUP_IDS),
                    6,
                    new FindCoordinatorResponseData())
                .coordinators())
        .map(coordinator -> coordinator.key())
        .isEqualTo(GROUP_IDS);
    assertThat(sendRequest(new ListGroupsRequestData(), 5, new ListGroupsResponseData()).groups())
        .hasSameSizeAs(GROUP_IDS);
    assertThat(
            sendRequest(
                    new DescribeGroupsRequestData().setGroups(repeatedIds),
                    6,
                    new DescribeGroupsResponseData())
                .groups())
        .map(group -> group.groupId())
        .isEqualTo(GROUP_IDS);
    assertThat(
            sendRequest(
                    new ConsumerGroupDescribeRequestData().setGroupIds(repeatedIds),
                    1,
                    new ConsumerGroupDescribeResponseData())
                .groups())
        .hasSameSizeAs(GROUP_IDS);
  }

  @Test
  void fetchesOffsetsOfEachGroupAndDeletesIt() {
    var fetch = new OffsetFetchRequestData();
    GROUP_IDS.forEach(
        groupId ->
            fetch
                .groups()
                .add(
                    new OffsetFetchRequestData.OffsetFetchRequestGroup()
                        .setGroupId(groupId)
                        .setTopics(null)));

    assertThat(sendRequest(fetch, 9, new OffsetFetchResponseData()).groups())
        .hasSameSizeAs(GROUP_IDS)
        .allMatch(
            group -> group.topics().getFirst().partitions().getFirst().committedOffset() == 7);
    assertThat(
            sendRequest(
                    new DeleteGroupsRequestData().setGroupsNames(GROUP_IDS),
                    2,
                    new DeleteGroupsResponseData())
                .results()
                .valuesList())
        .hasSameSizeAs(GROUP_IDS)
        .allMatch(result -> result.errorCode() == 0);
  }

  private <R extends ApiMessage> R sendRequest(ApiMessage request, int version, R emptyResponse) {
    Call<R> call = fixture.sendRequest(request, version, emptyResponse);
    assertThat(call.isCompleted()).as("completed in its first task").isFalse();
    return call.waitForResponse();
  }
}
