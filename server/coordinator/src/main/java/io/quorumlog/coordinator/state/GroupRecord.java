package io.quorumlog.coordinator.state;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.TransactionMarker;
import io.quorumlog.common.wire.Since;
import io.quorumlog.common.wire.WireTag;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** One atomic change to one group. */
public sealed interface GroupRecord extends OffsetsLogRecord {
  String groupId();

  /** Stores the offsets of one OffsetCommit request, and creates the group if necessary. */
  @WireTag(2)
  record CommitOffsets(String groupId, List<TopicOffsets> topics) implements GroupRecord {}

  /** Like {@code commit}, from a request that states how long its offsets must be kept. */
  @WireTag(15)
  record CommitOffsetsWithRetention(CommitOffsets commit, long retentionMillis)
      implements GroupRecord {
    @Override
    public String groupId() {
      return commit.groupId();
    }
  }

  /** Removes the offsets of single partitions. */
  @WireTag(13)
  record DeleteOffsetsV2(String groupId, PartitionSet partitions) implements GroupRecord {}

  /** Like {@link DeleteOffsetsV2}, with a topic id per partition. Only older logs contain it. */
  @WireTag(3)
  record DeleteOffsets(String groupId, List<PartitionId> partitions) implements GroupRecord {}

  /** Removes the offsets of deleted topics. */
  @WireTag(4)
  record DeleteTopics(String groupId, List<UUID> topicIds) implements GroupRecord {}

  /** Removes a group and its offsets. */
  @WireTag(5)
  record DeleteGroup(String groupId) implements GroupRecord {}

  /**
   * Removes a group unless a record after {@code lastActivityOffset} used it. Only logs from before
   * {@link AgeOffsets} contain it.
   */
  @WireTag(6)
  record ExpireGroup(String groupId, long lastActivityOffset) implements GroupRecord {}

  /** Replaces a group's membership, and creates the group if necessary. */
  @WireTag(7)
  record SetMembership(String groupId, Membership membership) implements GroupRecord {}

  /** Removes members from a classic group, whose other members must then rejoin. */
  @WireTag(8)
  record RemoveClassicMembers(String groupId, List<String> memberIds) implements GroupRecord {}

  /**
   * Sets the epoch of a consumer group, adds or replaces some of its members and removes others. It
   * creates the group, or converts an empty classic one, if necessary.
   */
  @WireTag(9)
  record ChangeConsumerMembers(
      String groupId,
      int groupEpoch,
      List<ConsumerMembership.Member> changedMembers,
      List<String> removedMemberIds)
      implements GroupRecord {}

  /**
   * Like {@code change} alone, except that some of its changed members use the classic protocol.
   *
   * @param classicProfiles the profiles of those members, by member id
   */
  @WireTag(12)
  record ChangeMixedMembers(
      ChangeConsumerMembers change, Map<String, ClassicMembership.Profile> classicProfiles)
      implements GroupRecord {
    @Override
    public String groupId() {
      return change.groupId();
    }
  }

  /**
   * Adds {@code elapsedMillis} to the age of each of {@code unusedTopicIds} that has one, starts
   * the age of the others at 0, and removes the age of all remaining topics. It then removes the
   * offsets that have reached both {@code retentionMillis} and the retention of their commit, and
   * the group if it has neither offsets nor members.
   *
   * <p>A commit removes its topics' ages, so one that was in flight when the leader wrote this
   * record is kept.
   */
  @WireTag(11)
  record AgeOffsets(
      String groupId, List<UUID> unusedTopicIds, long elapsedMillis, long retentionMillis)
      implements GroupRecord {}

  /** Removes the ages of topics that have gained a subscriber. */
  @WireTag(16)
  record ResetAges(String groupId, List<UUID> topicIds) implements GroupRecord {}

  /** Sets for how long members have sent no request to any coordinator. 0 means that they have. */
  @WireTag(10)
  record SetSilences(String groupId, Map<String, Integer> millisByMemberId)
      implements GroupRecord {}

  /**
   * Stores offsets that take effect if their transaction commits, and creates the group if
   * necessary.
   */
  @WireTag(23)
  @Since(6)
  record AddPendingOffsets(
      String groupId, long producerId, int transactionNumber, List<TopicOffsets> topics)
      implements GroupRecord {}

  /** Commits or discards a transaction's pending offsets. It has no effect if it is repeated. */
  @WireTag(24)
  @Since(6)
  record EndTransaction(String groupId, TransactionMarker marker) implements GroupRecord {}

  /** Changes the {@link MemberPositions}, whether or not the group exists. */
  @WireTag(25)
  @Since(FeatureLevels.REPLICATES_MEMBER_POSITIONS)
  record ChangePositions(String groupId, List<MemberPositions.Change> changes)
      implements GroupRecord {}
}
