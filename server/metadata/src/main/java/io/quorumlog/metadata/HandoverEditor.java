package io.quorumlog.metadata;

import io.quorumlog.metadata.Handovers.DetachedProcess;
import io.quorumlog.metadata.Handovers.Reservation;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Applies the batch that ends at {@code endOffset} to a copy of the {@link Handovers}. */
final class HandoverEditor {
  private final long endOffset;
  private final NavigableMap<String, Reservation> reservations;
  private final NavigableMap<Integer, DetachedProcess> detachedProcesses;
  private final NavigableSet<Integer> stoppedBrokerIds;
  private final NavigableMap<Integer, Long> presumedRestartOffsets;
  private final NavigableSet<Integer> relocatedBrokerIds;

  HandoverEditor(Handovers previous, long endOffset) {
    this.endOffset = endOffset;
    reservations = new TreeMap<>(previous.reservationsByName());
    detachedProcesses = new TreeMap<>(previous.detachedProcessesByBrokerId());
    stoppedBrokerIds = new TreeSet<>(previous.stoppedBrokerIds());
    presumedRestartOffsets = new TreeMap<>(previous.presumedRestartOffsetsByBrokerId());
    relocatedBrokerIds = new TreeSet<>(previous.relocatedBrokerIds());
  }

  void reserveName(MetadataRecord.ReserveTopicName record) {
    reservations.put(record.name(), new Reservation(endOffset, record.conditions()));
  }

  void releaseNames(List<String> names) {
    names.forEach(reservations::remove);
  }

  void markStopped(int brokerId, @Nullable BrokerRegistration registration) {
    detachedProcesses.remove(brokerId);
    presumedRestartOffsets.remove(brokerId);
    if (registration == null || registration.state() == BrokerRegistration.State.FENCED) {
      stoppedBrokerIds.add(brokerId);
    }
  }

  void markRunning(int brokerId) {
    stoppedBrokerIds.remove(brokerId);
    relocatedBrokerIds.remove(brokerId);
  }

  void markRelocated(List<Integer> brokerIds) {
    relocatedBrokerIds.addAll(brokerIds);
  }

  void endDetachedProcess(int brokerId) {
    detachedProcesses.remove(brokerId);
  }

  void detachProcess(BrokerRegistration broker, boolean hasKnownCopy) {
    if (!stoppedBrokerIds.contains(broker.brokerId())) {
      detachedProcesses.merge(
          broker.brokerId(),
          new DetachedProcess(
              endOffset,
              broker.incarnationId(),
              broker.directoryId(),
              broker.internalEndpoint(),
              hasKnownCopy),
          DetachedProcess::mergeWith);
    }
  }

  void clearKnownCopy(int brokerId) {
    detachedProcesses.computeIfPresent(
        brokerId,
        (_, process) ->
            new DetachedProcess(
                process.endOffset(),
                process.incarnationId(),
                process.directoryId(),
                process.internalEndpoint(),
                /* hasKnownCopy= */ false));
  }

  void presumeRestart(int brokerId) {
    if (!stoppedBrokerIds.contains(brokerId)) {
      presumedRestartOffsets.put(brokerId, endOffset);
    }
  }

  Handovers buildHandovers() {
    return new Handovers(
        Collections.unmodifiableNavigableMap(reservations),
        Collections.unmodifiableNavigableMap(detachedProcesses),
        List.copyOf(stoppedBrokerIds),
        Collections.unmodifiableNavigableMap(presumedRestartOffsets),
        List.copyOf(relocatedBrokerIds));
  }
}
