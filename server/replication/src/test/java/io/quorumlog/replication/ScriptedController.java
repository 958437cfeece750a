package io.quorumlog.replication;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.PartitionId;
import io.quorumlog.controllerclient.IsrProposal;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.ClusterImages;
import io.quorumlog.metadata.MetadataBatches;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.PartitionState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * A metadata log that a test changes by hand. It decides ISR proposals, but detects no failures.
 */
final class ScriptedController {
  static final UUID CLUSTER_ID = new UUID(7, 7);
  static final int MIN_ISR = 2;

  private final List<byte[]> entries = new ArrayList<>();
  private final Runnable commitListener;
  private ClusterImage image = ClusterImages.createEmpty();

  ScriptedController(Runnable commitListener) {
    this.commitListener = commitListener;
  }

  ClusterImage getImage() {
    return image;
  }

  List<byte[]> getEntries() {
    return entries;
  }

  PartitionState getState(PartitionId partitionId) {
    return Objects.requireNonNull(image.getPartition(partitionId));
  }

  void commitRecords(List<MetadataRecord> records) {
    image = image.applyRecords(entries.size() + 1, records).image();
    entries.add(MetadataBatches.encode(records));
    commitListener.run();
  }

  /** Replaces the previous incarnation, if any, and activates the broker. */
  void registerBroker(int brokerId, UUID incarnationId, Endpoint endpoint) {
    if (image.getBroker(brokerId) != null) {
      deactivateBroker(brokerId, BrokerRegistration.State.FENCED);
    }
    commitRecords(
        List.of(
            new MetadataRecord.RegisterBroker(
                new BrokerRegistration(
                    brokerId,
                    image.getLastBrokerEpoch() + 1,
                    incarnationId,
                    incarnationId,
                    endpoint,
                    endpoint,
                    "",
                    BrokerRegistration.State.FENCED,
                    0,
                    false))));
    activateBroker(brokerId);
  }

  void activateBroker(int brokerId) {
    List<MetadataRecord> records = new ArrayList<>();
    records.add(
        new MetadataRecord.ChangeBroker(brokerId, BrokerRegistration.State.ACTIVE, 0, false));
    for (PartitionId partitionId : image.listPartitionsOfBroker(brokerId)) {
      PartitionState state = getState(partitionId);
      int replicaBit = state.getReplicaBit(brokerId);
      if (state.leaderId() == PartitionState.NO_LEADER && (state.elrMask() & replicaBit) != 0) {
        records.add(createChange(partitionId, brokerId, replicaBit));
      }
    }
    commitRecords(records);
  }

  void fenceBroker(int brokerId) {
    deactivateBroker(brokerId, BrokerRegistration.State.FENCED);
  }

  /** Removes the broker from every ISR and moves its leaderships. */
  void deactivateBroker(int brokerId, BrokerRegistration.State newState) {
    List<MetadataRecord> records = new ArrayList<>();
    records.add(new MetadataRecord.ChangeBroker(brokerId, newState, 0, false));
    for (PartitionId partitionId : image.listPartitionsOfBroker(brokerId)) {
      PartitionState state = getState(partitionId);
      if (state.isInSync(brokerId)) {
        int isrMask = state.isrMask() & ~state.getReplicaBit(brokerId);
        for (int candidateId : state.selectReplicas(state.elrMask())) {
          isrMask =
              isrMask == 0 && isActive(candidateId) ? state.getReplicaBit(candidateId) : isrMask;
        }
        records.add(createChange(partitionId, selectLeader(state, isrMask), isrMask));
      }
    }
    commitRecords(records);
  }

  /**
   * Creates a topic whose partition i has the replicas {@code replicaSets.get(i)}, led by the
   * first.
   */
  List<PartitionId> createTopic(List<int[]> replicaSets) {
    UUID topicId = new UUID(1, entries.size());
    commitRecords(
        List.of(
            new MetadataRecord.CreateTopic(
                topicId,
                "topic-" + entries.size(),
                Map.of("min.insync.replicas", Integer.toString(MIN_ISR))),
            new MetadataRecord.AddPartitions(
                topicId,
                replicaSets.stream()
                    .map(
                        replicas ->
                            new MetadataRecord.NewPartition(
                                replicas, replicas[0], (1 << replicas.length) - 1))
                    .toList())));
    return IntStream.range(0, replicaSets.size())
        .mapToObj(index -> new PartitionId(topicId, index))
        .toList();
  }

  void changePartition(PartitionId partitionId, int leaderId, int... isrIds) {
    int isrMask = Arrays.stream(isrIds).map(getState(partitionId)::getReplicaBit).sum();
    commitRecords(List.of(createChange(partitionId, leaderId, isrMask)));
  }

  void moveLeader(PartitionId partitionId, int leaderId) {
    commitRecords(List.of(createChange(partitionId, leaderId, getState(partitionId).isrMask())));
  }

  List<IsrProposal.Outcome> decideProposals(List<IsrProposal> proposals) {
    List<MetadataRecord> records = new ArrayList<>();
    List<IsrProposal.Outcome> outcomes = new ArrayList<>();
    for (IsrProposal proposal : proposals) {
      PartitionState state = image.getPartition(proposal.partitionId());
      if (state == null || state.partitionEpoch() != proposal.partitionEpoch()) {
        outcomes.add(IsrProposal.Outcome.SUPERSEDED);
      } else if (proposal.isr().stream()
          .allMatch(member -> state.isInSync(member.brokerId()) || canJoin(member))) {
        int isrMask =
            proposal.isr().stream()
                .mapToInt(member -> state.getReplicaBit(member.brokerId()))
                .sum();
        records.add(createChange(proposal.partitionId(), selectLeader(state, isrMask), isrMask));
        outcomes.add(IsrProposal.Outcome.COMMITTED);
      } else {
        outcomes.add(IsrProposal.Outcome.REFUSED);
      }
    }
    commitRecords(records);
    return outcomes;
  }

  boolean isActive(int brokerId) {
    BrokerRegistration broker = image.getBroker(brokerId);
    return broker != null && broker.state() == BrokerRegistration.State.ACTIVE;
  }

  private boolean canJoin(IsrProposal.Member member) {
    return isActive(member.brokerId())
        && Objects.requireNonNull(image.getBroker(member.brokerId())).brokerEpoch()
            == member.brokerEpoch();
  }

  private static int selectLeader(PartitionState state, int isrMask) {
    if ((isrMask & state.getReplicaBit(state.leaderId())) != 0) {
      return state.leaderId();
    }
    return isrMask == 0 ? PartitionState.NO_LEADER : state.selectReplicas(isrMask)[0];
  }

  private MetadataRecord createChange(PartitionId partitionId, int leaderId, int isrMask) {
    PartitionState state = getState(partitionId);
    int elrMask =
        Integer.bitCount(isrMask) >= MIN_ISR ? 0 : (state.elrMask() | state.isrMask()) & ~isrMask;
    return new MetadataRecord.ChangePartitions(
        partitionId.topicId(),
        List.of(
            new MetadataRecord.PartitionChange(
                partitionId.partitionIndex(),
                leaderId,
                leaderId != state.leaderId(),
                isrMask,
                elrMask,
                0)));
  }
}
