package io.quorumlog.controller.balancer;

import io.quorumlog.common.BrokerIds;
import io.quorumlog.controller.leadership.ReplicaChanges;
import io.quorumlog.controller.placement.FailureDomains;
import io.quorumlog.controller.placement.PartitionMove;
import io.quorumlog.controller.placement.ReplicaCapacity;
import io.quorumlog.controller.placement.ReplicaPlacer;
import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicConfigCatalog;
import io.quorumlog.metadata.TopicImage;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Turns the balancer's moves into ordinary reassignments. The plan was made on an earlier image, so
 * each move is checked again, and dropped if a failure or an operator has intervened.
 */
public final class MoveStarts {
  private MoveStarts() {}

  /** Returns the records that start the valid ones of {@code moves}, and counts those. */
  public static List<MetadataRecord> planBatch(
      ClusterImage image, ReplicaPlacer placer, ReplicaCapacity capacity, List<QueuedMove> moves) {
    List<MetadataRecord> records = new ArrayList<>();
    for (QueuedMove queued : isEnabled(image) ? moves : List.<QueuedMove>of()) {
      TopicImage topic = image.getTopic(queued.partitionId().topicId());
      PartitionState state = image.getPartition(queued.partitionId());
      PartitionMove move = queued.move();
      if (topic != null
          && state != null
          && !isManual(topic)
          && isSettled(state)
          && !image.getFullBrokerIds().contains(move.replicas()[0])
          && Arrays.equals(state.replicas(), move.previousReplicas())
          && BrokerIds.countNodes(IntList.of(move.replicas())) == move.replicas().length
          && FailureDomains.keepsDomains(image, state.replicas(), move.replicas())
          && state.replicas().length + move.listReceiverIds().length
              <= PartitionState.MAX_REPLICA_COUNT
          && Arrays.stream(move.listReceiverIds())
              .allMatch(
                  brokerId ->
                      canReceive(image, brokerId) && capacity.getAvailableCount(brokerId) > 0)) {
        records.add(
            Objects.requireNonNull(
                ReplicaChanges.planStart(queued.partitionId(), state, move.replicas())));
        capacity.reserveReplicas(move.listReceiverIds());
        placer.movePartition(state.replicas(), move.replicas());
      }
    }
    return records;
  }

  static boolean isEnabled(ClusterImage image) {
    return image
        .getBrokerConfigs()
        .getValue(BrokerConfigs.CLUSTER_DEFAULT, BrokerConfigs.BALANCER_ENABLED);
  }

  /** Returns whether an operator manages the replicas of {@code topic}. */
  static boolean isManual(TopicImage topic) {
    return switch (TopicConfigCatalog.PLACEMENT_MODE.parseValue(topic.getConfig().overrides())) {
      case "manual" -> true;
      case "automatic" -> false;
      default -> topic.isPinned();
    };
  }

  /** Returns whether all replicas are in sync, the preferred one leads, and none is being moved. */
  static boolean isSettled(PartitionState state) {
    return state.reassignment() == null
        && state.leaderId() == state.replicas()[0]
        && Integer.bitCount(state.isrMask()) == state.replicas().length;
  }

  private static boolean canReceive(ClusterImage image, int brokerId) {
    BrokerRegistration broker = image.getBroker(brokerId);
    return broker != null
        && broker.state() == BrokerRegistration.State.ACTIVE
        && !image.getFullBrokerIds().contains(brokerId)
        && !image.getBrokerConfigs().getValue(brokerId, BrokerConfigs.CORDONED);
  }
}
