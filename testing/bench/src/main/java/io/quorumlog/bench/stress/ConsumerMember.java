package io.quorumlog.bench.stress;

import io.quorumlog.launcher.BrokerConnection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;

/**
 * A member with {@code group.protocol=consumer} that adopts each assignment, and fetches nothing.
 */
final class ConsumerMember {
  private final String groupId;
  private final String memberId = UUID.randomUUID().toString();
  private final List<String> topicNames;
  private final String topicRegex;
  private int memberEpoch;
  private int heartbeatIntervalMillis;
  private boolean reportDue;
  private volatile List<ConsumerGroupHeartbeatRequestData.TopicPartitions> owned = List.of();

  ConsumerMember(String groupId, List<String> topicNames, String topicRegex) {
    this.groupId = groupId;
    this.topicNames = topicNames;
    this.topicRegex = topicRegex;
  }

  /** May be called on any thread. */
  int countPartitions() {
    return owned.stream().mapToInt(topic -> topic.partitions().size()).sum();
  }

  /**
   * Sends heartbeats at the coordinator's interval while {@code condition} holds, and then leaves.
   */
  void runWhile(BrokerConnection connection, BooleanSupplier condition) throws Exception {
    long deadlineNanos = System.nanoTime() + StressTarget.TIMEOUT.toNanos();
    do {
      if (System.nanoTime() > deadlineNanos) {
        throw new TimeoutException("group %s did not converge".formatted(groupId));
      }
      sendHeartbeat(connection);
      Thread.sleep(reportDue ? 0 : heartbeatIntervalMillis);
    } while (condition.getAsBoolean());
    leaveGroup(connection);
  }

  void sendHeartbeat(BrokerConnection connection) throws Exception {
    var request = createRequest(memberEpoch).setTopicPartitions(reportDue ? owned : null);
    if (memberEpoch == 0) {
      request
          .setRebalanceTimeoutMs((int) StressTarget.TIMEOUT.toMillis())
          .setSubscribedTopicNames(topicNames)
          .setSubscribedTopicRegex(topicRegex)
          .setTopicPartitions(List.of());
    }
    StressTarget.retryUntilSuccess(
        () -> {
          var response =
              connection.sendRequest(request, 1, ConsumerGroupHeartbeatResponseData.class);
          if (response.errorCode() == Errors.NONE.code()) {
            applyResponse(response);
          }
          return response.errorCode();
        });
  }

  /** Commits offset 0 for the owned partitions, in requests of about 20,000. */
  void commitOffsets(BrokerConnection connection) throws Exception {
    List<OffsetCommitRequestData.OffsetCommitRequestTopic> topics = new ArrayList<>();
    int partitionCount = 0;
    for (var topic : owned) {
      topics.add(
          new OffsetCommitRequestData.OffsetCommitRequestTopic()
              .setTopicId(topic.topicId())
              .setPartitions(
                  topic.partitions().stream()
                      .map(
                          index ->
                              new OffsetCommitRequestData.OffsetCommitRequestPartition()
                                  .setPartitionIndex(index))
                      .toList()));
      partitionCount += topic.partitions().size();
      if (partitionCount >= 20_000 || topic.equals(owned.getLast())) {
        sendCommit(connection, List.copyOf(topics));
        topics.clear();
        partitionCount = 0;
      }
    }
  }

  void leaveGroup(BrokerConnection connection) throws IOException {
    connection.sendRequest(createRequest(-1), 1, ConsumerGroupHeartbeatResponseData.class);
  }

  private void sendCommit(
      BrokerConnection connection, List<OffsetCommitRequestData.OffsetCommitRequestTopic> topics)
      throws Exception {
    var request =
        new OffsetCommitRequestData()
            .setGroupId(groupId)
            .setMemberId(memberId)
            .setGenerationIdOrMemberEpoch(memberEpoch)
            .setTopics(topics);
    StressTarget.retryUntilSuccess(
        () ->
            connection
                .sendRequest(request, 10, OffsetCommitResponseData.class)
                .topics()
                .getFirst()
                .partitions()
                .getFirst()
                .errorCode());
  }

  private ConsumerGroupHeartbeatRequestData createRequest(int epoch) {
    return new ConsumerGroupHeartbeatRequestData()
        .setGroupId(groupId)
        .setMemberId(memberId)
        .setMemberEpoch(epoch);
  }

  private void applyResponse(ConsumerGroupHeartbeatResponseData response) {
    memberEpoch = response.memberEpoch();
    heartbeatIntervalMillis = response.heartbeatIntervalMs();
    reportDue = response.assignment() != null;
    if (reportDue) {
      owned =
          response.assignment().topicPartitions().stream()
              .map(
                  topic ->
                      new ConsumerGroupHeartbeatRequestData.TopicPartitions()
                          .setTopicId(topic.topicId())
                          .setPartitions(topic.partitions()))
              .toList();
    }
  }
}
