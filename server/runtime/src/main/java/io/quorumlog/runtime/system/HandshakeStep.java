package io.quorumlog.runtime.system;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.quorumlog.runtime.Timer;
import java.time.Duration;

/**
 * Reads one fixed-size message of the {@link Handshake}. That message is all the memory that an
 * unauthenticated peer can occupy.
 */
abstract class HandshakeStep extends ChannelInboundHandlerAdapter {
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  final SystemEventLoop loop;
  private final ByteBuf received;
  private Timer timeout = () -> {};
  private boolean finished;

  HandshakeStep(SystemEventLoop loop, int sizeBytes) {
    this.loop = loop;
    received = Unpooled.wrappedBuffer(new byte[sizeBytes]).clear();
  }

  /** Returns whether to go on after the first {@link Handshake#HEADER_BYTES} of {@code message}. */
  boolean checkHeader(Channel channel, ByteBuf message) {
    return true;
  }

  /** Handles the whole message. {@code surplus} is the input after it, valid during the call. */
  abstract void handleMessage(Channel channel, byte[] message, ByteBuf surplus);

  /** Logs why the connection is being closed. */
  void reportFailure(Channel channel, String reason) {
    loop.runtime
        .getRejectionLog()
        .logRejection(
            "Closing the connection from %s to the internal port: %s"
                .formatted(channel.remoteAddress(), reason));
  }

  final void rejectPeer(Channel channel, String reason) {
    if (!finished) {
      finished = true;
      loop.runtime.countEvent("network.handshake_rejected");
      reportFailure(channel, reason);
    }
    var _ = channel.close();
  }

  /** An outbound connection has no timeout, because its caller sets one. */
  final void startTimeout(Channel channel) {
    timeout =
        loop.schedule(
            TIMEOUT_NANOS, () -> rejectPeer(channel, "its handshake is incomplete after 10 s"));
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    timeout.cancel();
  }

  @Override
  public final void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    try {
      if (!finished && received.isWritable()) {
        loop.runFailStop(() -> readInput(context.channel(), input));
      } else {
        rejectPeer(context.channel(), "it sent data before the handshake was complete");
      }
    } finally {
      input.release();
    }
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    String tlsFailure = TlsContext.describeFailure(cause);
    if (tlsFailure != null) {
      rejectPeer(context.channel(), tlsFailure);
    } else {
      var _ = context.close();
    }
  }

  private void readInput(Channel channel, ByteBuf input) {
    received.writeBytes(input, Math.min(input.readableBytes(), received.writableBytes()));
    if (received.readableBytes() >= Handshake.HEADER_BYTES
        && checkHeader(channel, received)
        && !received.isWritable()) {
      handleMessage(channel, received.array(), input);
    }
  }
}
