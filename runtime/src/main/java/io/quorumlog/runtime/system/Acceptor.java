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
import io.quorumlog.runtime.Timer;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Owns the listening sockets on a thread of its own, so that a burst of connections delays no event
 * loop. It completes the {@link Handshake} of each node-to-node connection and then moves the
 * connection to the loop that serves it.
 */
final class Acceptor {
  private static final Logger LOG = LoggerFactory.getLogger(Acceptor.class);
  private static final long HANDSHAKE_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  /** The kernel caps this at net.core.somaxconn. */
  private static final int BACKLOG = 65_535;

  /** Where accepted connections go. */
  record Binding(
      SystemEventLoop loop,
      int maxFrameBytes,
      Function<Connection, ConnectionHandler> handlerFactory) {
    /** Must be called on {@code loop}, with which {@code channel} is registered. */
    void adoptChannel(Channel channel) {
      loop.runFailStop(
          () -> {
            if (channel.isActive() && channel.remoteAddress() instanceof InetSocketAddress peer) {
              SystemConnection connection =
                  new SystemConnection(loop, peer.getAddress().getHostAddress(), maxFrameBytes);
              connection.attachChannel(channel, null);
              connection.setHandler(handlerFactory.apply(connection));
            } else {
              var _ = channel.close();
            }
          });
    }
  }

  private final SystemEventLoop loop;
  private final Transport transport;
  private final Map<Integer, Binding> bindingsByServiceOrdinal = new ConcurrentHashMap<>();

  /** Channels on their way from this loop to another. A loop that stops does not close them. */
  private final Set<Channel> movingChannels = ConcurrentHashMap.newKeySet();

  private @Nullable Channel internalListener;

  Acceptor(SystemEventLoop loop, Transport transport) {
    this.loop = loop;
    this.transport = transport;
  }

  /** Binds the port. Connections wait in its backlog until {@link #startAcceptingNodes}. */
  void bindInternalPort(Endpoint endpoint) {
    internalListener =
        bind(
            endpoint,
            new ChannelInboundHandlerAdapter(),
            loop,
            channel -> channel.pipeline().addLast(new HandshakeHandler()));
  }

  void startAcceptingNodes() {
    Objects.requireNonNull(internalListener).config().setAutoRead(true);
  }

  /** Must be called after all loops have terminated. */
  void closeMovingChannels() {
    movingChannels.forEach(channel -> channel.unsafe().closeForcibly());
    movingChannels.clear();
  }

  Network.Listener serve(Service service, Binding binding) {
    if (bindingsByServiceOrdinal.putIfAbsent(service.ordinal(), binding) != null) {
      throw new StartupException("service %s is already being served".formatted(service));
    }
    return () -> bindingsByServiceOrdinal.remove(service.ordinal(), binding);
  }

  Network.Listener listenForClients(Endpoint endpoint, Binding binding) {
    Channel listener =
        bind(endpoint, new DescriptorLimit(loop.runtime), binding.loop, binding::adoptChannel);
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
    InetSocketAddress address = new InetSocketAddress(endpoint.host(), endpoint.port());
    if (address.isUnresolved()) {
      throw new StartupException("cannot listen on %s: unknown host".formatted(endpoint));
    }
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
            .bind(address)
            .awaitUninterruptibly();
    if (!result.isSuccess()) {
      throw new StartupException(
          "cannot listen on %s: %s".formatted(endpoint, result.cause().getMessage()),
          result.cause());
    }
    return result.channel();
  }

  private final class HandshakeHandler extends ChannelInboundHandlerAdapter {
    private final ByteBuf received = Unpooled.wrappedBuffer(new byte[Handshake.SIZE_BYTES]).clear();
    private Timer timeout = () -> {};

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      timeout =
          loop.schedule(
              HANDSHAKE_TIMEOUT_NANOS, () -> reject(context.channel(), "no handshake arrived"));
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
      timeout.cancel();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf input = (ByteBuf) message;
      try {
        if (input.readableBytes() > received.writableBytes()) {
          reject(
              context.channel(),
              "it does not speak the node-to-node protocol; Kafka clients belong on a broker's PLAINTEXT listener");
        } else if (!received.writeBytes(input).isWritable()) {
          handleRequest(context.channel(), Handshake.read(received));
        }
      } finally {
        input.release();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var _ = context.close();
    }

    private void handleRequest(Channel channel, Handshake request) {
      Binding binding = bindingsByServiceOrdinal.get(request.serviceOrdinal());
      if (request.magic() != Handshake.REQUEST_MAGIC) {
        reject(channel, "it does not speak the node-to-node protocol");
      } else if (request.protocolVersion() != Handshake.PROTOCOL_VERSION) {
        var _ = channel.writeAndFlush(request.createResponse().encode(), channel.voidPromise());
        reject(
            channel,
            "it has protocol version %d, and this node has %d"
                .formatted(request.protocolVersion(), Handshake.PROTOCOL_VERSION));
      } else if (binding == null) {
        var _ = channel.close();
      } else {
        channel.config().setAutoRead(false);
        var _ = channel.writeAndFlush(request.createResponse().encode(), channel.voidPromise());
        movingChannels.add(channel);
        channel.deregister().addListener(_ -> moveChannel(channel, binding));
      }
    }

    private void moveChannel(Channel channel, Binding binding) {
      if (!channel.isActive()) {
        movingChannels.remove(channel);
        return;
      }
      channel.pipeline().remove(this);
      channel.config().setAllocator(binding.loop.getAllocator());
      binding
          .loop
          .getNettyLoop()
          .register(channel)
          .addListener(
              registration -> {
                if (!loop.runtime.isStopped()) {
                  movingChannels.remove(channel);
                }
                if (registration.isSuccess()) {
                  binding.adoptChannel(channel);
                }
              });
    }

    private void reject(Channel channel, String reason) {
      LOG.warn(
          "Closing the connection from {} to the internal port: {}",
          channel.remoteAddress(),
          reason);
      loop.runtime.countEvent("network.handshake_rejected");
      var _ = channel.close();
    }
  }
}
