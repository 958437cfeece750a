package io.quorumlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.protocol.ApiBinding;
import io.quorumlog.protocol.KafkaUuids;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** A scripted member of a classic group. Until it joins, it commits like an administrator. */
final class GroupClient {
  static final int SESSION_TIMEOUT_MILLIS = 10_000;
  static final int REBALANCE_TIMEOUT_MILLIS = 20_000;

  private final CoordinatorFixture fixture;
  final String groupId;
  String memberId = "";
  @Nullable String instanceId;
  int generation = -1;
  boolean requiresStable;
  String protocolType = "consumer";
  List<String> protocolNames = List.of("range");
  List<String> topics = List.of(CoordinatorFixture.TOPIC);

  /** Caps the version of every request, within the advertised range. */
  int maxVersion = Short.MAX_VALUE;

  JoinGroupResponseData joinResponse = new JoinGroupResponseData();
  private @Nullable Call<JoinGroupResponseData> pendingJoin;

  GroupClient(CoordinatorFixture fixture, String groupId) {
    this.fixture = fixture;
    this.groupId = groupId;
  }

  /** Takes the clients through a whole rebalance. Each is assigned its own member id. */
  static void rebalanceGroup(GroupClient... clients) {
    Stream.of(clients).forEach(GroupClient::startJoin);
    Stream.of(clients).forEach(client -> assertThat(client.finishJoin()).isEqualTo(Errors.NONE));
    var syncs = Stream.of(clients).map(GroupClient::startSync).toList();
    for (int index = 0; index < clients.length; index++) {
      assertThat(syncs.get(index).waitForResponse().assignment())
          .asString(StandardCharsets.UTF_8)
          .isEqualTo(clients[index].memberId);
    }
  }

  int selectVersion(ApiKeys apiKey) {
    ApiBinding<?> binding = fixture.getBinding(apiKey);
    return Math.clamp(maxVersion, binding.minVersion(), binding.maxVersion());
  }

  <R extends ApiMessage> Call<R> sendRequest(ApiMessage request, R emptyResponse) {
    return fixture.sendRequest(
        request, selectVersion(ApiKeys.forId(request.apiKey())), emptyResponse);
  }

  JoinGroupRequestData createJoinRequest() {
    var request =
        new JoinGroupRequestData()
            .setGroupId(groupId)
            .setMemberId(memberId)
            .setGroupInstanceId(instanceId)
            .setProtocolType(protocolType)
            .setSessionTimeoutMs(SESSION_TIMEOUT_MILLIS)
            .setRebalanceTimeoutMs(REBALANCE_TIMEOUT_MILLIS);
    byte[] metadata =
        Utils.toArray(ConsumerProtocol.serializeSubscription(new Subscription(topics)));
    protocolNames.forEach(
        name ->
            request
                .protocols()
                .add(
                    new JoinGroupRequestData.JoinGroupRequestProtocol()
                        .setName(name)
                        .setMetadata(metadata)));
    return request;
  }

  /** Sends JoinGroup, twice if the coordinator first issues a member id. */
  Call<JoinGroupResponseData> startJoin() {
    Call<JoinGroupResponseData> call =
        sendRequest(createJoinRequest(), new JoinGroupResponseData());
    if (call.isCompleted()
        && call.waitForResponse().errorCode() == Errors.MEMBER_ID_REQUIRED.code()) {
      memberId = call.waitForResponse().memberId();
      return startJoin();
    }
    pendingJoin = call;
    return call;
  }

  Errors finishJoin() {
    joinResponse = pendingJoin.waitForResponse();
    if (joinResponse.errorCode() == Errors.NONE.code()) {
      memberId = joinResponse.memberId();
      generation = joinResponse.generationId();
    }
    return Errors.forCode(joinResponse.errorCode());
  }

  Errors joinGroup() {
    startJoin();
    return finishJoin();
  }

  Call<SyncGroupResponseData> startSync() {
    var request =
        new SyncGroupRequestData()
            .setGroupId(groupId)
            .setMemberId(memberId)
            .setGroupInstanceId(instanceId)
            .setGenerationId(generation);
    joinResponse
        .members()
        .forEach(
            member ->
                request
                    .assignments()
                    .add(
                        new SyncGroupRequestData.SyncGroupRequestAssignment()
                            .setMemberId(member.memberId())
                            .setAssignment(member.memberId().getBytes(StandardCharsets.UTF_8))));
    return sendRequest(request, new SyncGroupResponseData());
  }

  Errors sendHeartbeat() {
    return Errors.forCode(
        sendRequest(
                new HeartbeatRequestData()
                    .setGroupId(groupId)
                    .setMemberId(memberId)
                    .setGroupInstanceId(instanceId)
                    .setGenerationId(generation),
                new HeartbeatResponseData())
            .waitForResponse()
            .errorCode());
  }

