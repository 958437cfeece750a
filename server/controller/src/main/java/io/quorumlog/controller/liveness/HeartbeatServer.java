package io.quorumlog.controller.liveness;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.controllerclient.message.ControllerStatus;
import io.quorumlog.controllerclient.message.LivenessMessage;
import io.quorumlog.controllerclient.message.LivenessMessage.Heartbeat;
import io.quorumlog.controllerclient.message.LivenessMessage.QuerySilence;
import io.quorumlog.controllerclient.message.SilenceReport;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.raft.Voter;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.Service;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@link Service#HEARTBEAT}: records heartbeats by incarnation and answers with this
 * controller's status.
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
    void handleUnfencingRequest();

    /** See {@link SilenceReport#isFleetStable}. */
    boolean isFleetStable();

    void handleAppliedOffset(long appliedOffset);

    /** Reports that the last heartbeat connection of a process has closed. */
    void handleDisconnect();
  }

  private static final class Incarnation {
    Heartbeat heartbeat;
    long arrivalNanos;
    long lastProgressNanos;
    int connectionCount;

    Incarnation(Heartbeat heartbeat) {
      this.heartbeat = heartbeat;
    }
  }

  private final ObservedClock clock;
  private final LivenessTimeouts timeouts;
  private final Listener listener;
  private final CongestionEstimator congestion;

  /** Heartbeats have their own thread, and can be punctual while main loops and disks are not. */
  private final CongestionEstimator workCongestion;

  private final Map<UUID, Incarnation> incarnations = new LinkedHashMap<>();
  private final Set<InboundLink> links = new LinkedHashSet<>();
  private boolean isActive;
  private ControllerStatus status = new ControllerStatus(0, Voter.NO_LEADER, 0, 0);

  HeartbeatServer(ObservedClock clock, LivenessTimeouts timeouts, Listener listener) {
    this.clock = clock;
    this.timeouts = timeouts;
    this.listener = listener;
    this.workCongestion = new CongestionEstimator(clock, timeouts);
    this.congestion = new CongestionEstimator(clock, timeouts);
  }

  ConnectionHandler acceptConnection(Connection connection) {
    InboundLink link = new InboundLink(connection);
    links.add(link);
    return link;
  }

  /** Pushes the new leader to every broker, so that none has to poll for it. */
  void setLeader(int leaderEpoch, int leaderId, boolean isActive) {
    this.isActive = isActive;
    status =
        new ControllerStatus(
            leaderEpoch, leaderId, status.commitOffset(), status.timeoutExtensionNanos());
    for (InboundLink link : links) {
      if (link.incarnation != null) {
        link.sendStatus();
      }
    }
  }

  void setCommitOffset(long commitOffset) {
    status =
        new ControllerStatus(
            status.leaderEpoch(), status.leaderId(), commitOffset, getWorkTimeoutExtensionNanos());
  }

  void updateTimeoutExtension() {
    congestion.updateExtension();
    workCongestion.updateExtension();
    setCommitOffset(status.commitOffset());
  }

  /** Returns the extension of the timeouts that depend on a main loop or a disk. */
  long getWorkTimeoutExtensionNanos() {
    return Math.max(congestion.getExtensionNanos(), workCongestion.getExtensionNanos());
  }

  long getTimeoutExtensionNanos() {
    return congestion.getExtensionNanos();
  }

  /** Returns null if no heartbeat of {@code incarnationId} has arrived. */
  @Nullable BrokerContact getContact(UUID incarnationId) {
    Incarnation incarnation = incarnations.get(incarnationId);
    return incarnation == null ? null : describeContact(incarnation, clock.getNanos());
  }

  /** Returns the contacts of the registered incarnations, by broker id. */
  Map<Integer, BrokerContact> collectContacts(ClusterImage image) {
    long nowNanos = clock.getNanos();
    Map<Integer, BrokerContact> contacts = new HashMap<>();
    for (BrokerRegistration broker : image.getBrokers()) {
      Incarnation incarnation = incarnations.get(broker.incarnationId());
      if (incarnation != null) {
        contacts.put(broker.brokerId(), describeContact(incarnation, nowNanos));
      }
    }
    return contacts;
  }

  /** Returns the time since the last heartbeat, or since start-up if there was none. */
  long getSilenceNanos(UUID incarnationId) {
    Incarnation incarnation = incarnations.get(incarnationId);
    return clock.getNanos() - (incarnation == null ? 0 : incarnation.arrivalNanos);
  }

  boolean isConnected(UUID incarnationId) {
    Incarnation incarnation = incarnations.get(incarnationId);
    return incarnation != null && incarnation.connectionCount > 0;
  }

  /** Returns the broker ids of all heard processes, registered or not. */
  Set<Integer> collectHeardBrokerIds() {
    long nowNanos = clock.getNanos();
    Set<Integer> brokerIds = new HashSet<>();
    for (Incarnation incarnation : incarnations.values()) {
      if (isHeard(incarnation, nowNanos)) {
        brokerIds.add(incarnation.heartbeat.brokerId());
      }
    }
    return brokerIds;
  }

  Set<Integer> collectLiveBrokerIds(long periodNanos) {
    long nowNanos = clock.getNanos();
    Set<Integer> brokerIds = new HashSet<>();
    for (Incarnation incarnation : incarnations.values()) {
      if (!incarnation.heartbeat.stalled() && nowNanos - incarnation.arrivalNanos < periodNanos) {
        brokerIds.add(incarnation.heartbeat.brokerId());
      }
    }
    return brokerIds;
  }

  /**
   * Closes connections whose peer vanished, and forgets processes that are neither connected nor
   * registered.
   */
  void removeStaleEntries(ClusterImage image) {
    long nowNanos = clock.getNanos();
    for (InboundLink link : List.copyOf(links)) {
      if (nowNanos - link.lastFrameNanos > IDLE_CONNECTION_TIMEOUT_NANOS) {
        link.connection.close();
        link.handleClose(ConnectionHandler.CloseReason.ERROR);
      }
    }
    incarnations
        .values()
        .removeIf(
            incarnation -> {
              BrokerRegistration broker = image.getBroker(incarnation.heartbeat.brokerId());
              return incarnation.connectionCount == 0
                  && (broker == null
                      || !broker.incarnationId().equals(incarnation.heartbeat.incarnationId()));
            });
  }

  /** A burst of commits would otherwise wake every broker once per controller and heartbeat. */
  private int getHeartbeatsPerStatus(boolean hasNewCommitOffset) {
    if (isActive) {
      return hasNewCommitOffset ? 1 : HEARTBEATS_PER_STATUS;
    }
    return hasNewCommitOffset ? HEARTBEATS_PER_STATUS : HEARTBEATS_PER_STANDBY_STATUS;
  }

  private BrokerContact describeContact(Incarnation incarnation, long nowNanos) {
    return new BrokerContact(
        incarnation.heartbeat,
        nowNanos - incarnation.arrivalNanos,
        isHeard(incarnation, nowNanos),
        incarnation.arrivalNanos - incarnation.lastProgressNanos);
  }

  private boolean isHeard(Incarnation incarnation, long nowNanos) {
    return incarnation.connectionCount > 0
        && nowNanos - incarnation.arrivalNanos < timeouts.getSuspicionNanos();
  }

  private final class InboundLink implements ConnectionHandler {
    private final Connection connection;
    private @Nullable Incarnation incarnation;
    private long sentCommitOffset = -1;
    private int unansweredCount;
    private long lastFrameNanos = clock.getNanos();

    InboundLink(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void handleFrame(ByteBuf frame) {
      long previousFrameNanos = lastFrameNanos;
      lastFrameNanos = clock.getNanos();
      if (incarnation != null) {
        congestion.recordGap(incarnation.heartbeat.brokerId(), lastFrameNanos - previousFrameNanos);
      }
      switch (LivenessMessage.CODEC.decodeFully(frame)) {
        case Heartbeat heartbeat -> recordHeartbeat(heartbeat);
        case QuerySilence query -> answerQuery(query);
      }
    }

    @Override
    public void handleClose(CloseReason reason) {
      links.remove(this);
      if (incarnation != null && --incarnation.connectionCount == 0) {
        listener.handleDisconnect();
      }
    }

    private void recordHeartbeat(Heartbeat heartbeat) {
      if (incarnation == null) {
        incarnation =
            incarnations.computeIfAbsent(
                heartbeat.incarnationId(), _ -> new Incarnation(heartbeat));
        incarnation.connectionCount++;
      } else if (!incarnation.heartbeat.incarnationId().equals(heartbeat.incarnationId())) {
        throw new MalformedMessageException(
            "incarnationId changed from %s to %s on one connection"
                .formatted(incarnation.heartbeat.incarnationId(), heartbeat.incarnationId()));
      }
      if (heartbeat.requestsUnfencing() && !incarnation.heartbeat.requestsUnfencing()) {
        listener.handleUnfencingRequest();
      }
      workCongestion.recordGap(heartbeat.brokerId(), heartbeat.workDelayNanos());
      incarnation.heartbeat = heartbeat;
      incarnation.arrivalNanos = lastFrameNanos;
      if (!heartbeat.stalled()) {
        incarnation.lastProgressNanos = lastFrameNanos;
      }
      listener.handleAppliedOffset(heartbeat.appliedOffset());
      if (++unansweredCount >= getHeartbeatsPerStatus(status.commitOffset() != sentCommitOffset)) {
        sendStatus();
      }
    }

    private void answerQuery(QuerySilence query) {
      Map<UUID, Long> silences = new LinkedHashMap<>();
      query
          .incarnationIds()
          .forEach(incarnationId -> silences.put(incarnationId, getSilenceNanos(incarnationId)));
      connection.sendMessage(
          SilenceReport.CODEC,
          new SilenceReport(silences, collectHeardBrokerIds().size(), listener.isFleetStable()));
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
