package io.quorumlog.coordinator.partition;

import io.quorumlog.coordinator.group.Group;
import io.quorumlog.coordinator.state.GroupRecord;
import io.quorumlog.coordinator.state.StoredGroup;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.TopicImage;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/**
 * Writes the records that expire one shard's unused offsets and remove those of deleted topics. The
 * next check repeats a failed write.
 *
 * <p>No wall clock is read. Each check adds the monotonic time since the previous one to ages that
 * are kept in the log, so only time with a coordinator counts, and a coordinator change forgets
 * less than one check interval of it.
 */
final class OffsetRetention {
  /** The units of {@link SliceScheduler} that writing a record costs. */
  private static final int WRITE_UNITS = 20;

  private final CoordinatorShard shard;
  private final CoordinatorEnvironment environment;
  private long lastAgingNanos;
  private boolean sweepRunning;
  private boolean sweepDue;
  private boolean agingDue;

  OffsetRetention(CoordinatorShard shard, CoordinatorEnvironment environment) {
    this.shard = shard;
    this.environment = environment;
    lastAgingNanos = environment.loop().getNanos();
  }

  /**
   * Visits every group, after any sweep that is running.
   *
   * @param includesAging false to remove only the offsets of deleted topics
   */
  void requestSweep(boolean includesAging) {
    sweepDue = true;
    agingDue |= includesAging;
    startDueSweep();
  }

  private void startDueSweep() {
    if (sweepRunning || !sweepDue) {
      return;
    }
    boolean includesAging = agingDue;
    long elapsedMillis =
        TimeUnit.NANOSECONDS.toMillis(environment.loop().getNanos() - lastAgingNanos);
    sweepRunning = true;
    sweepDue = false;
    agingDue = false;
    environment
        .slices()
        .<StoredGroup>processItems(
            List.copyOf(shard.getStore().getGroups()),
            group ->
                shard.isClosed()
                    ? 0
                    : removeDeletedTopics(group)
                        + (includesAging ? ageOffsets(group, elapsedMillis) : 0),
            () -> {
              sweepRunning = false;
              if (includesAging) {
                lastAgingNanos = environment.loop().getNanos();
                shard.getCommitOrder().removeObsoleteSources();
              }
              startDueSweep();
            });
  }

  /** Returns the units of work. */
  private int removeDeletedTopics(StoredGroup group) {
    // This leader has applied all metadata that earlier leaders acted on, so a missing topic was
    // deleted. A follower could not conclude that.
    ClusterImage image = shard.getImage();
    List<UUID> deletedTopicIds =
        group.getTopicIds().stream().filter(topicId -> image.getTopic(topicId) == null).toList();
    if (deletedTopicIds.isEmpty()) {
      return group.getTopicIds().size();
    }
    shard.writeRecord(new GroupRecord.DeleteTopics(group.getGroupId(), deletedTopicIds), _ -> {});
    return group.getTopicIds().size() + WRITE_UNITS;
  }

  /** Returns the units of work. */
  private int ageOffsets(StoredGroup stored, long elapsedMillis) {
    Group group = shard.getGroup(stored.getGroupId());
    List<UUID> unusedTopicIds =
        group == null ? List.copyOf(stored.getTopicIds()) : listUnsubscribedTopics(stored, group);
    if (group != null && unusedTopicIds.isEmpty() && stored.getAgesMillis().isEmpty()) {
      return WRITE_UNITS;
    }
    long retentionMillis = environment.offsetsRetention().toMillis();
    if (unusedTopicIds.stream()
        .map(stored.getAgesMillis()::get)
        .anyMatch(ageMillis -> ageMillis != null && ageMillis + elapsedMillis >= retentionMillis)) {
      environment.runtime().countEvent("coordinator.offsets_expired");
    }
    shard.writeRecord(
        new GroupRecord.AgeOffsets(
            stored.getGroupId(), unusedTopicIds, elapsedMillis, retentionMillis),
        _ -> {});
    return 2 * WRITE_UNITS;
  }

  private List<UUID> listUnsubscribedTopics(StoredGroup stored, Group group) {
    // A group in memory that has no members is about to get some (KAFKA-13636).
    Set<String> subscribedTopics = group.hasMembers() ? group.findSubscribedTopics() : null;
    ClusterImage image = shard.getImage();
    return subscribedTopics == null
        ? List.of()
        : stored.getTopicIds().stream()
            .map(image::getTopic)
            .filter(topic -> topic != null && !subscribedTopics.contains(topic.getName()))
            .map(TopicImage::getId)
            .toList();
  }
}
