package io.quorumlog.metadata;

import io.quorumlog.common.PartitionId;
import java.util.List;
import java.util.UUID;

/** The {@link RecoveryState} of every partition. Immutable. */
public final class RecoveryStates {
  static final RecoveryStates EMPTY =
      new RecoveryStates(new HashTrie<>(RecoveryState::partitionId), 0);

  private final HashTrie<PartitionId, RecoveryState> nonEmptyStates;
  private final int commitBoundCount;

  private RecoveryStates(
      HashTrie<PartitionId, RecoveryState> nonEmptyStates, int commitBoundCount) {
    this.nonEmptyStates = nonEmptyStates;
    this.commitBoundCount = commitBoundCount;
  }

  public RecoveryState getState(PartitionId partitionId) {
    RecoveryState state = nonEmptyStates.get(partitionId);
    return state != null ? state : createEmptyState(partitionId);
  }

  /** Returns the states that are not empty, in the same order on every node. */
  List<RecoveryState> listStates() {
    return List.copyOf(nonEmptyStates);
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

  /** Drops the commit bounds of a topic whose min ISR has been lowered. */
  RecoveryStates dropCommitBounds(TopicImage topic) {
    RecoveryStates result = this;
    for (int index = 0; index < topic.getPartitionCount() && result.hasCommitBounds(); index++) {
      result = result.dropCommitBound(topic.getId(), index);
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
        index < topic.getPartitionCount() && !result.nonEmptyStates.isEmpty();
        index++) {
      result = result.replaceState(createEmptyState(new PartitionId(topic.getId(), index)));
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
            - (getState(state.partitionId()).commitBound() == null ? 0 : 1));
  }

  private static RecoveryState createEmptyState(PartitionId partitionId) {
    return new RecoveryState(partitionId, RecoveryState.NO_EPOCH, null);
  }
}
