package io.quorumlog.controller;

import io.quorumlog.common.ChangeCause;
import io.quorumlog.controller.leadership.SlowLeaderMoves;
import io.quorumlog.controllerclient.message.LivenessMessage.Heartbeat;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records in the metadata log which brokers refuse producers for lack of disk space, and moves
 * their leaderships to other ISR members, whichever decision has assigned them.
 */
final class FullBrokerMaintenance {
  private static final Logger LOG = LoggerFactory.getLogger(FullBrokerMaintenance.class);

  /** Bounds the partitions that a round visits while many disks are full. */
  private static final int MAX_SOURCE_COUNT = 4;

  private final ControllerContext context;
  private final DecisionPipeline pipeline;
  private int nextSourceId;

  FullBrokerMaintenance(ControllerContext context, DecisionPipeline pipeline) {
    this.context = context;
    this.pipeline = pipeline;
  }

  /** {@code heartbeats} are those of the unfenced brokers, by broker id. */
  void runRound(Map<Integer, Heartbeat> heartbeats) {
    recordFullBrokers(heartbeats);
    ClusterImage image = pipeline.getImage();
    SortedSet<Integer> fullIds = image.getFullBrokerIds();
    List<Integer> sourceIds =
        Stream.concat(
                fullIds.tailSet(nextSourceId).stream(), fullIds.headSet(nextSourceId).stream())
            .filter(brokerId -> context.tracker().getLeaderCount(brokerId) > 0)
            .limit(MAX_SOURCE_COUNT)
            .toList();
    if (!sourceIds.isEmpty()) {
      nextSourceId = sourceIds.getLast() + 1;
      pipeline.appendRecords(
          ChangeCause.FULL_DISK,
          SlowLeaderMoves.planFullDiskBatch(
              image, new TreeSet<>(sourceIds), context.tracker()::getLeaderCount));
    }
  }

  private void recordFullBrokers(Map<Integer, Heartbeat> heartbeats) {
    ClusterImage image = pipeline.getImage();
    SortedSet<Integer> fullIds =
        image.getBrokers().stream()
            .map(BrokerRegistration::brokerId)
            .filter(
                brokerId -> {
                  Heartbeat heartbeat = heartbeats.get(brokerId);
                  return heartbeat == null
                      ? image.getFullBrokerIds().contains(brokerId)
                      : heartbeat.isDiskNearlyFull();
                })
            .collect(Collectors.toCollection(TreeSet::new));
    if (!fullIds.equals(image.getFullBrokerIds())) {
      LOG.warn("The brokers that refuse producers for lack of disk space are now {}", fullIds);
      pipeline.appendRecords(List.of(new MetadataRecord.SetFullBrokers(List.copyOf(fullIds))));
    }
  }
}
