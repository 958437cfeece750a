package io.quorumlog.metadata;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.wire.MalformedMessageException;

/**
 * The partitions of one topic in a snapshot, as varints: their count, then states. Each state
 * belongs to the lowest partition that has none yet. From {@link FeatureLevels#GROUPS_PARTITIONS}
 * on, a mask follows it, of later partitions of the same {@link PartitionChunk} whose states differ
 * only in epochs, and then the differences of their leader epochs and partition epochs.
 */
final class SnapshotPartitions {
  private SnapshotPartitions() {}

  static void writePartitions(ColumnarTopic topic, PayloadWriter output) {
    output.writeLong(topic.getPartitionCount());
    if (output.getLevel() < FeatureLevels.GROUPS_PARTITIONS) {
      for (int index = 0; index < topic.getPartitionCount(); index++) {
        writeState(topic.getPartition(index), output);
      }
      return;
    }
    for (PartitionGroup group : topic.listGroups()) {
      writeState(group.state(), output);
      output.writeLong(group.indexMask() >>> 1);
      PartitionChunk chunk = topic.getChunk(group.firstIndex() / PartitionChunk.CAPACITY);
      for (long mask = group.indexMask() & ~1L; mask != 0; mask &= mask - 1) {
        int row = group.firstIndex() % PartitionChunk.CAPACITY + Long.numberOfTrailingZeros(mask);
        output.writeLong(chunk.getLeaderEpoch(row) - group.state().leaderEpoch());
        output.writeLong(chunk.getPartitionEpoch(row) - group.state().partitionEpoch());
      }
    }
  }

  /** Reads the partition count, and appends that many partitions to the empty {@code editor}. */
  static void readPartitions(PayloadReader input, TopicEditor editor) {
    int partitionCount = input.readLength();
    for (int firstIndex = 0; firstIndex < partitionCount; firstIndex += PartitionChunk.CAPACITY) {
      int rowCount = Math.min(PartitionChunk.CAPACITY, partitionCount - firstIndex);
      var builder = new PartitionChunk.Builder(rowCount);
      for (long missingMask = PartitionChunk.computeRowMask(rowCount); missingMask != 0; ) {
        int row = Long.numberOfTrailingZeros(missingMask);
        PartitionState state = readState(input);
        editor.checkPartition(firstIndex + row, state);
        builder.setEpochs(row, state.leaderEpoch(), state.partitionEpoch());
        long additionalMask =
            input.getLevel() < FeatureLevels.GROUPS_PARTITIONS ? 0 : input.readLong();
        if ((additionalMask & ~(missingMask >>> row >>> 1)) != 0) {
          throw new MalformedMessageException(
              "additionalMask=%#x of partition %s-%d selects a repeated or absent partition"
                  .formatted(additionalMask, editor.getName(), firstIndex + row));
        }
        for (long mask = additionalMask; mask != 0; mask &= mask - 1) {
          int leaderEpoch = state.leaderEpoch() + input.readInt();
          int partitionEpoch = state.partitionEpoch() + input.readInt();
          builder.setEpochs(
              row + 1 + Long.numberOfTrailingZeros(mask), leaderEpoch, partitionEpoch);
        }
        long rowMask = ((additionalMask << 1) | 1) << row;
        builder.addRows(rowMask, state);
        missingMask &= ~rowMask;
      }
      editor.appendChunk(builder.buildChunk());
    }
  }

  private static void writeState(PartitionState state, PayloadWriter output) {
    output.writeInts(state.replicas());
    output.writeLong(state.leaderId());
    output.writeLong(state.leaderEpoch());
    output.writeLong(state.partitionEpoch());
    output.writeLong(state.isrMask());
    output.writeLong(state.elrMask());
    output.writeLong(state.unverifiedMask());
    Reassignment reassignment = state.reassignment();
    output.writeLong(reassignment == null ? 0 : reassignment.originalCount());
    if (reassignment != null) {
      output.writeInts(reassignment.targetReplicas());
    }
  }

  private static PartitionState readState(PayloadReader input) {
    int[] replicas = input.readInts();
    int leaderId = input.readInt();
    int leaderEpoch = input.readInt();
    int partitionEpoch = input.readInt();
    int isrMask = input.readInt();
    int elrMask = input.readInt();
    int unverifiedMask = input.readInt();
    int originalCount = input.readInt();
    return new PartitionState(
        replicas,
        leaderId,
        leaderEpoch,
        partitionEpoch,
        isrMask,
        elrMask,
        unverifiedMask,
        originalCount == 0 ? null : new Reassignment(originalCount, input.readInts()));
  }
}
