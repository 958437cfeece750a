package io.quorumlog.broker;

import io.netty.buffer.ByteBuf;
import io.quorumlog.broker.request.BrokerServices;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.NodeEvent;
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
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens the client ports once this process's registration is applied and active.
 *
 * <p>Until then the local metadata may be arbitrarily old. A refused connection sends a client to
 * another broker at once, whereas an accepted one would get stale answers or none.
 */
final class ClientGate {
  private static final Logger LOG = LoggerFactory.getLogger(ClientGate.class);

  private enum State {
    WAITING,
    OPEN,
    CLOSED
  }

  private final KafkaServer server;
  private final ControllerSession session;
  private final List<ClientListener> listeners;
  private final ClientSession.Factory sessions;
  private final int brokerId;
  private State state = State.WAITING;

  ClientGate(
      BrokerServices services,
      KafkaServer server,
      List<ClientListener> listeners,
      ClientSession.Factory sessions) {
    this.server = server;
    this.listeners = listeners;
    this.sessions = sessions;
    session = services.session();
    brokerId = services.settings().get(NodeSettings.NODE_ID);
    services.metadata().addListener(ListenerStage.CLIENT_GATE, this::openIfActive);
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
    return state == State.OPEN;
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
