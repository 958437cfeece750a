package io.quorumlog.controller;

import io.quorumlog.common.ChangeCause;
import io.quorumlog.controller.leadership.SlowLeaderMoves;
import io.quorumlog.controller.liveness.BrokerContact;
import io.quorumlog.controllerclient.message.PeerObservation;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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

  /** {@code contacts} are by broker id. */
  void runRound(Map<Integer, BrokerContact> contacts) {
    recordFullBrokers(contacts);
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
              image,
              new TreeSet<>(sourceIds),
              brokerId -> {
                BrokerContact contact = contacts.get(brokerId);
                return contact != null && contact.isAlive();
              },
              context.tracker()::getLeaderCount));
    }
  }

  private void recordFullBrokers(Map<Integer, BrokerContact> contacts) {
    ClusterImage image = pipeline.getImage();
    Set<Integer> reportedFullIds = collectFullPeerIds(contacts);
    SortedSet<Integer> fullIds =
        image.getBrokers().stream()
            .filter(
                broker -> isFull(image, broker, contacts.get(broker.brokerId()), reportedFullIds))
            .map(BrokerRegistration::brokerId)
            .collect(Collectors.toCollection(TreeSet::new));
    if (!fullIds.equals(image.getFullBrokerIds())) {
      LOG.warn("The brokers that refuse producers for lack of disk space are now {}", fullIds);
      pipeline.appendRecords(List.of(new MetadataRecord.SetFullBrokers(List.copyOf(fullIds))));
    }
  }

  /** The peers of a silent broker can report that it is full, and only it can withdraw that. */
  private static boolean isFull(
      ClusterImage image,
      BrokerRegistration broker,
      @Nullable BrokerContact contact,
      Set<Integer> reportedFullIds) {
    boolean wasFull = image.getFullBrokerIds().contains(broker.brokerId());
    if (broker.state() == BrokerRegistration.State.FENCED) {
      return wasFull;
    }
    if (contact != null && contact.isAlive()) {
      return contact.heartbeat().isDiskNearlyFull();
    }
    return wasFull || reportedFullIds.contains(broker.brokerId());
  }

  private static Set<Integer> collectFullPeerIds(Map<Integer, BrokerContact> contacts) {
    return contacts.values().stream()
        .filter(BrokerContact::isAlive)
        .flatMap(contact -> contact.heartbeat().peers().stream())
        .filter(PeerObservation::isDiskNearlyFull)
        .map(PeerObservation::brokerId)
        .collect(Collectors.toSet());
  }
}
