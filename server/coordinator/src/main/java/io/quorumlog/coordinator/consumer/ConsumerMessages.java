package io.quorumlog.coordinator.consumer;

import io.quorumlog.coordinator.state.ConsumerMembership;
import io.quorumlog.coordinator.state.ConsumerMembership.Member;
import io.quorumlog.coordinator.state.ConsumerMembership.Profile;
import io.quorumlog.coordinator.state.ConsumerMembership.RegexOwner;
import io.quorumlog.coordinator.state.ConsumerMembership.Subscription;
import io.quorumlog.coordinator.state.Membership;
import io.quorumlog.coordinator.state.MixedMembership;
import io.quorumlog.coordinator.state.PartitionSet;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.ClientAddresses;
import io.quorumlog.protocol.KafkaUuids;
import io.quorumlog.protocol.RequestContext;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Validates the protocol's messages, and converts between them and the stored types. */
public final class ConsumerMessages {
  public static final int JOIN_EPOCH = 0;
  static final int LEAVE_EPOCH = -1;

  /** A static member leaves with this epoch when it intends to return. */
  static final int STATIC_LEAVE_EPOCH = -2;

  private static final byte CLASSIC_MEMBER_TYPE = 0;
  private static final byte CONSUMER_MEMBER_TYPE = 1;

  private ConsumerMessages() {}

  public static ConsumerGroupHeartbeatResponseData createError(Errors error, String message) {
    return new ConsumerGroupHeartbeatResponseData()
        .setErrorCode(error.code())
        .setErrorMessage(message);
  }

  /** Returns about how many microseconds validating and sorting the request takes. */
  public static long estimateWork(ConsumerGroupHeartbeatRequestData request) {
    return (request.subscribedTopicNames() == null ? 0 : request.subscribedTopicNames().size())
        + (request.topicPartitions() == null
            ? 0
            : request.topicPartitions().stream()
                .mapToLong(topic -> 1 + topic.partitions().size())
                .sum())
        + (request.subscribedTopicRegex() == null
            ? 0
            : TopicPatterns.estimateCompilationCost(request.subscribedTopicRegex()));
  }

  /** Returns the error response to a request that no group could accept, or null. */
  public static @Nullable ConsumerGroupHeartbeatResponseData validateRequest(
      ConsumerGroupHeartbeatRequestData request) {
    int epoch = request.memberEpoch();
    if (request.groupId().isEmpty() || "".equals(request.instanceId())) {
      return createError(
          Errors.INVALID_REQUEST, "the group id and the instance id must not be empty");
    }
    if (epoch < STATIC_LEAVE_EPOCH
        || (epoch == STATIC_LEAVE_EPOCH && request.instanceId() == null)) {
      return createError(
          Errors.INVALID_REQUEST, "memberEpoch=%d is invalid for this member".formatted(epoch));
    }
    if (epoch == JOIN_EPOCH
        && (request.rebalanceTimeoutMs() < 0
            || (request.subscribedTopicNames() == null
                && request.subscribedTopicRegex() == null))) {
      return createError(
          Errors.INVALID_REQUEST,
          "a joining member must send its rebalance timeout and its subscription");
    }
    if (request.serverAssignor() != null
        && Assignor.ALL.stream()
            .noneMatch(assignor -> assignor.getName().equals(request.serverAssignor()))) {
      return createError(
          Errors.UNSUPPORTED_ASSIGNOR,
          "the supported assignors are " + Assignor.ALL.stream().map(Assignor::getName).toList());
    }
    String regexError =
        request.subscribedTopicRegex() == null
            ? null
            : TopicPatterns.validateRegex(request.subscribedTopicRegex());
    return regexError == null ? null : createError(Errors.INVALID_REGULAR_EXPRESSION, regexError);
  }

  static Profile createProfile(ConsumerGroupHeartbeatRequestData request, RequestContext context) {
    return updateProfile(
        new Profile(
            request.instanceId(),
            null,
            context.getClientId(),
            context.getClientHost(),
            0,
            new Subscription(List.of(), "", null, null)),
        request,
        context);
  }

  /**
   * A heartbeat omits the fields that have not changed. Its topic names must be sorted and
   * distinct.
   */
  static Profile updateProfile(
      Profile profile, ConsumerGroupHeartbeatRequestData request, RequestContext context) {
    Subscription previous = profile.subscription();
    RegexOwner regexOwner = previous.regexOwner();
    if (request.subscribedTopicRegex() != null) {
      regexOwner =
          request.subscribedTopicRegex().isEmpty()
              ? null
              : new RegexOwner(context.getSession().getPrincipal(), context.getClientHost());
    }
    var subscription =
        new Subscription(
            request.subscribedTopicNames() == null
                ? previous.topicNames()
                : request.subscribedTopicNames(),
            request.subscribedTopicRegex() == null
                ? previous.topicRegex()
                : request.subscribedTopicRegex(),
            regexOwner,
            request.serverAssignor() == null ? previous.assignorName() : request.serverAssignor());
    return new Profile(
        profile.instanceId(),
        request.rackId() == null ? profile.rackId() : request.rackId(),
        profile.clientId(),
        profile.clientHost(),
        request.rebalanceTimeoutMs() < 0
            ? profile.rebalanceTimeoutMillis()
            : request.rebalanceTimeoutMs(),
        subscription);
  }

