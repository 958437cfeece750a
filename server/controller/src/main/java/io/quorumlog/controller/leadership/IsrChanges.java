package io.quorumlog.controller.leadership;

import io.quorumlog.common.PartitionId;
import io.quorumlog.controllerclient.IsrGroupProposal;
import io.quorumlog.controllerclient.IsrGroupProposal.Outcomes;
import io.quorumlog.controllerclient.IsrGroupProposal.Partitions;
import io.quorumlog.controllerclient.IsrProposal;
import io.quorumlog.controllerclient.message.ControllerRequest.ChangeIsrGroups;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.MetadataRecord.PartitionChange;
import io.quorumlog.metadata.PartitionGroup;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * Decides a leader's ISR proposals by compare-and-set on each partition's epochs. Every other rule
 * runs once for a {@link PartitionGroup}.
 */
public final class IsrChanges {
  private final ClusterImage image;
  private final ChangeBatch batch;
  private final LeaderSelector selector;

  /** The index masks of the changed partitions, by {@link Partitions#firstIndex}. */
  private final Object2LongOpenHashMap<PartitionId> changedMasks = new Object2LongOpenHashMap<>();

  private int changedPartitionCount;

  /** Starts one batch, which may serve several requests. */
  public IsrChanges(ClusterImage image, IntUnaryOperator leaderCounts) {
    this.image = image;
    this.batch = new ChangeBatch(image);
    this.selector = new LeaderSelector(image, leaderCounts);
  }

  /**
   * Adds the accepted proposals to the batch, and returns the outcomes of each {@link Partitions}.
   * A deposed controller may decide wrongly on a proposal that is ahead of its image, but it can
   * neither commit nor confirm its leadership, so that outcome is never sent.
   */
  public List<Outcomes> decideProposals(ChangeIsrGroups request) {
    BrokerRegistration sender = image.getBroker(request.brokerId());
    boolean isSenderRegistered = sender != null && sender.brokerEpoch() == request.brokerEpoch();
    List<Outcomes> outcomes = new ArrayList<>();
    for (IsrGroupProposal proposal : request.proposals()) {
      for (Partitions partitions : proposal.partitions()) {
        outcomes.add(
            decidePartitions(request.brokerId(), isSenderRegistered, proposal.isr(), partitions));
      }
    }
    return outcomes;
  }

  public int getChangedPartitionCount() {
    return changedPartitionCount;
  }

  public List<MetadataRecord> buildRecords() {
    return batch.buildRecords();
  }

  private Outcomes decidePartitions(
      int senderId,
      boolean isSenderRegistered,
      List<IsrProposal.Member> isr,
      Partitions partitions) {
    TopicImage topic = image.getTopic(partitions.topicId());
    if (topic == null) {
      return new Outcomes(partitions.indexMask(), 0);
    }
    var firstId = new PartitionId(partitions.topicId(), partitions.firstIndex());
    long changedMask = changedMasks.getLong(firstId);
    Outcomes mismatches = compareEpochs(topic, partitions, changedMask);
    long supersededMask = mismatches.supersededMask();
    long refusedMask = mismatches.refusedMask();
    long currentMask = partitions.indexMask() & ~supersededMask & ~refusedMask;
    for (PartitionGroup group : topic.listGroups(partitions.firstIndex(), currentMask)) {
      long groupMask = group.indexMask() << (group.firstIndex() - partitions.firstIndex());
      if (!isSenderRegistered || group.state().leaderId() != senderId) {
        refusedMask |= groupMask;
      } else {
        changedMask |= groupMask;
        changedPartitionCount += group.getPartitionCount();
        supersededMask |= tryChangeIsr(group, isr) ? 0 : groupMask;
      }
    }
    changedMasks.put(firstId, changedMask);
    return new Outcomes(supersededMask, refusedMask);
  }

