package io.quorumlog.controllerclient;

import io.quorumlog.common.PartitionId;
import io.quorumlog.controllerclient.IsrProposal.Member;
import io.quorumlog.controllerclient.IsrProposal.Outcome;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Combines proposals into {@link IsrGroupProposal}s, and maps the groups' outcomes back to them. A
 * leader does that from level 9, and the controller for the requests of lower levels.
 */
public final class IsrProposalGrouping {
  private final List<IsrProposal> proposals;
  private final Map<List<Member>, IsrGroups> groupsByIsr = new LinkedHashMap<>();

  /** The groups that propose one ISR, and the last group for each first partition. */
  private record IsrGroups(List<Group> groups, Map<PartitionId, Group> lastGroupsByFirstId) {}

  /** Becomes one {@link IsrGroupProposal.Partitions}. */
  private static final class Group {
    final PartitionId firstId;

    /** Indexes into {@link #proposals}, by the bits of {@link #indexMask}. */
    final int[] proposalIndexes = new int[Long.SIZE];

    long indexMask;

    Group(PartitionId firstId) {
      this.firstId = firstId;
    }
  }

  public IsrProposalGrouping(List<IsrProposal> proposals) {
    this.proposals = proposals;
    for (int index = 0; index < proposals.size(); index++) {
      IsrProposal proposal = proposals.get(index);
      int offset = proposal.partitionId().partitionIndex() % Long.SIZE;
      Group group = findOrAddGroup(proposal, offset);
      group.indexMask |= 1L << offset;
      group.proposalIndexes[offset] = index;
    }
  }

  public List<IsrGroupProposal> buildGroupProposals() {
    List<IsrGroupProposal> groupProposals = new ArrayList<>(groupsByIsr.size());
    for (Map.Entry<List<Member>, IsrGroups> entry : groupsByIsr.entrySet()) {
      List<IsrGroupProposal.Partitions> partitions = new ArrayList<>();
      for (Group group : entry.getValue().groups()) {
        partitions.add(buildPartitions(group));
      }
      groupProposals.add(new IsrGroupProposal(entry.getKey(), partitions));
    }
    return groupProposals;
  }

  /**
   * Returns one outcome for each proposal, in order.
   *
   * @param groupOutcomes in the order of the partitions of {@link #buildGroupProposals}
   */
  public List<Outcome> listOutcomes(List<IsrGroupProposal.Outcomes> groupOutcomes) {
    Outcome[] outcomes = new Outcome[proposals.size()];
    Arrays.fill(outcomes, Outcome.COMMITTED);
    int groupIndex = 0;
    for (IsrGroups isrGroups : groupsByIsr.values()) {
      for (Group group : isrGroups.groups()) {
        IsrGroupProposal.Outcomes masks = groupOutcomes.get(groupIndex++);
        setOutcomes(outcomes, group, masks.supersededMask(), Outcome.SUPERSEDED);
        setOutcomes(outcomes, group, masks.refusedMask(), Outcome.REFUSED);
      }
    }
    return Arrays.asList(outcomes);
  }

  /** A second proposal for a partition starts another group. */
  private Group findOrAddGroup(IsrProposal proposal, int offset) {
    IsrGroups isrGroups =
        groupsByIsr.computeIfAbsent(
            proposal.isr(), _ -> new IsrGroups(new ArrayList<>(), new HashMap<>()));
    PartitionId partitionId = proposal.partitionId();
    var firstId = new PartitionId(partitionId.topicId(), partitionId.partitionIndex() - offset);
    Group group = isrGroups.lastGroupsByFirstId().get(firstId);
    if (group == null || (group.indexMask & (1L << offset)) != 0) {
      group = new Group(firstId);
      isrGroups.lastGroupsByFirstId().put(firstId, group);
      isrGroups.groups().add(group);
    }
    return group;
  }

  private IsrGroupProposal.Partitions buildPartitions(Group group) {
    int[] leaderEpochs = new int[Long.bitCount(group.indexMask)];
    int[] partitionEpochs = new int[leaderEpochs.length];
    int epochIndex = 0;
    for (long mask = group.indexMask; mask != 0; mask &= mask - 1, epochIndex++) {
      IsrProposal proposal = proposals.get(group.proposalIndexes[Long.numberOfTrailingZeros(mask)]);
      leaderEpochs[epochIndex] = proposal.leaderEpoch();
      partitionEpochs[epochIndex] = proposal.partitionEpoch();
    }
    return new IsrGroupProposal.Partitions(
        group.firstId.topicId(),
        group.firstId.partitionIndex(),
        group.indexMask,
        leaderEpochs,
        partitionEpochs);
  }

  private static void setOutcomes(
      Outcome[] outcomes, Group group, long indexMask, Outcome outcome) {
    for (long mask = indexMask & group.indexMask; mask != 0; mask &= mask - 1) {
      outcomes[group.proposalIndexes[Long.numberOfTrailingZeros(mask)]] = outcome;
    }
  }
}
