package io.quorumlog.metadata;

import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.metadata.MetadataRecord.ChangeReplicas;
import io.quorumlog.metadata.MetadataRecord.PartitionChange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Builds the next version of one topic. Each page and chunk is copied once, when first changed. */
final class TopicEditor {
  private final UUID id;
  private final String name;
  private final ColumnarTopic original;
  private TopicConfig config;
  private boolean isPinned;
  private int partitionCount;
  private PartitionChunk[][] pages;

  /** Starts a topic without partitions. */
  TopicEditor(UUID id, String name, TopicConfig config) {
    this(new ColumnarTopic(id, name, config, /* isPinned= */ false, 0, new PartitionChunk[0][]));
  }

  TopicEditor(ColumnarTopic topic) {
    original = topic;
    id = topic.getId();
    name = topic.getName();
    config = topic.getConfig();
    isPinned = topic.isPinned();
    partitionCount = topic.getPartitionCount();
    pages = topic.copyPageTable();
  }

  String getName() {
    return name;
  }

  TopicConfig getConfig() {
    return config;
  }

  void setConfig(TopicConfig newConfig) {
    config = newConfig;
  }

  void pinTopic() {
    isPinned = true;
  }

  void appendPartitions(List<PartitionState> partitions) {
    int nextIndex = 0;
    while (nextIndex < partitions.size()) {
      int chunkIndex = partitionCount / PartitionChunk.CAPACITY;
      List<PartitionState> rows = new ArrayList<>();
      for (int row = 0; row < partitionCount % PartitionChunk.CAPACITY; row++) {
        rows.add(getChunk(chunkIndex).getPartition(row));
      }
      while (rows.size() < PartitionChunk.CAPACITY && nextIndex < partitions.size()) {
        PartitionState partition = partitions.get(nextIndex++);
        checkPartition(partitionCount++, partition);
        rows.add(partition);
      }
      setChunk(chunkIndex, PartitionChunk.createChunk(rows));
    }
  }

  /** Appends a chunk whose states have passed {@link #checkPartition}, after only full chunks. */
  void appendChunk(PartitionChunk chunk) {
    setChunk(partitionCount / PartitionChunk.CAPACITY, chunk);
    partitionCount += chunk.getRowCount();
  }

  /** Works on the masks, because every node runs this for each change in the cluster. */
  void changePartitions(PartitionChange change, LeaderEpochRule epochRule) {
    checkIndex(change);
    int chunkIndex = change.partitionIndex() / PartitionChunk.CAPACITY;
    int row = change.partitionIndex() % PartitionChunk.CAPACITY;
    changeRows(chunkIndex, change.getIndexMask() << row, change, epochRule);
    long nextChunkMask = change.additionalMask() >>> (PartitionChunk.CAPACITY - 1 - row);
    if (nextChunkMask != 0) {
      changeRows(chunkIndex + 1, nextChunkMask, change, epochRule);
    }
  }

  private void changeRows(
      int chunkIndex, long rowMask, PartitionChange change, LeaderEpochRule epochRule) {
    PartitionChunk chunk = getChunk(chunkIndex);
    if (original.holdsChunk(chunkIndex, chunk)) {
      chunk = chunk.copyForLeadershipChange();
      setChunk(chunkIndex, chunk);
    }
    if (!chunk.tryApplyChange(rowMask, change, epochRule)) {
      throw new InvariantViolationException(
          "%s is invalid for %s in topic %s: a new leader needs a new leader epoch, the leader and the masks must be within the replicas, and the ISR disjoint from the other masks"
              .formatted(change, chunk.getPartition(Long.numberOfTrailingZeros(rowMask)), name));
    }
  }

  /** Returns whether the ISR of {@code change} is large enough to commit. */
  boolean reachesMinIsr(PartitionChange change) {
    PartitionState state = getPartition(change);
    return state.countNodes(change.isrMask()) >= config.getEffectiveMinIsr(state);
  }

  void changeReplicas(ChangeReplicas record, LeaderEpochRule epochRule) {
    PartitionChange change = record.change();
    if (change.additionalMask() != 0) {
      throw new InvariantViolationException(
          "%s changes the replicas of several partitions of topic %s".formatted(change, name));
    }
    PartitionState next =
        computeNextState(
            getPartition(change), record.replicas(), record.reassignment(), change, epochRule);
    int chunkIndex = change.partitionIndex() / PartitionChunk.CAPACITY;
    int row = change.partitionIndex() % PartitionChunk.CAPACITY;
    setChunk(chunkIndex, getChunk(chunkIndex).withPartition(row, next));
  }

