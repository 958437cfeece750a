package io.quorumlog.raft.voter;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.raft.cluster.ActiveClock;
import io.quorumlog.raft.cluster.ClusterIdTally;
import io.quorumlog.raft.cluster.VoterLink;
import io.quorumlog.raft.cluster.VoterSet;
import io.quorumlog.raft.log.MetadataLog;
import io.quorumlog.raft.voter.VoterMessage.Envelope;
import io.quorumlog.raft.voter.VoterMessage.Ping;
import io.quorumlog.raft.voter.VoterMessage.Pong;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.Network;
import io.quorumlog.runtime.NodeIdentity;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.Service;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The connections between one voter and its peers: an outbound one for its requests and an inbound
 * one for theirs. Messages of another cluster go no further than this class.
 */
final class VoterTransport implements VoterLink.Listener<Envelope> {
  /** Receives messages and the changes of connections. */
  interface Listener {
    void handleRequest(Envelope request, Consumer<VoterMessage> responder);

    void handleResponse(int peerId, VoterMessage response);

    /** Returns the epoch that this node leads, or 0. */
    int getLedEpoch();

    /** The outbound connection was established or has drained. */
    void handleWritable(int peerId);

    /** The outbound connection has ended, and the next one may reach another process. */
    void handleDisconnect(int peerId);

    /** The peer has no connection to this node, and its port refuses new ones. */
    void handleCrash(int peerId);
  }

  private final NodeRuntime runtime;
  private final NodeIdentity identity;
  private final MetadataLog log;
  private final Listener listener;
  private final ClusterIdTally clusterIds;
  private final Map<Integer, VoterLink<Envelope>> links = new TreeMap<>();
  private final Map<Integer, InboundHandler> inboundHandlers = new TreeMap<>();
  private final Map<Integer, UUID> directoryIds = new TreeMap<>();

  VoterTransport(
      NodeRuntime runtime,
      Network network,
      ActiveClock clock,
      NodeIdentity identity,
      VoterSet voters,
      VoterTiming timing,
      MetadataLog log,
      Listener listener) {
    this.runtime = runtime;
    this.identity = identity;
    this.log = log;
    this.listener = listener;
    clusterIds = new ClusterIdTally(voters);
    directoryIds.put(identity.nodeId(), identity.directoryId());
    long timeoutNanos = timing.electionTimeoutNanos();
    var protocol =
        new VoterLink.Protocol<>(
            Service.RAFT,
            Envelope.CODEC,
            timeoutNanos / 3,
            2 * timeoutNanos,
            2 * timeoutNanos,
            timeoutNanos / 6);
    for (int voterId : voters.getIds()) {
      if (voterId != identity.nodeId()) {
        links.put(
            voterId,
            new VoterLink<>(network, clock, protocol, voterId, voters.getEndpoint(voterId), this));
      }
    }
    network.serve(Service.RAFT, InboundHandler::new);
  }

  Set<Integer> getPeerIds() {
    return links.keySet();
  }

  @Nullable UUID getDirectoryId(int voterId) {
    return directoryIds.get(voterId);
  }

  boolean isConnected(int peerId) {
    return getLink(peerId).isConnected();
  }

  boolean isWritable(int peerId) {
    return getLink(peerId).isWritable();
  }

  void sendRequest(int peerId, VoterMessage request) {
    getLink(peerId).sendMessage(createEnvelope(request));
  }

  void openConnections() {
    links.values().forEach(VoterLink::openConnection);
  }

  void handleTick() {
    links.values().forEach(VoterLink::handleTick);
  }

  @Override
  public Envelope createKeepalive() {
    return createEnvelope(new Ping());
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
      clusterIds.recordClusterId(peerId, response.clusterId());
      UUID pinnedId = log.getState().clusterId();
      UUID majorityId = clusterIds.findMajorityClusterId();
      if (pinnedId != null) {
        clusterIds.checkPinnedClusterId(pinnedId, runtime.getDisk());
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
    clusterIds.recordClusterId(peerId, null);
    listener.handleDisconnect(peerId);
    detectCrash(peerId);
  }

  private void detectCrash(int peerId) {
    if (getLink(peerId).isRefused() && !inboundHandlers.containsKey(peerId)) {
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
    return new Envelope(identity.nodeId(), log.getState().clusterId(), message);
  }

  private VoterLink<Envelope> getLink(int peerId) {
    return Objects.requireNonNull(links.get(peerId));
  }

  private final class InboundHandler implements ConnectionHandler {
    private final Connection connection;
    private int peerId = -1;

    InboundHandler(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void handleFrame(ByteBuf frame) {
      Envelope request = Envelope.CODEC.decodeFully(frame);
      boolean isPing = request.message() instanceof Ping;
      if (isPing) {
        sendResponse(new Pong(identity.directoryId(), listener.getLedEpoch()));
      }
      if (isForeign(request) || !links.containsKey(request.senderId())) {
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
