package io.quorumlog.runtime.system;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.StartupException;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.Network;
import io.quorumlog.runtime.Service;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Owns the listening sockets on a thread of its own, so that a burst of connections delays no event
 * loop. It answers the {@link Handshake} request of each node-to-node connection and then moves the
 * connection to the loop that serves it, so a process without the cluster secret reaches no other
 * loop.
 */
final class Acceptor {
  /** Bounds the sockets that unauthenticated peers can hold on the internal port. */
  private static final int MAX_UNAUTHENTICATED_COUNT = 4096;

  /** The kernel caps this at net.core.somaxconn. */
  private static final int BACKLOG = 65_535;

  /** Where accepted connections go. */
  record Binding(
      SystemEventLoop loop,
      int maxFrameBytes,
      boolean isClient,
      Function<Connection, ConnectionHandler> handlerFactory) {
    /** Must be called on {@code loop}, with which {@code channel} is registered. */
    @Nullable SystemConnection adoptChannel(Channel channel) {
      if (!channel.isActive() || !(channel.remoteAddress() instanceof InetSocketAddress peer)) {
        var _ = channel.close();
        return null;
      }
      SystemConnection connection =
          new SystemConnection(loop, peer.getAddress().getHostAddress(), maxFrameBytes, isClient);
      connection.attachChannel(channel);
      connection.setHandler(handlerFactory.apply(connection));
      return connection;
    }
  }

  private final SystemEventLoop loop;
  private final Transport transport;
  private final Map<Integer, Binding> bindingsByServiceCode = new ConcurrentHashMap<>();

  /** The TLS memory of each channel, in the order of arrival. Guarded by itself. */
  private final LinkedHashMap<Channel, Long> unauthenticatedChannels = new LinkedHashMap<>();

  /** The sum of the values of {@link #unauthenticatedChannels}, which guards it. */
  private long unauthenticatedBytes;

  private final DescriptorLimit descriptorLimit;

  Acceptor(SystemEventLoop loop, Transport transport) {
    this.loop = loop;
    this.transport = transport;
    descriptorLimit = new DescriptorLimit(loop.runtime);
  }

  /**
   * Fails if {@link #startAcceptingNodes} would, so that a node reports that before it recovers its
   * data.
   */
  static void checkInternalPort(Endpoint endpoint) {
    try (Socket socket = new Socket()) {
      socket.setReuseAddress(true);
      socket.bind(resolveAddress(endpoint));
    } catch (IOException e) {
      throw createListenFailure(endpoint, e);
    }
  }

  /**
   * Opens the port, which has refused connections so far. In a backlog they would time out, and
   * their hundreds of successors would keep a restarted controller's voters out for seconds.
   */
  void startAcceptingNodes(Endpoint endpoint) {
    bind(endpoint, new ChannelInboundHandlerAdapter(), loop, this::startHandshake)
        .config()
        .setAutoRead(true);
  }

  Network.Listener serve(Service service, Binding binding) {
    if (bindingsByServiceCode.putIfAbsent(service.getCode(), binding) != null) {
      throw new StartupException("service %s is already being served".formatted(service));
    }
    return () -> bindingsByServiceCode.remove(service.getCode(), binding);
  }

  /** Also called when a channel closes. */
  void removeUnauthenticated(Channel channel) {
    synchronized (unauthenticatedChannels) {
      Long heldBytes = unauthenticatedChannels.remove(channel);
      unauthenticatedBytes -= heldBytes == null ? 0 : heldBytes;
    }
  }

  Network.Listener listenForClients(
      Endpoint endpoint, Binding binding, @Nullable Supplier<TlsContext> tls) {
    Channel listener =
        bind(
            endpoint,
            descriptorLimit,
            binding.loop,
            channel ->
                binding.loop.runFailStop(
                    () -> {
                      ResetPermit.expireOnClose(channel);
                      Transport.limitUnsentBytes(channel);
                      // The handler comes first, so that a connection above its limits costs no TLS
                      // engine.
                      SystemConnection connection = binding.adoptChannel(channel);
                      if (tls != null && connection != null && connection.isOpen()) {
                        tls.get()
                            .secureAcceptedChannel(channel, loop.runtime.getClientTlsExecutor());
                      }
                    }));
    Transport.limitSegmentSize(listener);
    listener.pipeline().addFirst(new AcceptPacer(binding.loop));
    loop.runtime.getWatchdog().watchListener(listener);
    listener.config().setAutoRead(true);
    return () -> {
      if (listener.isOpen() && !loop.runtime.isStopped()) {
        var _ = listener.close().awaitUninterruptibly();
        // NIO releases the port only in the selector's next poll.
        var _ =
            loop.getNettyLoop().schedule(() -> {}, 1, TimeUnit.MILLISECONDS).awaitUninterruptibly();
      }
    };
  }

