package io.quorumlog.coordinator.state;

import io.netty.buffer.Unpooled;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.wire.Since;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.common.wire.WireTag;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The committed groups and transactional ids of one offsets partition. */
public final class GroupStore {
  private static final WireCodec<Checkpoint> CHECKPOINT_CODEC = WireCodec.forType(Checkpoint.class);

  private final Map<String, StoredGroup> groupsById = new LinkedHashMap<>();
  private final TransactionStore transactions = new TransactionStore();
  private final MemberPositions memberPositions = new MemberPositions();
  private final GroupPrefixCounts prefixCounts = new GroupPrefixCounts();
  private long heapBytes;

  /** The versions of the checkpoint format. */
  sealed interface Checkpoint {
    /** Every group, in order of creation. */
    @WireTag(1)
    record Version1(List<StoredGroup.Snapshot> groups) implements Checkpoint {}

    /** Has the ages of unused offsets in place of wall-clock times. */
    @WireTag(2)
    record Version2(List<StoredGroup.SnapshotV2> groups) implements Checkpoint {}

    /** Adds the retention periods that commits have requested. */
    @WireTag(3)
    record Version3(
        List<StoredGroup.SnapshotV3> groups,
        @Since(6) TransactionStore.Snapshot transactions,
        @Since(value = FeatureLevels.REPLICATES_MEMBER_POSITIONS, ignorable = true)
            List<MemberPositions.Entry> memberPositions)
        implements Checkpoint {}
  }

  /** Restores a store from the result of {@link #captureCheckpoint}. */
  public static GroupStore decodeCheckpoint(byte[] bytes) {
    GroupStore store = new GroupStore();
    switch (CHECKPOINT_CODEC.decodeStored(Unpooled.wrappedBuffer(bytes))) {
      case Checkpoint.Version1(List<StoredGroup.Snapshot> groups) ->
          groups.forEach(
              snapshot -> store.groupsById.put(snapshot.groupId(), new StoredGroup(snapshot)));
      case Checkpoint.Version2(List<StoredGroup.SnapshotV2> groups) ->
          groups.forEach(
              snapshot -> store.groupsById.put(snapshot.groupId(), new StoredGroup(snapshot)));
      case Checkpoint.Version3 checkpoint -> {
        checkpoint
            .groups()
            .forEach(
                snapshot ->
                    store.groupsById.put(snapshot.state().groupId(), new StoredGroup(snapshot)));
        store.transactions.restoreSnapshot(checkpoint.transactions());
        checkpoint.memberPositions().forEach(store.memberPositions::restoreEntry);
      }
    }
    store.heapBytes = store.getGroups().stream().mapToLong(StoredGroup::estimateHeapBytes).sum();
    store.groupsById.keySet().forEach(groupId -> store.prefixCounts.countGroup(groupId, 1));
    return store;
  }

  /** Captures the state without copying any offset. The result encodes it later, on any thread. */
  public Supplier<byte[]> captureCheckpoint(int clusterLevel) {
    var checkpoint =
        new Checkpoint.Version3(
            groupsById.values().stream().map(StoredGroup::createSnapshot).toList(),
            transactions.createSnapshot(),
            memberPositions.listEntries());
    return () -> CHECKPOINT_CODEC.encodeStored(checkpoint, clusterLevel);
  }

  /** Returns the size of all groups, as {@link HeapSizes} estimates it. */
  public long getHeapBytes() {
    return heapBytes;
  }

  /** Returns an upper bound on what {@code commit} adds to {@link #getHeapBytes}. */
  public long estimateGrowthBytes(GroupRecord.CommitOffsets commit) {
    StoredGroup group = groupsById.get(commit.groupId());
    if (group != null) {
      return group.estimateGrowthBytes(commit.topics());
    }
    StoredGroup newGroup = new StoredGroup(commit.groupId());
    return newGroup.estimateHeapBytes() + newGroup.estimateGrowthBytes(commit.topics());
  }

  /** Returns whether many groups have ids like {@code groupId}, as after a leak of ids. */
  public boolean hasCommonPrefix(String groupId) {
    return prefixCounts.hasCommonPrefix(groupId);
  }