  /** Returns the number of topics and partitions in {@code response}. */
  public static long countEntries(ConsumerGroupHeartbeatResponseData response) {
    return response.assignment() == null
        ? 0
        : response.assignment().topicPartitions().stream()
            .mapToLong(topic -> 1 + topic.partitions().size())
            .sum();
  }

  /** Returns null if they are as in the member's last report. */
  public static @Nullable PartitionSet readOwnedPartitions(
      ConsumerGroupHeartbeatRequestData request) {
    if (request.topicPartitions() == null) {
      return null;
    }
    var builder = new PartitionSet.Builder();
    for (var topic : request.topicPartitions()) {
      builder.addPartitions(KafkaUuids.convertFromKafka(topic.topicId()), topic.partitions());
    }
    return builder.build();
  }

  static ConsumerGroupHeartbeatResponseData.Assignment createAssignment(PartitionSet partitions) {
    var assignment = new ConsumerGroupHeartbeatResponseData.Assignment();
    partitions.forEachTopic(
        (topicId, indexes) ->
            assignment
                .topicPartitions()
                .add(
                    new ConsumerGroupHeartbeatResponseData.TopicPartitions()
                        .setTopicId(KafkaUuids.convertToKafka(topicId))
                        .setPartitions(indexes)));
    return assignment;
  }

  static ConsumerGroupDescribeResponseData.Member describeMember(
      Member member, boolean isClassic, ClusterImage image) {
    Profile profile = member.profile();
    return new ConsumerGroupDescribeResponseData.Member()
        .setMemberId(member.memberId())
        .setMemberType(isClassic ? CLASSIC_MEMBER_TYPE : CONSUMER_MEMBER_TYPE)
        .setInstanceId(profile.instanceId())
        .setRackId(profile.rackId())
        .setMemberEpoch(member.progress().memberEpoch())
        .setClientId(profile.clientId())
        .setClientHost(ClientAddresses.formatMemberHost(profile.clientHost()))
        .setSubscribedTopicNames(profile.subscription().topicNames())
        .setSubscribedTopicRegex(profile.subscription().topicRegex())
        .setAssignment(describeAssignment(member.progress().collectHeldPartitions(), image))
        .setTargetAssignment(describeAssignment(member.target(), image));
  }

  private static ConsumerGroupDescribeResponseData.Assignment describeAssignment(
      PartitionSet partitions, ClusterImage image) {
    var assignment = new ConsumerGroupDescribeResponseData.Assignment();
    partitions.forEachTopic(
        (topicId, indexes) -> {
          TopicImage topic = image.getTopic(topicId);
          if (topic != null) {
            assignment
                .topicPartitions()
                .add(
                    new ConsumerGroupDescribeResponseData.TopicPartitions()
                        .setTopicId(KafkaUuids.convertToKafka(topicId))
                        .setTopicName(topic.getName())
                        .setPartitions(indexes));
          }
        });
    return assignment;
  }

  /** A member sends all its fields when it joins, and after a request that had no response. */
  static boolean isFullRequest(ConsumerGroupHeartbeatRequestData request) {
    return request.rebalanceTimeoutMs() >= 0;
  }

  /**
   * Returns null unless the member has reached its target, in the group epoch {@code memberEpoch}.
   */
  public static @Nullable Member findStableMember(
      ConsumerMembership membership, String memberId, int memberEpoch) {
    Member member = membership.findMember(memberId);
    return member != null
            && memberEpoch > JOIN_EPOCH
            && memberEpoch == membership.generation()
            && Reconciliation.isConverged(member, memberEpoch)
        ? member
        : null;
  }

  /**
   * Returns the response to a heartbeat that changes nothing in {@code membership}, and null for
   * any other.
   */
  public static @Nullable ConsumerGroupHeartbeatResponseData createStableResponse(
      Membership membership,
      ConsumerGroupHeartbeatRequestData request,
      RequestContext context,
      Duration heartbeatInterval) {
    Member member =
        switch (membership) {
          case ConsumerMembership consumers ->
              findStableMember(consumers, request.memberId(), request.memberEpoch());
          case MixedMembership mixed
              when !mixed.classicProfiles().containsKey(request.memberId()) ->
              findStableMember(mixed.consumers(), request.memberId(), request.memberEpoch());
          default -> null;
        };
    if (member == null
        || !updateProfile(member.profile(), request, context).equals(member.profile())) {
      return null;
    }
    return new ConsumerGroupHeartbeatResponseData()
        .setMemberId(member.memberId())
        .setMemberEpoch(request.memberEpoch())
        .setHeartbeatIntervalMs(Math.toIntExact(heartbeatInterval.toMillis()))
        .setAssignment(
            isFullRequest(request) ? createAssignment(member.progress().assigned()) : null);
  }
}
