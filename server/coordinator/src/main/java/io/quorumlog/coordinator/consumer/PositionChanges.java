package io.quorumlog.coordinator.consumer;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.coordinator.group.GroupHost;
import io.quorumlog.coordinator.state.GroupRecord;
import io.quorumlog.coordinator.state.MemberPositions;
import io.quorumlog.coordinator.state.PartitionSet;
import java.util.ArrayList;
import java.util.List;

/** Applies one group's changes to the leader's {@link MemberPositions}, and replicates them. */
final class PositionChanges {
  private final String groupId;
  private final GroupHost host;
  private final List<MemberPositions.Change> unwrittenChanges = new ArrayList<>(0);

  PositionChanges(String groupId, GroupHost host) {
    this.groupId = groupId;
    this.host = host;
  }

  /** The caller's task must call {@link #writeChanges}. */
  void applyChange(MemberPositions.Change change) {
    if (host.getMemberPositions().applyChange(groupId, change)
        && host.getImage().getFeatures().level() >= FeatureLevels.REPLICATES_MEMBER_POSITIONS) {
      unwrittenChanges.add(change);
    }
  }

  /** Like {@link #applyChange}, for a loss of {@code partitions}. */
  void recordLoss(String memberId, PartitionSet partitions) {
    MemberPositions.Losses earlier =
        host.getMemberPositions().getHistory(groupId, memberId).recentLosses();
    applyChange(
        new MemberPositions.Change(
            memberId,
            MemberPositions.Event.LOST,
            partitions,
            null,
            sumOffsets(partitions.subtract(earlier.partitions()))));
  }

  /** Returns whether another owner may have processed records of {@code losses}. */
  boolean hasInterimCommit(MemberPositions.Losses losses) {
    return sumOffsets(losses.partitions()) != losses.offsetSum()
        || !host.collectUnstablePartitions(groupId).intersect(losses.partitions()).isEmpty();
  }

  private long sumOffsets(PartitionSet partitions) {
    return partitions.stream()
        .mapToLong(partition -> host.getCommittedOffset(groupId, partition).offset())
        .sum();
  }

  /** Writes one record, however many members have changed. Nothing waits for it. */
  void writeChanges() {
    if (!unwrittenChanges.isEmpty()) {
      host.writeRecord(
          new GroupRecord.ChangePositions(groupId, List.copyOf(unwrittenChanges)), _ -> {});
      unwrittenChanges.clear();
    }
  }
}
