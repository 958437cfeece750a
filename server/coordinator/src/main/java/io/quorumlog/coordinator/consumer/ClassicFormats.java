package io.quorumlog.coordinator.consumer;

import io.quorumlog.common.PartitionId;
import io.quorumlog.coordinator.classic.ConsumerSubscriptions;
import io.quorumlog.coordinator.state.ClassicMembership;
import io.quorumlog.coordinator.state.ConsumerMembership;
import io.quorumlog.coordinator.state.ConsumerMembership.Member;
import io.quorumlog.coordinator.state.ConsumerMembership.Profile;
import io.quorumlog.coordinator.state.ConsumerMembership.Progress;
import io.quorumlog.coordinator.state.ConsumerMembership.Subscription;
import io.quorumlog.coordinator.state.MixedMembership;
import io.quorumlog.coordinator.state.PartitionSet;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.TopicImage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Converts between a consumer group's types and the byte arrays that consumers exchange in the
 * classic protocol.
 */
final class ClassicFormats {
  /**
   * librdkafka copies a member's user data into the assignments of these, where it means nothing.
   */
  private static final Set<String> STANDARD_ASSIGNORS =
      Set.of("range", "roundrobin", "sticky", "cooperative-sticky");

  /**
   * What a classic member's JoinGroup request says, and {@code owned} the partitions that it kept.
   */
  record Join(Profile profile, PartitionSet owned) {}

  private ClassicFormats() {}

  /** Returns null if the member's metadata is not a consumer's subscription. */
  static @Nullable Join parseJoin(ClassicMembership.Profile classic, ClusterImage image) {
    var parsed = ConsumerSubscriptions.parseMetadata(classic.protocols().getFirst().metadata());
    if (parsed == null) {
      return null;
    }
    return new Join(
        new Profile(
            classic.instanceId(),
            parsed.rackId(),
            classic.clientId(),
            classic.clientHost(),
            classic.rebalanceTimeoutMillis(),
            new Subscription(parsed.topicNames().stream().sorted().toList(), "", null, null)),
        resolvePartitions(parsed.ownedPartitions(), image));
  }

  /** Every client reads version 0, and later versions add nothing to an assignment. */
  static byte[] encodeAssignment(PartitionSet partitions, ClusterImage image) {
    List<TopicPartition> named = new ArrayList<>();
    partitions.forEachTopic(
        (topicId, indexes) -> {
          TopicImage topic = image.getTopic(topicId);
          if (topic != null) {
            indexes.forEach(index -> named.add(new TopicPartition(topic.getName(), index)));
          }
        });
    return Utils.toArray(
        ConsumerProtocol.serializeAssignment(
            new ConsumerPartitionAssignor.Assignment(named), (short) 0));
  }

  /**
   * Gives each member of a classic group its assignment as its target.
   *
   * @throws ApiException if the group is rebalancing, or its members are not plain consumers
   */
  static MixedMembership convertToConsumerGroup(ClassicMembership classic, ClusterImage image) {
    if (!classic.protocolType().equals(ConsumerMembership.PROTOCOL_TYPE)) {
      throw createRefusal("have the protocol type '%s'".formatted(classic.protocolType()));
    }
    // During a rebalance the coordinator does not know which partitions each member holds.
    if (classic.phase() != ClassicMembership.Phase.STABLE) {
      throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception(
          "the group's members with group.protocol=classic are rebalancing");
    }
    Map<String, PartitionSet> assignments = new HashMap<>();
    Set<PartitionId> heldPartitions = new HashSet<>();
    PartitionSet.PartitionPredicate claimPartition =
        (topicId, index) -> heldPartitions.add(new PartitionId(topicId, index));
    for (ClassicMembership.Member member : classic.members()) {
      assignments.put(
          member.memberId(),
          parseAssignment(member.assignment(), classic.protocolName(), image)
              .selectPartitions(claimPartition));
    }
    Map<String, Member> members = new TreeMap<>();
    Map<String, ClassicMembership.Profile> profiles = new TreeMap<>();
    int epoch = classic.generation();
    for (ClassicMembership.Member member : classic.members()) {
      Join join = parseJoin(member.profile(), image);
      if (join == null) {
        throw createRefusal("have metadata that is not a subscription");
      }
      PartitionSet assigned = Objects.requireNonNull(assignments.get(member.memberId()));
      // A cooperative member holds what it owned before until it has joined again.
      PartitionSet revoking = join.owned().selectPartitions(claimPartition);
      var progress = new Progress(epoch, epoch, epoch, assigned, revoking);
      members.put(
          member.memberId(), new Member(member.memberId(), join.profile(), progress, assigned));
      profiles.put(member.memberId(), member.profile());
    }
    return new MixedMembership(
        new ConsumerMembership(epoch, List.copyOf(members.values())), profiles);
  }

  /** Returns a classic group that is rebalancing, so that a member takes over the assignment. */
  static ClassicMembership convertToClassicGroup(
      ConsumerRoster roster, int groupEpoch, ClusterImage image) {
    List<ClassicMembership.Member> members = new ArrayList<>();
    roster
        .getClassicProfiles()
        .forEach(
            (memberId, profile) ->
                members.add(
                    new ClassicMembership.Member(
                        memberId,
                        profile,
                        encodeAssignment(
                            roster.getExistingMember(memberId).progress().assigned(), image),
                        image.getEndOffset(),
                        /* topicIdsHash= */ 0)));
    return new ClassicMembership(
        groupEpoch,
        ClassicMembership.Phase.PREPARING_REBALANCE,
        ConsumerMembership.PROTOCOL_TYPE,
        "",
        "",
        members);
  }

  private static PartitionSet parseAssignment(
      byte[] bytes, String protocolName, ClusterImage image) {
    var assignment = ConsumerSubscriptions.parseAssignment(bytes);
    if (assignment == null) {
      throw createRefusal("have an assignment that is not a list of partitions");
    }
    if (assignment.hasUserData() && !STANDARD_ASSIGNORS.contains(protocolName)) {
      throw createRefusal("use an assignor with user data, such as that of Kafka Streams");
    }
    return resolvePartitions(assignment.partitions(), image);
  }

  private static PartitionSet resolvePartitions(
      List<ConsumerSubscriptions.TopicEntry> entries, ClusterImage image) {
    var builder = new PartitionSet.Builder();
    for (ConsumerSubscriptions.TopicEntry entry : entries) {
      TopicImage topic = image.getTopic(entry.topicName());
      for (int partitionIndex : entry.partitionIndexes()) {
        if (topic != null && partitionIndex >= 0 && partitionIndex < topic.getPartitionCount()) {
          builder.addPartition(topic.getId(), partitionIndex);
        }
      }
    }
    return builder.build();
  }

  private static ApiException createRefusal(String cause) {
    return Errors.GROUP_ID_NOT_FOUND.exception(
        "the group's members with group.protocol=classic %s; stop them before changing the protocol"
            .formatted(cause));
  }
}