  public TransactionStore getTransactions() {
    return transactions;
  }

  public MemberPositions getMemberPositions() {
    return memberPositions;
  }

  public @Nullable StoredGroup getGroup(String groupId) {
    return groupsById.get(groupId);
  }

  public Collection<StoredGroup> getGroups() {
    return Collections.unmodifiableCollection(groupsById.values());
  }

  /**
   * Applies the committed record at {@code logOffset}. A removal from a group that no longer exists
   * has no effect.
   */
  public void applyRecord(GroupRecord record, long logOffset) {
    heapBytes -= estimateHeapBytes(record.groupId());
    int previousCount = groupsById.size();
    changeGroup(record, logOffset);
    if (groupsById.size() != previousCount) {
      prefixCounts.countGroup(record.groupId(), groupsById.size() - previousCount);
    }
    heapBytes += estimateHeapBytes(record.groupId());
  }

  private long estimateHeapBytes(String groupId) {
    StoredGroup group = groupsById.get(groupId);
    return group == null ? 0 : group.estimateHeapBytes();
  }

  private void changeGroup(GroupRecord record, long logOffset) {
    if (record instanceof GroupRecord.ChangePositions positions) {
      positions.changes().forEach(change -> memberPositions.applyChange(record.groupId(), change));
    }
    StoredGroup group =
        groupsById.computeIfAbsent(
            record.groupId(), groupId -> createsGroup(record) ? new StoredGroup(groupId) : null);
    if (group == null) {
      return;
    }
    switch (record) {
      case GroupRecord.CommitOffsets commit -> {
        group.commitOffsets(commit.topics(), 0);
        group.recordActivity(logOffset);
      }
      case GroupRecord.CommitOffsetsWithRetention retained ->
          group.commitOffsets(retained.commit().topics(), retained.retentionMillis());
      case GroupRecord.AddPendingOffsets pending -> group.addPendingOffsets(pending);
      case GroupRecord.EndTransaction end -> group.endTransaction(end.marker());
      case GroupRecord.ResetAges reset -> group.resetAges(reset.topicIds());
      case GroupRecord.SetMembership change -> {
        group.setMembership(change.membership());
        group.recordActivity(logOffset);
      }
      case GroupRecord.RemoveClassicMembers removal -> {
        if (group.removeClassicMembers(removal.memberIds())) {
          group.recordActivity(logOffset);
        }
      }
      case GroupRecord.ChangeConsumerMembers change -> {
        group.changeMembers(change, Map.of());
        group.recordActivity(logOffset);
      }
      case GroupRecord.ChangeMixedMembers mixed ->
          group.changeMembers(mixed.change(), mixed.classicProfiles());
      case GroupRecord.SetSilences change -> group.setSilences(change.millisByMemberId());
      case GroupRecord.DeleteOffsets deletion ->
          group.removeOffsets(PartitionSet.collectPartitions(deletion.partitions().stream()));
      case GroupRecord.DeleteOffsetsV2 deletion -> group.removeOffsets(deletion.partitions());
      case GroupRecord.DeleteTopics deletion -> deletion.topicIds().forEach(group::removeTopic);
      case GroupRecord.ChangePositions _ -> {}
      case GroupRecord.DeleteGroup _ -> groupsById.remove(record.groupId());
      case GroupRecord.AgeOffsets aging -> {
        group.ageOffsets(aging);
        if (group.isUnused()) {
          groupsById.remove(record.groupId());
        }
      }
      case GroupRecord.ExpireGroup expiry -> {
        if (group.getLastActivityOffset() == expiry.lastActivityOffset()) {
          groupsById.remove(record.groupId());
        }
      }
    }
  }

  private static boolean createsGroup(GroupRecord record) {
    return record instanceof GroupRecord.CommitOffsets
        || record instanceof GroupRecord.CommitOffsetsWithRetention
        || record instanceof GroupRecord.AddPendingOffsets
        || record instanceof GroupRecord.SetMembership
        || record instanceof GroupRecord.ChangeConsumerMembers
        || record instanceof GroupRecord.ChangeMixedMembers;
  }
}
