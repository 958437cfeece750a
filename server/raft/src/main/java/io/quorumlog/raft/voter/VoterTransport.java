package io.quorumlog.raft.voter;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.FeatureRange;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.raft.Voter;
import io.quorumlog.raft.cluster.ActiveClock;
import io.quorumlog.raft.cluster.ControllerDirectory;
import io.quorumlog.raft.cluster.VoterLink;
import io.quorumlog.raft.cluster.VoterLinks;
import io.quorumlog.raft.cluster.VoterSet;
import io.quorumlog.raft.election.VoterTiming;
import io.quorumlog.raft.log.MetadataLog;
import io.quorumlog.raft.message.VoterMessage;
import io.quorumlog.raft.message.VoterMessage.Envelope;
import io.quorumlog.raft.message.VoterMessage.Ping;
import io.quorumlog.raft.message.VoterMessage.Pong;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.Network;
import io.quorumlog.runtime.NodeIdentity;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.Service;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connections between one voter and its peers: an outbound one for its requests and an inbound
 * one for theirs. Messages of another cluster, or of a copy of this one, go no further than this
 * class.
 */
final class VoterTransport implements VoterLink.Listener<Envelope> {
  private static final Logger LOG = LoggerFactory.getLogger(VoterTransport.class);
  private static final int REFUSED_PINGS_BEFORE_WARNING = 10;

  private static final int MAX_ANNOUNCEMENT_COUNT = 2 * VoterSet.MAX_SIZE;

  private record Announcement(Endpoint endpoint, long pingNanos) {}

  /** Receives messages and the changes of connections. */
  interface Listener {
    void handleRequest(Envelope request, Consumer<VoterMessage> responder);

    void handleResponse(int peerId, VoterMessage response);

    /** A controller of {@code clusterId}, which is not a foreign one, has sent a ping. */
    void handleAnnouncement(int peerId, UUID clusterId);

    /** Returns the epoch that this node leads, or 0. */
    int getLedEpoch();

    /** Returns the current leader, or {@link Voter#NO_LEADER}. */
    int getLeaderId();

    /** See {@link Pong#reachableIds}. */
    List<Integer> listReachableIds();

    /** The outbound connection was established or has drained. */
    void handleWritable(int peerId);

    /** The outbound connection has ended, and the next one may reach another process. */
    void handleDisconnect(int peerId);

    /**
     * The peer has closed its connections in both directions, which a running one does not do. If
     * that misleads, it costs only a pre-vote, which the other voters refuse.
     */
    void handleCrash(int peerId);
  }

  private final NodeRuntime runtime;
  private final NodeIdentity identity;
  private final MetadataLog log;
  private final Listener listener;
  private final ControllerDirectory directory;
  private final ActiveClock clock;
  private final Endpoint ownEndpoint;
  private final VoterLink.Protocol<Envelope> protocol;
  private final VoterLinks<Envelope> links;

  /**
   * The controllers that have pinged this one within the timeout of a link. A leader or candidate
   * may not be in this node's log yet, and a non-voter is in none.
   */
  private final Map<Integer, Announcement> announcements = new TreeMap<>();

  private final Map<Integer, InboundHandler> inboundHandlers = new TreeMap<>();
  private final Map<Integer, UUID> directoryIds = new TreeMap<>();

  /** Those of this node and of the connected peers. */
  private final Map<Integer, FeatureRange> supportedLevels = new TreeMap<>();

  private final Map<Integer, String> racks = new TreeMap<>();

  private long lastLinkUpdateNanos;

  VoterTransport(
      NodeRuntime runtime,
      Network network,
      ActiveClock clock,
      NodeIdentity identity,
      Endpoint ownEndpoint,
      FeatureRange ownLevels,
      String ownRack,
      ControllerDirectory directory,
      VoterTiming timing,
      MetadataLog log,
      Listener listener) {
    this.runtime = runtime;
    this.identity = identity;
    this.log = log;
    this.listener = listener;
    this.directory = directory;
    this.clock = clock;
    this.ownEndpoint = ownEndpoint;
    directoryIds.put(identity.nodeId(), identity.directoryId());
    supportedLevels.put(identity.nodeId(), ownLevels);
    racks.put(identity.nodeId(), ownRack);
    protocol =
        new VoterLink.Protocol<>(
            Service.RAFT,
            Envelope.CODEC,
            timing.getResponseTimeoutNanos(),
            timing.getConnectionTimeoutNanos(),
            timing.getHeartbeatIntervalNanos());

    links = new VoterLinks<>(network, clock, protocol, this);
    VoterMessage.linkFailoverCodecs();
    network.serve(Service.RAFT, InboundHandler::new);
  }

