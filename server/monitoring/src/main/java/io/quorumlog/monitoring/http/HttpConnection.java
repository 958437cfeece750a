package io.quorumlog.monitoring.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.ArrayDeque;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers one client's requests in order. The event loop reads them without blocking, so a stalled
 * handshake or request takes no thread. A pool's thread creates and writes each response.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

  /** The time in which a client must send its next request, and read a response. */
  private static final int TIMEOUT_SECONDS = 30;

  /** Reading pauses behind an unanswered request, so only one read can bring this many. */
  private static final int MAX_PIPELINED_REQUEST_COUNT = 64;

  /** Each write is copied to direct memory, which the broker's budgets do not cover. */
  private static final int WRITE_BYTES = 32 << 10;

  private final Channel channel;
  private final HttpConnections connections;
  private final Function<HttpRequest, ThreadPoolExecutor> executorSelector;
  private final Function<HttpRequest, Response> responseFactory;

  /** The first is being answered. */
  private final ArrayDeque<HttpRequest> requests = new ArrayDeque<>();

  private Runnable taskCanceller = () -> {};
  private @Nullable Future<?> timer;

  /** Whether the connection ends once {@link #requests} are answered. */
  private boolean hasInputEnded;

  HttpConnection(
      Channel channel,
      HttpConnections connections,
      Function<HttpRequest, ThreadPoolExecutor> executorSelector,
      Function<HttpRequest, Response> responseFactory) {
    this.channel = channel;
    this.connections = connections;
    this.executorSelector = executorSelector;
    this.responseFactory = responseFactory;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    connections.addConnection(channel);
    restartTimer();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    taskCanceller.run();
    cancelTimer();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (!(message instanceof HttpRequest request) || hasInputEnded || !channel.isActive()) {
      return;
    }
    connections.recordRequest(channel);
    requests.add(request);
    hasInputEnded = requests.size() == MAX_PIPELINED_REQUEST_COUNT;
    channel.config().setAutoRead(requests.size() == 1);
    if (requests.size() == 1) {
      startResponse(request);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      hasInputEnded = true;
      if (requests.isEmpty()) {
        channel.close();
      }
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("Closing the HTTP connection of {}", channel.remoteAddress(), cause);
    channel.close();
  }

  private void startResponse(HttpRequest request) {
    restartTimer();
    ThreadPoolExecutor executor = executorSelector.apply(request);
    Runnable task = () -> writeResponse(request, responseFactory.apply(request));
    taskCanceller = () -> executor.remove(task);
    executor.execute(task);
  }

  /** Waits for all writes but the last, so the pool's size bounds the large responses in memory. */
  private void writeResponse(HttpRequest request, Response response) {
    byte[] body = response.body();
    boolean keepsAlive = request.decoderResult().isSuccess() && HttpUtil.isKeepAlive(request);
    var head =
        new DefaultHttpResponse(
            HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(response.status()));
    head.headers()
        .set("Content-Type", response.contentType())
        .set("Content-Length", body.length)
        .set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
        .set("X-Content-Type-Options", "nosniff")
        .set("Cache-Control", "no-store")
        .set(HttpHeaderNames.CONNECTION, keepsAlive ? "keep-alive" : "close");
    if (head.status().equals(HttpResponseStatus.UNAUTHORIZED)) {
      head.headers().set("WWW-Authenticate", "Basic realm=\"Quorumlog\"");
    }
    channel.write(head);
    for (int offset = 0; offset < body.length; offset += WRITE_BYTES) {
      int length = Math.min(WRITE_BYTES, body.length - offset);
      ChannelFuture write =
          channel.writeAndFlush(
              new DefaultHttpContent(Unpooled.wrappedBuffer(body, offset, length)));
      if (offset + length < body.length && !write.awaitUninterruptibly().isSuccess()) {
        return;
      }
    }
    channel
        .writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT)
        .addListener(keepsAlive ? _ -> completeResponse() : ChannelFutureListener.CLOSE);
  }

  private void completeResponse() {
    requests.remove();
    if (!channel.isActive()) {
      return;
    }
    if (!requests.isEmpty()) {
      startResponse(requests.getFirst());
    } else if (hasInputEnded) {
      channel.close();
    } else {
      restartTimer();
      channel.config().setAutoRead(true);
    }
  }

  private void restartTimer() {
    cancelTimer();
    timer = channel.eventLoop().schedule(() -> channel.close(), TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
    }
  }
}
