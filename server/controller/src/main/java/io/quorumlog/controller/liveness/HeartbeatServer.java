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
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Service;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@link Service#HEARTBEAT}: answers brokers' heartbeats with this controller's status, and
 * the active controller's queries with this controller's observations.
 */
final class HeartbeatServer {
  /** Learns of the events that should not wait for the next tick. */
  interface Listener {
    /** Reports {@code heartbeat}, and the one before it on the same connection. */
    void handleHeartbeat(Heartbeat heartbeat, @Nullable Heartbeat previous);

    /** Reports that the last heartbeat connection of a process has closed. */
    void handleDisconnect();

    void handleEcho();
  }

  private final EventLoop loop;
  private final LivenessTimeouts timeouts;
  private final HeartbeatTable table;
  private final Listener listener;
  private final long maxHeapBytes;
  private final Set<InboundLink> links = new LinkedHashSet<>();

  /**
   * The connection of each process's latest heartbeat. An abandoned connection can deliver its
   * first heartbeat after its successor, so the order of connecting does not show which one is in
   * use.
   */
  private final Map<UUID, InboundLink> linksByIncarnationId = new HashMap<>();

  private int leaderEpoch;
  private int leaderId = Voter.NO_LEADER;
  private boolean isActive;
  private long commitOffset;
  private long backlogNanos;
  private boolean isSoleVoter;

  HeartbeatServer(
      EventLoop loop,
      LivenessTimeouts timeouts,
      HeartbeatTable table,
      long maxHeapBytes,
      Listener listener) {
    this.maxHeapBytes = maxHeapBytes;
    this.loop = loop;
    this.timeouts = timeouts;
    this.table = table;
    this.listener = listener;
  }

  void setSoleVoter(boolean isSoleVoter) {
    this.isSoleVoter = isSoleVoter;
  }

  ConnectionHandler acceptConnection(Connection connection) {
    InboundLink link = new InboundLink(connection);
    links.add(link);
    return link;
  }

  /**
   * Pushes the start and the end of this controller's own leadership to every broker. One that
   * becomes active also requests their heartbeats, of which it has had few as a standby. A standby
   * only answers the next heartbeat: its pushes would compete with the election's messages.
   */
  void setLeader(int newLeaderEpoch, int newLeaderId, boolean becomesActive) {
    if (newLeaderEpoch == leaderEpoch && newLeaderId == leaderId) {
      return;
    }
    boolean isOwnChange = isActive || becomesActive;
    isActive = becomesActive;
    leaderEpoch = newLeaderEpoch;
    leaderId = newLeaderId;
    for (InboundLink link : links) {
      link.hasSkippedAnswer = true;
      if (isOwnChange && link.lastHeartbeat != null) {
        link.sendStatus(
            becomesActive && table.expectHeartbeat(link.lastHeartbeat.incarnationId()), 0);
      }
    }
  }

  void setCommitOffset(long commitOffset) {
    this.commitOffset = commitOffset;
  }

  void setBacklogNanos(long backlogNanos) {
    this.backlogNanos = backlogNanos;
  }

  /** Tells every broker but the silent ones to free their clients. */
  void announceSilentBrokers(List<Integer> brokerIds) {
    for (InboundLink link : links) {
      if (link.lastHeartbeat != null && !brokerIds.contains(link.lastHeartbeat.brokerId())) {
        link.sendStatus(/* requestsHeartbeat= */ false, 0, brokerIds, 0);
      }
    }
  }

  /** Each {@code nonce} must be higher than all earlier ones. */
  void sendNonce(UUID incarnationId, long nonce) {
    InboundLink link = linksByIncarnationId.get(incarnationId);
    if (link != null) {
      link.sendStatus(/* requestsHeartbeat= */ false, 0, List.of(), nonce);
    }
  }

  /**
   * Returns whether the process is still connected, and has echoed {@code nonce} or a later one.
   */
  boolean hasEchoed(UUID incarnationId, long nonce) {
    InboundLink link = linksByIncarnationId.get(incarnationId);
    return link != null && link.echoedNonce >= nonce;
  }

