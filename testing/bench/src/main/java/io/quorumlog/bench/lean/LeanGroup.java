package io.quorumlog.bench.lean;

import io.quorumlog.bench.load.Traffic;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ConsumerProtocolAssignment;
import org.apache.kafka.common.message.ConsumerProtocolSubscription;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;

/**
 * The only member of one classic consumer group: it joins, sends heartbeats and commits the offsets
 * of its fetcher.
 */
final class LeanGroup {
  static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(20);

  private static final int SESSION_TIMEOUT_MILLIS = 45_000;
  private static final int HEARTBEAT_INTERVAL_MILLIS = 3000;
  private static final int RETRY_BACKOFF_MILLIS = 100;
  private static final String PROTOCOL_TYPE = "consumer";
  private static final String ASSIGNOR = "range";

  private final LeanLoop loop;
  private final Traffic traffic;
  private final List<LeanFetcher> fetchers;
  private final Function<Integer, LeanConnection> connections;
  private final String topicName;
  private final String groupId;
  private final List<Integer> partitions;
  private final int firstPartitionIndex;
  private int coordinatorId;
  private String memberId = "";
  private int generationId;
  private boolean isJoined;
  private boolean wasAssigned;
  private long nextCommitNanos;

  LeanGroup(
      LeanLoop loop,
      List<LeanFetcher> fetchers,
      Function<Integer, LeanConnection> connections,
      String topicName,
      int groupIndex) {
    this.loop = loop;
    this.traffic = loop.traffic();
    this.fetchers = fetchers;
    this.connections = connections;
    this.topicName = topicName;
    groupId = traffic.getGroupId(topicName, groupIndex);
    partitions = IntStream.range(0, traffic.topics.getPartitionCount(topicName)).boxed().toList();
    firstPartitionIndex = traffic.topics.getPartitionIndex(topicName, 0);
  }

  void findCoordinator() {
    coordinatorId = loop.leaders().drawBrokerId(loop.random());
    sendRequest(
        new FindCoordinatorRequestData().setKey(groupId),
        3,
        FindCoordinatorResponseData.class,
        response -> {
          if (checkError(response.errorCode())) {
            coordinatorId = response.nodeId();
            loop.leaders().putEndpoint(coordinatorId, response.host(), response.port());
            if (isJoined) {
              sendHeartbeat();
            } else {
              joinGroup();
            }
          }
        });
  }

  private void joinGroup() {
    var request =
        new JoinGroupRequestData()
            .setGroupId(groupId)
            .setMemberId(memberId)
            .setProtocolType(PROTOCOL_TYPE)
            .setSessionTimeoutMs(SESSION_TIMEOUT_MILLIS)
            .setRebalanceTimeoutMs(SESSION_TIMEOUT_MILLIS);
    request
        .protocols()
        .add(
            new JoinGroupRequestData.JoinGroupRequestProtocol()
                .setName(ASSIGNOR)
                .setMetadata(
                    MessageUtil.toVersionPrefixedBytes(
                        (short) 0,
                        new ConsumerProtocolSubscription().setTopics(List.of(topicName)))));
    sendRequest(
        request,
        7,
        JoinGroupResponseData.class,
        response -> {
          if (response.errorCode() == Errors.MEMBER_ID_REQUIRED.code()) {
            memberId = response.memberId();
            joinGroup();
          } else if (checkError(response.errorCode())) {
            memberId = response.memberId();
            generationId = response.generationId();
            syncGroup();
          }
        });
  }

  private void syncGroup() {
    var assignment = new ConsumerProtocolAssignment();
    assignment
        .assignedPartitions()
        .add(
            new ConsumerProtocolAssignment.TopicPartition()
                .setTopic(topicName)
                .setPartitions(partitions));
    var request =
        new SyncGroupRequestData()
            .setGroupId(groupId)
            .setMemberId(memberId)
            .setGenerationId(generationId)
            .setProtocolType(PROTOCOL_TYPE)
            .setProtocolName(ASSIGNOR)
            .setAssignments(
                List.of(
                    new SyncGroupRequestData.SyncGroupRequestAssignment()
                        .setMemberId(memberId)
                        .setAssignment(MessageUtil.toVersionPrefixedBytes((short) 0, assignment))));
    sendRequest(
        request,
        5,
        SyncGroupResponseData.class,
        response -> {
          if (checkError(response.errorCode())) {
            handleAssignment();
          }
        });
  }

