package io.quorumlog.coordinator.partition;

import io.quorumlog.coordinator.group.Group;
import io.quorumlog.coordinator.state.GroupRecord;
import io.quorumlog.coordinator.state.StoredGroup;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.TopicImage;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.Errors;

/**
 * Writes the records that expire one shard's unused offsets and remove those of deleted topics. The
 * next check repeats a failed write.
 *
 * <p>No wall clock is read. Each check adds the {@linkplain RunningClock running time} since the
 * previous one to ages that are kept in the log, so only time with a coordinator counts, and a
 * coordinator change forgets less than one check interval of it.
 */
final class OffsetRetention {
  /** The units of {@link SliceScheduler} that writing a record costs. */
  private static final int WRITE_UNITS = 20;

  private final CoordinatorShard shard;
  private final FormerMembers formerMembers;
  private final CoordinatorEnvironment environment;
  private final Map<String, PendingAging> pendingAgings = new HashMap<>();
  private long lastAgingNanos;
  private boolean sweepRunning;
  private boolean sweepDue;
  private boolean agingDue;

  OffsetRetention(CoordinatorShard shard, CoordinatorEnvironment environment) {
    this.shard = shard;
    formerMembers = new FormerMembers(shard);
    this.environment = environment;
    lastAgingNanos = environment.runningClock().getNanos();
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

  /**
   * Returns the topics that have an age, or are about to get one, and that a member in {@code
   * change} subscribes to. A check alone would miss a member that leaves before the next one.
   */
  List<UUID> selectSubscribedAgingTopics(GroupRecord change) {
    StoredGroup stored = shard.getStore().getGroup(change.groupId());
    PendingAging pending = pendingAgings.get(change.groupId());
    Set<UUID> pendingTopicIds = pending == null ? Set.of() : pending.topicIds;
    if (stored == null || (stored.getAgesMillis().isEmpty() && pendingTopicIds.isEmpty())) {
      return List.of();
    }
    Set<UUID> agingTopicIds = new HashSet<>(pendingTopicIds);
    agingTopicIds.addAll(stored.getAgesMillis().keySet());
    return RecordSubscriptions.selectSubscribedTopics(change, agingTopicIds, shard.getImage());
  }

  private void startDueSweep() {
    if (sweepRunning || !sweepDue) {
      return;
    }
    boolean includesAging = agingDue;
    long elapsedMillis =
        TimeUnit.NANOSECONDS.toMillis(environment.runningClock().getNanos() - lastAgingNanos);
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
                lastAgingNanos = environment.runningClock().getNanos();
                shard.getCommitOrder().removeObsoleteSources();
                formerMembers.ageEntries(elapsedMillis);
                shard
                    .getTransactions()
                    .ageTransactionalIds(
                        elapsedMillis, environment.retentionCheckInterval().toMillis());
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
        .anyMatch(
            topicId -> {
              Long ageMillis = stored.getAgesMillis().get(topicId);
              return ageMillis != null
                  && ageMillis + elapsedMillis
                      >= stored.getRetentionMillis(topicId, retentionMillis);
            })) {
      environment.runtime().countEvent("coordinator.offsets_expired");
    }
    String groupId = stored.getGroupId();
    var aging = new GroupRecord.AgeOffsets(groupId, unusedTopicIds, elapsedMillis, retentionMillis);
    pendingAgings.computeIfAbsent(groupId, _ -> new PendingAging()).writeRecord(aging);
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

  /**
   * A group's {@link GroupRecord.AgeOffsets} that are not known to be applied. One whose write has
   * failed may still be.
   */
  private final class PendingAging {
    final Set<UUID> topicIds = new HashSet<>();
    private int writeCount;

    void writeRecord(GroupRecord.AgeOffsets aging) {
      topicIds.addAll(aging.unusedTopicIds());
      int writeNumber = ++writeCount;
      shard.writeRecord(
          aging,
          error -> {
            if (error == Errors.NONE && writeNumber == writeCount) {
              pendingAgings.remove(aging.groupId());
            }
          });
    }
  }
}
