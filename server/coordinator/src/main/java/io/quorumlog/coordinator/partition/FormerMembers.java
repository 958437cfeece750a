package io.quorumlog.coordinator.partition;

import io.quorumlog.coordinator.group.Group;
import io.quorumlog.coordinator.state.GroupRecord;
import io.quorumlog.coordinator.state.MemberPositions;
import io.quorumlog.coordinator.state.PartitionSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Removes the replicated {@link MemberPositions} of members whose sessions expired long ago. Every
 * crashed consumer would otherwise keep its entry.
 */
final class FormerMembers {
  /** Four times the default of {@code transaction.max.timeout.ms}. */
  private static final long RETENTION_MILLIS = TimeUnit.HOURS.toMillis(1);

  private final CoordinatorShard shard;
  private Map<MemberPositions.Key, Long> absenceMillisByKey = Map.of();

  FormerMembers(CoordinatorShard shard) {
    this.shard = shard;
  }

  /** Counts {@code elapsedMillis} for those that were also absent at the previous call. */
  void ageEntries(long elapsedMillis) {
    Map<MemberPositions.Key, Long> previous = absenceMillisByKey;
    absenceMillisByKey = new HashMap<>();
    for (MemberPositions.Key key : shard.getStore().getMemberPositions().listKeys()) {
      Group group = shard.getGroup(key.groupId());
      if (group != null && group.hasMember(key.memberId(), null)) {
        continue;
      }
      long absenceMillis = previous.getOrDefault(key, -elapsedMillis) + elapsedMillis;
      absenceMillisByKey.put(key, absenceMillis);
      if (absenceMillis >= RETENTION_MILLIS) {
        var change =
            new MemberPositions.Change(
                key.memberId(), MemberPositions.Event.LEFT, PartitionSet.EMPTY);
        shard.getMemberPositions().applyChange(key.groupId(), change);
        shard.writeRecord(new GroupRecord.ChangePositions(key.groupId(), List.of(change)), _ -> {});
      }
    }
  }
}
