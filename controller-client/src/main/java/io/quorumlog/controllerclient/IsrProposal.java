package io.quorumlog.controllerclient;

import io.quorumlog.common.PartitionId;
import java.util.List;

/**
 * A leader's compare-and-set of a partition's ISR.
 *
 * @param isr the proposed members. An added member must be active with exactly the given broker
 *     epoch (KIP-903). A set without the leader hands the leadership to one of its members. An
 *     empty set resigns, and the controller then elects by comparing the replicas.
 */
public record IsrProposal(
    PartitionId partitionId, int leaderEpoch, int partitionEpoch, List<Member> isr) {
  /** A replica, and the broker epoch of the incarnation whose progress the leader observed. */
  public record Member(int brokerId, long brokerEpoch) {}

  /**
   * What became of a proposal. In the first two cases the partition epoch in the log is, or will
   * be, past the proposal's.
   */
  public enum Outcome {
    /** The change is committed. */
    COMMITTED,
    /** The partition has changed since, possibly by an earlier attempt of this proposal. */
    SUPERSEDED,
    /** The change is refused, and no attempt of it has committed or can commit later. */
    REFUSED
  }
}
