package io.quorumlog.runtime.system;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.quorumlog.common.Endpoint;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.ConnectionHandler.CloseReason;
import io.quorumlog.runtime.Network;
import io.quorumlog.runtime.Service;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The sockets of one event loop. */
record SystemNetwork(SystemEventLoop loop, Transport transport) implements Network {
  private static final Logger LOG = LoggerFactory.getLogger(SystemNetwork.class);

  @Override
  public Listener listenForClients(
      Endpoint endpoint, int maxFrameBytes, Function<Connection, ConnectionHandler> acceptor) {
    return loop.runtime
        .getAcceptor()
        .listenForClients(
            endpoint,
            new Acceptor.Binding(loop, maxFrameBytes, /* isClient= */ true, acceptor),
            null);
  }

  @Override
  public Listener listenForTlsClients(
      String listenerName,
      Endpoint endpoint,
      int maxFrameBytes,
      Function<Connection, ConnectionHandler> acceptor) {
    return loop.runtime
        .getAcceptor()
        .listenForClients(
            endpoint,
            new Acceptor.Binding(loop, maxFrameBytes, /* isClient= */ true, acceptor),
            loop.runtime.getSecurity().getListenerTls(listenerName));
  }

  @Override
  public Listener serve(Service service, Function<Connection, ConnectionHandler> acceptor) {
    return loop.runtime
        .getAcceptor()
        .serve(
            service,
            new Acceptor.Binding(loop, MAX_NODE_FRAME_BYTES, /* isClient= */ false, acceptor));
  }

  @Override
  public Connection connect(
      int nodeId, Endpoint endpoint, Service service, ConnectionHandler handler) {
    SystemConnection connection =
        new SystemConnection(loop, endpoint.host(), MAX_NODE_FRAME_BYTES, /* isClient= */ false);
    connection.setHandler(handler);
    if (endpoint.equals(Endpoint.UNKNOWN)) {
      loop.execute(() -> connection.closeAndNotify(CloseReason.ERROR));
      return connection;
    }
    loop.runtime
        .getHostResolver()
        .resolveEndpoint(
            endpoint,
            address ->
                loop.execute(() -> openChannel(connection, nodeId, endpoint, address, service)));
    return connection;
  }

  private void openChannel(
      SystemConnection connection,
      int nodeId,
      Endpoint endpoint,
      InetSocketAddress address,
      Service service) {
    if (!connection.isOpen()) {
      return;
    }
    if (address.isUnresolved()) {
      LOG.debug("Cannot resolve {}", address);
      connection.closeAndNotify(CloseReason.ERROR);
      return;
    }
    ChannelFuture attempt =
        new Bootstrap()
            .group(loop.getNettyLoop())
            .channel(transport.getChannelType())
            .disableResolver()
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 0)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(address);
    connection.setConnectAttempt(attempt);
    attempt.addListener(
        _ ->
            loop.runFailStop(
                () -> {
                  if (attempt.isSuccess()) {
                    startHandshake(
                        connection, attempt.channel(), nodeId, endpoint, address, service);
                  } else {
                    LOG.debug("Cannot connect to {}: {}", address, attempt.cause().toString());
                    connection.closeAndNotify(
                        isRefusal(attempt.cause()) ? CloseReason.REFUSED : CloseReason.ERROR);
                  }
                }));
  }

  private void startHandshake(
      SystemConnection connection,
      Channel channel,
      int nodeId,
      Endpoint endpoint,
      InetSocketAddress address,
      Service service) {
    if (!connection.isOpen()) {
      return;
    }
    connection.recordHandshakeStart();
    SystemConnection.configureChannel(channel, loop);
    if (service == Service.RAFT) {
      SocketCloseOrder.closeFirstOnExit(loop, channel);
    } else if (service == Service.HEARTBEAT) {
      loop.runtime.getWatchdog().watchHeartbeatSocket(channel);
    } else if (service == Service.PAUSE_REPORT) {
      loop.runtime.getWatchdog().watchPauseReportSocket(channel, loop);
    }
    NetworkSecurity security = loop.runtime.getSecurity();
    TlsContext tls = security.findNodeTls();
    if (tls != null) {
      tls.secureConnectedChannel(channel, endpoint, loop.runtime.getNodeTlsExecutor());
    }
    Handshake handshake =
        Handshake.createRequest(
            security.getSecrets().getFirst(),
            loop.runtime.getSecureRandom(),
            service,
            nodeId,
            endpoint,
            address);
    new OutboundHandshake(loop, connection, handshake, endpoint).sendRequest(channel);
  }

  /** A {@link ConnectException} also reports timeouts, which do not show that the peer is dead. */
  private static boolean isRefusal(Throwable cause) {
    String message = String.valueOf(cause.getMessage());
    return cause instanceof ConnectException
        && (message.contains("refused") || message.contains("error(-111)"));
  }
}
