package io.quorumlog.runtime.system;

import io.netty.channel.Channel;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;

/** The Netty transports. */
enum Transport {
  EPOLL,
  NIO;

  private static final long MAX_UNSENT_KERNEL_BYTES = 256 << 10;

  /**
   * Keeps the kernel from buffering megabytes for a peer that does not read them. That memory is
   * outside the budget, and filling it takes milliseconds per write. Bytes in flight do not count.
   */
  static void limitUnsentBytes(Channel channel) {
    if (channel instanceof EpollSocketChannel socket && socket.isOpen()) {
      socket.config().setTcpNotSentLowAt(MAX_UNSENT_KERNEL_BYTES);
    }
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
