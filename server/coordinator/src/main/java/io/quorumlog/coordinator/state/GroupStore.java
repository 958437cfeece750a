package io.quorumlog.coordinator.state;

import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.common.wire.WireTag;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The committed groups of one offsets partition. */
public final class GroupStore {
  private static final WireCodec<Checkpoint> CHECKPOINT_CODEC = WireCodec.forType(Checkpoint.class);

  private final Map<String, StoredGroup> groupsById = new LinkedHashMap<>();

  /** The versions of the checkpoint format. */
  sealed interface Checkpoint {
    /** Every group, in order of creation. */
    @WireTag(1)
    record Version1(List<StoredGroup.Snapshot> groups) implements Checkpoint {}

    /** Has the ages of unused offsets in place of wall-clock times. */
    @WireTag(2)
    record Version2(List<StoredGroup.SnapshotV2> groups) implements Checkpoint {}
  }

  /** Restores a store from the result of {@link #encodeCheckpoint}. */
  public static GroupStore decodeCheckpoint(byte[] bytes) {
    GroupStore store = new GroupStore();
    switch (CHECKPOINT_CODEC.decodeFromBytes(bytes)) {
      case Checkpoint.Version1(List<StoredGroup.Snapshot> groups) ->
          groups.forEach(
              snapshot -> store.groupsById.put(snapshot.groupId(), new StoredGroup(snapshot)));
      case Checkpoint.Version2(List<StoredGroup.SnapshotV2> groups) ->
          groups.forEach(
              snapshot -> store.groupsById.put(snapshot.groupId(), new StoredGroup(snapshot)));
    }
    return store;
  }

  public byte[] encodeCheckpoint() {
    return CHECKPOINT_CODEC.encodeToBytes(
        new Checkpoint.Version2(
            groupsById.values().stream().map(StoredGroup::createSnapshot).toList()));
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
    StoredGroup group =
        groupsById.computeIfAbsent(
            record.groupId(), groupId -> createsGroup(record) ? new StoredGroup(groupId) : null);
    if (group == null) {
      return;
    }
    switch (record) {
      case GroupRecord.CommitOffsets commit -> {
        group.putOffsets(commit.topics());
        group.recordActivity(logOffset);
      }
      case GroupRecord.SetMembership change -> {
        group.setMembership(change.membership());
        group.recordActivity(logOffset);
      }
      case GroupRecord.RemoveClassicMembers removal -> {
        if (group.getMembership() instanceof ClassicMembership classic) {
          group.setMembership(classic.removeMembers(removal.memberIds()));
          group.recordActivity(logOffset);
        }
      }
      case GroupRecord.ChangeConsumerMembers change -> {
        group.setMembership(ConsumerMembership.applyChange(group.getMembership(), change));
        group.recordActivity(logOffset);
      }
      case GroupRecord.SetSilences change -> group.setSilences(change.millisByMemberId());
      case GroupRecord.DeleteOffsets deletion -> deletion.partitions().forEach(group::removeOffset);
      case GroupRecord.DeleteTopics deletion -> deletion.topicIds().forEach(group::removeTopic);
      case GroupRecord.DeleteGroup _ -> groupsById.remove(record.groupId());
      case GroupRecord.AgeOffsets aging -> {
        group.ageOffsets(aging);
        if (group.getTopicIds().isEmpty() && !group.getMembership().hasMembers()) {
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
        || record instanceof GroupRecord.SetMembership
        || record instanceof GroupRecord.ChangeConsumerMembers;
  }
}
