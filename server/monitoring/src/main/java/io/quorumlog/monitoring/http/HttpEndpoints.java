package io.quorumlog.monitoring.http;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.StartupException;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.URI;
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
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves GET requests for a fixed set of paths. */
public final class HttpEndpoints {
  private static final Logger LOG = LoggerFactory.getLogger(HttpEndpoints.class);
  private static final int THREAD_COUNT = 8;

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
      @Nullable SSLContext tls, Supplier<List<String>> passwords, Runnable denialListener) {
    public static final Security OPEN = new Security(null, List::of, () -> {});
  }

  private final Map<String, RequestHandler> handlersByPath;
  private final boolean requiresLoopbackHost;
  private final Security security;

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
    // The JDK's server takes its limits from properties. They keep clients from using up the node's
    // descriptors.
    System.setProperty("jdk.httpserver.maxConnections", "64");
    System.setProperty("sun.net.httpserver.maxReqTime", "5");
    System.setProperty("sun.net.httpserver.maxRspTime", "30");
    System.setProperty("sun.net.httpserver.maxReqHeaderSize", "16384");
    System.setProperty("sun.net.httpserver.nodelay", "true");
    SSLContext tls = security.tls;
    HttpServer server = bindServer(address, tls);
    var executor =
        new ThreadPoolExecutor(
            THREAD_COUNT,
            THREAD_COUNT,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name("http-", 0).factory());
    executor.allowCoreThreadTimeOut(true);
    server.setExecutor(executor);
    boolean isLoopback = server.getAddress().getAddress().isLoopbackAddress();
    if (tls == null && !isLoopback && !security.passwords.get().isEmpty()) {
      throw new StartupException(
          "with http.password.file, passwords would reach %s unencrypted: set http.tls.enable=true, or a loopback http.listener"
              .formatted(address.host()));
    }
    // With TLS, a browser refuses a rebound name, which the certificate lacks.
    server.createContext(
        "/",
        new HttpEndpoints(handlersByPath, isLoopback && tls == null, security)::handleExchange);
    server.start();
    return (tls == null ? "http://" : "https://")
        + new Endpoint(address.host(), server.getAddress().getPort());
  }

  private static HttpServer bindServer(HttpAddress address, @Nullable SSLContext tls) {
    for (int port = address.firstPort(); ; port++) {
      try {
        var socketAddress = new InetSocketAddress(address.host(), port);
        return tls == null
            ? HttpServer.create(socketAddress, 0)
            : createTlsServer(socketAddress, tls);
      } catch (IOException e) {
        if (port == address.lastPort() || !(e instanceof BindException)) {
          throw new StartupException(
              "cannot bind http.listener at %s, port %d: %s"
                  .formatted(address.host(), port, e.getMessage()),
              e);
        }
      }
    }
  }

  private static HttpServer createTlsServer(InetSocketAddress address, SSLContext tls)
      throws IOException {
    HttpsServer server = HttpsServer.create(address, 0);
    server.setHttpsConfigurator(
        new HttpsConfigurator(tls) {
          @Override
          public void configure(HttpsParameters parameters) {
            // The engine already has the protocols and cipher suites of the ssl.* keys.
          }
        });
    return server;
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      Response response = createResponse(exchange);
      Headers headers = exchange.getResponseHeaders();
      headers.set("Content-Type", response.contentType());
      headers.set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
      headers.set("X-Content-Type-Options", "nosniff");
      headers.set("Cache-Control", "no-store");
      if (exchange.getRequestMethod().equals("HEAD")) {
        exchange.sendResponseHeaders(response.status(), -1);
      } else {
        exchange.sendResponseHeaders(response.status(), response.body().length);
        exchange.getResponseBody().write(response.body());
      }
    }
  }

  /** The server has already refused a request with a malformed escape. */
  private static Map<String, String> parseQuery(URI uri) {
    Map<String, String> parameters = new HashMap<>();
    for (String parameter : Objects.requireNonNullElse(uri.getRawQuery(), "").split("&", -1)) {
      String[] parts = URLDecoder.decode(parameter, StandardCharsets.UTF_8).split("=", 2);
      parameters.put(parts[0], parts.length == 2 ? parts[1] : "");
    }
    return parameters;
  }

  private Response createResponse(HttpExchange exchange) {
    String host = exchange.getRequestHeaders().getFirst("Host");
    if (requiresLoopbackHost && host != null && !LOOPBACK_HOST.matcher(host).matches()) {
      return Response.ofText(
          403, "http.listener is a loopback address: use localhost or 127.0.0.1 as the host");
    }
    if (!List.of("GET", "HEAD").contains(exchange.getRequestMethod())) {
      return Response.ofText(405, "only GET and HEAD are supported");
    }
    String path = exchange.getRequestURI().getPath();
    List<String> passwords = security.passwords.get();
    if (!passwords.isEmpty()
        && !path.startsWith(HEALTH_PATH_PREFIX)
        && !HttpPasswords.matchesAny(
            exchange.getRequestHeaders().getFirst("Authorization"), passwords)) {
      security.denialListener.run();
      exchange.getResponseHeaders().set("WWW-Authenticate", "Basic realm=\"Quorumlog\"");
      return Response.ofText(401, "this path needs a password of http.password.file");
    }
    RequestHandler handler = handlersByPath.get(path);
    if (handler == null) {
      return Response.ofText(
          404, "unknown path; this node serves " + new TreeSet<>(handlersByPath.keySet()));
    }
    try {
      return handler.handleRequest(parseQuery(exchange.getRequestURI()));
    } catch (TimeoutException _) {
      return Response.ofText(503, "an event loop of this node does not respond");
    } catch (Exception e) {
      LOG.warn("The HTTP request for {} failed", path, e);
      return Response.ofText(500, "the request failed: see the node's log");
    }
  }
}
