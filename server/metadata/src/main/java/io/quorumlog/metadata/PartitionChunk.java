package io.quorumlog.metadata;

import io.quorumlog.metadata.MetadataRecord.PartitionChange;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Up to {@link #CAPACITY} consecutive partitions of a topic, in two primitive arrays: 28 bytes for
 * a partition with three replicas. Only the {@link TopicEditor} that created a chunk modifies it,
 * before the chunk is part of an image.
 */
final class PartitionChunk {
  static final int CAPACITY = 32;
  static final int NO_REPLICA = -1;
  static final PartitionChunk EMPTY = new PartitionChunk(0, new int[0], null, new int[0]);

  private static final int LEADER_EPOCH_FIELD = 0;
  private static final int PARTITION_EPOCH_FIELD = 1;
  private static final int ELR_AND_ISR_FIELD = 2;
  private static final int LEADER_AND_UNVERIFIED_FIELD = 3;
  private static final int FIELD_COUNT = 4;
  private static final int MASK_BITS = PartitionState.MAX_REPLICA_COUNT;
  private static final int FULL_MASK = (1 << MASK_BITS) - 1;

  /** The largest replica count in this chunk. Shorter rows are padded with {@link #NO_REPLICA}. */
  private final int replicaStride;

  /** Shared by all versions of the chunk that differ only in leadership. */
  private final int[] replicas;

  /** By row, or null if no row is being reassigned. Shared like {@link #replicas}. */
  private final @Nullable Reassignment @Nullable [] reassignments;

  private final int[] fields;

  private PartitionChunk(
      int replicaStride,
      int[] replicas,
      @Nullable Reassignment @Nullable [] reassignments,
      int[] fields) {
    this.reassignments = reassignments;
    this.replicaStride = replicaStride;
    this.replicas = replicas;
    this.fields = fields;
  }

  static PartitionChunk createChunk(List<PartitionState> partitions) {
    int replicaStride = 0;
    @Nullable Reassignment[] reassignments = null;
    for (int row = 0; row < partitions.size(); row++) {
      PartitionState partition = partitions.get(row);
      if (partition.reassignment() != null) {
        reassignments = reassignments == null ? new Reassignment[partitions.size()] : reassignments;
        reassignments[row] = partition.reassignment();
      }
      replicaStride = Math.max(replicaStride, partition.replicas().length);
    }
    var chunk =
        new PartitionChunk(
            replicaStride,
            new int[replicaStride * partitions.size()],
            reassignments,
            new int[FIELD_COUNT * partitions.size()]);
    Arrays.fill(chunk.replicas, NO_REPLICA);
    for (int row = 0; row < partitions.size(); row++) {
      int[] brokerIds = partitions.get(row).replicas();
      System.arraycopy(brokerIds, 0, chunk.replicas, row * replicaStride, brokerIds.length);
      chunk.setLeadership(row, partitions.get(row));
    }
    return chunk;
  }

  PartitionChunk copyForLeadershipChange() {
    return new PartitionChunk(replicaStride, replicas, reassignments, fields.clone());
  }

  @Nullable Reassignment getReassignment(int row) {
    return reassignments == null ? null : reassignments[row];
  }

  boolean hasReassignments() {
    return reassignments != null;
  }

  int getRowCount() {
    return fields.length / FIELD_COUNT;
  }

  /**
   * Stores everything except the replicas and the reassignment, which must equal those of {@code
   * row}.
   */
  void setLeadership(int row, PartitionState state) {
    int base = row * FIELD_COUNT;
    fields[base + LEADER_EPOCH_FIELD] = state.leaderEpoch();
    fields[base + PARTITION_EPOCH_FIELD] = state.partitionEpoch();
    fields[base + ELR_AND_ISR_FIELD] = (state.elrMask() << MASK_BITS) | state.isrMask();
    fields[base + LEADER_AND_UNVERIFIED_FIELD] =
        (state.getReplicaBit(state.leaderId()) << MASK_BITS) | state.unverifiedMask();
  }

  static boolean areMasksValid(int replicaCount, int isrMask, int formerMemberMask) {
    return (isrMask | formerMemberMask) >>> replicaCount == 0 && (isrMask & formerMemberMask) == 0;
  }

  /** Returns false, with no effect, if {@code change} would violate an invariant of {@code row}. */
  boolean tryApplyChange(int row, PartitionChange change, LeaderEpochRule epochRule) {
    int replicaCount = 0;
    int leaderBit = 0;
    for (; replicaCount < replicaStride; replicaCount++) {
      int brokerId = replicas[row * replicaStride + replicaCount];
      if (brokerId == NO_REPLICA) {
        break;
      }
      leaderBit |= brokerId == change.leaderId() ? 1 << replicaCount : 0;
    }
    int base = row * FIELD_COUNT;
    boolean keepsLeader = leaderBit == fields[base + LEADER_AND_UNVERIFIED_FIELD] >>> MASK_BITS;
    if ((leaderBit == 0 && change.leaderId() != PartitionState.NO_LEADER)
        || (!keepsLeader && !change.startsLeaderEpoch())
        || !areMasksValid(
            replicaCount, change.isrMask(), change.elrMask() | change.unverifiedMask())) {
      return false;
    }
    if (change.startsLeaderEpoch()) {
      fields[base + LEADER_EPOCH_FIELD] =
          epochRule.computeNextEpoch(fields[base + LEADER_EPOCH_FIELD]);
    }
    fields[base + PARTITION_EPOCH_FIELD]++;
    fields[base + ELR_AND_ISR_FIELD] = (change.elrMask() << MASK_BITS) | change.isrMask();
    fields[base + LEADER_AND_UNVERIFIED_FIELD] = (leaderBit << MASK_BITS) | change.unverifiedMask();
    return true;
  }

  boolean hasReplica(int row, int brokerId) {
    for (int index = row * replicaStride; index < (row + 1) * replicaStride; index++) {
      if (replicas[index] == brokerId) {
        return true;
      }
    }
    return false;
  }

  int getLeaderId(int row) {
    int leaderBit = fields[row * FIELD_COUNT + LEADER_AND_UNVERIFIED_FIELD] >>> MASK_BITS;
    return leaderBit == 0
        ? PartitionState.NO_LEADER
        : replicas[row * replicaStride + Integer.numberOfTrailingZeros(leaderBit)];
  }

  PartitionState getPartition(int row) {
    int startIndex = row * replicaStride;
    int endIndex = startIndex + replicaStride;
    while (replicas[endIndex - 1] == NO_REPLICA) {
      endIndex--;
    }
    int base = row * FIELD_COUNT;
    return new PartitionState(
        Arrays.copyOfRange(replicas, startIndex, endIndex),
        getLeaderId(row),
        fields[base + LEADER_EPOCH_FIELD],
        fields[base + PARTITION_EPOCH_FIELD],
        fields[base + ELR_AND_ISR_FIELD] & FULL_MASK,
        fields[base + ELR_AND_ISR_FIELD] >>> MASK_BITS,
        fields[base + LEADER_AND_UNVERIFIED_FIELD] & FULL_MASK,
        getReassignment(row));
  }

  /**
   * Returns a mask with bit {@code row} set for each row that has a replica on {@code brokerId}.
   */
  int findRowsOfBroker(int brokerId) {
    int rowMask = 0;
    for (int index = 0; index < replicas.length; index++) {
      if (replicas[index] == brokerId) {
        rowMask |= 1 << (index / replicaStride);
      }
    }
    return rowMask;
  }

  /** Returns each broker that has a replica in this chunk, once. */
  int[] listBrokerIds() {
    IntSet brokerIds = new IntOpenHashSet(replicas);
    brokerIds.remove(NO_REPLICA);
    return brokerIds.toIntArray();
  }

  boolean hasSameContents(PartitionChunk other) {
    return Arrays.equals(fields, other.fields)
        && Arrays.equals(replicas, other.replicas)
        && Arrays.equals(reassignments, other.reassignments);
  }
}