  Set<Integer> getPeerIds() {
    return links.getIds();
  }

  @Nullable Endpoint findEndpoint(int nodeId) {
    return nodeId == identity.nodeId() ? ownEndpoint : links.findEndpoint(nodeId);
  }

  /** Returns whether {@code peerId} is connected and has joined this node's cluster. */
  boolean isClusterMember(int peerId) {
    return directory.hasReported(peerId, log.getState().clusterId());
  }

  @Nullable UUID getDirectoryId(int voterId) {
    return directoryIds.get(voterId);
  }

  @Nullable FeatureRange findSupportedLevels(int nodeId) {
    return supportedLevels.get(nodeId);
  }

  /** Returns the last reported rack of each of {@code voters} that has reported one. */
  Map<Integer, String> collectRacks(VoterSet voters) {
    Map<Integer, String> voterRacks = new TreeMap<>(racks);
    voterRacks.keySet().retainAll(voters.getIds());
    return voterRacks;
  }

  boolean isConnected(int peerId) {
    VoterLink<Envelope> link = links.findLink(peerId);
    return link != null && link.isConnected();
  }

  boolean isWritable(int peerId) {
    VoterLink<Envelope> link = links.findLink(peerId);
    return link != null && link.isWritable();
  }

  void sendRequest(int peerId, VoterMessage request) {
    VoterLink<Envelope> link = links.findLink(peerId);
    if (link != null) {
      link.sendMessage(createEnvelope(request));
    }
  }

  void updateLinks() {
    lastLinkUpdateNanos = clock.getNanos();
    announcements
        .values()
        .removeIf(
            announcement -> clock.getNanos() - announcement.pingNanos() > protocol.timeoutNanos());
    SortedMap<Integer, Endpoint> endpoints = directory.collectEndpoints();
    announcements.forEach(
        (peerId, announcement) -> endpoints.putIfAbsent(peerId, announcement.endpoint()));
    endpoints.remove(identity.nodeId());
    if (links.setEndpoints(endpoints)) {
      directoryIds
          .keySet()
          .removeIf(nodeId -> nodeId != identity.nodeId() && !endpoints.containsKey(nodeId));
    }
  }

  void handleTick() {
    // Pings and pongs carry the addresses, so those change at most once per keep-alive.
    if (clock.getNanos() - lastLinkUpdateNanos >= protocol.keepaliveIntervalNanos()) {
      updateLinks();
    }
    links.handleTick();
  }

  @Override
  public Envelope createKeepalive() {
    return createEnvelope(new Ping(ownEndpoint, directory.collectAdvertisedEndpoints()));
  }

  /** Only the leader's pongs restart an election timeout. */
  @Override
  public boolean isLinkIdle(int peerId) {
    return listener.getLeaderId() != Voter.NO_LEADER
        && listener.getLeaderId() != peerId
        && isClusterMember(peerId);
  }

  @Override
  public void handleConnect(int peerId) {
    listener.handleWritable(peerId);
  }

  @Override
  public void handleWritable(int peerId) {
    listener.handleWritable(peerId);
  }

  @Override
  public void handleMessage(int peerId, Envelope response) {
    if (response.senderId() != peerId) {
      throw new MalformedMessageException(
          "expected nodeId=%d at its address, got nodeId=%d"
              .formatted(peerId, response.senderId()));
    }
    if (response.message() instanceof Pong pong) {
      directoryIds.put(peerId, pong.directoryId());
      supportedLevels.put(peerId, pong.supportedLevels());
      racks.put(peerId, pong.rack());
      directory.recordAdvertisedEndpoint(
          Objects.requireNonNull(links.findEndpoint(peerId)), pong.endpoint());
      directory.recordClusterId(peerId, response.clusterId());
      directory.recordVoters(peerId, pong.voters());
      UUID pinnedId = log.getState().clusterId();
      UUID majorityId = directory.findClusterToJoin();
      if (pinnedId != null) {
        directory.checkPinnedClusterId(pinnedId, runtime.getDisk());
      } else if (majorityId != null) {
        // A voter that lost only its state file may have the longest log, and must be able to win.
        log.setState(log.getState().withClusterId(majorityId));
      }
    }
    if (!isForeign(response)) {
      listener.handleResponse(peerId, response.message());
    }
  }