  /** Finds the partitions whose epochs, after this batch's changes, are not the proposed ones. */
  private static Outcomes compareEpochs(TopicImage topic, Partitions partitions, long changedMask) {
    long supersededMask = 0;
    long refusedMask = 0;
    int epochIndex = 0;
    for (long mask = partitions.indexMask(); mask != 0; mask &= mask - 1, epochIndex++) {
      long bit = Long.lowestOneBit(mask);
      int index = partitions.firstIndex() + Long.numberOfTrailingZeros(mask);
      int proposedEpoch = partitions.partitionEpochs()[epochIndex];
      if (index >= topic.getPartitionCount()
          || topic.getPartitionEpoch(index) > proposedEpoch
          || (changedMask & bit) != 0) {
        supersededMask |= bit;
      } else if (topic.getPartitionEpoch(index) != proposedEpoch
          || topic.getLeaderEpoch(index) != partitions.leaderEpochs()[epochIndex]) {
        refusedMask |= bit;
      }
    }
    return new Outcomes(supersededMask, refusedMask);
  }

  /** Returns false if {@code isr} has an ineligible member. The partitions change either way. */
  private boolean tryChangeIsr(PartitionGroup group, List<IsrProposal.Member> isr) {
    PartitionState state = group.state();
    int isrMask = computeEligibleMask(state, isr);
    if (isrMask == 0 && !isr.isEmpty()) {
      // An ineligible member can become eligible, and then a delayed duplicate would commit after
      // the leader has stopped counting that member. Consuming the partition epoch rules that out.
      batch.addChange(group, PartitionTransitions.keepState(group.firstIndex(), state));
      return false;
    }
    boolean forgetsFormerMembers = false;
    if ((isrMask & state.getReplicaBit(state.leaderId())) != 0) {
      forgetsFormerMembers = changeFollowers(group, isr, isrMask);
    } else {
      selector.distributeGroup(
          group,
          isrMask,
          (part, leaderId) ->
              batch.addChange(
                  part,
                  PartitionTransitions.changeIsr(part.firstIndex(), state, leaderId, isrMask)));
    }
    for (IsrProposal.Member member : isr) {
      if (forgetsFormerMembers || !state.isInSync(member.brokerId())) {
        batch.raiseWalPosition(member.brokerId(), member.walPosition());
      }
    }
    return true;
  }

  /** Changes an ISR that keeps its leader, and returns whether it forgets its former members. */
  private boolean changeFollowers(PartitionGroup group, List<IsrProposal.Member> isr, int isrMask) {
    PartitionState state = group.state();
    PartitionChange change =
        PartitionTransitions.changeIsr(group.firstIndex(), state, state.leaderId(), isrMask);
    // The proposal shows that the leader was still running after the ELR members left the ISR.
    boolean releasesElr =
        state.countNodes(isrMask) >= group.topic().getConfig().getEffectiveMinIsr(state)
            || (state.isMovingToSoleIsrMember() && isrMask == state.isrMask());
    if (releasesElr) {
      change = PartitionTransitions.releaseElr(change, change.elrMask());
    }
    // The positions are later than every record that a replica outside the leader's ISR has
    // acknowledged, so a rollback that loses such a record is detected without that replica. A
    // member that this proposal removes acknowledges records until the leader applies the removal.
    boolean forgetsFormerMembers =
        releasesElr && (change.unverifiedMask() & ~state.isrMask()) != 0 && hasAllWalPositions(isr);
    if (forgetsFormerMembers) {
      change = PartitionTransitions.removeCandidates(change, ~state.isrMask());
    }
    batch.addChange(group, change);
    return forgetsFormerMembers;
  }

  private static boolean hasAllWalPositions(List<IsrProposal.Member> isr) {
    for (IsrProposal.Member member : isr) {
      if (member.walPosition() == IsrProposal.NO_WAL_POSITION) {
        return false;
      }
    }
    return true;
  }

  /** Returns the proposed ISR, or 0 if it has an ineligible member. */
  private int computeEligibleMask(PartitionState state, List<IsrProposal.Member> isr) {
    int isrMask = 0;
    for (IsrProposal.Member member : isr) {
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
