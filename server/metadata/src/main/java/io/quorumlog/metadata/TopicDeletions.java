package io.quorumlog.metadata;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.wire.Since;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The latest deletions of topics, which a lagging broker may not have applied yet.
 *
 * @param deletions in log order
 * @param omittedEndOffset the end offset of the last entry with a deletion that is not listed, or 0
 */
public record TopicDeletions(List<Deletion> deletions, long omittedEndOffset) {
  public static final int MAX_DELETION_COUNT = 1000;
  static final TopicDeletions EMPTY = new TopicDeletions(List.of(), 0);

  /**
   * A topic, and the end offset of the entry that deleted it.
   *
   * @param topicId null if it was deleted below {@link FeatureLevels#DELETED_TOPIC_IDS}
   * @param nextLeaderEpoch above those of all its partitions, or 0 below {@link
   *     FeatureLevels#CONTINUES_LEADER_EPOCHS}
   */
  public record Deletion(
      String topicName,
      long endOffset,
      @Since(6) @Nullable UUID topicId,
      @Since(FeatureLevels.CONTINUES_LEADER_EPOCHS) int nextLeaderEpoch) {}

  /**
   * Returns the lowest leader epoch of a new partition. Clients keep epochs and positions by name:
   * they ignore metadata with a lower epoch, and check their position only after a higher one.
   */
  public int findFirstLeaderEpoch(String topicName) {
    for (Deletion deletion : deletions.reversed()) {
      if (deletion.topicName().equals(topicName)) {
        return deletion.nextLeaderEpoch();
      }
    }
    return 0;
  }

  public boolean containsTopic(UUID topicId) {
    return deletions.stream().anyMatch(deletion -> topicId.equals(deletion.topicId()));
  }

  /** Returns the listed names that were deleted after the image with {@code endOffset}. */
  public Set<String> findNamesDeletedAfter(long endOffset) {
    return deletions.reversed().stream()
        .takeWhile(deletion -> deletion.endOffset() > endOffset)
        .map(Deletion::topicName)
        .collect(Collectors.toSet());
  }

  TopicDeletions addDeletions(
      Collection<? extends TopicImage> topics, long endOffset, int featureLevel) {
    if (topics.isEmpty()) {
      return this;
    }
    List<Deletion> allDeletions = new ArrayList<>(deletions);
    boolean storesIds = featureLevel >= FeatureLevels.DELETED_TOPIC_IDS;
    topics.forEach(
        topic ->
            allDeletions.add(
                new Deletion(
                    topic.getName(),
                    endOffset,
                    storesIds ? topic.getId() : null,
                    featureLevel < FeatureLevels.CONTINUES_LEADER_EPOCHS
                        ? 0
                        : findLastLeaderEpoch(topic) + 1)));
    int omittedCount = Math.max(0, allDeletions.size() - MAX_DELETION_COUNT);
    return new TopicDeletions(
        List.copyOf(allDeletions.subList(omittedCount, allDeletions.size())),
        omittedCount == 0 ? omittedEndOffset : allDeletions.get(omittedCount - 1).endOffset());
  }

  private static int findLastLeaderEpoch(TopicImage topic) {
    return IntStream.range(0, topic.getPartitionCount())
        .map(index -> topic.getPartition(index).leaderEpoch())
        .max()
        .orElse(0);
  }
}
