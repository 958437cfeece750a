package io.quorumlog.controller;

import io.quorumlog.common.LogThrottle;
import io.quorumlog.common.PartitionId;
import io.quorumlog.controller.leadership.HandoverRule;
import io.quorumlog.controller.liveness.BrokerContact;
import io.quorumlog.controller.liveness.LivenessMonitor;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.Handovers.Reservation;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.admin.AdminRequest;
import io.quorumlog.runtime.EventLoop;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reserves the name of a deleted topic until every unfenced broker has applied the deletion. Most
 * requests name their topics, so a broker that lags would take a record or an offset commit for the
 * new topic as one for the old topic, acknowledge it, and delete it.
 *
 * <p>Those brokers must also have applied all fencings and coordinator changes, so that none still
 * follows a deposed leader. The image holds the reservation. It is released once {@link
 * HandoverRule} also finds that none of the other brokers can acknowledge without an unfenced one.
 */
final class DeletedTopicNames {
  private static final Logger LOG = LoggerFactory.getLogger(DeletedTopicNames.class);

  /** A healthy broker reports a deletion long before this many checks. */
  private static final int WARNING_CHECK_COUNT = 10;

  /** Bounds the size of an entry. The next check finds the remaining names. */
  private static final int MAX_RELEASED_NAME_COUNT = 10_000;

  private final EventLoop loop;
  private final MetadataView committed;
  private final LivenessMonitor liveness;
  private final LogThrottle logThrottle = new LogThrottle();

  /** The end offset of the last entry that changed a broker or a coordinator. */
  private long roleChangeEndOffset;

  /** The broker with the oldest metadata at the last check. */
  private int laggingBrokerId;

  /** The reservations of the image whose conditions held at the last check, by topic name. */
  private Map<String, Reservation> releasableReservations = Map.of();

  private int checksWithoutReleaseCount;
  private boolean checkScheduled;

  DeletedTopicNames(EventLoop loop, MetadataView committed, LivenessMonitor liveness) {
    this.loop = loop;
    this.committed = committed;
    this.liveness = liveness;
  }

  /** Follows the committed image. */
  void applyDelta(MetadataDelta delta) {
    ClusterImage previous = delta.previousImage();
    long endOffset = delta.image().getEndOffset();
    boolean isSnapshot = endOffset > previous.getEndOffset() + 1;
    if (isSnapshot || !delta.changedBrokerIds().isEmpty() || changesCoordinator(delta)) {
      roleChangeEndOffset = endOffset;
    }
    scheduleCheck();
  }

  /** Returns whether {@code request} must wait for the metadata of an unfenced broker. */
  boolean createsReservedName(ClusterImage pendingImage, AdminRequest request) {
    if (!(request instanceof AdminRequest.CreateTopics creation) || creation.validateOnly()) {
      return false;
    }
    for (AdminRequest.TopicCreation topic : creation.topics()) {
      if (pendingImage.getTopic(topic.name()) == null
          && waitsForUnfencedBroker(pendingImage, topic.name())) {
        if (checksWithoutReleaseCount >= WARNING_CHECK_COUNT
            && logThrottle.tryAcquire(loop.getNanos())) {
          LOG.warn(
              "The creation of topic {} waits until broker {} reports current metadata or is fenced, because it may still serve a deleted topic of that name",
              topic.name(),
              laggingBrokerId);
        }
        return true;
      }
    }
    return false;
  }

  /** Returns the record that releases the names whose conditions hold, or none. */
  List<MetadataRecord> planRelease(ClusterImage pendingImage) {
    Map<String, Reservation> pending = pendingImage.getHandovers().reservationsByName();
    List<String> names =
        releasableReservations.entrySet().stream()
            .filter(entry -> entry.getValue().equals(pending.get(entry.getKey())))
            .map(Map.Entry::getKey)
            .limit(MAX_RELEASED_NAME_COUNT)
            .toList();
    releasableReservations = Map.of();
    return names.isEmpty() ? List.of() : List.of(new MetadataRecord.ReleaseTopicNames(names));
  }

  /** A name that other brokers block does not wait: its creation fails, and names those brokers. */
  private boolean waitsForUnfencedBroker(ClusterImage pendingImage, String name) {
    return pendingImage.getHandovers().reservationsByName().containsKey(name)
        && HandoverRule.findBlockingBrokers(pendingImage, name).isEmpty();
  }

  private static boolean changesCoordinator(MetadataDelta delta) {
    TopicImage previous = delta.previousImage().getTopic(TopicImage.OFFSETS_TOPIC_NAME);
    TopicImage current = delta.image().getTopic(TopicImage.OFFSETS_TOPIC_NAME);
    return previous != null
        && current != null
        && delta.changedPartitions().stream()
            .filter(partitionId -> partitionId.topicId().equals(previous.getId()))
            .mapToInt(PartitionId::partitionIndex)
            .anyMatch(index -> previous.getLeaderId(index) != current.getLeaderId(index));
  }

  private void scheduleCheck() {
    if (!checkScheduled && !committed.getImage().getHandovers().reservationsByName().isEmpty()) {
      checkScheduled = true;
      loop.schedule(
          MaintenanceTasks.INTERVAL_NANOS, () -> liveness.collectContacts(this::releaseNames));
    }
  }

  private void releaseNames(Map<Integer, BrokerContact> contacts) {
    long minAppliedOffset = Long.MAX_VALUE;
    for (BrokerRegistration broker : committed.getImage().getBrokers()) {
      BrokerContact contact = contacts.get(broker.brokerId());
      long appliedOffset = contact == null ? 0 : contact.heartbeat().appliedOffset();
      if (appliedOffset < minAppliedOffset && broker.state() != BrokerRegistration.State.FENCED) {
        minAppliedOffset = appliedOffset;
        laggingBrokerId = broker.brokerId();
      }
    }
    long releasedEndOffset = minAppliedOffset >= roleChangeEndOffset ? minAppliedOffset : 0;
    releasableReservations =
        HandoverRule.findReleasableNames(committed.getImage(), releasedEndOffset);
    checksWithoutReleaseCount =
        !releasableReservations.isEmpty()
                || releasedEndOffset >= committed.getImage().getEndOffset()
            ? 0
            : checksWithoutReleaseCount + 1;
    checkScheduled = false;
    scheduleCheck();
  }
}
