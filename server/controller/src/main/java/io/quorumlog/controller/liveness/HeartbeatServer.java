package io.quorumlog.controller.liveness;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.controllerclient.message.ControllerStatus;
import io.quorumlog.controllerclient.message.LivenessMessage;
import io.quorumlog.controllerclient.message.LivenessMessage.Heartbeat;
import io.quorumlog.controllerclient.message.LivenessMessage.Query;
import io.quorumlog.controllerclient.message.Observation;
import io.quorumlog.controllerclient.message.StandbyReport;
import io.quorumlog.raft.Voter;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.PauseAwareClock;
import io.quorumlog.runtime.Service;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@link Service#HEARTBEAT}: answers brokers' heartbeats with this controller's status, and
 * the active controller's queries with this controller's observations.
 */
final class HeartbeatServer {
  /**
   * An unchanged status is sent for every third heartbeat only, which saves most wake-ups of idle
   * brokers.
   */
  private static final int HEARTBEATS_PER_STATUS = 3;

  /** Brokers need a standby's status only while they cannot reach the active controller. */
  private static final int HEARTBEATS_PER_STANDBY_STATUS = 6;

  private static final long IDLE_CONNECTION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Learns of the events that should not wait for the next tick. */
  interface Listener {
    /** Reports {@code heartbeat}, and the one before it on the same connection. */
    void handleHeartbeat(Heartbeat heartbeat, @Nullable Heartbeat previous);

    /** Reports that the last heartbeat connection of a process has closed. */
    void handleDisconnect();
  }

  private final PauseAwareClock clock;
  private final HeartbeatTable table;
  private final Listener listener;
  private final Set<InboundLink> links = new LinkedHashSet<>();
  private boolean isActive;
  private ControllerStatus status = new ControllerStatus(0, Voter.NO_LEADER, 0);

  HeartbeatServer(PauseAwareClock clock, HeartbeatTable table, Listener listener) {
    this.clock = clock;
    this.table = table;
    this.listener = listener;
  }

  ConnectionHandler acceptConnection(Connection connection) {
    InboundLink link = new InboundLink(connection);
    links.add(link);
    return link;
  }

  /** Pushes the new leader to every broker, so that none has to poll for it. */
  void setLeader(int leaderEpoch, int leaderId, boolean isActive) {
    this.isActive = isActive;
    status = new ControllerStatus(leaderEpoch, leaderId, status.commitOffset());
    for (InboundLink link : links) {
      if (link.lastHeartbeat != null) {
        link.sendStatus();
      }
    }
  }

  void setCommitOffset(long commitOffset) {
    status = new ControllerStatus(status.leaderEpoch(), status.leaderId(), commitOffset);
  }

  /** Answers the latest query again, because an observation has changed. */
  void repeatReports() {
    for (InboundLink link : links) {
      if (link.lastQuery != null && !link.lastQuery.incarnationIds().isEmpty()) {
        link.sendReport(link.lastQuery);
      }
    }
  }

  /** Closes the connections whose peer has vanished. */
  void closeIdleConnections() {
    for (InboundLink link : List.copyOf(links)) {
      if (clock.hasElapsed(link.lastFrameNanos, IDLE_CONNECTION_TIMEOUT_NANOS)) {
        link.connection.close();
        link.handleClose(ConnectionHandler.CloseReason.ERROR);
      }
    }
  }

  /** A burst of commits would otherwise wake every broker once per controller and heartbeat. */
  private int getHeartbeatsPerStatus(boolean hasNewCommitOffset) {
    if (isActive) {
      return hasNewCommitOffset ? 1 : HEARTBEATS_PER_STATUS;
    }
    return hasNewCommitOffset ? HEARTBEATS_PER_STATUS : HEARTBEATS_PER_STANDBY_STATUS;
  }

  private final class InboundLink implements ConnectionHandler {
    private final Connection connection;
    private @Nullable Heartbeat lastHeartbeat;
    private @Nullable Query lastQuery;
    private long sentCommitOffset = -1;
    private int unansweredCount;
    private long lastFrameNanos = clock.getNanos();

    InboundLink(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void handleFrame(ByteBuf frame) {
      lastFrameNanos = clock.getNanos();
      switch (LivenessMessage.CODEC.decodeFully(frame)) {
        case Heartbeat heartbeat -> recordHeartbeat(heartbeat);
        case Query query -> {
          lastQuery = query;
          sendReport(query);
        }
      }
    }

    @Override
    public void handleClose(CloseReason reason) {
      links.remove(this);
      if (lastHeartbeat != null && table.recordDisconnect(lastHeartbeat.incarnationId())) {
        listener.handleDisconnect();
      }
    }

    private void recordHeartbeat(Heartbeat heartbeat) {
      Heartbeat previous = lastHeartbeat;
      if (previous == null) {
        table.recordConnect(heartbeat);
      } else if (!previous.incarnationId().equals(heartbeat.incarnationId())) {
        throw new MalformedMessageException(
            "incarnationId changed from %s to %s on one connection"
                .formatted(previous.incarnationId(), heartbeat.incarnationId()));
      }
      lastHeartbeat = heartbeat;
      table.recordHeartbeat(heartbeat, previous);
      listener.handleHeartbeat(heartbeat, previous);
      if (++unansweredCount >= getHeartbeatsPerStatus(status.commitOffset() != sentCommitOffset)
          || previous == null) {
        sendStatus();
      }
    }

    private void sendReport(Query query) {
      Map<UUID, Observation> observations = new LinkedHashMap<>();
      List<Heartbeat> heartbeats = new ArrayList<>();
      for (UUID incarnationId : query.incarnationIds()) {
        Observation observation = table.observeProcess(incarnationId);
        observations.put(incarnationId, observation);
        if (observation.status() == Observation.Status.ALIVE) {
          heartbeats.add(Objects.requireNonNull(table.getHeartbeat(incarnationId)));
        }
      }
      if (connection.isWritable()) {
        connection.sendMessage(
            StandbyReport.CODEC, new StandbyReport(query.queryNanos(), observations, heartbeats));
      }
    }

    private void sendStatus() {
      if (connection.isWritable()) {
        connection.sendMessage(ControllerStatus.CODEC, status);
        sentCommitOffset = status.commitOffset();
        unansweredCount = 0;
      }
    }
  }
}
