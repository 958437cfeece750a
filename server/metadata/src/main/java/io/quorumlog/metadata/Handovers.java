package io.quorumlog.metadata;

import io.quorumlog.common.Endpoint;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The facts by which the controller decides whether a deposed leader could still acknowledge.
 * Nothing is dropped for its age or for a size limit.
 *
 * @param reservationsByName the names of deleted topics that may not be used yet
 * @param detachedProcessesByBrokerId the processes that have lost their registration and may run
 * @param stoppedBrokerIds the brokers that an operator has confirmed as stopped, and that have been
 *     neither registered nor unfenced since
 */
public record Handovers(
    Map<String, Reservation> reservationsByName,
    Map<Integer, DetachedProcess> detachedProcessesByBrokerId,
    List<Integer> stoppedBrokerIds) {
  static final Handovers EMPTY = new Handovers(Map.of(), Map.of(), List.of());

  /**
   * Brokers of which one must have applied current metadata, or have stopped.
   *
   * @param includesEarlierProcesses whether that also applies to the processes of that broker which
   *     were already detached when the condition was computed
   */
  public record Condition(List<Integer> brokerIds, boolean includesEarlierProcesses) {}

  /** The conditions of a deleted topic's partitions, and the end offset of its deletion. */
  public record Reservation(long endOffset, List<Condition> conditions) {}

  /**
   * A process whose registration was removed or replaced by the entry that ends at {@code
   * endOffset}.
   *
   * @param location null if this stands for several processes, of which the last was detached there
   */
  public record DetachedProcess(long endOffset, @Nullable Location location) {}

  /** The data directory and the address of a process. Each has one owner at a time. */
  public record Location(UUID directoryId, Endpoint internalEndpoint) {
    static Location fromRegistration(BrokerRegistration broker) {
      return new Location(broker.directoryId(), broker.internalEndpoint());
    }

    boolean isTakenOverBy(BrokerRegistration successor) {
      return directoryId.equals(successor.directoryId())
          || internalEndpoint.equals(successor.internalEndpoint());
    }
  }
}
