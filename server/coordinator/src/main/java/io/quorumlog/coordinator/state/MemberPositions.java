package io.quorumlog.coordinator.state;

import io.quorumlog.common.wire.WireTag;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Tracks for which partitions a member of a consumer-protocol group may have an outdated position.
 *
 * <p>A consumer's background thread can lose, regain and report a partition while its application
 * processes one batch of records. That batch ends with the member's next transactional offsets. The
 * Java client also fetches the committed offset only for the application's thread, so its
 * application lacks the new position without an OffsetFetch.
 *
 * <p>An entry outlives its member's session, and its group, because the member joins again with the
 * same id. Each replica has the committed entries, and the leader a copy that runs ahead of them.
 */
public final class MemberPositions {
  private static final long MAX_REPLICA_HEAP_BYTES = 256 << 10;
  private static final long MAX_LEADER_HEAP_BYTES = 1 << 20;
  private static final int ENTRY_BYTES = 256;
  private static final int TOPIC_BYTES = 96;

  /** Least recently changed first. */
  private final SequencedMap<Key, History> historiesByKey = new LinkedHashMap<>();

  private final long maxHeapBytes;
  private long heapBytes;

  /** Identifies a member. */
  public record Key(String groupId, String memberId) {}

  /** Identifies a transaction among those of all producers. */
  public record TransactionId(long producerId, int transactionNumber) {}

  /** One member's part of a checkpoint. */
  record Entry(Key key, History history) {}

  /**
   * What is known of one member.
   *
   * @param fetched the partitions whose offset it has fetched since it last gained them
   * @param lost the partitions that it has lost, and whose offset it has not fetched or sent since
   * @param hasFetched whether it has sent any OffsetFetch with its id
   * @param refusedTransaction the transaction whose offsets the last check has refused, if any
   * @param recentLosses its losses since it last sent offsets in a transaction
   */
  public record History(
      PartitionSet fetched,
      PartitionSet lost,
      boolean hasFetched,
      @Nullable TransactionId refusedTransaction,
      Losses recentLosses) {
    private static final History EMPTY =
        new History(PartitionSet.EMPTY, PartitionSet.EMPTY, false, null, Losses.EMPTY);
  }

  /**
   * Lost partitions.
   *
   * @param offsetSum the sum of their committed offsets when they were lost
   */
  public record Losses(PartitionSet partitions, long offsetSum) {
    private static final Losses EMPTY = new Losses(PartitionSet.EMPTY, 0);
  }

  /**
   * What has happened to some partitions of a member.
   *
   * @param refusedTransaction with {@link Event#CHECKED}, the next {@link
   *     History#refusedTransaction}
   * @param offsetSum with {@link Event#LOST}, what to add to {@link Losses#offsetSum}
   */
  public record Change(
      String memberId,
      Event event,
      PartitionSet partitions,
      @Nullable TransactionId refusedTransaction,
      long offsetSum) {
    public Change(String memberId, Event event, PartitionSet partitions) {
      this(memberId, event, partitions, null, 0);
    }
  }

  /** The kinds of {@link Change}. */
  public enum Event {
    /** The member holds the partitions, and has asked for their offsets. */
    @WireTag(0)
    FETCHED,
    @WireTag(1)
    LOST,
    /**
     * The member's first transactional offsets since their loss were accepted or refused. An
     * application that sets its own positions sends no OffsetFetch, and must still commit again.
     */
    @WireTag(2)
    CHECKED,
    /** The member has left its group, which ends its history. */
    @WireTag(3)
    LEFT
  }

  MemberPositions() {
    this(MAX_REPLICA_HEAP_BYTES);
  }

  private MemberPositions(long maxHeapBytes) {
    this.maxHeapBytes = maxHeapBytes;
  }

  public MemberPositions copyForLeader() {
    var copy = new MemberPositions(MAX_LEADER_HEAP_BYTES);
    historiesByKey.forEach(copy::putHistory);
    return copy;
  }

  public History getHistory(String groupId, String memberId) {
    return historiesByKey.getOrDefault(new Key(groupId, memberId), History.EMPTY);
  }

  /** Returns whether {@code change} has had an effect. */
  public boolean applyChange(String groupId, Change change) {
    History history = getHistory(groupId, change.memberId());
    PartitionSet partitions = change.partitions();
    History next =
        switch (change.event()) {
          case FETCHED ->
              new History(
                  history.fetched().union(partitions),
                  history.lost().subtract(partitions),
                  true,
                  history.refusedTransaction(),
                  history.recentLosses());
          case LOST ->
              new History(
                  history.fetched().subtract(partitions),
                  history.lost().union(partitions),
                  history.hasFetched(),
                  history.refusedTransaction(),
                  new Losses(
                      history.recentLosses().partitions().union(partitions),
                      history.recentLosses().offsetSum() + change.offsetSum()));
          case CHECKED ->
              new History(
                  history.fetched(),
                  history.lost().subtract(partitions),
                  history.hasFetched(),
                  change.refusedTransaction(),
                  Losses.EMPTY);
          case LEFT -> History.EMPTY;
        };
    if (next.equals(history)) {
      return false;
    }
    putHistory(new Key(groupId, change.memberId()), next);
    return true;
  }

  public List<Key> listKeys() {
    return List.copyOf(historiesByKey.keySet());
  }

  List<Entry> listEntries() {
    return historiesByKey.entrySet().stream()
        .map(entry -> new Entry(entry.getKey(), entry.getValue()))
        .toList();
  }

  void restoreEntry(Entry entry) {
    putHistory(entry.key(), entry.history());
  }

  private void putHistory(Key key, History history) {
    removeHistory(key);
    if (history.equals(History.EMPTY)) {
      return;
    }
    historiesByKey.put(key, history);
    heapBytes += estimateBytes(key, history);
    while (heapBytes > maxHeapBytes) {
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
        + estimateBytes(history.lost())
        + estimateBytes(history.recentLosses().partitions());
  }

  private static long estimateBytes(PartitionSet partitions) {
    return (long) TOPIC_BYTES * partitions.indexesByTopic().size()
        + (long) Integer.BYTES * partitions.countPartitions();
  }
}
