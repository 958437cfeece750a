package io.quorumlog.broker;

import io.netty.buffer.ByteBuf;
import io.quorumlog.broker.request.BrokerServices;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.LogThrottle;
import io.quorumlog.common.NodeEvent;
import io.quorumlog.common.StartupException;
import io.quorumlog.common.Timing;
import io.quorumlog.common.config.ClientListener;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ListenerStage;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.protocol.ClientSession;
import io.quorumlog.protocol.KafkaServer;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens the client ports once this process's registration is applied and active.
 *
 * <p>Until then the local metadata may be arbitrarily old. A refused connection sends a client to
 * another broker at once, whereas an accepted one would get stale answers or none. For the same
 * reason, an isolated broker that leads nothing closes the ports for a while after it has
 * disconnected a client that would otherwise return. Open connections stay.
 */
final class ClientGate {
  private static final Logger LOG = LoggerFactory.getLogger(ClientGate.class);

  /** Twice the time after which kafka-go repeats a failed lookup of its coordinator. */
  private static final long SUSPENSION_NANOS = TimeUnit.SECONDS.toNanos(10);

  private enum State {
    WAITING,
    OPEN,
    SUSPENDED,
    CLOSED
  }

  private final BrokerServices services;
  private final KafkaServer server;
  private final ControllerSession session;
  private final List<ClientListener> listeners;
  private final ClientSession.Factory sessions;
  private final int brokerId;
  private final LogThrottle bindFailureThrottle = new LogThrottle();
  private State state = State.WAITING;
  private long suspensionEndNanos;

  ClientGate(
      BrokerServices services,
      KafkaServer server,
      List<ClientListener> listeners,
      ClientSession.Factory sessions) {
    this.services = services;
    this.server = server;
    this.listeners = listeners;
    this.sessions = sessions;
    session = services.session();
    brokerId = services.settings().get(NodeSettings.NODE_ID);
    services.metadata().addListener(ListenerStage.CLIENT_GATE, this::openIfActive);
    server.setReconnectionListener(this::suspendIfIsolated);
  }

  /**
   * Binds and releases {@code endpoint}, so that a port in use fails start-up before recovery and
   * registration.
   *
   * @throws StartupException if the address cannot be bound
   */
  static void checkBindable(EventLoop loop, Endpoint endpoint) {
    loop.getNetwork().listenForClients(endpoint, 1, ClientGate::refuseConnection).close();
  }

  boolean isOpen() {
    return state == State.OPEN || state == State.SUSPENDED;
  }

  void close() {
    state = State.CLOSED;
    server.close();
  }

  private void openIfActive(MetadataDelta delta) {
    if (state != State.WAITING) {
      return;
    }
    BrokerRegistration registration = delta.image().getBroker(brokerId);
    if (registration != null
        && registration.brokerEpoch() == session.getBrokerEpoch()
        && registration.state() == BrokerRegistration.State.ACTIVE) {
      state = State.OPEN;
      listeners.forEach(listener -> server.startListening(listener, sessions));
      LOG.info(
          NodeEvent.CLIENT_PORTS_OPENED.getMarker(),
          "Broker {} serves clients on {}: brokerEpoch={}, metadataOffset={}",
          brokerId,
          listeners.stream().map(ClientListener::toString).collect(Collectors.joining(",")),
          registration.brokerEpoch(),
          delta.image().getEndOffset());
    }
  }

  private void suspendIfIsolated() {
    if (state == State.OPEN && services.replicas().isIsolatedWithoutLeadership()) {
      state = State.SUSPENDED;
      suspensionEndNanos = services.loop().getNanos() + SUSPENSION_NANOS;
      server.stopListening();
      services.runtime().countEvent("broker.client_ports_suspended");
      LOG.warn(
          "Broker {} is isolated, and refuses new client connections for up to {} s",
          brokerId,
          TimeUnit.NANOSECONDS.toSeconds(SUSPENSION_NANOS));
      reviewSuspension();
    }
  }

  private void reviewSuspension() {
    if (state != State.SUSPENDED) {
      return;
    }
    boolean isSuspensionOver =
        services.loop().getNanos() >= suspensionEndNanos
            || !services.replicas().isIsolatedWithoutLeadership();
    if (isSuspensionOver && tryListenAgain()) {
      state = State.OPEN;
    } else {
      services.loop().schedule(Timing.RETRY_BACKOFF_NANOS, this::reviewSuspension);
    }
  }

  /** Returns false if another process has bound one of the ports meanwhile. */
  private boolean tryListenAgain() {
    try {
      listeners.forEach(listener -> server.startListening(listener, sessions));
      return true;
    } catch (StartupException e) {
      server.stopListening();
      if (bindFailureThrottle.tryAcquire(services.loop().getNanos())) {
        LOG.error("Broker {} cannot open its client ports again: {}", brokerId, e.getMessage());
      }
      return false;
    }
  }

  private static ConnectionHandler refuseConnection(Connection connection) {
    connection.close();
    return new ConnectionHandler() {
      @Override
      public void handleFrame(ByteBuf frame) {}

      @Override
      public void handleClose(CloseReason reason) {}
    };
  }
}
