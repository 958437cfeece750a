package io.quorumlog.controllerclient;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.wire.WireTag;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A leader's compare-and-set of a partition's ISR.
 *
 * @param isr the proposed members. An added member must be active with exactly the given broker
 *     epoch (KIP-903). A set without the leader hands the leadership to one of its members. An
 *     empty set resigns, and the controller then elects by comparing the replicas.
 */
public record IsrProposal(
    PartitionId partitionId, int leaderEpoch, int partitionEpoch, List<Member> isr) {
  public static final long NO_WAL_POSITION = 0;

  /**
   * Proposes the replicas in {@code isrMask}, each with the broker epoch that {@code image} has for
   * it, and the WAL position that {@code walPositions} has for its id.
   */
  public static IsrProposal create(
      ClusterImage image,
      PartitionId partitionId,
      PartitionState state,
      int isrMask,
      IntToLongFunction walPositions) {
    List<Member> members = new ArrayList<>();
    for (int brokerId : state.selectReplicas(isrMask)) {
      BrokerRegistration registration = image.getBroker(brokerId);
      members.add(
          new Member(
              brokerId,
              registration == null ? ControllerSession.UNREGISTERED : registration.brokerEpoch(),
              walPositions.applyAsLong(brokerId)));
    }
    return new IsrProposal(partitionId, state.leaderEpoch(), state.partitionEpoch(), members);
  }

  /**
   * Returns whether this removes an ISR member, or belongs to a partition that has an ELR or is
   * below its min ISR.
   */
  public boolean isUrgent(ClusterImage image) {
    TopicImage topic = image.getTopic(partitionId.topicId());
    if (topic == null || partitionId.partitionIndex() >= topic.getPartitionCount()) {
      return false;
    }
    PartitionState state = topic.getPartition(partitionId.partitionIndex());
    int removedMask = state.isrMask();
    for (Member member : isr) {
      removedMask &= ~state.getReplicaBit(member.brokerId());
    }
    return removedMask != 0
        || state.elrMask() != 0
        || state.countNodes(state.isrMask()) < topic.getConfig().getEffectiveMinIsr(state);
  }

  /**
   * A replica, and the broker epoch of the incarnation whose progress the leader observed.
   *
   * @param walPosition a synced position at which its WAL has the start of the leader epoch and
   *     every committed record, or {@link #NO_WAL_POSITION}
   */
  public record Member(int brokerId, long brokerEpoch, long walPosition) {
    /**
     * The generated method runs through method handles, which are slow until they are optimized.
     */
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Member member
          && brokerId == member.brokerId
          && brokerEpoch == member.brokerEpoch
          && walPosition == member.walPosition;
    }

    @Override
    public int hashCode() {
      return 31 * brokerId + Long.hashCode(walPosition);
    }
  }

  /**
   * What became of a proposal. In the first two cases the partition epoch in the log is, or will
   * be, past the proposal's.
   */
  public enum Outcome {
    /** The change is committed. */
    @WireTag(0)
    COMMITTED,
    /** The partition has changed since, possibly by an earlier attempt of this proposal. */
    @WireTag(1)
    SUPERSEDED,
    /** The change is refused, and no attempt of it has committed or can commit later. */
    @WireTag(2)
    REFUSED
  }
}