  /** Ends the use of this editor, whose arrays the result takes over. */
  ColumnarTopic buildTopic() {
    return new ColumnarTopic(id, name, config, isPinned, partitionCount, pages);
  }

  private void checkIndex(PartitionChange change) {
    int partitionIndex = change.partitionIndex();
    if (partitionIndex < 0
        || change.additionalMask() < 0
        || (change.getIndexMask() & ~PartitionChunk.computeRowMask(partitionCount - partitionIndex))
            != 0) {
      throw new InvariantViolationException(
          "%s is outside partitionCount=%d of topic %s".formatted(change, partitionCount, name));
    }
  }

  private PartitionState getPartition(PartitionChange change) {
    checkIndex(change);
    int partitionIndex = change.partitionIndex();
    return getChunk(partitionIndex / PartitionChunk.CAPACITY)
        .getPartition(partitionIndex % PartitionChunk.CAPACITY);
  }

  private PartitionState computeNextState(
      PartitionState previous,
      int[] replicas,
      @Nullable Reassignment reassignment,
      PartitionChange change,
      LeaderEpochRule epochRule) {
    if (change.leaderId() != previous.leaderId() && !change.startsLeaderEpoch()) {
      throw new InvariantViolationException(
          "%s replaces the leader of %s in topic %s without a new leader epoch"
              .formatted(change, previous, name));
    }
    var next =
        new PartitionState(
            replicas,
            change.leaderId(),
            change.startsLeaderEpoch()
                ? epochRule.computeNextEpoch(previous.leaderEpoch())
                : previous.leaderEpoch(),
            previous.partitionEpoch() + 1,
            change.isrMask(),
            change.elrMask(),
            change.unverifiedMask(),
            reassignment);
    checkPartition(change.partitionIndex(), next);
    return next;
  }

  private PartitionChunk getChunk(int chunkIndex) {
    return pages[chunkIndex / ColumnarTopic.CHUNKS_PER_PAGE][
        chunkIndex % ColumnarTopic.CHUNKS_PER_PAGE];
  }

  /** Replaces a chunk, or appends one directly after the last. */
  private void setChunk(int chunkIndex, PartitionChunk chunk) {
    int pageIndex = chunkIndex / ColumnarTopic.CHUNKS_PER_PAGE;
    int slot = chunkIndex % ColumnarTopic.CHUNKS_PER_PAGE;
    if (pageIndex == pages.length) {
      pages = Arrays.copyOf(pages, pageIndex + 1);
      pages[pageIndex] = new PartitionChunk[0];
    }
    PartitionChunk[] page = pages[pageIndex];
    if (slot == page.length || original.holdsPage(pageIndex, page)) {
      pages[pageIndex] = Arrays.copyOf(page, Math.max(page.length, slot + 1));
    }
    pages[pageIndex][slot] = chunk;
  }

  void checkPartition(int partitionIndex, PartitionState state) {
    int[] replicas = state.replicas();
    boolean valid = replicas.length >= 1 && replicas.length <= PartitionState.MAX_REPLICA_COUNT;
    for (int index = 0; valid && index < replicas.length; index++) {
      valid = replicas[index] >= 0 && state.getReplicaBit(replicas[index]) == 1 << index;
    }
    if (state.reassignment() != null) {
      int[] target = state.getTargetReplicas();
      valid &=
          target.length >= 1
              && Integer.bitCount(state.computeMask(target)) == target.length
              && state.getOriginalReplicaCount() >= 1
              && state.getOriginalReplicaCount() <= replicas.length;
    }
    if (!valid
        || !PartitionChunk.areMasksValid(
            replicas.length, state.isrMask(), state.elrMask() | state.unverifiedMask())
        || (state.leaderId() != PartitionState.NO_LEADER
            && state.getReplicaBit(state.leaderId()) == 0)) {
      throw new InvariantViolationException(
          "partition %s-%d needs distinct replicas, masks and a target within them, an ISR disjoint from the other masks and a leader among them: %s"
              .formatted(name, partitionIndex, state));
    }
  }
}