  private Channel bind(
      Endpoint endpoint,
      ChannelHandler acceptFilter,
      SystemEventLoop childLoop,
      Consumer<Channel> initializer) {

    ChannelFuture result =
        new ServerBootstrap()
            .group(loop.getNettyLoop(), childLoop.getNettyLoop())
            .channel(transport.getServerChannelType())
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, BACKLOG)
            .option(ChannelOption.AUTO_READ, false)
            .handler(acceptFilter)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    SystemConnection.configureChannel(channel, childLoop);
                    initializer.accept(channel);
                  }
                })
            .bind(resolveAddress(endpoint))
            .awaitUninterruptibly();
    if (!result.isSuccess()) {
      throw createListenFailure(endpoint, result.cause());
    }
    return result.channel();
  }

  private static InetSocketAddress resolveAddress(Endpoint endpoint) {
    InetSocketAddress address = new InetSocketAddress(endpoint.host(), endpoint.port());
    if (address.isUnresolved()) {
      throw new StartupException("cannot listen on %s: unknown host".formatted(endpoint));
    }
    return address;
  }

  private static StartupException createListenFailure(Endpoint endpoint, Throwable cause) {
    return new StartupException(
        "cannot listen on %s: %s".formatted(endpoint, cause.getMessage()), cause);
  }

  /**
   * Charges {@code heldBytes} for {@code channel}. The oldest connections make room, because a node
   * completes its handshake within a round trip.
   */
  private void chargeUnauthenticated(Channel channel, long heldBytes) {
    List<Channel> evictedChannels = new ArrayList<>();
    synchronized (unauthenticatedChannels) {
      Long previousBytes = unauthenticatedChannels.replace(channel, heldBytes);
      unauthenticatedBytes += previousBytes == null ? 0 : heldBytes - previousBytes;
      while (exceedsUnauthenticatedLimits()) {
        Channel oldest = unauthenticatedChannels.sequencedKeySet().getFirst();
        removeUnauthenticated(oldest);
        evictedChannels.add(oldest);
      }
    }
    for (Channel evicted : evictedChannels) {
      loop.runtime.countEvent("network.handshake_evicted");
      var _ = evicted.close();
    }
  }

  private boolean exceedsUnauthenticatedLimits() {
    int count = unauthenticatedChannels.size();
    // The descriptor limit is at least 1,024, and reading it would slow a controller's start.
    return unauthenticatedBytes > loop.runtime.getMemoryBudget().getNodeHandshakeBytes()
        || (count > 128
            && count
                > Math.min(MAX_UNAUTHENTICATED_COUNT, DescriptorLimit.getMaxDescriptorCount() / 8));
  }

  private void startHandshake(Channel channel) {
    synchronized (unauthenticatedChannels) {
      unauthenticatedChannels.put(channel, 0L);
    }
    channel.closeFuture().addListener(_ -> removeUnauthenticated(channel));
    TlsContext tls = loop.runtime.getSecurity().findNodeTls();
    chargeUnauthenticated(channel, tls == null ? 0 : Connection.MIN_TLS_STATE_BYTES);
    if (tls != null) {
      tls.secureAcceptedChannel(channel, loop.runtime.getNodeTlsExecutor());
    }
    RequestCheck check = new RequestCheck();
    channel.pipeline().addLast(check);
    check.startTimeout(channel);
  }

  private final class RequestCheck extends HandshakeStep {
    RequestCheck() {
      super(Acceptor.this.loop, Handshake.REQUEST_BYTES);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof AcceptedTlsHandler.MemoryUsage usage) {
        chargeUnauthenticated(context.channel(), usage.getTotalBytes());
      } else {
        context.fireUserEventTriggered(event);
      }
    }

    @Override
    boolean checkHeader(Channel channel, ByteBuf request) {
      if (request.getInt(0) != Handshake.REQUEST_MAGIC) {
        rejectPeer(
            channel,
            "it does not speak the node-to-node protocol, or only one side uses TLS; Kafka clients belong on a broker's client listener");
      } else if (request.getUnsignedShort(4) != Handshake.PROTOCOL_VERSION) {
        sendRefusal(channel, Handshake.Status.WRONG_VERSION);
      } else {
        return true;
      }
      return false;
    }

    @Override
    void handleMessage(Channel channel, byte[] request, ByteBuf surplus) {
      NetworkSecurity security = loop.runtime.getSecurity();
      Handshake handshake = Handshake.authenticateRequest(security.getSecrets(), request);
      if (handshake == null) {
        sendRefusal(channel, Handshake.Status.WRONG_SECRET);
        return;
      }
      Binding binding = bindingsByServiceCode.get(handshake.getServiceCode());
      if (!(channel.localAddress() instanceof InetSocketAddress localAddress)
          || !handshake.isAddressedTo(security.advertisedEndpoint, localAddress)) {
        sendRefusal(channel, Handshake.Status.WRONG_ADDRESS);
      } else if (handshake.getDialedNodeId() != security.nodeId) {
        sendRefusal(channel, Handshake.Status.WRONG_NODE);
      } else if (binding == null || surplus.isReadable()) {
        var _ = channel.close();
      } else {
        byte[] response = handshake.createResponse(loop.runtime.getSecureRandom());
        ProofCheck proofCheck = new ProofCheck(binding, handshake.computeConnectorProof(response));
        channel.config().setAutoRead(false);
        var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(response), channel.voidPromise());
        loop.runtime.getMovingChannels().add(channel);
        boolean isFromVoter = handshake.getServiceCode() == Service.RAFT.getCode();
        channel.deregister().addListener(_ -> moveChannel(channel, proofCheck, isFromVoter));
      }
    }

    private void sendRefusal(Channel channel, Handshake.Status status) {
      var _ =
          channel.writeAndFlush(
              Unpooled.wrappedBuffer(status.encodeHeader()), channel.voidPromise());
      rejectPeer(channel, status.description);
    }

    private void moveChannel(Channel channel, ProofCheck proofCheck, boolean isFromVoter) {
      if (!channel.isActive()) {
        loop.runtime.getMovingChannels().remove(channel);
        return;
      }
      channel.pipeline().remove(this);
      channel.config().setAllocator(proofCheck.loop.getAllocator());
      proofCheck
          .loop
          .getNettyLoop()
          .register(channel)
          .addListener(
              registration -> {
                if (!loop.runtime.isStopped()) {
                  loop.runtime.getMovingChannels().remove(channel);
                }
                if (registration.isSuccess()) {
                  proofCheck.loop.runFailStop(() -> proofCheck.awaitProof(channel));
                  if (isFromVoter) {
                    SocketCloseOrder.closeFirstOnExit(proofCheck.loop, channel);
                  }
                }
              });
    }
  }
}
