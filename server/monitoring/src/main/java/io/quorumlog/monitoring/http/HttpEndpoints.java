package io.quorumlog.monitoring.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.StartupException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves GET requests for a fixed set of paths. */
public final class HttpEndpoints {
  private static final Logger LOG = LoggerFactory.getLogger(HttpEndpoints.class);
  private static final int THREAD_COUNT = 8;
  private static final int MAX_HEADER_BYTES = 16 << 10;

  /** These paths need no password, so that probes work. Their responses name no topic or group. */
  public static final String HEALTH_PATH_PREFIX = "/health/";

  /**
   * The names by which a loopback listener may be addressed. Any other could belong to a web page
   * that has pointed its own name at this machine (DNS rebinding).
   */
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile("(localhost|127(\\.\\d+){3}|\\[::1])(:\\d+)?", Pattern.CASE_INSENSITIVE);

  /** Without {@code tls} the server uses plain HTTP, and without passwords it serves everyone. */
  public record Security(
      @Nullable Supplier<SSLEngine> tls,
      Supplier<List<String>> passwords,
      Runnable denialListener) {
    public static final Security OPEN = new Security(null, List::of, () -> {});
  }

  private final Map<String, RequestHandler> handlersByPath;
  private final boolean requiresLoopbackHost;
  private final Security security;
  private final HttpConnections connections = new HttpConnections();

  /** Health responses are small, so no client that stops reading can occupy these threads. */
  private final ThreadPoolExecutor healthExecutor = createExecutor("http-health-");

  private final ThreadPoolExecutor otherExecutor = createExecutor("http-");

  private HttpEndpoints(
      Map<String, RequestHandler> handlersByPath, boolean requiresLoopbackHost, Security security) {
    this.security = security;
    this.handlersByPath = handlersByPath;
    this.requiresLoopbackHost = requiresLoopbackHost;
  }

  /**
   * Starts serving, and returns the base URL.
   *
   * @throws StartupException if no port of {@code address} can be bound, or passwords would cross
   *     the network unencrypted
   */
  public static String startServer(
      HttpAddress address, Map<String, RequestHandler> handlersByPath, Security security) {
    var bindAddress = new InetSocketAddress(address.host(), address.firstPort());
    if (bindAddress.isUnresolved()) {
      throw new StartupException("cannot resolve the host of http.listener: " + address.host());
    }
    boolean isLoopback = bindAddress.getAddress().isLoopbackAddress();
    Supplier<SSLEngine> tls = security.tls;
    if (tls == null && !isLoopback && !security.passwords.get().isEmpty()) {
      throw new StartupException(
          "with http.password.file, passwords would reach %s unencrypted: set http.tls.enable=true, or a loopback http.listener"
              .formatted(address.host()));
    }
    // With TLS, a browser refuses a rebound name, which the certificate lacks.
    var endpoints = new HttpEndpoints(handlersByPath, isLoopback && tls == null, security);
    ServerBootstrap bootstrap =
        new ServerBootstrap()
            .group(
                new MultiThreadIoEventLoopGroup(
                    1, new DefaultThreadFactory("http-io", true), NioIoHandler.newFactory()))
            .channel(NioServerSocketChannel.class)
            // A pool would keep megabytes of direct memory for a few requests a minute.
            .childOption(ChannelOption.ALLOCATOR, new UnpooledByteBufAllocator(false))
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    endpoints.addHandlers(channel);
                  }
                });
    return (tls == null ? "http://" : "https://")
        + new Endpoint(address.host(), bindServer(bootstrap, bindAddress.getAddress(), address));
  }

  /** Returns the bound port. */
  private static int bindServer(ServerBootstrap bootstrap, InetAddress host, HttpAddress address) {
    for (int port = address.firstPort(); ; port++) {
      ChannelFuture binding = bootstrap.bind(host, port).awaitUninterruptibly();
      if (binding.isSuccess()) {
        return ((InetSocketAddress) binding.channel().localAddress()).getPort();
      }
      if (port == address.lastPort() || !(binding.cause() instanceof BindException)) {
        throw new StartupException(
            "cannot bind http.listener at %s, port %d: %s"
                .formatted(address.host(), port, binding.cause().getMessage()),
            binding.cause());
      }
    }
  }

  private static ThreadPoolExecutor createExecutor(String namePrefix) {
    var executor =
        new ThreadPoolExecutor(
            THREAD_COUNT,
            THREAD_COUNT,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name(namePrefix, 0).factory());
    executor.allowCoreThreadTimeOut(true);
    return executor;
  }

  private void addHandlers(Channel channel) {
    if (security.tls != null) {
      channel.pipeline().addLast(new SslHandler(security.tls.get()));
    }
    channel
        .pipeline()
        .addLast(
            new HttpServerCodec(
                new HttpDecoderConfig()
                    .setStrictLineParsing(false)
                    .setMaxInitialLineLength(MAX_HEADER_BYTES)
                    .setMaxHeaderSize(MAX_HEADER_BYTES)
                    .setHeadersFactory(new BoundedHeaders())
                    .setTrailersFactory(new BoundedHeaders())),
            new HttpConnection(
                channel,
                connections,
                request ->
                    request.uri().startsWith(HEALTH_PATH_PREFIX) ? healthExecutor : otherExecutor,
                this::createResponse));
  }

  /** {@link URI} has already refused a malformed escape. */
  private static Map<String, String> parseQuery(URI uri) {
    Map<String, String> parameters = new HashMap<>();
    for (String parameter : Objects.requireNonNullElse(uri.getRawQuery(), "").split("&", -1)) {
      String[] parts = URLDecoder.decode(parameter, StandardCharsets.UTF_8).split("=", 2);
      parameters.put(parts[0], parts.length == 2 ? parts[1] : "");
    }
    return parameters;
  }

  private Response createResponse(HttpRequest request) {
    if (request.decoderResult().isFailure()) {
      return Response.ofText(400, "the request is malformed, or its headers are too large");
    }
    URI uri;
    try {
      uri = new URI(request.uri());
    } catch (URISyntaxException e) {
      return Response.ofText(400, "the URI is malformed: " + e.getReason());
    }
    String host = request.headers().get("Host");
    if (requiresLoopbackHost && host != null && !LOOPBACK_HOST.matcher(host).matches()) {
      return Response.ofText(
          403, "http.listener is a loopback address: use localhost or 127.0.0.1 as the host");
    }
    if (!List.of("GET", "HEAD").contains(request.method().name())) {
      return Response.ofText(405, "only GET and HEAD are supported");
    }
    String path = Objects.requireNonNullElse(uri.getPath(), "");
    List<String> passwords = security.passwords.get();
    if (!passwords.isEmpty()
        && !path.startsWith(HEALTH_PATH_PREFIX)
        && !HttpPasswords.matchesAny(request.headers().get("Authorization"), passwords)) {
      security.denialListener.run();
      return Response.ofText(401, "this path needs a password of http.password.file");
    }
    RequestHandler handler = handlersByPath.get(path);
    if (handler == null) {
      return Response.ofText(
          404, "unknown path; this node serves " + new TreeSet<>(handlersByPath.keySet()));
    }
    try {
      return handler.handleRequest(parseQuery(uri));
    } catch (TimeoutException _) {
      return Response.ofText(503, "an event loop of this node does not respond");
    } catch (Exception e) {
      LOG.warn("The HTTP request for {} failed", path, e);
      return Response.ofText(500, "the request failed: see the node's log");
    }
  }
}
