package io.quorumlog.metadata;

import io.quorumlog.common.PartitionId;
import java.util.List;
import java.util.UUID;

/** The {@link RecoveryState} and {@link RecoveryHistory} of every partition. Immutable. */
public final class RecoveryStates {
  static final RecoveryStates EMPTY =
      new RecoveryStates(
          new HashTrie<>(RecoveryState::partitionId),
          0,
          new HashTrie<>(RecoveryHistory::partitionId));

  private final HashTrie<PartitionId, RecoveryState> nonEmptyStates;
  private final int commitBoundCount;
  private final HashTrie<PartitionId, RecoveryHistory> nonEmptyHistories;

  private RecoveryStates(
      HashTrie<PartitionId, RecoveryState> nonEmptyStates,
      int commitBoundCount,
      HashTrie<PartitionId, RecoveryHistory> nonEmptyHistories) {
    this.nonEmptyStates = nonEmptyStates;
    this.commitBoundCount = commitBoundCount;
    this.nonEmptyHistories = nonEmptyHistories;
  }

  public RecoveryState getState(PartitionId partitionId) {
    RecoveryState state = nonEmptyStates.get(partitionId);
    return state != null ? state : createEmptyState(partitionId);
  }

  /** Returns the states that are not empty, in the same order on every node. */
  public List<RecoveryState> listStates() {
    return List.copyOf(nonEmptyStates);
  }

  public RecoveryHistory getHistory(PartitionId partitionId) {
    RecoveryHistory history = nonEmptyHistories.get(partitionId);
    return history != null ? history : RecoveryHistory.createEmpty(partitionId);
  }

  /** Returns the histories that are not empty, in the same order on every node. */
  List<RecoveryHistory> listHistories() {
    return List.copyOf(nonEmptyHistories);
  }

  RecoveryStates replaceHistories(List<RecoveryHistory> histories) {
    HashTrie<PartitionId, RecoveryHistory> result = nonEmptyHistories;
    for (RecoveryHistory history : histories) {
      result =
          history.isEmpty() ? result.withoutKey(history.partitionId()) : result.withValue(history);
    }
    return new RecoveryStates(nonEmptyStates, commitBoundCount, result);
  }

  RecoveryStates dropReplacedDisks(UUID topicId, int partitionIndex) {
    RecoveryHistory history =
        nonEmptyHistories.isEmpty()
            ? null
            : nonEmptyHistories.get(new PartitionId(topicId, partitionIndex));
    return history == null || history.replacedDisks().isEmpty()
        ? this
        : replaceHistories(List.of(history.withReplacedDisks(List.of())));
  }

  /** Returns whether a change of a partition can end a commit bound or a replaced disk. */
  boolean hasBoundsOrHistories() {
    return hasCommitBounds() || !nonEmptyHistories.isEmpty();
  }

  boolean hasCommitBounds() {
    return commitBoundCount > 0;
  }

  RecoveryStates replaceStates(List<RecoveryState> states) {
    RecoveryStates result = this;
    for (RecoveryState state : states) {
      result = result.replaceState(state);
    }
    return result;
  }

  /** Drops the commit bounds of the partitions whose ISR reaches a lowered min ISR. */
  RecoveryStates dropCommitBounds(TopicImage topic) {
    RecoveryStates result = this;
    for (int index = 0; index < topic.getPartitionCount() && result.hasCommitBounds(); index++) {
      PartitionState state = topic.getPartition(index);
      if (state.countNodes(state.isrMask()) >= topic.getConfig().getEffectiveMinIsr(state)) {
        result = result.dropCommitBound(topic.getId(), index);
      }
    }
    return result;
  }

  RecoveryStates dropCommitBound(UUID topicId, int partitionIndex) {
    if (!hasCommitBounds()) {
      return this;
    }
    RecoveryState state = getState(new PartitionId(topicId, partitionIndex));
    return state.commitBound() == null ? this : replaceState(state.withCommitBound(null));
  }

  RecoveryStates removeTopic(TopicImage topic) {
    RecoveryStates result = this;
    for (int index = 0;
        index < topic.getPartitionCount()
            && !(result.nonEmptyStates.isEmpty() && result.nonEmptyHistories.isEmpty());
        index++) {
      var partitionId = new PartitionId(topic.getId(), index);
      result =
          result
              .replaceState(createEmptyState(partitionId))
              .replaceHistories(List.of(RecoveryHistory.createEmpty(partitionId)));
    }
    return result;
  }

  private RecoveryStates replaceState(RecoveryState state) {
    return new RecoveryStates(
        state.isEmpty()
            ? nonEmptyStates.withoutKey(state.partitionId())
            : nonEmptyStates.withValue(state),
        commitBoundCount
            + (state.commitBound() == null ? 0 : 1)
            - (getState(state.partitionId()).commitBound() == null ? 0 : 1),
        nonEmptyHistories);
  }

  private static RecoveryState createEmptyState(PartitionId partitionId) {
    return new RecoveryState(partitionId, RecoveryState.NO_EPOCH, null);
  }
}
