package io.quorumlog.coordinator.group;

import io.quorumlog.common.PartitionId;
import io.quorumlog.coordinator.state.ClassicMembership;
import io.quorumlog.coordinator.state.CommittedOffset;
import io.quorumlog.coordinator.state.GroupRecord;
import io.quorumlog.coordinator.state.MemberPositions;
import io.quorumlog.coordinator.state.PartitionSet;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.replication.GroupCapacity;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.SliceScheduler;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** What the leader of an offsets partition provides to its groups. */
public interface GroupHost {
  EventLoop getLoop();

  SliceScheduler getSlices();

  GroupLimits getLimits();

  ClusterImage getImage();

  GroupMemory getMemory();

  MemberPositions getMemberPositions();

  /** Returns the result of {@link GroupMemory#admitGrowth} for a group of this host. */
  default boolean admitGrowth(String groupId, long growthBytes, int existingMemberCount) {
    return getMemory()
        .admitGrowth(
            groupId,
            growthBytes,
            classifyGroup(groupId),
            existingMemberCount,
            findFollowerCapacity());
  }

  GroupMemory.Priority classifyGroup(String groupId);

  /** Returns the least capacity among the followers, which must hold whatever is admitted. */
  GroupCapacity findFollowerCapacity();

  /**
   * Returns how much of {@link #getMemory} a group's committed state uses, apart from its offsets.
   */
  long getStoredBytes(String groupId);

  /**
   * Writes a membership change, and calls {@code callback} in a later task. Before it reports an
   * error, the host closes all its groups. They are then restored from the committed records, as
   * after a failover, so no group has to undo a change.
   */
  void writeMembership(GroupRecord record, Consumer<Errors> callback);

  /**
   * Writes a record that no group's memory depends on. A failure closes nothing.
   *
   * @return false if the record was refused, and so is not in the log
   */
  boolean writeRecord(GroupRecord record, Consumer<Errors> callback);

  /** Returns the committed silence of a member, as {@link MemberSessions} describes it, or 0. */
  int getSilenceMillis(String groupId, String memberId);

  /** Returns null unless the member's group is being restored after a revert on this leader. */
  @Nullable Long findLastContactNanos(String groupId, String memberId);

  boolean hasCommittedOffsets(String groupId, PartitionSet partitions);

  CommittedOffset getCommittedOffset(String groupId, PartitionId partition);

  /** Returns the partitions for which an open transaction has sent offsets. */
  PartitionSet collectUnstablePartitions(String groupId);

  /** Continues a group whose remaining members all use the classic protocol as a classic group. */
  void convertToClassicGroup(Group group, ClassicMembership membership);

  /** Forgets a group whose whole state is in its committed records. */
  void releaseGroup(Group group);
}