  /**
   * Lets {@code durationMillis} pass with a heartbeat every second, and returns the last result.
   */
  Errors sendHeartbeatsFor(int durationMillis) {
    for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 1000) {
      sendHeartbeat();
      fixture.runForMillis(1000);
    }
    return sendHeartbeat();
  }

  Errors leaveGroup() {
    var request = new LeaveGroupRequestData().setGroupId(groupId);
    if (maxVersion < 3) {
      request.setMemberId(memberId);
    } else {
      request
          .members()
          .add(
              new LeaveGroupRequestData.MemberIdentity()
                  .setMemberId(memberId)
                  .setGroupInstanceId(instanceId));
    }
    var response = sendRequest(request, new LeaveGroupResponseData()).waitForResponse();
    return Errors.forCode(
        response.members().isEmpty()
            ? response.errorCode()
            : response.members().getFirst().errorCode());
  }

  Call<OffsetCommitResponseData> startCommit(int partitionIndex, long offset, String metadata) {
    return startCommit(Map.of(partitionIndex, offset), metadata);
  }

  Call<OffsetCommitResponseData> startCommit(
      Map<Integer, Long> offsetsByPartition, String metadata) {
    var topic =
        new OffsetCommitRequestTopic()
            .setName(CoordinatorFixture.TOPIC)
            .setTopicId(KafkaUuids.convertToKafka(fixture.topicId));
    offsetsByPartition.forEach(
        (partitionIndex, offset) ->
            topic
                .partitions()
                .add(
                    new OffsetCommitRequestPartition()
                        .setPartitionIndex(partitionIndex)
                        .setCommittedOffset(offset)
                        .setCommittedLeaderEpoch(7)
                        .setCommittedMetadata(metadata)));
    return sendRequest(
        new OffsetCommitRequestData()
            .setGroupId(groupId)
            .setMemberId(memberId)
            .setGroupInstanceId(instanceId)
            .setGenerationIdOrMemberEpoch(generation)
            .setTopics(List.of(topic)),
        new OffsetCommitResponseData());
  }

  static Errors waitForCommit(Call<OffsetCommitResponseData> call) {
    return Errors.forCode(
        call.waitForResponse().topics().getFirst().partitions().getFirst().errorCode());
  }

  Errors commitOffset(int partitionIndex, long offset) {
    return waitForCommit(startCommit(partitionIndex, offset, ""));
  }

  /** The result of an OffsetFetch for one partition. */
  record Fetched(Errors error, long offset, String metadata) {}

  Fetched fetchOffset(int partitionIndex) {
    var request = new OffsetFetchRequestData().setRequireStable(requiresStable);
    if (maxVersion < 8) {
      request
          .setGroupId(groupId)
          .setTopics(
              List.of(
                  new OffsetFetchRequestData.OffsetFetchRequestTopic()
                      .setName(CoordinatorFixture.TOPIC)
                      .setPartitionIndexes(List.of(partitionIndex))));
      var response = sendRequest(request, new OffsetFetchResponseData()).waitForResponse();
      if (response.errorCode() != 0) {
        return new Fetched(Errors.forCode(response.errorCode()), -1, "");
      }
      var result = response.topics().getFirst().partitions().getFirst();
      return new Fetched(
          Errors.forCode(result.errorCode()), result.committedOffset(), result.metadata());
    }
    request
        .groups()
        .add(
            new OffsetFetchRequestData.OffsetFetchRequestGroup()
                .setGroupId(groupId)
                .setTopics(
                    List.of(
                        new OffsetFetchRequestData.OffsetFetchRequestTopics()
                            .setName(CoordinatorFixture.TOPIC)
                            .setTopicId(KafkaUuids.convertToKafka(fixture.topicId))
                            .setPartitionIndexes(List.of(partitionIndex)))));
    var group =
        sendRequest(request, new OffsetFetchResponseData()).waitForResponse().groups().getFirst();
    if (group.errorCode() != 0) {
      return new Fetched(Errors.forCode(group.errorCode()), -1, "");
    }
    var result = group.topics().getFirst().partitions().getFirst();
    return new Fetched(
        Errors.forCode(result.errorCode()), result.committedOffset(), result.metadata());
  }

  /** Returns the committed offset of a fetch that must succeed. */
  long readOffset(int partitionIndex) {
    Fetched fetched = fetchOffset(partitionIndex);
    assertThat(fetched.error()).isEqualTo(Errors.NONE);
    return fetched.offset();
  }

  DescribeGroupsResponseData.DescribedGroup describeGroup() {
    return sendRequest(
            new DescribeGroupsRequestData().setGroups(List.of(groupId)),
            new DescribeGroupsResponseData())
        .waitForResponse()
        .groups()
        .getFirst();
  }

  Call<DeleteGroupsResponseData> startGroupDeletion() {
    return sendRequest(
        new DeleteGroupsRequestData().setGroupsNames(List.of(groupId)),
        new DeleteGroupsResponseData());
  }

  Errors deleteGroup() {
    return Errors.forCode(
        startGroupDeletion().waitForResponse().results().find(groupId).errorCode());
  }

  Call<OffsetDeleteResponseData> startOffsetDeletion(int partitionIndex) {
    var request = new OffsetDeleteRequestData().setGroupId(groupId);
    request
        .topics()
        .add(
            new OffsetDeleteRequestData.OffsetDeleteRequestTopic()
                .setName(CoordinatorFixture.TOPIC)
                .setPartitions(
                    List.of(
                        new OffsetDeleteRequestData.OffsetDeleteRequestPartition()
                            .setPartitionIndex(partitionIndex))));
    return sendRequest(request, new OffsetDeleteResponseData());
  }

  Errors deleteOffset(int partitionIndex) {
    var response = startOffsetDeletion(partitionIndex).waitForResponse();
    return Errors.forCode(
        response.errorCode() != 0
            ? response.errorCode()
            : response
                .topics()
                .find(CoordinatorFixture.TOPIC)
                .partitions()
                .find(partitionIndex)
                .errorCode());
  }
}