  /** Answers the latest query again, because an observation has changed. */
  void repeatReports() {
    for (InboundLink link : links) {
      if (link.lastQuery != null && !link.lastQuery.incarnationIds().isEmpty()) {
        link.sendReport(link.lastQuery);
      }
    }
  }

  /** Closes the connections that have carried no frame since the previous call. */
  void closeIdleConnections() {
    for (InboundLink link : List.copyOf(links)) {
      if (link.isIdle) {
        link.connection.close();
        link.handleClose(ConnectionHandler.CloseReason.ERROR);
      }
      link.isIdle = true;
    }
  }

  private void requestHeartbeat(UUID incarnationId) {
    InboundLink link = linksByIncarnationId.get(incarnationId);
    // A broker that sends at its full rate needs no request.
    if (link != null && link.isSparse && table.expectHeartbeat(incarnationId)) {
      link.sendStatus(/* requestsHeartbeat= */ true, 0);
    }
  }

  private final class InboundLink implements ConnectionHandler {
    private final Connection connection;
    private @Nullable Heartbeat lastHeartbeat;
    private @Nullable Query lastQuery;
    private long sentCommitOffset = -1;
    private long echoedNonce;
    private boolean hasSkippedAnswer;
    private boolean isSparse;
    private boolean isIdle;

    InboundLink(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void handleFrame(ByteBuf frame) {
      isIdle = false;
      switch (LivenessMessage.CODEC.decodeFully(frame)) {
        case Heartbeat heartbeat -> recordHeartbeat(heartbeat);
        case LivenessMessage.Echo echo -> {
          echoedNonce = echo.nonce();
          listener.handleEcho();
        }
        case Query query -> {
          lastQuery = query;
          query.incarnationIds().forEach(HeartbeatServer.this::requestHeartbeat);
          sendReport(query);
        }
      }
    }

    @Override
    public void handleClose(CloseReason reason) {
      links.remove(this);
      if (lastHeartbeat != null) {
        linksByIncarnationId.remove(lastHeartbeat.incarnationId(), this);
      }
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
      linksByIncarnationId.put(heartbeat.incarnationId(), this);
      table.recordHeartbeat(heartbeat, previous);
      listener.handleHeartbeat(heartbeat, previous);
      isSparse = heartbeat.timing().intervalNanos() > timeouts.getIdleQueryIntervalNanos();
      // An unchanged status answers every second heartbeat, which saves wake-ups of idle brokers.
      if (hasSkippedAnswer || isSparse || commitOffset != sentCommitOffset) {
        sendStatus(/* requestsHeartbeat= */ false, heartbeat.timing().sendNanos());
      } else {
        hasSkippedAnswer = true;
      }
    }

    private void sendReport(Query query) {
      Map<UUID, Observation> observations = new LinkedHashMap<>();
      List<Heartbeat> heartbeats = new ArrayList<>();
      for (UUID incarnationId : query.incarnationIds()) {
        Observation observation = table.observeAsStandby(incarnationId);
        observations.put(incarnationId, observation);
        if (observation.status() == Observation.Status.ALIVE) {
          heartbeats.add(Objects.requireNonNull(table.getHeartbeat(incarnationId)));
        }
      }
      if (connection.isWritable()) {
        connection.sendMessage(
            StandbyReport.CODEC,
            new StandbyReport(query.queryNanos(), observations, heartbeats, maxHeapBytes));
      }
    }

    private void sendStatus(boolean requestsHeartbeat, long heartbeatSendNanos) {
      sendStatus(requestsHeartbeat, heartbeatSendNanos, List.of(), 0);
    }

    private void sendStatus(
        boolean requestsHeartbeat,
        long heartbeatSendNanos,
        List<Integer> silentBrokerIds,
        long nonce) {
      if (connection.isWritable()) {
        connection.sendMessage(
            ControllerStatus.CODEC,
            new ControllerStatus(
                leaderEpoch,
                leaderId,
                commitOffset,
                requestsHeartbeat,
                heartbeatSendNanos,
                loop.getWallClockMillis(),
                isSoleVoter,
                silentBrokerIds,
                nonce,
                backlogNanos));
        sentCommitOffset = commitOffset;
        hasSkippedAnswer = false;
      }
    }
  }
}
