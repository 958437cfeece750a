package io.quorumlog.coordinator.state;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the heap that group state takes on a coordinator, where members exist twice and each
 * offset has the source of its last commit. A follower needs less, but must be able to take over.
 */
public final class HeapSizes {
  public static final long MEMBER_BYTES = 1536;
  public static final long GROUP_BYTES = 576;
  static final long OFFSET_TOPIC_BYTES = 480;
  static final long OFFSET_BYTES = 28;
  private static final long TRANSACTION_BYTES = 320;

  /** An open transaction has a timer, and in the end a call to each participant. */
  private static final long OPEN_TRANSACTION_BYTES = 640;

  private static final long PARTICIPANT_BYTES = 320;

  private static final long STRING_BYTES = 48;
  private static final long MAP_ENTRY_BYTES = 56;

  /** A partition is in its member's target and progress, twice each, and in the owners' index. */
  private static final long ASSIGNED_PARTITION_BYTES = 28;

  private static final long ASSIGNED_TOPIC_BYTES = 480;

  private HeapSizes() {}

  public static long estimateAssignment(PartitionSet partitions) {
    return ASSIGNED_TOPIC_BYTES * partitions.indexesByTopic().size()
        + ASSIGNED_PARTITION_BYTES * partitions.countPartitions();
  }

  public static long estimateTransaction(@Nullable StoredTransaction transaction) {
    if (transaction == null) {
      return 0;
    }
    Participants participants = transaction.participants();
    return TRANSACTION_BYTES
        + estimateString(transaction.transactionalId())
        + (transaction.isOpen() ? OPEN_TRANSACTION_BYTES : 0)
        + PARTICIPANT_BYTES * participants.countParticipants()
        + participants.groupIds().stream().mapToLong(HeapSizes::estimateString).sum();
  }

  /** Is at least what the offsets add to their group when they are committed. */
  public static long estimatePendingOffsets(TopicOffsets offsets) {
    return OFFSET_TOPIC_BYTES
        + OFFSET_BYTES * offsets.offsets().length
        + offsets.metadata().values().stream().mapToLong(HeapSizes::estimateMetadata).sum();
  }

  static long estimateString(String text) {
    return STRING_BYTES + text.length();
  }

  static long estimateMetadata(@Nullable String metadata) {
    return metadata == null ? 0 : MAP_ENTRY_BYTES + estimateString(metadata);
  }

  static long estimateMembership(Membership membership) {
    return switch (membership) {
      case ClassicMembership classic ->
          classic.protocolType().length()
              + classic.protocolName().length()
              + classic.members().stream().mapToLong(HeapSizes::estimateClassicMember).sum();
      case ConsumerMembership consumer ->
          consumer.members().stream().mapToLong(HeapSizes::estimateConsumerMember).sum();
      case MixedMembership mixed ->
          estimateMembership(mixed.consumers())
              + mixed.classicProfiles().values().stream()
                  .mapToLong(HeapSizes::estimateClassicProfile)
                  .sum();
    };
  }

  static long estimateClassicMember(ClassicMembership.Member member) {
    return estimateClassicProfile(member.profile())
        + estimateClassicAssignment(member.assignment());
  }

  public static long estimateClassicAssignment(byte[] assignment) {
    return 2L * assignment.length;
  }

  static long estimateConsumerMember(ConsumerMembership.@Nullable Member member) {
    if (member == null) {
      return 0;
    }
    return estimateConsumerProfile(member.memberId(), member.profile())
        + Math.max(
            estimateAssignment(member.target()), estimateAssignment(member.progress().assigned()));
  }

  /** Returns the size of a list that members share through {@link TopicLists}. */
  public static long estimateTopicList(List<String> topicNames) {
    return 2 * topicNames.stream().mapToLong(HeapSizes::estimateString).sum();
  }

  /** Returns the size of a member without partitions and topic names. */
  public static long estimateConsumerProfile(String memberId, ConsumerMembership.Profile profile) {
    ConsumerMembership.Subscription subscription = profile.subscription();
    long stringBytes =
        memberId.length()
            + getLength(profile.instanceId())
            + getLength(profile.rackId())
            + profile.clientId().length()
            + subscription.topicRegex().length();
    return MEMBER_BYTES + 2 * stringBytes;
  }

  /** Returns the size of a member without an assignment. */
  public static long estimateClassicProfile(ClassicMembership.Profile profile) {
    long protocolBytes =
        profile.protocols().stream()
            .mapToLong(protocol -> estimateString(protocol.name()) + protocol.metadata().length)
            .sum();
    return MEMBER_BYTES
        + 2 * (getLength(profile.instanceId()) + profile.clientId().length() + protocolBytes);
  }

  private static long getLength(@Nullable String text) {
    return text == null ? 0 : text.length();
  }
}
