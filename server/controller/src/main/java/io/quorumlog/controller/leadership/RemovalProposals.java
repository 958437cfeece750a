package io.quorumlog.controller.leadership;

import io.quorumlog.common.PartitionId;
import io.quorumlog.controllerclient.message.ControllerRequest.ProposeRemovals;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.MetadataRecord.PartitionChange;
import io.quorumlog.metadata.PartitionState;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The peers that each broker has lost. A leader that reports such a loss did not fail together with
 * the peer, as it would in a power loss, so the peer need not stay in the ELR. Without a proposal,
 * the leader confirms each smaller ISR in a second entry. So it does after an old one, which may be
 * about a cut link and does not show that the leader has outlasted the peer.
 */
public final class RemovalProposals {
  /** Longer than the fencing of a failed peer takes. */
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A broker's request, and since when its requests have named each peer. */
  private record Proposal(ProposeRemovals request, Int2LongMap receivedNanosByPeerId) {}

  private final Int2ObjectMap<Proposal> proposalsBySenderId = new Int2ObjectOpenHashMap<>();
  private final LongSupplier nanoClock;

  public RemovalProposals(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /**
   * Replaces the sender's proposal. Returns the batch that applies it to the peers which were
   * fenced before it arrived.
   */
  public List<MetadataRecord> recordProposal(ClusterImage image, ProposeRemovals proposal) {
    if (!isFromRegisteredIncarnation(image, proposal)) {
      return List.of();
    }
    Proposal previous = proposalsBySenderId.get(proposal.brokerId());
    Int2LongMap knownPeers =
        previous == null || previous.request().brokerEpoch() != proposal.brokerEpoch()
            ? new Int2LongOpenHashMap()
            : previous.receivedNanosByPeerId();
    Int2LongMap receivedNanosByPeerId = new Int2LongOpenHashMap();
    for (int peerId : proposal.peerIds()) {
      receivedNanosByPeerId.put(peerId, knownPeers.getOrDefault(peerId, nanoClock.getAsLong()));
    }
    proposalsBySenderId.put(proposal.brokerId(), new Proposal(proposal, receivedNanosByPeerId));
    ChangeBatch batch = new ChangeBatch(image);
    if (Arrays.stream(proposal.peerIds())
        .filter(id -> !knownPeers.containsKey(id))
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
   * Returns whether {@code change} keeps {@code minIsr} members, and its leader has recently
   * proposed the removal of every ELR member.
   */
  boolean permitsRelease(
      ClusterImage image, PartitionState state, PartitionChange change, int minIsr) {
    Proposal proposal = proposalsBySenderId.get(change.leaderId());
    if (proposal == null
        || Integer.bitCount(change.isrMask()) < minIsr
        || !isFromRegisteredIncarnation(image, proposal.request())) {
      return false;
    }
    long minReceivedNanos = nanoClock.getAsLong() - MAX_AGE_NANOS;
    for (int peerId : state.selectReplicas(change.elrMask())) {
      if (proposal.receivedNanosByPeerId().getOrDefault(peerId, Long.MIN_VALUE)
          < minReceivedNanos) {
        return false;
      }
    }
    return true;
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
