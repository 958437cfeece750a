package io.quorumlog.runtime.system;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.quorumlog.runtime.NodeRuntime;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes accepted client sockets beyond half of the process's file descriptors. Without a free
 * descriptor the node could not open its next log file, and would halt.
 */
@ChannelHandler.Sharable
final class DescriptorLimit extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(DescriptorLimit.class);

  private final NodeRuntime runtime;

  /** Decremented by the loops that serve the sockets. */
  private final AtomicLong socketCount = new AtomicLong();

  private boolean logged;

  DescriptorLimit(NodeRuntime runtime) {
    this.runtime = runtime;
  }

  static long getMaxDescriptorCount() {
    return ProcessLimit.MAX_DESCRIPTOR_COUNT;
  }

  /** Loads the management classes on first use. */
  private static final class ProcessLimit {
    static final long MAX_DESCRIPTOR_COUNT =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            ? unix.getMaxFileDescriptorCount()
            : Long.MAX_VALUE;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel accepted = (Channel) message;
    if (socketCount.get() < getMaxDescriptorCount() / 2) {
      socketCount.incrementAndGet();
      accepted.closeFuture().addListener(_ -> socketCount.decrementAndGet());
      context.fireChannelRead(accepted);
      return;
    }
    if (!logged) {
      logged = true;
      LOG.warn(
          "Closing new client connections beyond {}, which is half of the file descriptor limit (ulimit -n)",
          getMaxDescriptorCount() / 2);
    }
    runtime.countEvent("network.descriptor_limit");
    // The channel has no event loop yet, which the ordinary close needs.
    accepted.unsafe().closeForcibly();
  }
}
