package io.quorumlog.controller.leadership;

import io.quorumlog.common.PartitionId;
import io.quorumlog.controllerclient.message.LivenessMessage.Heartbeat;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Completes the reassignments whose added replicas are in sync.
 *
 * <p>The same batch records WAL positions that the remaining ISR members reached after their copies
 * were complete. A disk that is restored to a state without its copy is therefore detected,
 * although the removed replicas can no longer reveal it.
 */
public final class ReassignmentCompletion {
  /** Each completion starts a leader epoch, so batches are paced like those of {@link Failback}. */
  private static final int MAX_COMPLETION_COUNT = 250;

  private ReassignmentCompletion() {}

  public static boolean isDue(PartitionTracker tracker) {
    return !tracker.getCompletableReassignments().isEmpty();
  }

  /**
   * Plans the next batch.
   *
   * @param heartbeats the current heartbeats of healthy brokers, by broker id
   */
  public static List<MetadataRecord> planBatch(
      ClusterImage image, PartitionTracker tracker, Map<Integer, Heartbeat> heartbeats) {
    List<MetadataRecord> records = new ArrayList<>();
    Map<Integer, Long> positionsByBrokerId = new TreeMap<>();
    for (var entry : tracker.getCompletableReassignments().entrySet()) {
      if (records.size() == MAX_COMPLETION_COUNT) {
        break;
      }
      PartitionId partitionId = entry.getKey();
      TopicImage topic = image.getTopic(partitionId.topicId());
      PartitionState state = image.getPartition(partitionId);
      if (topic == null
          || state == null
          || state.partitionEpoch() != entry.getValue().partitionEpoch()
          || !ReplicaChanges.canComplete(state, topic.getConfig())) {
        continue;
      }
      int[] memberIds =
          state.selectReplicas(state.isrMask() & state.computeMask(state.getTargetReplicas()));
      if (Arrays.stream(memberIds)
          .allMatch(
              brokerId ->
                  hasApplied(
                      image.getBroker(brokerId),
                      heartbeats.get(brokerId),
                      entry.getValue().endOffset()))) {
        records.add(ReplicaChanges.planCompletion(partitionId, state));
        for (int brokerId : memberIds) {
          BrokerRegistration broker = Objects.requireNonNull(image.getBroker(brokerId));
          long walPosition = Objects.requireNonNull(heartbeats.get(brokerId)).walPosition();
          if (walPosition > broker.walPosition()) {
            positionsByBrokerId.put(brokerId, walPosition);
          }
        }
      }
    }
    if (!positionsByBrokerId.isEmpty()) {
      records.add(new MetadataRecord.SetWalPositions(positionsByBrokerId));
    }
    return records;
  }

  private static boolean hasApplied(
      @Nullable BrokerRegistration broker, @Nullable Heartbeat heartbeat, long endOffset) {
    return broker != null
        && heartbeat != null
        && heartbeat.incarnationId().equals(broker.incarnationId())
        && heartbeat.appliedOffset() >= endOffset;
  }
}
