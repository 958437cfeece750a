package io.quorumlog.runtime.system;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Accepts one read's worth of sockets, 16 by Netty's default, per iteration of the loop that serves
 * them. Thousands of new clients would otherwise be registered, read and answered in one iteration.
 * The others wait in the kernel's backlog.
 */
final class AcceptPacer extends ChannelInboundHandlerAdapter {
  private final SystemEventLoop servingLoop;

  AcceptPacer(SystemEventLoop servingLoop) {
    this.servingLoop = servingLoop;
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    Channel listener = context.channel();
    listener.config().setAutoRead(false);
    servingLoop.execute(() -> listener.config().setAutoRead(listener.isOpen()));
    context.fireChannelReadComplete();
  }
}
