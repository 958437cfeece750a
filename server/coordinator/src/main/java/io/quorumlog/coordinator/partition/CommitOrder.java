package io.quorumlog.coordinator.partition;

import io.quorumlog.coordinator.state.GroupRecord;
import io.quorumlog.coordinator.state.GroupStore;
import io.quorumlog.coordinator.state.StoredGroup;
import io.quorumlog.coordinator.state.TopicOffsets;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;

/**
 * Recognizes an offset commit that was overtaken. A client whose request times out opens another
 * connection and commits again, and TCP can still deliver the first request. The protocol gives
 * commits no sequence number, but connections have an order.
 *
 * <p>A commit is overtaken if its connection is older than that of a partition's last commit, and
 * it either comes from the same committer or lowers the offset. A commit under an earlier
 * coordinator counts as one from an unknown committer, on a connection as old as this object.
 *
 * <p>The rule can also match a live client. {@code OffsetCommitApi} decides what follows.
 */
public final class CommitOrder {
  private final GroupStore store;
  private final Source earlierCoordinator;
  private final Map<String, GroupSources> sourcesByGroup = new HashMap<>();

  /**
   * The origin of a commit.
   *
   * @param memberId empty for a committer that is not a member
   */
  public record Source(
      String memberId, String clientId, String clientHost, long connectionOpenNanos) {
    boolean hasSameCommitter(Source other) {
      return memberId.equals(other.memberId)
          && (!memberId.isEmpty()
              || (clientId.equals(other.clientId) && clientHost.equals(other.clientHost)));
    }
  }

  /** Who made a commit on a newer connection that a commit would replace. */
  public enum Conflict {
    NONE,
    OTHER_COMMITTER,
    /** A committer with the same identity, or one under an earlier coordinator. */
    POSSIBLY_SAME_COMMITTER
  }

  private static final class GroupSources {
    final Map<UUID, Int2ObjectMap<Source>> sourcesByTopic = new HashMap<>();
    int pendingCount;
  }

  CommitOrder(GroupStore store, long nowNanos) {
    this.store = store;
    earlierCoordinator = new Source("", "", "unknown", nowNanos + 1);
  }

  public Conflict findConflict(GroupRecord.CommitOffsets commit, Source source) {
    Conflict conflict = Conflict.NONE;
    GroupSources sources = sourcesByGroup.get(commit.groupId());
    for (TopicOffsets topic : commit.topics()) {
      var lastSources = sources == null ? null : sources.sourcesByTopic.get(topic.topicId());
      for (int rowIndex = 0; rowIndex < topic.offsets().length; rowIndex++) {
        int partitionIndex = topic.partitionIndexes()[rowIndex];
        Source last =
            lastSources == null
                ? earlierCoordinator
                : lastSources.getOrDefault(partitionIndex, earlierCoordinator);
        if (source.connectionOpenNanos < last.connectionOpenNanos
            && (source.hasSameCommitter(last) || lowersOffset(commit.groupId(), topic, rowIndex))) {
          if (source.hasSameCommitter(last) || last.equals(earlierCoordinator)) {
            return Conflict.POSSIBLY_SAME_COMMITTER;
          }
          conflict = Conflict.OTHER_COMMITTER;
        }
      }
    }
    return conflict;
  }

  /** Notes a commit that is being written. {@link #finishCommit} must follow. */
  void startCommit(GroupRecord.CommitOffsets commit, Source source) {
    GroupSources sources =
        sourcesByGroup.computeIfAbsent(commit.groupId(), _ -> new GroupSources());
    sources.pendingCount++;
    for (TopicOffsets topic : commit.topics()) {
      int[] partitionIndexes = topic.partitionIndexes();
      Int2ObjectMap<Source> lastSources =
          sources.sourcesByTopic.computeIfAbsent(
              topic.topicId(), _ -> new Int2ObjectOpenHashMap<>(partitionIndexes.length));
      for (int partitionIndex : partitionIndexes) {
        lastSources.put(partitionIndex, source);
      }
    }
  }

  void finishCommit(String groupId) {
    GroupSources sources = Objects.requireNonNull(sourcesByGroup.get(groupId));
    sources.pendingCount--;
    if (sources.pendingCount == 0 && store.getGroup(groupId) == null) {
      sourcesByGroup.remove(groupId);
    }
  }

  /** Forgets the groups and topics that have no stored offset and no pending commit. */
  void removeObsoleteSources() {
    sourcesByGroup
        .entrySet()
        .removeIf(entry -> removeObsoleteTopics(entry.getKey(), entry.getValue()));
  }

  /** Returns whether nothing is left of the group. */
  private boolean removeObsoleteTopics(String groupId, GroupSources sources) {
    if (sources.pendingCount > 0) {
      return false;
    }
    StoredGroup group = store.getGroup(groupId);
    sources.sourcesByTopic.keySet().retainAll(group == null ? Set.of() : group.getTopicIds());
    return sources.sourcesByTopic.isEmpty();
  }

  private boolean lowersOffset(String groupId, TopicOffsets topic, int rowIndex) {
    StoredGroup group = store.getGroup(groupId);
    return group != null
        && topic.offsets()[rowIndex]
            < group.getOffset(topic.topicId(), topic.partitionIndexes()[rowIndex]).offset();
  }
}
