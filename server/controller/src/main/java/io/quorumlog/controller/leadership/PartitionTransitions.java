package io.quorumlog.controller.leadership;

import io.quorumlog.metadata.MetadataRecord.PartitionChange;
import io.quorumlog.metadata.PartitionState;

/** Computes the next state of one partition. */
final class PartitionTransitions {
  private PartitionTransitions() {}

  /**
   * Sets the leader and the ISR, and moves the dropped members to the ELR. A leader commits nothing
   * that an ELR member lacks, so they stay complete. If the remaining members have failed as well,
   * as in a power loss, the order of fencing therefore excludes no replica from the election.
   */
  static PartitionChange changeIsr(
      int partitionIndex, PartitionState state, int leaderId, int isrMask) {
    int completeMask = state.isrMask() | state.elrMask();
    return new PartitionChange(
        partitionIndex,
        leaderId,
        leaderId != state.leaderId(),
        isrMask,
        completeMask & ~isrMask,
        state.unverifiedMask() & ~isrMask);
  }

  /**
   * Lets the leader commit without the ELR members in {@code releasedMask}, which become former
   * members: they are complete only if it commits nothing more.
   */
  static PartitionChange releaseElr(PartitionChange change, int releasedMask) {
    return withCandidates(
        change, change.elrMask() & ~releasedMask, change.unverifiedMask() | releasedMask);
  }

  /** Withdraws the trust in a replica outside the ISR that has restarted without a proof. */
  static PartitionChange markRestarted(PartitionChange change, int replicaBit) {
    return withCandidates(
        change, change.elrMask(), change.unverifiedMask() | (change.elrMask() & replicaBit));
  }

  static PartitionChange addUnverifiedElrMember(PartitionChange change, int replicaBit) {
    return withCandidates(
        change, change.elrMask() | replicaBit, change.unverifiedMask() | replicaBit);
  }

  /** Ends the candidacy of replicas outside the ISR that lack, or may lack, committed records. */
  static PartitionChange removeCandidates(PartitionChange change, int replicaMask) {
    return withCandidates(
        change, change.elrMask() & ~replicaMask, change.unverifiedMask() & ~replicaMask);
  }

  /** Returns the change that only increments the partition epoch. */
  static PartitionChange keepState(int partitionIndex, PartitionState state) {
    return new PartitionChange(
        partitionIndex,
        state.leaderId(),
        /* startsLeaderEpoch= */ false,
        state.isrMask(),
        state.elrMask(),
        state.unverifiedMask());
  }

  /** Compares with {@link #keepState}. A record's own comparison is slow until it is optimized. */
  static boolean keepsState(PartitionChange change, PartitionState state) {
    return change.leaderId() == state.leaderId()
        && !change.startsLeaderEpoch()
        && change.isrMask() == state.isrMask()
        && change.elrMask() == state.elrMask()
        && change.unverifiedMask() == state.unverifiedMask();
  }

  private static PartitionChange withCandidates(
      PartitionChange change, int elrMask, int unverifiedMask) {
    return new PartitionChange(
        change.partitionIndex(),
        change.leaderId(),
        change.startsLeaderEpoch(),
        change.isrMask(),
        elrMask,
        unverifiedMask);
  }
}
