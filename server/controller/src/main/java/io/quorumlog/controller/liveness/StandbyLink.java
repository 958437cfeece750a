package io.quorumlog.controller.liveness;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.Endpoint;
import io.quorumlog.controllerclient.message.LivenessMessage;
import io.quorumlog.controllerclient.message.Observation;
import io.quorumlog.controllerclient.message.Observation.Status;
import io.quorumlog.controllerclient.message.StandbyReport;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.Network;
import io.quorumlog.runtime.PauseAwareClock;
import io.quorumlog.runtime.Service;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The active controller's connection to one standby, which it asks for observations. */
final class StandbyLink implements ConnectionHandler {
  private final Network network;
  private final PauseAwareClock clock;
  private final int controllerId;
  private final Endpoint endpoint;
  private final LivenessTimeouts timeouts;
  private final Consumer<StandbyReport> reportListener;
  private @Nullable Connection connection;
  private @Nullable StandbyReport report;
  private Set<UUID> queriedIds = Set.of();
  private long queryNanos = PauseAwareClock.NEVER;

  /** When the oldest unanswered query was sent. */
  private long unansweredSinceNanos = PauseAwareClock.NEVER;

  StandbyLink(
      Network network,
      PauseAwareClock clock,
      int controllerId,
      Endpoint endpoint,
      LivenessTimeouts timeouts,
      Consumer<StandbyReport> reportListener) {
    this.network = network;
    this.clock = clock;
    this.controllerId = controllerId;
    this.endpoint = endpoint;
    this.timeouts = timeouts;
    this.reportListener = reportListener;
  }

  /** Opens a connection on which this standby relays to another node. */
  Connection connectToRelay(ConnectionHandler handler) {
    return network.connect(controllerId, endpoint, Service.RELAY, handler);
  }

  /**
   * Asks about {@code incarnationIds}: at once if one of them is new, and otherwise if the last
   * query has been answered and is older than {@code periodNanos}.
   */
  void sendQuery(Set<UUID> incarnationIds, long periodNanos) {
    // After a network cut, a new connection is faster than TCP's retransmission backoff.
    if (clock.hasElapsed(unansweredSinceNanos, timeouts.maxSessionNanos() / 2)) {
      closeConnection();
    }
    if (!incarnationIds.containsAll(queriedIds)) {
      endSuspicionsExcept(incarnationIds);
    }
    boolean isDue =
        unansweredSinceNanos == PauseAwareClock.NEVER
            && (queryNanos == PauseAwareClock.NEVER || clock.hasElapsed(queryNanos, periodNanos));
    if (!isDue && queriedIds.containsAll(incarnationIds)) {
      return;
    }
    if (connection == null) {
      connection = network.connect(controllerId, endpoint, Service.HEARTBEAT, this);
    }
    queriedIds = incarnationIds;
    queryNanos = clock.getNanos();
    if (unansweredSinceNanos == PauseAwareClock.NEVER) {
      unansweredSinceNanos = queryNanos;
    }
    connection.sendMessage(
        LivenessMessage.CODEC, new LivenessMessage.Query(queryNanos, List.copyOf(incarnationIds)));
  }

  /** Returns whether the standby has answered a query of the last session timeout. */
  boolean isResponsive() {
    return report != null && !clock.hasElapsed(report.queryNanos(), timeouts.sessionNanos());
  }

  /** Returns the standby's observation, or null if it has not reported one recently. */
  @Nullable Observation getObservation(UUID incarnationId) {
    if (report == null || !isResponsive()) {
      return null;
    }
    Observation observation = report.observations().get(incarnationId);
    // Queries about a suspect are one tick apart. Longer silence needs a new report.
    return observation == null
        ? null
        : observation.addAge(
            Math.min(clock.getNanos() - report.queryNanos(), timeouts.getTickNanos()));
  }

  void closeConnection() {
    if (connection != null) {
      connection.close();
    }
    connection = null;
    report = null;
    unansweredSinceNanos = PauseAwareClock.NEVER;
  }

  @Override
  public void handleFrame(ByteBuf frame) {
    report = mergeReport(StandbyReport.CODEC.decodeFully(frame));
    unansweredSinceNanos = report.queryNanos() == queryNanos ? PauseAwareClock.NEVER : queryNanos;
    reportListener.accept(report);
  }

  /** An observation from one suspicion must not count for the next, which may start at once. */
  private void endSuspicionsExcept(Set<UUID> incarnationIds) {
    queriedIds = new HashSet<>(queriedIds);
    queriedIds.retainAll(incarnationIds);
    if (report != null) {
      report = mergeReport(report);
    }
  }

  /**
   * Returns {@code next} without the processes that are no longer suspected.
   *
   * <p>A standby reports a closed connection as {@link Status#UNCONNECTED} after a short time,
   * because it cannot tell an old close from one that belongs to the suspicion. A close that it has
   * reported during the suspicion stays evidence, so that a late peer or echo does not undo a
   * decision.
   */
  private StandbyReport mergeReport(StandbyReport next) {
    Map<UUID, Observation> observations = new HashMap<>();
    for (Map.Entry<UUID, Observation> entry : next.observations().entrySet()) {
      Observation observation = entry.getValue();
      Observation previous = report == null ? null : report.observations().get(entry.getKey());
      boolean wasDisconnected = previous != null && previous.status() == Status.DISCONNECTED;
      observations.put(
          entry.getKey(),
          wasDisconnected && observation.status() == Status.UNCONNECTED
              ? new Observation(Status.DISCONNECTED, observation.silenceNanos())
              : observation);
    }
    observations.keySet().retainAll(queriedIds);
    return new StandbyReport(
        next.queryNanos(), observations, next.heartbeats(), next.maxHeapBytes());
  }

  @Override
  public void handleClose(CloseReason reason) {
    closeConnection();
  }
}
