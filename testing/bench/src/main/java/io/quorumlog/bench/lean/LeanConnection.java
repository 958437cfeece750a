package io.quorumlog.bench.lean;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.quorumlog.common.Endpoint;
import io.quorumlog.protocol.ClientCodec;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/**
 * Pipelines requests to one broker. It connects on demand, and a failure or timeout fails all
 * outstanding requests.
 */
final class LeanConnection {
  private static final int MAX_RESPONSE_BYTES = 128 << 20;
  private static final int TIMEOUT_CHECK_INTERVAL_MILLIS = 500;

  private record Call(
      ApiMessage request,
      short version,
      int correlationId,
      long startNanos,
      Consumer<ApiMessage> onResponse,
      Runnable onFailure) {}

  private final LeanLoop loop;
  private final String clientId;
  private final int brokerId;
  private final Duration timeout;
  private final ArrayDeque<Call> calls = new ArrayDeque<>();
  private @Nullable Channel channel;
  private boolean isConnected;
  private int nextCorrelationId;

  LeanConnection(LeanLoop loop, String clientId, int brokerId, Duration timeout) {
    this.clientId = clientId;
    this.loop = loop;
    this.brokerId = brokerId;
    this.timeout = timeout;
    checkTimeout();
  }

  int getOutstandingCount() {
    return calls.size();
  }

  /** Exactly one of the callbacks runs, and never before this method has returned. */
  <T extends ApiMessage> void sendRequest(
      ApiMessage request,
      int version,
      Class<T> responseType,
      Consumer<T> onResponse,
      Runnable onFailure) {
    Call call =
        new Call(
            request,
            (short) version,
            nextCorrelationId++,
            System.nanoTime(),
            response -> onResponse.accept(responseType.cast(response)),
            onFailure);
    calls.add(call);
    if (channel == null) {
      openChannel();
    } else if (isConnected) {
      writeRequest(channel, call);
    }
  }

  private void openChannel() {
    Endpoint endpoint = loop.leaders().findEndpoint(brokerId);
    if (endpoint == null) {
      failCalls();
      return;
    }
    ChannelFuture connection =
        new Bootstrap()
            .group(loop.eventLoop())
            .channel(NioSocketChannel.class)
            .option(ChannelOption.TCP_NODELAY, true)
            .handler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel opened) {
                    opened
                        .pipeline()
                        .addLast(
                            new LengthFieldBasedFrameDecoder(
                                MAX_RESPONSE_BYTES, 0, Integer.BYTES, 0, Integer.BYTES),
                            new ResponseHandler());
                  }
                })
            .connect(endpoint.host(), endpoint.port());
    Channel opened = connection.channel();
    channel = opened;
    connection.addListener(
        result -> {
          if (!result.isSuccess()) {
            handleClose(opened);
          } else if (opened.equals(channel)) {
            isConnected = true;
            List.copyOf(calls).forEach(call -> writeRequest(opened, call));
          }
        });
  }

  private void writeRequest(Channel target, Call call) {
    ByteBuf frame = target.alloc().ioBuffer().writeInt(0);
    ClientCodec.encodeRequest(frame, call.request, call.version, call.correlationId, clientId);
    var _ =
        target.writeAndFlush(
            frame.setInt(0, frame.readableBytes() - Integer.BYTES), target.voidPromise());
  }

  private void checkTimeout() {
    Call oldest = calls.peek();
    if (oldest != null
        && channel != null
        && System.nanoTime() - oldest.startNanos > timeout.toNanos()) {
      handleClose(channel);
    }
    loop.scheduleTask(TIMEOUT_CHECK_INTERVAL_MILLIS, this::checkTimeout);
  }

  private void handleClose(Channel closed) {
    if (closed.equals(channel)) {
      channel = null;
      isConnected = false;
      var _ = closed.close();
      failCalls();
    }
  }

  private void failCalls() {
    List<Call> failed = List.copyOf(calls);
    calls.clear();
    loop.scheduleTask(0, () -> failed.forEach(call -> call.onFailure.run()));
  }

  private final class ResponseHandler extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
      if (context.channel().equals(channel)) {
        loop.runTask(
            () -> {
              Call call = calls.remove();
              call.onResponse.accept(
                  ClientCodec.decodeResponse(
                      frame,
                      ApiKeys.forId(call.request.apiKey()),
                      call.version,
                      call.correlationId));
            });
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      handleClose(context.channel());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      handleClose(context.channel());
    }
  }
}
