package io.quorumlog.controller;

import io.quorumlog.common.LogThrottle;
import io.quorumlog.controller.liveness.BrokerContact;
import io.quorumlog.controller.liveness.LivenessMonitor;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.protocol.admin.AdminRequest;
import io.quorumlog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reserves the name of a deleted topic until every unfenced broker has applied the deletion. Most
 * requests name their topics, so a broker that lags would take a record or an offset commit for the
 * new topic as one for the old topic, acknowledge it, and delete it.
 *
 * <p>Those brokers must also have applied all fencings, so that none still follows a fenced leader.
 * Standbys keep the same reservations.
 */
final class DeletedTopicNames {
  private static final Logger LOG = LoggerFactory.getLogger(DeletedTopicNames.class);

  private final EventLoop loop;
  private final MetadataView committed;
  private final LivenessMonitor liveness;
  private final LogThrottle logThrottle = new LogThrottle();

  /** The end offset of the entry that deleted each reserved name. */
  private final Map<String, Long> endOffsetsByName = new HashMap<>();

  private long brokerChangeEndOffset;

  /**
   * A snapshot does not list deleted names, so all names are reserved until the live brokers have
   * reached its end offset. It is 0 from then on.
   */
  private long snapshotEndOffset;

  /** The unfenced brokers that were not alive at the last check. */
  private List<Integer> silentBrokerIds = List.of();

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
    for (UUID topicId : delta.deletedTopicIds()) {
      endOffsetsByName.put(Objects.requireNonNull(previous.getTopic(topicId)).getName(), endOffset);
    }
    if (!delta.changedBrokerIds().isEmpty()) {
      brokerChangeEndOffset = endOffset;
    }
    if (endOffset > previous.getEndOffset() + 1) {
      snapshotEndOffset = endOffset;
    }
    scheduleCheck();
  }

  /** Returns whether {@code request} would add a reserved name to {@code pendingImage}. */
  boolean createsReservedName(ClusterImage pendingImage, AdminRequest request) {
    if (!(request instanceof AdminRequest.CreateTopics creation) || creation.validateOnly()) {
      return false;
    }
    for (AdminRequest.TopicCreation topic : creation.topics()) {
      if (pendingImage.getTopic(topic.name()) == null && isReserved(topic.name())) {
        if (endOffsetsByName.containsKey(topic.name())
            && !silentBrokerIds.isEmpty()
            && logThrottle.tryAcquire(loop.getNanos())) {
          LOG.warn(
              "The creation of topic {} waits until the silent brokers {} return or are fenced, because they may still serve a deleted topic of that name",
              topic.name(),
              silentBrokerIds);
        }
        return true;
      }
    }
    return false;
  }

  private boolean isReserved(String name) {
    return snapshotEndOffset > 0
        || endOffsetsByName.containsKey(name)
        || committed.getImage().getTopic(name) != null;
  }

  private void scheduleCheck() {
    if (!checkScheduled && (snapshotEndOffset > 0 || !endOffsetsByName.isEmpty())) {
      checkScheduled = true;
      loop.schedule(
          MaintenanceTasks.INTERVAL_NANOS, () -> liveness.collectContacts(this::releaseNames));
    }
  }

  private void releaseNames(Map<Integer, BrokerContact> contacts) {
    long minAppliedOffset = Long.MAX_VALUE;
    long minLiveAppliedOffset = Long.MAX_VALUE;
    List<Integer> silentIds = new ArrayList<>();
    for (BrokerRegistration broker : committed.getImage().getBrokers()) {
      if (broker.state() != BrokerRegistration.State.FENCED) {
        BrokerContact contact = contacts.get(broker.brokerId());
        long appliedOffset = contact == null ? 0 : contact.heartbeat().appliedOffset();
        minAppliedOffset = Math.min(minAppliedOffset, appliedOffset);
        if (contact != null && contact.isAlive()) {
          minLiveAppliedOffset = Math.min(minLiveAppliedOffset, appliedOffset);
        } else {
          silentIds.add(broker.brokerId());
        }
      }
    }
    if (minLiveAppliedOffset >= snapshotEndOffset) {
      snapshotEndOffset = 0;
    }
    long releasedEndOffset = minAppliedOffset >= brokerChangeEndOffset ? minAppliedOffset : 0;
    endOffsetsByName.values().removeIf(endOffset -> endOffset <= releasedEndOffset);
    silentBrokerIds = endOffsetsByName.isEmpty() ? List.of() : silentIds;
    checkScheduled = false;
    scheduleCheck();
  }
}
