package io.quorumlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.PartitionId;
import io.quorumlog.coordinator.state.PartitionSet;
import io.quorumlog.protocol.KafkaUuids;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** A scripted member that uses the consumer protocol. It adopts each assignment as it arrives. */
final class ConsumerClient {
  static final int REBALANCE_TIMEOUT_MILLIS = 10_000;

  final String memberId;
  String groupId = "group";
  @Nullable String instanceId;
  @Nullable String assignorName;
  String topicRegex = "";
  List<String> topicNames = List.of(CoordinatorFixture.TOPIC);
  int version = 1;
  int memberEpoch;
  PartitionSet owned = PartitionSet.EMPTY;
  private final CoordinatorFixture fixture;

  ConsumerClient(CoordinatorFixture fixture, String memberId) {
    this.fixture = fixture;
    this.memberId = memberId;
  }

  static void convergeGroup(List<ConsumerClient> clients) {
    for (int round = 0; round < 4; round++) {
      clients.forEach(client -> assertThat(client.sendHeartbeat()).isEqualTo(Errors.NONE));
    }
  }

  int getFirstPartitionIndex() {
    return owned.stream().findFirst().orElseThrow().partitionIndex();
  }

  long countPartitions() {
    return owned.stream().count();
  }

  /** Sends a heartbeat with all fields, whose response the client does not see. */
  Call<ConsumerGroupHeartbeatResponseData> startHeartbeat() {
    var request =
        new ConsumerGroupHeartbeatRequestData()
            .setGroupId(groupId)
            .setMemberId(memberId)
            .setMemberEpoch(memberEpoch)
            .setInstanceId(instanceId)
            .setRebalanceTimeoutMs(REBALANCE_TIMEOUT_MILLIS)
            .setServerAssignor(assignorName)
            .setSubscribedTopicNames(topicNames)
            .setSubscribedTopicRegex(version == 0 ? null : topicRegex)
            .setTopicPartitions(new ArrayList<>());
    owned.forEachTopic(
        (topicId, indexes) ->
            request
                .topicPartitions()
                .add(
                    new ConsumerGroupHeartbeatRequestData.TopicPartitions()
                        .setTopicId(KafkaUuids.convertToKafka(topicId))
                        .setPartitions(indexes)));
    return fixture.sendRequest(request, version, new ConsumerGroupHeartbeatResponseData());
  }

  Errors sendHeartbeat() {
    var response = startHeartbeat().waitForResponse();
    if (response.assignment() != null) {
      memberEpoch = response.memberEpoch();
      owned =
          PartitionSet.collectPartitions(
              response.assignment().topicPartitions().stream()
                  .flatMap(
                      topic ->
                          topic.partitions().stream()
                              .map(
                                  index ->
                                      new PartitionId(
                                          KafkaUuids.convertFromKafka(topic.topicId()), index))));
    }
    return Errors.forCode(response.errorCode());
  }

  Errors leaveGroup() {
    memberEpoch = instanceId == null ? -1 : -2;
    owned = PartitionSet.EMPTY;
    return sendHeartbeat();
  }

  /** Fetches the offsets of {@link #owned} with this member's id, as the Java client does. */
  void fetchPositions() {
    var group =
        new OffsetFetchRequestGroup()
            .setGroupId(groupId)
            .setMemberId(memberId)
            .setMemberEpoch(memberEpoch);
    owned.forEachTopic(
        (topicId, indexes) ->
            group
                .topics()
                .add(
                    new OffsetFetchRequestTopics()
                        .setTopicId(KafkaUuids.convertToKafka(topicId))
                        .setPartitionIndexes(indexes)));
    fixture
        .sendRequest(
            new OffsetFetchRequestData().setGroups(List.of(group)),
            10,
            new OffsetFetchResponseData())
        .waitForResponse();
  }

  Errors commitOffset(int epoch, int partitionIndex) {
    GroupClient committer = new GroupClient(fixture, groupId);
    committer.memberId = memberId;
    committer.generation = epoch;
    return committer.commitOffset(partitionIndex, 42);
  }
}
