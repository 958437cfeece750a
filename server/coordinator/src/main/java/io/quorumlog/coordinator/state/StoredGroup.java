package io.quorumlog.coordinator.state;

import io.quorumlog.common.TransactionMarker;
import io.quorumlog.common.wire.Since;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The committed state of one group. Only {@link GroupStore} changes it. */
public final class StoredGroup {
  private final String groupId;
  private final Map<UUID, OffsetTable> offsetsByTopic = new TreeMap<>();
  private final Map<String, Integer> silencesMillis = new TreeMap<>();

  /** For how long each topic has had no commit and no subscriber. A topic in use has no entry. */
  private final Map<UUID, Long> agesMillis = new TreeMap<>();

  /** The longest retention that a commit has requested for one of each topic's offsets, if any. */
  private final Map<UUID, Long> retentionsMillis = new TreeMap<>();

  private final PendingOffsets pendingOffsets = new PendingOffsets();

  private Membership membership = ClassicMembership.NONE;

  /**
   * The classic members that removals have left, or null if {@link #membership} is current. The
   * members of a large group often leave together, each with a record of its own.
   */
  private @Nullable Map<String, ClassicMembership.Member> remainingMembers;

  private TopicLists topicLists = new TopicLists(HeapSizes::estimateTopicList);
  private long membershipBytes;
  private long offsetBytes;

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

