package io.quorumlog.controller.liveness;

import io.quorumlog.common.Endpoint;
import io.quorumlog.controllerclient.message.LivenessMessage.Heartbeat;
import io.quorumlog.controllerclient.message.Observation;
import io.quorumlog.controllerclient.message.Observation.Status;
import io.quorumlog.controllerclient.message.StandbyReport;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.runtime.Network;
import io.quorumlog.runtime.PauseAwareClock;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The other voters' observations of the brokers whose heartbeats the active controller lacks. The
 * heartbeats that they relay enter the {@link HeartbeatTable}.
 */
final class Standbys {
  private final Network network;
  private final PauseAwareClock clock;
  private final LivenessTimeouts timeouts;
  private final HeartbeatTable table;
  private final NodeHeaps heaps;
  private final Runnable reportListener;
  private List<StandbyLink> links = List.of();

  Standbys(
      Network network,
      PauseAwareClock clock,
      LivenessTimeouts timeouts,
      HeartbeatTable table,
      NodeHeaps heaps,
      Runnable reportListener) {
    this.heaps = heaps;
    this.network = network;
    this.clock = clock;
    this.timeouts = timeouts;
    this.table = table;
    this.reportListener = reportListener;
  }

  void setEndpoints(Map<Integer, Endpoint> endpoints) {
    closeConnections();
    links =
        endpoints.entrySet().stream()
            .map(
                voter ->
                    new StandbyLink(
                        network,
                        clock,
                        voter.getKey(),
                        voter.getValue(),
                        timeouts,
                        report -> applyReport(voter.getKey(), report)))
            .toList();
  }

  int getVoterCount() {
    return links.size() + 1;
  }

  void closeConnections() {
    links.forEach(StandbyLink::closeConnection);
  }

  /** Asks about those of {@code brokers} that are not observed alive here. */
  void sendQueries(List<BrokerRegistration> brokers) {
    Set<UUID> incarnationIds = new LinkedHashSet<>();
    boolean hasSuspect = false;
    for (BrokerRegistration broker : brokers) {
      if (table.observeProcess(broker.incarnationId()).status() != Status.ALIVE) {
        incarnationIds.add(broker.incarnationId());
        hasSuspect |= broker.state() != BrokerRegistration.State.FENCED;
      }
    }
    long periodNanos =
        hasSuspect ? timeouts.getTickNanos() / 2 : timeouts.getIdleQueryIntervalNanos();
    links.forEach(link -> link.sendQuery(incarnationIds, periodNanos));
  }

  int countResponsive() {
    int responsiveCount = 0;
    for (StandbyLink link : links) {
      responsiveCount += link.isResponsive() ? 1 : 0;
    }
    return responsiveCount;
  }

  /** Returns the recent observations of {@code incarnationId}, in a mutable list. */
  List<Observation> collectObservations(UUID incarnationId) {
    List<Observation> observations = new ArrayList<>();
    for (StandbyLink link : links) {
      Observation observation = link.getObservation(incarnationId);
      if (observation != null) {
        observations.add(observation);
      }
    }
    return observations;
  }

  /** Returns a standby that observes {@code incarnationId} alive, or null. */
  @Nullable StandbyLink findObserver(UUID incarnationId) {
    for (StandbyLink link : links) {
      Observation observation = link.getObservation(incarnationId);
      if (observation != null && observation.status() == Status.ALIVE) {
        return link;
      }
    }
    return null;
  }

  List<StandbyLink> listResponsiveLinks() {
    return links.stream().filter(StandbyLink::isResponsive).toList();
  }

  private void applyReport(int voterId, StandbyReport report) {
    heaps.recordController(voterId, report.maxHeapBytes());
    for (Heartbeat heartbeat : report.heartbeats()) {
      Observation observation = report.observations().get(heartbeat.incarnationId());
      if (observation != null) {
        table.recordRelayedHeartbeat(heartbeat, report.queryNanos() - observation.silenceNanos());
      }
    }
    if (!report.observations().isEmpty()) {
      reportListener.run();
    }
  }
}
