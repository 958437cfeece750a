package io.quorumlog.runtime.system;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.Executor;

/**
 * Accepts one read's worth of sockets, 16 by Netty's default, per iteration of the loop that serves
 * them. Thousands of new clients would otherwise be registered, read and answered in one iteration.
 * The others wait in the kernel's backlog.
 */
final class AcceptPacer extends ChannelInboundHandlerAdapter {
  private final Executor servingLoop;
  private volatile boolean hasAcceptFailed;

  AcceptPacer(Executor servingLoop) {
    this.servingLoop = servingLoop;
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    Channel listener = context.channel();
    listener.config().setAutoRead(false);
    hasAcceptFailed = false;
    servingLoop.execute(
        () -> {
          if (!hasAcceptFailed) {
            listener.config().setAutoRead(listener.isOpen());
          }
        });
    context.fireChannelReadComplete();
  }

  /**
   * After a failed accept, as without a free descriptor, Netty suspends the listener for a second,
   * but only if it finds auto-read enabled.
   */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    hasAcceptFailed = true;
    context.channel().config().setAutoRead(true);
    context.fireExceptionCaught(cause);
  }
}
