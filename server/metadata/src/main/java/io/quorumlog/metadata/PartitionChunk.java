package io.quorumlog.metadata;

import io.quorumlog.metadata.MetadataRecord.PartitionChange;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Up to {@link #CAPACITY} consecutive partitions of a topic, called rows. Placement gives such
 * partitions few distinct replica lists, and they fail and recover together. Each distinct
 * assignment and leadership is therefore stored once, with a mask of its rows, and only the epochs
 * are stored by row: 11 bytes per partition, or 29 if all have different replicas.
 *
 * <p>Only the {@link TopicEditor} that created a chunk modifies it, before it is part of an image.
 */
final class PartitionChunk {
  static final int CAPACITY = Long.SIZE;
  static final PartitionChunk EMPTY = new Builder(0).buildChunk();

  private static final int NO_REPLICA = -1;

  // The positions of the four replica masks in a leadership.
  private static final int ISR_SHIFT = 0;
  private static final int ELR_SHIFT = PartitionState.MAX_REPLICA_COUNT;
  private static final int UNVERIFIED_SHIFT = 2 * PartitionState.MAX_REPLICA_COUNT;
  private static final int LEADER_SHIFT = 3 * PartitionState.MAX_REPLICA_COUNT;
  private static final int FULL_MASK = (1 << PartitionState.MAX_REPLICA_COUNT) - 1;

  /** The rows of each assignment. Shared by all versions that differ only in leadership. */
  private final long[] assignmentRowMasks;

  /** The largest replica count in this chunk. Shorter lists are padded with {@link #NO_REPLICA}. */
  private final int replicaStride;

  /** By assignment, and shared like {@link #assignmentRowMasks}. */
  private final int[] replicas;

  /** By assignment, or null if no row is being reassigned. */
  private final @Nullable Reassignment @Nullable [] reassignments;

  /** Pairs of a row mask and a leadership, each distinct. The array is replaced, never modified. */
  private long[] leaderships;

  /** The leader epoch and the partition epoch of each row. */
  private final int[] epochs;

  private PartitionChunk(
      long[] assignmentRowMasks,
      int replicaStride,
      int[] replicas,
      @Nullable Reassignment @Nullable [] reassignments,
      long[] leaderships,
      int[] epochs) {
    this.assignmentRowMasks = assignmentRowMasks;
    this.replicaStride = replicaStride;
    this.replicas = replicas;
    this.reassignments = reassignments;
    this.leaderships = leaderships;
    this.epochs = epochs;
  }

  static PartitionChunk createChunk(List<PartitionState> partitions) {
    var builder = new Builder(partitions.size());
    for (int row = 0; row < partitions.size(); row++) {
      PartitionState state = partitions.get(row);
      builder.addRows(1L << row, state);
      builder.setEpochs(row, state.leaderEpoch(), state.partitionEpoch());
    }
    return builder.buildChunk();
  }

  /** Returns the mask of the rows below {@code rowCount}, which may exceed the capacity. */
  static long computeRowMask(int rowCount) {
    return rowCount <= 0 ? 0 : -1L >>> (CAPACITY - Math.min(rowCount, CAPACITY));
  }

  static boolean areMasksValid(int replicaCount, int isrMask, int formerMemberMask) {
    return (isrMask | formerMemberMask) >>> replicaCount == 0 && (isrMask & formerMemberMask) == 0;
  }

  PartitionChunk copyForLeadershipChange() {
    return new PartitionChunk(
        assignmentRowMasks, replicaStride, replicas, reassignments, leaderships, epochs.clone());
  }

  /** Returns a copy in which {@code row} has {@code state}, whose replicas may differ. */
  PartitionChunk withPartition(int row, PartitionState state) {
    var builder = new Builder(epochs.clone());
    for (long remainingMask = computeRowMask(getRowCount()) & ~(1L << row); remainingMask != 0; ) {
      int firstRow = Long.numberOfTrailingZeros(remainingMask);
      long rowMask = remainingMask & findEquivalentRows(firstRow);
      builder.addRows(rowMask, getPartition(firstRow));
      remainingMask &= ~rowMask;
    }
    builder.addRows(1L << row, state);
    builder.setEpochs(row, state.leaderEpoch(), state.partitionEpoch());
    return builder.buildChunk();
  }

  int getRowCount() {
    return epochs.length / 2;
  }

  int getLeaderEpoch(int row) {
    return epochs[2 * row];
  }

  int getPartitionEpoch(int row) {
    return epochs[2 * row + 1];
  }

  /**
   * Applies {@code change} to the rows of {@code rowMask}. Returns false if it would violate an
   * invariant of one, and this chunk must then be discarded.
   */
  boolean tryApplyChange(long rowMask, PartitionChange change, LeaderEpochRule epochRule) {
    for (int assignment = 0; assignment < assignmentRowMasks.length; assignment++) {
      long assignedMask = rowMask & assignmentRowMasks[assignment];
      if (assignedMask != 0 && !tryChangeLeadership(assignment, assignedMask, change)) {
        return false;
      }
    }
    for (long remainingMask = rowMask; remainingMask != 0; remainingMask &= remainingMask - 1) {
      int index = 2 * Long.numberOfTrailingZeros(remainingMask);
      if (change.startsLeaderEpoch()) {
        epochs[index] = epochRule.computeNextEpoch(epochs[index]);
      }
      epochs[index + 1]++;
    }
    return true;
  }

  private boolean tryChangeLeadership(int assignment, long rowMask, PartitionChange change) {
    int replicaCount = countReplicas(assignment);
    int leaderBit = 0;
    for (int index = 0; index < replicaCount; index++) {
      leaderBit |=
          replicas[assignment * replicaStride + index] == change.leaderId() ? 1 << index : 0;
    }
    boolean keepsLeader = true;
    for (int index = 0; index < leaderships.length; index += 2) {
      keepsLeader &=
          (leaderships[index] & rowMask) == 0
              || leaderships[index + 1] >>> LEADER_SHIFT == leaderBit;
    }
    if ((leaderBit == 0 && change.leaderId() != PartitionState.NO_LEADER)
        || (!keepsLeader && !change.startsLeaderEpoch())
        || !areMasksValid(
            replicaCount, change.isrMask(), change.elrMask() | change.unverifiedMask())) {
      return false;
    }
    leaderships =
        replaceLeadership(
            leaderships,
            rowMask,
            packLeadership(leaderBit, change.isrMask(), change.elrMask(), change.unverifiedMask()));
    return true;
  }

  private static long packLeadership(
      long leaderBit, long isrMask, long elrMask, long unverifiedMask) {
    return (leaderBit << LEADER_SHIFT)
        | (isrMask << ISR_SHIFT)
        | (elrMask << ELR_SHIFT)
        | (unverifiedMask << UNVERIFIED_SHIFT);
  }

  private static long[] replaceLeadership(long[] previous, long rowMask, long leadership) {
    long[] pairs = new long[previous.length + 2];
    pairs[0] = rowMask;
    pairs[1] = leadership;
    int length = 2;
    for (int index = 0; index < previous.length; index += 2) {
      if (previous[index + 1] == leadership) {
        pairs[0] |= previous[index];
      } else if ((previous[index] & ~rowMask) != 0) {
        pairs[length++] = previous[index] & ~rowMask;
        pairs[length++] = previous[index + 1];
      }
    }
    return length == pairs.length ? pairs : Arrays.copyOf(pairs, length);
  }

  private int findAssignment(int row) {
    int assignment = 0;
    while ((assignmentRowMasks[assignment] & (1L << row)) == 0) {
      assignment++;
    }
    return assignment;
  }

  /** Returns the index of the pair of {@code row} in {@link #leaderships}. */
  private int findLeadership(int row) {
    int index = 0;
    while ((leaderships[index] & (1L << row)) == 0) {
      index += 2;
    }
    return index;
  }

  private int countReplicas(int assignment) {
    int replicaCount = replicaStride;
    while (replicas[assignment * replicaStride + replicaCount - 1] == NO_REPLICA) {
      replicaCount--;
    }
    return replicaCount;
  }

  /** Returns the mask of the rows whose states differ from that of {@code row} only in epochs. */
  long findEquivalentRows(int row) {
    return assignmentRowMasks[findAssignment(row)] & leaderships[findLeadership(row)];
  }

  boolean hasReplica(int row, int brokerId) {
    int startIndex = findAssignment(row) * replicaStride;
    for (int index = startIndex; index < startIndex + replicaStride; index++) {
      if (replicas[index] == brokerId) {
        return true;
      }
    }
    return false;
  }

  int getLeaderId(int row) {
    return getLeaderId(findAssignment(row), leaderships[findLeadership(row) + 1]);
  }

  private int getLeaderId(int assignment, long leadership) {
    long leaderBit = leadership >>> LEADER_SHIFT;
    return leaderBit == 0
        ? PartitionState.NO_LEADER
        : replicas[assignment * replicaStride + Long.numberOfTrailingZeros(leaderBit)];
  }

  PartitionState getPartition(int row) {
    int assignment = findAssignment(row);
    int startIndex = assignment * replicaStride;
    long leadership = leaderships[findLeadership(row) + 1];
    return new PartitionState(
        Arrays.copyOfRange(replicas, startIndex, startIndex + countReplicas(assignment)),
        getLeaderId(assignment, leadership),
        getLeaderEpoch(row),
        getPartitionEpoch(row),
        (int) (leadership >>> ISR_SHIFT) & FULL_MASK,
        (int) (leadership >>> ELR_SHIFT) & FULL_MASK,
        (int) (leadership >>> UNVERIFIED_SHIFT) & FULL_MASK,
        reassignments == null ? null : reassignments[assignment]);
  }

  /** Returns the mask of the rows that have a replica on {@code brokerId}. */
  long findRowsOfBroker(int brokerId) {
    long rowMask = 0;
    for (int index = 0; index < replicas.length; index++) {
      if (replicas[index] == brokerId) {
        rowMask |= assignmentRowMasks[index / replicaStride];
      }
    }
    return rowMask;
  }

  long findReassigningRows() {
    long rowMask = 0;
    for (int index = 0; reassignments != null && index < reassignments.length; index++) {
      rowMask |= reassignments[index] == null ? 0 : assignmentRowMasks[index];
    }
    return rowMask;
  }

  /** Returns the mask of the rows that {@code previous} lacks, or has with another state. */
  long findChangedRows(PartitionChunk previous) {
    long commonMask = computeRowMask(Math.min(getRowCount(), previous.getRowCount()));
    long changedMask = computeRowMask(getRowCount()) & ~commonMask;
    for (int row = 0; row < Long.bitCount(commonMask); row++) {
      if (getLeaderEpoch(row) != previous.getLeaderEpoch(row)
          || getPartitionEpoch(row) != previous.getPartitionEpoch(row)) {
        changedMask |= 1L << row;
      }
    }
    for (long remainingMask = commonMask & ~changedMask; remainingMask != 0; ) {
      int row = Long.numberOfTrailingZeros(remainingMask);
      long rowMask = remainingMask & findEquivalentRows(row) & previous.findEquivalentRows(row);
      changedMask |= getPartition(row).equals(previous.getPartition(row)) ? 0 : rowMask;
      remainingMask &= ~rowMask;
    }
    return changedMask;
  }

  /** Returns each broker that has a replica in this chunk, once. */
  int[] listBrokerIds() {
    IntSet brokerIds = new IntOpenHashSet(replicas);
    brokerIds.remove(NO_REPLICA);
    return brokerIds.toIntArray();
  }

  /** Creates one chunk. Each of its rows must be added exactly once, with a valid state. */
  static final class Builder {
    private final PartitionState[] assignments;
    private final long[] assignmentRowMasks;
    private final int[] epochs;
    private int assignmentCount;
    private long[] leaderships = new long[0];

    Builder(int rowCount) {
      this(new int[2 * rowCount]);
    }

    private Builder(int[] epochs) {
      this.assignments = new PartitionState[epochs.length / 2];
      this.assignmentRowMasks = new long[epochs.length / 2];
      this.epochs = epochs;
    }

    /** Ignores the epochs of {@code state}. */
    void addRows(long rowMask, PartitionState state) {
      int index = 0;
      while (index < assignmentCount
          && !(Arrays.equals(assignments[index].replicas(), state.replicas())
              && Objects.equals(assignments[index].reassignment(), state.reassignment()))) {
        index++;
      }
      assignmentCount = Math.max(assignmentCount, index + 1);
      assignments[index] = state;
      assignmentRowMasks[index] |= rowMask;
      leaderships =
          replaceLeadership(
              leaderships,
              rowMask,
              packLeadership(
                  state.getReplicaBit(state.leaderId()),
                  state.isrMask(),
                  state.elrMask(),
                  state.unverifiedMask()));
    }

    void setEpochs(int row, int leaderEpoch, int partitionEpoch) {
      epochs[2 * row] = leaderEpoch;
      epochs[2 * row + 1] = partitionEpoch;
    }

    PartitionChunk buildChunk() {
      int replicaStride = 0;
      @Nullable Reassignment[] reassignments = null;
      for (int index = 0; index < assignmentCount; index++) {
        if (assignments[index].reassignment() != null) {
          reassignments = reassignments == null ? new Reassignment[assignmentCount] : reassignments;
          reassignments[index] = assignments[index].reassignment();
        }
        replicaStride = Math.max(replicaStride, assignments[index].replicas().length);
      }
      int[] replicas = new int[replicaStride * assignmentCount];
      Arrays.fill(replicas, NO_REPLICA);
      for (int index = 0; index < assignmentCount; index++) {
        int[] brokerIds = assignments[index].replicas();
        System.arraycopy(brokerIds, 0, replicas, index * replicaStride, brokerIds.length);
      }
      return new PartitionChunk(
          Arrays.copyOf(assignmentRowMasks, assignmentCount),
          replicaStride,
          replicas,
          reassignments,
          leaderships,
          epochs);
    }
  }
}
