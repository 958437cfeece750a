package io.quorumlog.coordinator.group;

import io.quorumlog.coordinator.state.PartitionSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Tracks for which partitions a member of a consumer-protocol group may have an outdated position.
 *
 * <p>A consumer's background thread can lose, regain and report a partition while its application
 * processes one batch of records. The Java client fetches the committed offset only for the
 * application's thread, so an OffsetFetch shows that the application has the new position.
 *
 * <p>An entry outlives its member's session, and its group, because the member joins again with the
 * same id. It is not replicated.
 */
public final class MemberPositions {
  private static final long MAX_HEAP_BYTES = 1 << 20;
  private static final int ENTRY_BYTES = 256;
  private static final int TOPIC_BYTES = 96;

  /** Least recently changed first. */
  private final SequencedMap<Key, History> historiesByKey = new LinkedHashMap<>();

  private long heapBytes;

  private record Key(String groupId, String memberId) {}

  /**
   * What is known of one member.
   *
   * @param fetched the partitions whose offset it has fetched since it last gained them
   * @param lost the partitions that it has lost, and whose offset it has not fetched since
   * @param hasFetched whether it has sent any OffsetFetch to this coordinator
   */
  public record History(PartitionSet fetched, PartitionSet lost, boolean hasFetched) {
    private static final History EMPTY = new History(PartitionSet.EMPTY, PartitionSet.EMPTY, false);
  }

  public History getHistory(String groupId, String memberId) {
    return historiesByKey.getOrDefault(new Key(groupId, memberId), History.EMPTY);
  }

  /** The member must hold {@code partitions}. */
  public void recordFetch(String groupId, String memberId, PartitionSet partitions) {
    History history = getHistory(groupId, memberId);
    putHistory(
        new Key(groupId, memberId),
        new History(
            history.fetched().union(partitions), history.lost().subtract(partitions), true));
  }

  public void recordLoss(String groupId, String memberId, PartitionSet partitions) {
    if (!partitions.isEmpty()) {
      History history = getHistory(groupId, memberId);
      putHistory(
          new Key(groupId, memberId),
          new History(
              history.fetched().subtract(partitions),
              history.lost().union(partitions),
              history.hasFetched()));
    }
  }

  /**
   * Forgets the loss of {@code partitions}, after it has failed a transaction. An application that
   * sets its own positions sends no OffsetFetch, and would otherwise never commit again.
   */
  public void recordRefusal(String groupId, String memberId, PartitionSet partitions) {
    History history = getHistory(groupId, memberId);
    putHistory(
        new Key(groupId, memberId),
        new History(history.fetched(), history.lost().subtract(partitions), history.hasFetched()));
  }

  public void removeMember(String groupId, String memberId) {
    removeHistory(new Key(groupId, memberId));
  }

  private void putHistory(Key key, History history) {
    removeHistory(key);
    historiesByKey.put(key, history);
    heapBytes += estimateBytes(key, history);
    while (heapBytes > MAX_HEAP_BYTES) {
      removeHistory(historiesByKey.firstEntry().getKey());
    }
  }

  private void removeHistory(Key key) {
    History history = historiesByKey.remove(key);
    heapBytes -= history == null ? 0 : estimateBytes(key, history);
  }

  private static long estimateBytes(Key key, History history) {
    return ENTRY_BYTES
        + key.groupId().length()
        + key.memberId().length()
        + estimateBytes(history.fetched())
        + estimateBytes(history.lost());
  }

  private static long estimateBytes(PartitionSet partitions) {
    return (long) TOPIC_BYTES * partitions.indexesByTopic().size()
        + (long) Integer.BYTES * partitions.countPartitions();
  }
}
