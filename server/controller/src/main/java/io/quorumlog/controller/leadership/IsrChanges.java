package io.quorumlog.controller.leadership;

import io.quorumlog.common.PartitionId;
import io.quorumlog.controllerclient.IsrProposal;
import io.quorumlog.controllerclient.IsrProposal.Outcome;
import io.quorumlog.controllerclient.message.ControllerRequest.ChangeIsrs;
import io.quorumlog.controllerclient.message.ControllerResponse;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.MetadataRecord.PartitionChange;
import io.quorumlog.metadata.PartitionState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;

/** Decides a leader's ISR proposals by compare-and-set on the partition epoch. */
public final class IsrChanges {
  private final ClusterImage image;
  private final ChangeBatch batch;
  private final LeaderSelector selector;
  private final Set<PartitionId> changedPartitions = new HashSet<>();

  /** Starts one batch, which may serve several requests. */
  public IsrChanges(ClusterImage image, IntUnaryOperator leaderCounts) {
    this.image = image;
    this.batch = new ChangeBatch(image);
    this.selector = new LeaderSelector(image, leaderCounts);
  }

  /**
   * Adds the accepted proposals to the batch. A deposed controller may decide wrongly on a proposal
   * that is ahead of its image, but it can neither commit nor confirm its leadership, so that
   * outcome is never sent.
   */
  public ControllerResponse.IsrOutcomes decideProposals(ChangeIsrs request) {
    List<Outcome> outcomes = new ArrayList<>();
    for (IsrProposal proposal : request.proposals()) {
      outcomes.add(decideProposal(request, proposal));
    }
    return new ControllerResponse.IsrOutcomes(outcomes);
  }

  public List<MetadataRecord> buildRecords() {
    return batch.buildRecords();
  }

  private Outcome decideProposal(ChangeIsrs request, IsrProposal proposal) {
    PartitionId partitionId = proposal.partitionId();
    PartitionState state = image.getPartition(partitionId);
    if (state == null
        || state.partitionEpoch() > proposal.partitionEpoch()
        || changedPartitions.contains(partitionId)) {
      return Outcome.SUPERSEDED;
    }
    BrokerRegistration sender = image.getBroker(request.brokerId());
    if (state.partitionEpoch() != proposal.partitionEpoch()
        || state.leaderEpoch() != proposal.leaderEpoch()
        || state.leaderId() != request.brokerId()
        || sender == null
        || sender.brokerEpoch() != request.brokerEpoch()) {
      return Outcome.REFUSED;
    }
    changedPartitions.add(partitionId);
    int isrMask = computeEligibleMask(state, proposal);
    if (isrMask == 0 && !proposal.isr().isEmpty()) {
      // An ineligible member can become eligible, and then a delayed duplicate would commit after
      // the leader has stopped counting that member. Consuming the partition epoch rules that out.
      batch.addChange(
          partitionId, PartitionTransitions.keepState(partitionId.partitionIndex(), state));
      return Outcome.SUPERSEDED;
    }
    boolean keepsLeader = (isrMask & state.getReplicaBit(state.leaderId())) != 0;
    PartitionChange change =
        PartitionTransitions.changeIsr(
            partitionId.partitionIndex(),
            state,
            keepsLeader ? state.leaderId() : selector.selectLeader(state, isrMask),
            isrMask);
    // The proposal shows that the leader was still running after the ELR members left the ISR.
    boolean releasesElr =
        keepsLeader
            && (state.countNodes(isrMask) >= batch.getMinIsr(partitionId, state)
                || (state.isMovingToSoleIsrMember() && isrMask == state.isrMask()));
    if (releasesElr) {
      change = PartitionTransitions.releaseElr(change, change.elrMask());
    }
    boolean hasAllWalPositions =
        proposal.isr().stream()
            .allMatch(member -> member.walPosition() != IsrProposal.NO_WAL_POSITION);
    // The positions are later than every record that a replica outside the leader's ISR has
    // acknowledged, so a rollback that loses such a record is detected without that replica. A
    // member that this proposal removes acknowledges records until the leader applies the removal.
    boolean forgetsFormerMembers =
        releasesElr && (change.unverifiedMask() & ~state.isrMask()) != 0 && hasAllWalPositions;
    if (forgetsFormerMembers) {
      change = PartitionTransitions.removeCandidates(change, ~state.isrMask());
    }
    batch.addChange(partitionId, change);
    for (IsrProposal.Member member : proposal.isr()) {
      if (forgetsFormerMembers || !state.isInSync(member.brokerId())) {
        batch.raiseWalPosition(member.brokerId(), member.walPosition());
      }
    }
    return Outcome.COMMITTED;
  }

  /** Returns the proposed ISR, or 0 if it has an ineligible member. */
  private int computeEligibleMask(PartitionState state, IsrProposal proposal) {
    int isrMask = 0;
    for (IsrProposal.Member member : proposal.isr()) {
      int replicaBit = state.getReplicaBit(member.brokerId());
      if (replicaBit == 0 || ((state.isrMask() & replicaBit) == 0 && !canJoin(member))) {
        return 0;
      }
      isrMask |= replicaBit;
    }
    return isrMask;
  }

  /** The broker epoch keeps the progress of one incarnation from admitting the next (KIP-903). */
  private boolean canJoin(IsrProposal.Member member) {
    BrokerRegistration broker = image.getBroker(member.brokerId());
    return broker != null
        && broker.state() == BrokerRegistration.State.ACTIVE
        && broker.brokerEpoch() == member.brokerEpoch();
  }
}