  @Override
  public void handleDisconnect(int peerId) {
    directory.removeReports(peerId);
    supportedLevels.remove(peerId);
    listener.handleDisconnect(peerId);
    detectCrash(peerId);
  }

  private void recordAnnouncement(int peerId, Endpoint endpoint) {
    if (announcements.size() < MAX_ANNOUNCEMENT_COUNT || announcements.containsKey(peerId)) {
      announcements.put(peerId, new Announcement(endpoint, clock.getNanos()));
      if (!endpoint.equals(links.findEndpoint(peerId))) {
        updateLinks();
      }
    }
  }

  private void detectCrash(int peerId) {
    VoterLink<Envelope> link = links.findLink(peerId);
    if (link != null && link.isClosedByVoter() && !inboundHandlers.containsKey(peerId)) {
      listener.handleCrash(peerId);
    }
  }

  private boolean isForeign(Envelope envelope) {
    UUID pinnedId = log.getState().clusterId();
    return pinnedId != null
        && envelope.clusterId() != null
        && !pinnedId.equals(envelope.clusterId());
  }

  private Envelope createEnvelope(VoterMessage message) {
    return new Envelope(
        identity.nodeId(), log.getState().clusterId(), directory.getVoters().version(), message);
  }

  private VoterLink<Envelope> getLink(int peerId) {
    return Objects.requireNonNull(links.findLink(peerId));
  }

  private final class InboundHandler implements ConnectionHandler {
    private final Connection connection;
    private int peerId = -1;
    private boolean isAdmitted;
    private long refusedPingCount;

    InboundHandler(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void handleFrame(ByteBuf frame) {
      Envelope request = Envelope.CODEC.decodeFully(frame);
      boolean isPing = request.message() instanceof Ping;
      if (request.message() instanceof Ping ping) {
        handlePing(request, ping);
      }
      if (!isAdmitted || isForeign(request) || links.findLink(request.senderId()) == null) {
        runtime.countEvent("raft.foreign_message_dropped");
        return;
      }
      if (peerId != request.senderId()) {
        registerPeer(request.senderId());
      }
      if (!isPing) {
        listener.handleRequest(request, this::sendResponse);
      }
    }

    @Override
    public void handleClose(CloseReason reason) {
      if (inboundHandlers.remove(peerId, this)) {
        detectCrash(peerId);
      }
    }

    /** A refused ping is answered too: under an alias, the pong is what admits this node. */
    private void handlePing(Envelope request, Ping ping) {
      int senderId = request.senderId();
      UUID clusterId = request.clusterId();
      if (!isForeign(request)) {
        // Each ping is checked, which corrects an address from an outdated report.
        isAdmitted |= directory.admitController(senderId, ping.endpoint(), ping.voterEndpoints());
        if (!isAdmitted) {
          reportRefusal(senderId, ping);
        }
      }
      sendResponse(
          new Pong(
              ownEndpoint,
              identity.directoryId(),
              listener.getLedEpoch(),
              directory.createReport(isAdmitted ? log.findLatestVoters() : null),
              log.getCommittedVoterSetVersion(),
              listener.listReachableIds(),
              Objects.requireNonNull(findSupportedLevels(identity.nodeId())),
              racks.getOrDefault(identity.nodeId(), "")));
      if (clusterId != null && !isForeign(request)) {
        if (isAdmitted) {
          recordAnnouncement(senderId, ping.endpoint());
        }
        listener.handleAnnouncement(senderId, clusterId);
      }
    }

    /** Logs once per connection, and not for the few pings that precede an alias's first pong. */
    private void reportRefusal(int senderId, Ping ping) {
      if (++refusedPingCount == REFUSED_PINGS_BEFORE_WARNING) {
        runtime.countEvent("raft.controller_address_refused");
        LOG.warn(
            "Ignoring controller {} at {}, which has the voters {}: this node has {}. It belongs to a copy of this cluster, or controller.quorum.voters is outdated on one side",
            senderId,
            ping.endpoint(),
            ping.voterEndpoints(),
            directory.collectAdvertisedEndpoints());
      }
    }

    private void registerPeer(int senderId) {
      peerId = senderId;
      InboundHandler previous = inboundHandlers.put(peerId, this);
      if (previous != null) {
        previous.connection.close();
      }
      // The peer may have just restarted. A ping exposes a connection to its former process.
      getLink(peerId).sendKeepalive();
      getLink(peerId).openConnection();
    }

    private void sendResponse(VoterMessage response) {
      connection.sendMessage(Envelope.CODEC, createEnvelope(response));
    }
  }
}