  private void handleAssignment() {
    isJoined = true;
    if (wasAssigned) {
      traffic.rebalanceCount.increment();
    } else {
      wasAssigned = true;
      partitions.forEach(
          partition -> getFetcher(partition).assignPartition(firstPartitionIndex + partition));
      traffic.unassignedMemberCount.decrementAndGet();
    }
    // Random phases keep the groups from sending their heartbeats and commits at the same instant.
    nextCommitNanos = System.nanoTime() + loop.random().nextLong(getCommitIntervalNanos() + 1);
    loop.scheduleTask(loop.random().nextInt(HEARTBEAT_INTERVAL_MILLIS), this::sendHeartbeat);
  }

  private void sendHeartbeat() {
    sendRequest(
        new HeartbeatRequestData()
            .setGroupId(groupId)
            .setMemberId(memberId)
            .setGenerationId(generationId),
        4,
        HeartbeatResponseData.class,
        response -> {
          if (checkError(response.errorCode())) {
            scheduleNextRequest(
                System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(HEARTBEAT_INTERVAL_MILLIS));
          }
        });
  }

  private void scheduleNextRequest(long nextHeartbeatNanos) {
    boolean isCommitNext = getCommitIntervalNanos() > 0 && nextCommitNanos - nextHeartbeatNanos < 0;
    long delayMillis =
        TimeUnit.NANOSECONDS.toMillis(
            (isCommitNext ? nextCommitNanos : nextHeartbeatNanos) - System.nanoTime());
    loop.scheduleTask(
        delayMillis, isCommitNext ? () -> commitOffsets(nextHeartbeatNanos) : this::sendHeartbeat);
  }

  private void commitOffsets(long nextHeartbeatNanos) {
    nextCommitNanos = System.nanoTime() + getCommitIntervalNanos();
    var topic = new OffsetCommitRequestData.OffsetCommitRequestTopic().setName(topicName);
    partitions.forEach(
        partition ->
            topic
                .partitions()
                .add(
                    new OffsetCommitRequestData.OffsetCommitRequestPartition()
                        .setPartitionIndex(partition)
                        .setCommittedOffset(
                            getFetcher(partition)
                                .getFetchOffset(firstPartitionIndex + partition))));
    var request =
        new OffsetCommitRequestData()
            .setGroupId(groupId)
            .setMemberId(memberId)
            .setGenerationIdOrMemberEpoch(generationId)
            .setTopics(List.of(topic));
    sendRequest(
        request,
        8,
        OffsetCommitResponseData.class,
        response -> {
          if (response.topics().stream()
              .flatMap(result -> result.partitions().stream())
              .allMatch(result -> checkError(result.errorCode()))) {
            scheduleNextRequest(nextHeartbeatNanos);
          }
        });
  }

  /** Divides the partitions among the fetchers as the range assignor does among members. */
  private LeanFetcher getFetcher(int partition) {
    return fetchers.get(partition * fetchers.size() / partitions.size());
  }

  private long getCommitIntervalNanos() {
    return TimeUnit.MILLISECONDS.toNanos(traffic.workload.commitIntervalMs());
  }

  private <T extends ApiMessage> void sendRequest(
      ApiMessage request, int version, Class<T> responseType, Consumer<T> onResponse) {
    connections
        .apply(coordinatorId)
        .sendRequest(
            request,
            version,
            responseType,
            onResponse,
            () -> loop.scheduleTask(RETRY_BACKOFF_MILLIS, this::findCoordinator));
  }

  /**
   * Returns true for no error. Otherwise schedules the recovery, or fails the run if there is none.
   */
  private boolean checkError(short errorCode) {
    Errors error = Errors.forCode(errorCode);
    if (error == Errors.NONE) {
      return true;
    }
    if (error == Errors.UNKNOWN_MEMBER_ID
        || error == Errors.ILLEGAL_GENERATION
        || error == Errors.REBALANCE_IN_PROGRESS) {
      isJoined = false;
      memberId = error == Errors.UNKNOWN_MEMBER_ID ? "" : memberId;
      loop.scheduleTask(RETRY_BACKOFF_MILLIS, this::joinGroup);
    } else if (error.exception() instanceof RetriableException) {
      loop.scheduleTask(RETRY_BACKOFF_MILLIS, this::findCoordinator);
    } else {
      traffic.violations.addViolation("group %s failed: %s".formatted(groupId, error));
    }
    return false;
  }
}
