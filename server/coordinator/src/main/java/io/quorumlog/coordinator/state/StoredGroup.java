package io.quorumlog.coordinator.state;

import io.quorumlog.common.PartitionId;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;

/** The committed state of one group. Only {@link GroupStore} changes it. */
public final class StoredGroup {
  private final String groupId;
  private final Map<UUID, Int2ObjectMap<CommittedOffset>> offsetsByTopic = new TreeMap<>();
  private final Map<String, Integer> silencesMillis = new TreeMap<>();

  /** For how long each topic has had no commit and no subscriber. A topic in use has no entry. */
  private final Map<UUID, Long> agesMillis = new TreeMap<>();

  private Membership membership = ClassicMembership.NONE;

  /**
   * The log offset of the last commit or membership change, for {@link GroupRecord.ExpireGroup}.
   */
  private long lastActivityOffset;

  /** A group's entry in a checkpoint of version 1. */
  record Snapshot(
      String groupId,
      Membership membership,
      Map<String, Integer> silencesMillis,
      List<TopicOffsets> topics,
      long lastActivityOffset,
      long lastActivityMillis) {}

  /** A group's entry in a checkpoint of version 2. */
  record SnapshotV2(
      String groupId,
      Membership membership,
      Map<String, Integer> silencesMillis,
      List<TopicOffsets> topics,
      Map<UUID, Long> agesMillis) {}

  StoredGroup(String groupId) {
    this.groupId = groupId;
  }

  StoredGroup(Snapshot snapshot) {
    this(
        new SnapshotV2(
            snapshot.groupId(),
            snapshot.membership(),
            snapshot.silencesMillis(),
            snapshot.topics(),
            Map.of()));
    lastActivityOffset = snapshot.lastActivityOffset();
  }

  StoredGroup(SnapshotV2 snapshot) {
    this(snapshot.groupId());
    membership = snapshot.membership();
    silencesMillis.putAll(snapshot.silencesMillis());
    putOffsets(snapshot.topics());
    agesMillis.putAll(snapshot.agesMillis());
  }

  public String getGroupId() {
    return groupId;
  }

  public Membership getMembership() {
    return membership;
  }

  /** Returns the age of each unused topic, as {@link GroupRecord.AgeOffsets} defines it. */
  public Map<UUID, Long> getAgesMillis() {
    return Collections.unmodifiableMap(agesMillis);
  }

  /** Returns for how long a member is recorded to have sent no request, or 0. */
  public int getSilenceMillis(String memberId) {
    return silencesMillis.getOrDefault(memberId, 0);
  }

  /** Returns the topics that have at least one offset. */
  public Set<UUID> getTopicIds() {
    return Collections.unmodifiableSet(offsetsByTopic.keySet());
  }

  /** Returns the sorted partitions of {@code topicId} that have an offset. */
  public int[] listPartitionIndexes(UUID topicId) {
    Int2ObjectMap<CommittedOffset> offsets = offsetsByTopic.get(topicId);
    int[] partitionIndexes = offsets == null ? new int[0] : offsets.keySet().toIntArray();
    Arrays.sort(partitionIndexes);
    return partitionIndexes;
  }

  /** Returns {@link CommittedOffset#NONE} if the partition has no offset. */
  public CommittedOffset getOffset(UUID topicId, int partitionIndex) {
    Int2ObjectMap<CommittedOffset> offsets = offsetsByTopic.get(topicId);
    return offsets == null
        ? CommittedOffset.NONE
        : offsets.getOrDefault(partitionIndex, CommittedOffset.NONE);
  }

  void setMembership(Membership membership) {
    if (this.membership.hasMembers() && !membership.hasMembers()) {
      agesMillis.clear();
    }
    this.membership = membership;
    removeSilencesOfFormerMembers();
  }

  void setSilences(Map<String, Integer> millisByMemberId) {
    silencesMillis.putAll(millisByMemberId);
    silencesMillis.values().removeIf(millis -> millis == 0);
  }

  long getLastActivityOffset() {
    return lastActivityOffset;
  }

  void recordActivity(long logOffset) {
    lastActivityOffset = logOffset;
  }

  void ageOffsets(GroupRecord.AgeOffsets aging) {
    agesMillis.keySet().retainAll(new HashSet<>(aging.unusedTopicIds()));
    for (UUID topicId : aging.unusedTopicIds()) {
      if (offsetsByTopic.containsKey(topicId)
          && agesMillis.compute(
                  topicId,
                  (_, ageMillis) -> ageMillis == null ? 0 : ageMillis + aging.elapsedMillis())
              >= aging.retentionMillis()) {
        removeTopic(topicId);
      }
    }
  }

  void putOffsets(List<TopicOffsets> topics) {
    for (TopicOffsets topic : topics) {
      agesMillis.remove(topic.topicId());
      int[] partitionIndexes = topic.partitionIndexes();
      Int2ObjectMap<CommittedOffset> offsets =
          offsetsByTopic.computeIfAbsent(
              topic.topicId(), _ -> new Int2ObjectOpenHashMap<>(partitionIndexes.length));
      for (int rowIndex = 0; rowIndex < partitionIndexes.length; rowIndex++) {
        offsets.put(partitionIndexes[rowIndex], topic.getOffset(rowIndex));
      }
    }
  }

  void removeOffset(PartitionId partitionId) {
    Int2ObjectMap<CommittedOffset> offsets = offsetsByTopic.get(partitionId.topicId());
    if (offsets != null) {
      offsets.remove(partitionId.partitionIndex());
      if (offsets.isEmpty()) {
        removeTopic(partitionId.topicId());
      }
    }
  }

  void removeTopic(UUID topicId) {
    offsetsByTopic.remove(topicId);
    agesMillis.remove(topicId);
  }

  SnapshotV2 createSnapshot() {
    List<TopicOffsets> topics = new ArrayList<>();
    for (UUID topicId : offsetsByTopic.keySet()) {
      int[] partitionIndexes = listPartitionIndexes(topicId);
      var builder = new TopicOffsets.Builder(topicId, partitionIndexes.length);
      for (int partitionIndex : partitionIndexes) {
        CommittedOffset committed = getOffset(topicId, partitionIndex);
        builder.addOffset(
            partitionIndex, committed.offset(), committed.leaderEpoch(), committed.metadata());
      }
      topics.add(builder.build());
    }
    return new SnapshotV2(
        groupId, membership, new TreeMap<>(silencesMillis), topics, new TreeMap<>(agesMillis));
  }

  private void removeSilencesOfFormerMembers() {
    if (!silencesMillis.isEmpty()) {
      silencesMillis.keySet().retainAll(membership.collectMemberIds());
    }
  }
}
