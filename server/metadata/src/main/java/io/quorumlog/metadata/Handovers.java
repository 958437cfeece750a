package io.quorumlog.metadata;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.wire.Since;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The facts by which the controller decides whether a deposed leader could still acknowledge.
 * Nothing is dropped for its age or for a size limit. {@link MetadataFootprint} charges the
 * reservations, so they limit new topics instead.
 *
 * @param reservationsByName the names of deleted topics that may not be used yet
 * @param detachedProcessesByBrokerId the processes that have lost their registration and may run
 * @param stoppedBrokerIds the brokers that an operator has confirmed as stopped, and that have been
 *     neither registered nor unfenced since
 * @param presumedRestartOffsetsByBrokerId the end offset of each broker's last registration that
 *     was taken for a restart without a proof. The earlier process still runs if the later one has
 *     a copy of its disk, and its address.
 * @param relocatedBrokerIds the brokers that have been neither registered nor unfenced since the
 *     cluster's addresses changed. In a restored copy, their addresses are those of the original.
 */
public record Handovers(
    Map<String, Reservation> reservationsByName,
    Map<Integer, DetachedProcess> detachedProcessesByBrokerId,
    List<Integer> stoppedBrokerIds,
    @Since(7) Map<Integer, Long> presumedRestartOffsetsByBrokerId,
    @Since(9) List<Integer> relocatedBrokerIds) {
  static final Handovers EMPTY = new Handovers(Map.of(), Map.of(), List.of(), Map.of(), List.of());

  /**
   * Returns {@code endpoint} of a broker, or {@link Endpoint#UNKNOWN} if it may be an original's.
   */
  public Endpoint hideIfRelocated(int brokerId, Endpoint endpoint) {
    return relocatedBrokerIds.contains(brokerId) ? Endpoint.UNKNOWN : endpoint;
  }

  /**
   * Brokers of which one must have applied current metadata, or have stopped.
   *
   * @param unverifiedIds those of {@code brokerIds} whose membership may come from a copied disk,
   *     so that the process on the original disk counts too
   * @param includesEarlierProcesses whether all processes count that were already detached when the
   *     condition was computed
   * @param unregisteredIds the brokers that have left {@code brokerIds} by their unregistration
   */
  public record Condition(
      List<Integer> brokerIds,
      List<Integer> unverifiedIds,
      boolean includesEarlierProcesses,
      @Since(7) List<Integer> unregisteredIds) {}

  /** The conditions of a deleted topic's partitions, and the end offset of its deletion. */
  public record Reservation(long endOffset, List<Condition> conditions) {}

  /**
   * The processes of one broker that lost their registrations without a proof that they had ended,
   * the last one by the entry that ends at {@code endOffset}. A field in which they differ is null.
   *
   * @param hasKnownCopy whether a successor has reported that it runs on a copy of the directory,
   *     and may have its membership of an ELR from that copy
   */
  public record DetachedProcess(
      long endOffset,
      @Nullable UUID incarnationId,
      @Nullable UUID directoryId,
      @Nullable Endpoint internalEndpoint,
      @Since(9) boolean hasKnownCopy) {
    /** Returns whether {@code broker} may run on a copy of such a process's directory. */
    public boolean mayBeOriginalOf(BrokerRegistration broker) {
      return (directoryId == null || directoryId.equals(broker.directoryId()))
          && (hasKnownCopy || !broker.internalEndpoint().equals(internalEndpoint));
    }

    DetachedProcess mergeWith(DetachedProcess later) {
      return new DetachedProcess(
          later.endOffset,
          /* incarnationId= */ null,
          Objects.equals(directoryId, later.directoryId) ? directoryId : null,
          Objects.equals(internalEndpoint, later.internalEndpoint) ? internalEndpoint : null,
          hasKnownCopy || later.hasKnownCopy);
    }
  }

  /** Returns whether that broker has started on a copy of a disk whose process may still run. */
  public boolean hasKnownCopy(int brokerId) {
    DetachedProcess detached = detachedProcessesByBrokerId.get(brokerId);
    return detached != null && detached.hasKnownCopy();
  }
}
