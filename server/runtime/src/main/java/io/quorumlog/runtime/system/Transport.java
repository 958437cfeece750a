package io.quorumlog.runtime.system;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Map;
import jdk.net.ExtendedSocketOptions;

/** The Netty transports. */
enum Transport {
  EPOLL,
  NIO;

  private static final int KEEPALIVE_INTERVAL_SECONDS = 10;
  private static final int KEEPALIVE_PROBE_COUNT = 12;
  private static final long MAX_UNSENT_KERNEL_BYTES = 256 << 10;
  private static final int UNSENT_FRAME_SHARE_DIVISOR = 4;

  /** Half of the Java producer's default receive buffer, and more than a jumbo frame. */
  private static final int MAX_CLIENT_SEGMENT_BYTES = 16_000;

  private static final ChannelOption<Integer> TCP_MAXSEG =
      new IntegerUnixChannelOption("TCP_MAXSEG", /* level= */ 6, /* optname= */ 2);

  // From linux/tcp.h. Netty's EpollTcpInfo lacks tcpi_notsent_bytes.
  private static final int TCP_INFO_STATE_OFFSET = 0;
  private static final int TCP_INFO_UNACKED_OFFSET = 24;
  private static final int TCP_INFO_NOTSENT_BYTES_OFFSET = 144;
  private static final int TCP_ESTABLISHED = 1;
  private static final ChannelOption<ByteBuffer> TCP_INFO =
      new RawUnixChannelOption(
          "TCP_INFO",
          /* level= */ 6,
          /* optname= */ 11,
          TCP_INFO_NOTSENT_BYTES_OFFSET + Integer.BYTES);

  /**
   * Keeps the segments of the connections that {@code listener} accepts below a client's receive
   * window. With a loopback's MTU, that window can stay just below one segment, and Linux then
   * sends only when its persist timer fires, every 200 ms (journal/failover-waits.md).
   */
  static void limitSegmentSize(Channel listener) {
    if (listener instanceof EpollServerSocketChannel) {
      listener.config().setOption(TCP_MAXSEG, MAX_CLIENT_SEGMENT_BYTES);
    }
  }

  /**
   * Keeps the kernel from buffering megabytes for a peer that does not read them. That memory is
   * outside the budget, and filling it takes milliseconds per write. Bytes in flight do not count.
   */
  static void limitUnsentBytes(Channel channel) {
    limitUnsentBytes(channel, 0);
  }

  /**
   * Raises that limit to a share of a large frame, whose rest the budget counts while the peer does
   * not read. The socket then does not run empty while its thread wakes up.
   */
  static void limitUnsentBytes(Channel channel, long frameBytes) {
    if (channel instanceof EpollSocketChannel socket && socket.isOpen()) {
      socket
          .config()
          .setTcpNotSentLowAt(
              Math.max(MAX_UNSENT_KERNEL_BYTES, frameBytes / UNSENT_FRAME_SHARE_DIVISOR));
    }
  }

  /**
   * Reclaims the sockets of peers that lost power, and keeps a firewall from forgetting an idle
   * connection, such as the one on which a broker will reach the next active controller.
   */
  static void enableKeepalive(Channel channel) {
    if (channel instanceof EpollSocketChannel socket) {
      socket
          .config()
          .setTcpKeepIdle(KEEPALIVE_INTERVAL_SECONDS)
          .setTcpKeepIntvl(KEEPALIVE_INTERVAL_SECONDS)
          .setTcpKeepCnt(KEEPALIVE_PROBE_COUNT);
    } else {
      Map.of(
              ExtendedSocketOptions.TCP_KEEPIDLE,
              KEEPALIVE_INTERVAL_SECONDS,
              ExtendedSocketOptions.TCP_KEEPINTERVAL,
              KEEPALIVE_INTERVAL_SECONDS,
              ExtendedSocketOptions.TCP_KEEPCOUNT,
              KEEPALIVE_PROBE_COUNT)
          .forEach(
              (option, value) -> channel.config().setOption(NioChannelOption.of(option), value));
    }
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
  }

  /**
   * Returns whether the peer has acknowledged all bytes in the kernel, and has neither closed nor
   * reset the connection. NIO cannot tell, and reports any open channel.
   */
  static boolean isAcknowledged(Channel channel) {
    if (!(channel instanceof EpollSocketChannel) || !channel.isActive()) {
      return channel.isActive();
    }
    ByteBuffer info = channel.config().getOption(TCP_INFO).clear().order(ByteOrder.nativeOrder());
    return info.get(TCP_INFO_STATE_OFFSET) == TCP_ESTABLISHED
        && info.getInt(TCP_INFO_UNACKED_OFFSET) == 0
        && info.getInt(TCP_INFO_NOTSENT_BYTES_OFFSET) == 0;
  }

  static Transport selectFastest() {
    return Epoll.isAvailable() ? EPOLL : NIO;
  }

  IoHandlerFactory createIoHandlerFactory() {
    return this == EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  Class<? extends ServerChannel> getServerChannelType() {
    return this == EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  Class<? extends SocketChannel> getChannelType() {
    return this == EPOLL ? EpollSocketChannel.class : NioSocketChannel.class;
  }
}
