package io.quorumlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.KafkaUuids;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.FindCoordinatorResponseData.Coordinator;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Encodes successes and errors at every advertised version. Each API uses its version that is
 * nearest to the parameter.
 */
class ApiVersionsTest {
  private final CoordinatorFixture fixture = new CoordinatorFixture();
  private final GroupClient client = new GroupClient(fixture, "group");

  static IntStream listVersions() {
    return IntStream.rangeClosed(0, 10);
  }

  @ParameterizedTest
  @MethodSource("listVersions")
  void servesTheLifeOfOneGroup(int version) {
    client.maxVersion = version;
    GroupClient staticMember = new GroupClient(fixture, "group");
    staticMember.instanceId = "instance";
    assertThat(findCoordinator(0).host()).isEqualTo("broker-1");
    GroupClient.rebalanceGroup(client, staticMember);
    assertThat(client.sendHeartbeat()).isEqualTo(Errors.NONE);
    assertThat(GroupClient.waitForCommit(client.startCommit(2, 42, "note"))).isEqualTo(Errors.NONE);
    assertThat(client.fetchOffset(2)).isEqualTo(new GroupClient.Fetched(Errors.NONE, 42, "note"));
    assertThat(client.describeGroup().members()).hasSize(2);
    assertThat(listGroups(new ListGroupsRequestData())).containsExactly("group");
    assertThat(List.of(client.leaveGroup(), staticMember.leaveGroup())).containsOnly(Errors.NONE);
    assertThat(client.leaveGroup()).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    assertThat(client.describeGroup().groupState()).isEqualTo("Empty");
    assertThat(client.deleteGroup()).isEqualTo(Errors.NONE);
    assertThat(client.readOffset(2)).isEqualTo(-1);
    assertThat(client.describeGroup().groupState()).isEqualTo("Dead");
    assertThat(List.of(client.deleteGroup(), client.deleteOffset(0)))
        .containsOnly(Errors.GROUP_ID_NOT_FOUND);
  }

  @ParameterizedTest
  @MethodSource("listVersions")
  void followerRedirectsEveryRequest(int version) {
    client.maxVersion = version;
    fixture.targetBrokerId = fixture.getFollowerId();

    assertThat(
            List.of(
                client.joinGroup(),
                Errors.forCode(client.startSync().waitForResponse().errorCode()),
                client.sendHeartbeat(),
                client.leaveGroup(),
                client.commitOffset(0, 1),
                client.fetchOffset(0).error(),
                Errors.forCode(client.describeGroup().errorCode()),
                client.deleteGroup(),
                client.deleteOffset(0)))
        .containsOnly(Errors.NOT_COORDINATOR);
  }

  @ParameterizedTest
  @MethodSource("listVersions")
  void reportsNoCoordinatorWithoutTheOffsetsTopic(int version) {
    client.maxVersion = version;
    fixture.applyMetadata(
        new MetadataRecord.DeleteTopic(
            fixture.metadata.getImage().getTopic(TopicImage.OFFSETS_TOPIC_NAME).getId()));

    assertThat(List.of(Errors.forCode(findCoordinator(0).errorCode()), client.joinGroup()))
        .containsOnly(Errors.COORDINATOR_NOT_AVAILABLE);
  }

  @Test
  void filtersGroupsByState() {
    GroupClient.rebalanceGroup(client);
    new GroupClient(fixture, "offsets-only").commitOffset(0, 1);

    assertThat(listGroups(new ListGroupsRequestData().setStatesFilter(List.of("EMPTY"))))
        .containsExactly("offsets-only");
  }

  @Test
  void fetchesAllOffsetsWhenNoTopicIsNamed() {
    client.commitOffset(4, 40);
    client.commitOffset(1, 10);

    var topic =
        fixture
            .sendRequest(
                new OffsetFetchRequestData().setGroupId("group").setTopics(null),
                7,
                new OffsetFetchResponseData())
            .waitForResponse()
            .topics()
            .getFirst();
    assertThat(topic.name()).isEqualTo(CoordinatorFixture.TOPIC);
    assertThat(topic.partitions())
        .extracting(partition -> partition.committedOffset())
        .containsExactly(10L, 40L);
    assertThat(topic.partitions()).allMatch(partition -> partition.committedLeaderEpoch() == 7);
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 10})
  void fetchesRepeatedGroupsTopicsAndPartitionsOnce(int version) {
    client.commitOffset(1, 10);
    client.commitOffset(4, 40);
    var topic =
        new OffsetFetchRequestTopics()
            .setName(CoordinatorFixture.TOPIC)
            .setTopicId(KafkaUuids.convertToKafka(fixture.topicId))
            .setPartitionIndexes(List.of(1, 2, 1));
    var request = new OffsetFetchRequestData();
    for (int index = 0; index < 3; index++) {
      request.groups().add(new OffsetFetchRequestGroup().setGroupId("group").setTopics(null));
      request
          .groups()
          .add(new OffsetFetchRequestGroup().setGroupId("group").setTopics(List.of(topic, topic)));
    }

    var groups =
        fixture
            .sendRequest(request, version, new OffsetFetchResponseData())
            .waitForResponse()
            .groups();

    assertThat(groups).hasSize(1);
    assertThat(groups.getFirst().topics()).hasSize(1);
    assertThat(groups.getFirst().topics().getFirst().partitions())
        .extracting(partition -> partition.committedOffset())
        .containsExactly(10L, 40L, -1L);
  }

  private List<String> listGroups(ListGroupsRequestData request) {
    return client
        .sendRequest(request, new ListGroupsResponseData())
        .waitForResponse()
        .groups()
        .stream()
        .map(ListGroupsResponseData.ListedGroup::groupId)
        .toList();
  }

  private Coordinator findCoordinator(int keyType) {
    var request = new FindCoordinatorRequestData().setKeyType((byte) keyType);
    if (client.maxVersion >= 4) {
      return client
          .sendRequest(
              request.setCoordinatorKeys(List.of("group")), new FindCoordinatorResponseData())
          .waitForResponse()
          .coordinators()
          .getFirst();
    }
    var response =
        client
            .sendRequest(request.setKey("group"), new FindCoordinatorResponseData())
            .waitForResponse();
    return new Coordinator()
        .setErrorCode(response.errorCode())
        .setErrorMessage(response.errorMessage())
        .setHost(response.host());
  }
}
