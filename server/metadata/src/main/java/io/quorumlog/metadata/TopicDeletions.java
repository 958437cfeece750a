package io.quorumlog.metadata;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * The latest deletions of topics, which a lagging broker may not have applied yet.
 *
 * @param deletions in log order
 * @param omittedEndOffset the end offset of the last entry with a deletion that is not listed, or 0
 */
public record TopicDeletions(List<Deletion> deletions, long omittedEndOffset) {
  public static final int MAX_DELETION_COUNT = 1000;
  static final TopicDeletions EMPTY = new TopicDeletions(List.of(), 0);

  /** A topic's name, and the end offset of the entry that deleted it. */
  public record Deletion(String topicName, long endOffset) {}

  TopicDeletions addDeletions(Collection<? extends TopicImage> topics, long endOffset) {
    if (topics.isEmpty()) {
      return this;
    }
    List<Deletion> allDeletions = new ArrayList<>(deletions);
    topics.forEach(topic -> allDeletions.add(new Deletion(topic.getName(), endOffset)));
    int omittedCount = Math.max(0, allDeletions.size() - MAX_DELETION_COUNT);
    return new TopicDeletions(
        List.copyOf(allDeletions.subList(omittedCount, allDeletions.size())),
        omittedCount == 0 ? omittedEndOffset : allDeletions.get(omittedCount - 1).endOffset());
  }
}
