package io.quorumlog.controller.leadership;

import io.quorumlog.common.PartitionId;
import io.quorumlog.controllerclient.message.ControllerRequest.ProposeRemovals;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.MetadataRecord.PartitionChange;
import io.quorumlog.metadata.PartitionState;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * The peers that each broker has lost. A leader that reports such a loss did not fail together with
 * the peer, as it would in a power loss, so the peer need not stay in the ELR. Without a proposal,
 * the leader confirms each smaller ISR in a second entry.
 */
public final class RemovalProposals {
  private final Int2ObjectMap<ProposeRemovals> proposalsBySenderId = new Int2ObjectOpenHashMap<>();

  /**
   * Replaces the sender's proposal. Returns the batch that applies it to the peers which were
   * fenced before it arrived.
   */
  public List<MetadataRecord> recordProposal(ClusterImage image, ProposeRemovals proposal) {
    if (!isFromRegisteredIncarnation(image, proposal)) {
      return List.of();
    }
    ProposeRemovals previous = proposalsBySenderId.put(proposal.brokerId(), proposal);
    ChangeBatch batch = new ChangeBatch(image);
    if (Arrays.stream(proposal.peerIds())
        .filter(id -> previous == null || Arrays.binarySearch(previous.peerIds(), id) < 0)
        .anyMatch(id -> !isActive(image, id))) {
      for (PartitionId partitionId : image.listPartitionsOfBroker(proposal.brokerId())) {
        PartitionState state = Objects.requireNonNull(image.getPartition(partitionId));
        if (state.leaderId() == proposal.brokerId() && state.elrMask() != 0) {
          PartitionChange change =
              PartitionTransitions.keepState(partitionId.partitionIndex(), state);
          if (permitsRelease(image, state, change, batch.getMinIsr(partitionId, state))) {
            batch.addChange(partitionId, PartitionTransitions.releaseElr(change));
          }
        }
      }
    }
    return batch.buildRecords();
  }

  /**
   * Returns whether {@code change} keeps {@code minIsr} members, and its leader has proposed the
   * removal of every ELR member.
   */
  boolean permitsRelease(
      ClusterImage image, PartitionState state, PartitionChange change, int minIsr) {
    ProposeRemovals proposal = proposalsBySenderId.get(change.leaderId());
    return proposal != null
        && Integer.bitCount(change.isrMask()) >= minIsr
        && (change.elrMask() & ~state.computeMask(proposal.peerIds())) == 0
        && isFromRegisteredIncarnation(image, proposal);
  }

  private static boolean isActive(ClusterImage image, int brokerId) {
    BrokerRegistration broker = image.getBroker(brokerId);
    return broker != null && broker.state() == BrokerRegistration.State.ACTIVE;
  }

  private static boolean isFromRegisteredIncarnation(ClusterImage image, ProposeRemovals proposal) {
    BrokerRegistration sender = image.getBroker(proposal.brokerId());
    return sender != null && sender.brokerEpoch() == proposal.brokerEpoch();
  }
}
