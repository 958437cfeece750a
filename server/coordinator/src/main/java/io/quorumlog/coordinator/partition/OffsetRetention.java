package io.quorumlog.coordinator.partition;

import io.quorumlog.coordinator.state.GroupRecord;
import io.quorumlog.coordinator.state.StoredGroup;
import io.quorumlog.metadata.ClusterImage;
import java.util.List;
import java.util.UUID;

/**
 * Writes the records that remove expired groups and the offsets of deleted topics. The next check
 * repeats a failed write.
 */
final class OffsetRetention {
  private OffsetRetention() {}

  static void removeObsoleteOffsets(CoordinatorShard shard, CoordinatorEnvironment environment) {
    ClusterImage image = environment.metadata().getImage();
    long cutoffMillis =
        environment.loop().getWallClockMillis() - environment.offsetsRetention().toMillis();
    shard.getCommitOrder().removeObsoleteSources();
    for (StoredGroup group : List.copyOf(shard.getStore().getGroups())) {
      String groupId = group.getGroupId();
      // This leader has applied all metadata that earlier leaders acted on, so a missing topic was
      // deleted. A follower could not conclude that.
      List<UUID> deletedTopicIds =
          group.getTopicIds().stream().filter(topicId -> image.getTopic(topicId) == null).toList();
      // A group in memory has members, or soon will, even if none is committed yet (KAFKA-13636).
      if (shard.getGroup(groupId) == null && group.getLastActivityMillis() <= cutoffMillis) {
        environment.runtime().countEvent("coordinator.group_expired");
        shard.writeRecord(
            new GroupRecord.ExpireGroup(groupId, group.getLastActivityOffset()), _ -> {});
      } else if (!deletedTopicIds.isEmpty()) {
        shard.writeRecord(new GroupRecord.DeleteTopics(groupId, deletedTopicIds), _ -> {});
      }
    }
  }
}