  /** A group's entry in a checkpoint of version 3. */
  record SnapshotV3(
      SnapshotV2 state,
      Map<UUID, Long> retentionsMillis,
      @Since(6) List<PendingOffsets.Entry> pendingOffsets) {}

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
    setMembership(PackedSubscriptions.unpackMembership(snapshot.membership()));
    silencesMillis.putAll(snapshot.silencesMillis());
    putOffsets(snapshot.topics(), 0);
    agesMillis.putAll(snapshot.agesMillis());
  }

  StoredGroup(SnapshotV3 snapshot) {
    this(snapshot.state());
    retentionsMillis.putAll(snapshot.retentionsMillis());
    snapshot.pendingOffsets().forEach(pendingOffsets::restoreEntry);
  }

  public String getGroupId() {
    return groupId;
  }

  public Membership getMembership() {
    if (remainingMembers != null && membership instanceof ClassicMembership classic) {
      membership = classic.retainMembers(List.copyOf(remainingMembers.values()));
      remainingMembers = null;
    }
    return membership;
  }

  /** Returns the size of the group without its offsets, as {@link HeapSizes} estimates it. */
  public long estimateBytesWithoutOffsets() {
    return HeapSizes.GROUP_BYTES + groupId.length() + membershipBytes + topicLists.getSizeBytes();
  }

  /** Returns the age of each unused topic, as {@link GroupRecord.AgeOffsets} defines it. */
  public Map<UUID, Long> getAgesMillis() {
    return Collections.unmodifiableMap(agesMillis);
  }

  /**
   * Returns the age at which a topic's offsets expire. A commit can only extend {@code
   * defaultMillis}.
   */
  public long getRetentionMillis(UUID topicId, long defaultMillis) {
    return Math.max(defaultMillis, retentionsMillis.getOrDefault(topicId, 0L));
  }

  /** Returns for how long a member is recorded to have sent no request, or 0. */
  public int getSilenceMillis(String memberId) {
    return silencesMillis.getOrDefault(memberId, 0);
  }

  /** Returns the topics that have at least one offset. */
  public Set<UUID> getTopicIds() {
    return Collections.unmodifiableSet(offsetsByTopic.keySet());
  }

  /** Returns the sorted offsets of all topics in a form that never changes. */
  public List<TopicOffsets> takeSnapshots() {
    return offsetsByTopic.values().stream().map(OffsetTable::takeSnapshot).toList();
  }

  /** Returns one snapshot for each distinct element of {@code topicIds} that has offsets. */
  public List<TopicOffsets> takeSnapshots(List<UUID> topicIds) {
    return topicIds.stream()
        .distinct()
        .map(offsetsByTopic::get)
        .filter(Objects::nonNull)
        .map(OffsetTable::takeSnapshot)
        .toList();
  }

  /** Returns {@link CommittedOffset#NONE} if the partition has no offset. */
  public CommittedOffset getOffset(UUID topicId, int partitionIndex) {
    OffsetTable offsets = offsetsByTopic.get(topicId);
    return offsets == null ? CommittedOffset.NONE : offsets.getOffset(partitionIndex);
  }

  /** Returns whether each of {@code partitions} has an offset to resume from. */
  public boolean hasOffsets(PartitionSet partitions) {
    return partitions.indexesByTopic().entrySet().stream()
        .allMatch(
            topic -> {
              OffsetTable offsets = offsetsByTopic.get(topic.getKey());
              return offsets != null && offsets.hasOffsets(topic.getValue());
            });
  }

  /** Returns whether committing {@code update} would change no offset. */
  public boolean holdsOffsets(TopicOffsets update) {
    return IntStream.range(0, update.offsets().length)
        .allMatch(
            rowIndex ->
                update
                    .getOffset(rowIndex)
                    .equals(getOffset(update.topicId(), update.partitionIndexes()[rowIndex])));
  }

  /** Returns the partitions whose offset an open transaction may still change. */
  public PartitionSet collectUnstablePartitions() {
    return pendingOffsets.isEmpty() ? PartitionSet.EMPTY : pendingOffsets.collectPartitions();
  }

  /** Returns an abort marker for each transaction that has pending offsets. Its epoch is unused. */
  public List<TransactionMarker> listAbortMarkers() {
    return pendingOffsets.listEntries().stream()
        .map(
            entry ->
                new TransactionMarker(
                    entry.producerId(),
                    (short) 0,
                    entry.transactionNumber(),
                    /* isCommit= */ false))
        .distinct()
        .toList();
  }

  public boolean hasPendingOffsets(long producerId) {
    return pendingOffsets.containsProducer(producerId);
  }

  boolean isUnused() {
    return offsetsByTopic.isEmpty() && pendingOffsets.isEmpty() && !getMembership().hasMembers();
  }

  /** Applies a commit outside any transaction, which replaces the pending offsets too. */
  void commitOffsets(List<TopicOffsets> topics, long retentionMillis) {
    pendingOffsets.removeReplacedOffsets(topics);
    putOffsets(topics, retentionMillis);
  }

  void addPendingOffsets(GroupRecord.AddPendingOffsets pending) {
    pendingOffsets.addOffsets(pending);
  }

  void endTransaction(TransactionMarker marker) {
    putOffsets(pendingOffsets.applyMarker(marker), 0);
  }

  public int countOffsets() {
    return offsetsByTopic.values().stream().mapToInt(OffsetTable::getRowCount).sum();
  }

  long estimateHeapBytes() {
    return estimateBytesWithoutOffsets() + offsetBytes + pendingOffsets.getHeapBytes();
  }

  long estimateGrowthBytes(List<TopicOffsets> topics) {
    long growthBytes = 0;
    for (TopicOffsets topic : topics) {
      OffsetTable offsets = offsetsByTopic.get(topic.topicId());
      growthBytes +=
          offsets == null
              ? HeapSizes.OFFSET_TOPIC_BYTES
                  + new OffsetTable(topic.topicId()).estimateGrowthBytes(topic)
              : offsets.estimateGrowthBytes(topic);
    }
    return growthBytes;
  }

  void setMembership(Membership newMembership) {
    topicLists = new TopicLists(HeapSizes::estimateTopicList);
    setMembership(
        PackedSubscriptions.mapMembership(
            newMembership, members -> members.stream().map(topicLists::addMember).toList()),
        HeapSizes.estimateMembership(newMembership));
  }

  /** Returns false if the group is not a classic one. */
  boolean removeClassicMembers(List<String> memberIds) {
    if (!(membership instanceof ClassicMembership classic)) {
      return false;
    }
    if (remainingMembers == null) {
      remainingMembers = new LinkedHashMap<>();
      for (ClassicMembership.Member member : classic.members()) {
        remainingMembers.put(member.memberId(), member);
      }
    }
    for (String memberId : memberIds) {
      ClassicMembership.Member member = remainingMembers.remove(memberId);
      membershipBytes -= member == null ? 0 : HeapSizes.estimateClassicMember(member);
      silencesMillis.remove(memberId);
    }
    if (remainingMembers.isEmpty()) {
      setMembership(classic.retainMembers(List.of()), membershipBytes);
    }
    return true;
  }

  void changeMembers(
      GroupRecord.ChangeConsumerMembers change,
      Map<String, ClassicMembership.Profile> changedProfiles) {
    if (membership instanceof ConsumerMembership previous && changedProfiles.isEmpty()) {
      ConsumerMembership next = previous.applyChange(change, topicLists);
      long growthBytes =
          streamChangedIds(change)
              .mapToLong(
                  memberId ->
                      HeapSizes.estimateConsumerMember(next.findMember(memberId))
                          - HeapSizes.estimateConsumerMember(previous.findMember(memberId)))
              .sum();
      setMembership(next, membershipBytes + growthBytes);
      return;
    }
    MixedMembership previous =
        switch (membership) {
          case MixedMembership mixed -> mixed;
          case ConsumerMembership consumers -> new MixedMembership(consumers, Map.of());
          case ClassicMembership _ -> new MixedMembership(ConsumerMembership.NONE, Map.of());
        };
    Map<String, ClassicMembership.Profile> profiles = new TreeMap<>(previous.classicProfiles());
    streamChangedIds(change).forEach(profiles::remove);
    profiles.putAll(changedProfiles);
    ConsumerMembership next = previous.consumers().applyChange(change, topicLists);
    setMembership(profiles.isEmpty() ? next : new MixedMembership(next, profiles));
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
              >= getRetentionMillis(topicId, aging.retentionMillis())) {
        removeTopic(topicId);
      }
    }
  }

  void resetAges(List<UUID> topicIds) {
    topicIds.forEach(agesMillis::remove);
  }

  /**
   * Changes each table once, because a change may copy it. {@code retentionMillis} is 0 if the
   * commit requests none.
   */
  private void putOffsets(List<TopicOffsets> topics, long retentionMillis) {
    for (List<TopicOffsets> updates : TopicOffsets.groupByTopic(topics)) {
      TopicOffsets topic = TopicOffsets.concatenateRows(updates);
      agesMillis.remove(topic.topicId());
      updateRetention(topic.topicId(), updates, retentionMillis);
      changeOffsets(topic.topicId(), offsets -> offsets.putOffsets(topic));
    }
  }

  /** A topic expires as a whole, so only a commit of all its offsets can shorten its retention. */
  private void updateRetention(UUID topicId, List<TopicOffsets> updates, long retentionMillis) {
    OffsetTable offsets = offsetsByTopic.get(topicId);
    long previousMillis = getRetentionMillis(topicId, 0);
    if (retentionMillis > previousMillis
        || (retentionMillis < previousMillis
            && offsets != null
            && offsets.isReplacedByAny(updates))) {
      retentionsMillis.compute(topicId, (_, _) -> retentionMillis > 0 ? retentionMillis : null);
    }
  }

  void removeOffsets(PartitionSet partitions) {
    pendingOffsets.removePartitions(partitions);
    partitions
        .indexesByTopic()
        .forEach(
            (topicId, indexes) -> {
              if (offsetsByTopic.containsKey(topicId)) {
                changeOffsets(topicId, offsets -> offsets.removeOffsets(indexes));
              }
            });
  }

  void removeTopic(UUID topicId) {
    OffsetTable offsets = offsetsByTopic.remove(topicId);
    offsetBytes -= offsets == null ? 0 : offsets.estimateHeapBytes();
    agesMillis.remove(topicId);
    retentionsMillis.remove(topicId);
  }

  SnapshotV3 createSnapshot() {
    return new SnapshotV3(
        new SnapshotV2(
            groupId,
            PackedSubscriptions.packMembership(getMembership()),
            new TreeMap<>(silencesMillis),
            takeSnapshots(),
            new TreeMap<>(agesMillis)),
        new TreeMap<>(retentionsMillis),
        pendingOffsets.listEntries());
  }

  private void changeOffsets(UUID topicId, Consumer<OffsetTable> change) {
    OffsetTable offsets = offsetsByTopic.get(topicId);
    if (offsets == null) {
      offsets = new OffsetTable(topicId);
      offsetsByTopic.put(topicId, offsets);
    } else {
      offsetBytes -= offsets.estimateHeapBytes();
    }
    change.accept(offsets);
    offsetBytes += offsets.estimateHeapBytes();
    if (offsets.getRowCount() == 0) {
      removeTopic(topicId);
    }
  }

  private void setMembership(Membership newMembership, long sizeBytes) {
    if (membership.hasMembers() && !newMembership.hasMembers()) {
      agesMillis.clear();
    }
    membership = newMembership;
    remainingMembers = null;
    membershipBytes = sizeBytes;
    removeSilencesOfFormerMembers();
  }

  private static Stream<String> streamChangedIds(GroupRecord.ChangeConsumerMembers change) {
    return Stream.concat(
        change.removedMemberIds().stream(),
        change.changedMembers().stream().map(ConsumerMembership.Member::memberId));
  }

  private void removeSilencesOfFormerMembers() {
    if (!silencesMillis.isEmpty()) {
      silencesMillis.keySet().retainAll(membership.collectMemberIds());
    }
  }
}
