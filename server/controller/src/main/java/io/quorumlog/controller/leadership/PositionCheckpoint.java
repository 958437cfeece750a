package io.quorumlog.controller.leadership;

import io.quorumlog.controllerclient.message.LivenessMessage.Heartbeat;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.PartitionState;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Records the brokers' WAL positions, by which a later registration reveals a rollback.
 *
 * <p>The same batch forgets former ISR members once all ISR members have applied their removal.
 * From then on the recorded positions are later than every record that a former member
 * acknowledged, so a rollback that loses such a record is detected without it.
 */
public final class PositionCheckpoint {
  private PositionCheckpoint() {}

  /**
   * Plans one checkpoint.
   *
   * @param heartbeats the current heartbeats of healthy brokers, by broker id
   * @param changedBeforeNanos partitions that changed later keep their former members
   */
  public static List<MetadataRecord> planBatch(
      ClusterImage image,
      PartitionTracker tracker,
      Map<Integer, Heartbeat> heartbeats,
      long changedBeforeNanos) {
    ChangeBatch batch = new ChangeBatch(image);
    Map<Integer, Long> appliedOffsets = new HashMap<>();
    Map<Integer, Long> walPositions = new TreeMap<>();
    for (BrokerRegistration broker : image.getBrokers()) {
      Heartbeat heartbeat = heartbeats.get(broker.brokerId());
      if (heartbeat != null
          && heartbeat.incarnationId().equals(broker.incarnationId())
          && broker.state() != BrokerRegistration.State.FENCED) {
        appliedOffsets.put(broker.brokerId(), heartbeat.appliedOffset());
        if (heartbeat.walPosition() > broker.walPosition()) {
          walPositions.put(broker.brokerId(), heartbeat.walPosition());
        }
      }
    }
    if (!walPositions.isEmpty()) {
      batch.addBrokerRecord(new MetadataRecord.SetWalPositions(walPositions));
    }
    tracker
        .getPartitionsWithFormerMembers()
        .forEach(
            (partitionId, lastChange) -> {
              PartitionState state = image.getPartition(partitionId);
              // The positions of ELR members are not recorded here, and nothing commits below the
              // min ISR, so in both cases a former member can still reveal a rollback.
              if (state != null
                  && state.partitionEpoch() == lastChange.partitionEpoch()
                  && lastChange.appliedNanos() <= changedBeforeNanos
                  && state.elrMask() == 0
                  && Integer.bitCount(state.isrMask()) >= batch.getMinIsr(partitionId, state)
                  && Arrays.stream(state.selectReplicas(state.isrMask()))
                      .allMatch(
                          brokerId ->
                              appliedOffsets.getOrDefault(brokerId, -1L)
                                  >= lastChange.endOffset())) {
                batch.addChange(
                    partitionId,
                    PartitionTransitions.removeCandidates(
                        PartitionTransitions.keepState(partitionId.partitionIndex(), state),
                        PartitionTransitions.getFormerMemberMask(state)));
              }
            });
    return batch.buildRecords();
  }
}
