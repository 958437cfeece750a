package io.quorumlog.runtime;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.StartupException;
import java.util.function.Function;

/** Connections that carry length-prefixed frames, with all callbacks on one {@link EventLoop}. */
public interface Network {
  /**
   * The largest node-to-node frame. It holds a chunk of replicated batches and one further batch,
   * which in a log of an earlier release can be as large as the largest request, 1 GiB.
   */
  int MAX_NODE_FRAME_BYTES = (1024 + 128) << 20;

  /**
   * Accepts Kafka clients on {@code endpoint}. A frame above {@code maxFrameBytes} closes its
   * connection.
   *
   * @throws io.quorumlog.common.StartupException if the address cannot be bound
   */
  Listener listenForClients(
      Endpoint endpoint, int maxFrameBytes, Function<Connection, ConnectionHandler> acceptor);

  /**
   * Accepts Kafka clients like {@link #listenForClients}, over TLS with the certificates of {@code
   * listenerName}.
   *
   * @throws io.quorumlog.common.StartupException also if this runtime has no such certificates
   */
  default Listener listenForTlsClients(
      String listenerName,
      Endpoint endpoint,
      int maxFrameBytes,
      Function<Connection, ConnectionHandler> acceptor) {
    throw new StartupException("this runtime has no TLS for listener " + listenerName);
  }

  /**
   * Accepts connections for {@code service} on the node's internal port, which the runtime has
   * bound.
   */
  Listener serve(Service service, Function<Connection, ConnectionHandler> acceptor);

  /**
   * Opens a connection to the internal port of {@code nodeId}. Another node at {@code endpoint}
   * refuses it, so an outdated DNS record cannot lead to the wrong one. Frames may be sent at once,
   * and leave when the peer has accepted the handshake. There is no connect timeout: the caller
   * closes a connection that takes too long. No callback runs before this method returns.
   */
  Connection connect(int nodeId, Endpoint endpoint, Service service, ConnectionHandler handler);

  /** A source of inbound connections. */
  interface Listener {
    /** Stops accepting. Established connections stay open. */
    void close();
  }
}
