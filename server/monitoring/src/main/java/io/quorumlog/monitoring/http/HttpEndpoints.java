package io.quorumlog.monitoring.http;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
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
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves GET requests for a fixed set of paths. */
public final class HttpEndpoints {
  private static final Logger LOG = LoggerFactory.getLogger(HttpEndpoints.class);
  private static final int THREAD_COUNT = 8;

  /**
   * The names by which a loopback listener may be addressed. Any other could belong to a web page
   * that has pointed its own name at this machine (DNS rebinding).
   */
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile("(localhost|127(\\.\\d+){3}|\\[::1])(:\\d+)?", Pattern.CASE_INSENSITIVE);

  private final Map<String, RequestHandler> handlersByPath;
  private final boolean isLoopback;

  private HttpEndpoints(Map<String, RequestHandler> handlersByPath, boolean isLoopback) {
    this.handlersByPath = handlersByPath;
    this.isLoopback = isLoopback;
  }

  /**
   * Starts serving, and returns the base URL.
   *
   * @throws StartupException if no port of {@code address} can be bound
   */
  public static String startServer(
      HttpAddress address, Map<String, RequestHandler> handlersByPath) {
    // The JDK's server takes its limits from properties. They keep clients from using up the node's
    // descriptors.
    System.setProperty("jdk.httpserver.maxConnections", "64");
    System.setProperty("sun.net.httpserver.maxReqTime", "5");
    System.setProperty("sun.net.httpserver.maxRspTime", "30");
    System.setProperty("sun.net.httpserver.maxReqHeaderSize", "16384");
    System.setProperty("sun.net.httpserver.nodelay", "true");
    HttpServer server = bindServer(address);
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
    server.createContext("/", new HttpEndpoints(handlersByPath, isLoopback)::handleExchange);
    server.start();
    return "http://" + new Endpoint(address.host(), server.getAddress().getPort());
  }

  private static HttpServer bindServer(HttpAddress address) {
    for (int port = address.firstPort(); ; port++) {
      try {
        return HttpServer.create(new InetSocketAddress(address.host(), port), 0);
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
    if (isLoopback && host != null && !LOOPBACK_HOST.matcher(host).matches()) {
      return Response.ofText(
          403, "http.listener is a loopback address: use localhost or 127.0.0.1 as the host");
    }
    if (!List.of("GET", "HEAD").contains(exchange.getRequestMethod())) {
      return Response.ofText(405, "only GET and HEAD are supported");
    }
    String path = exchange.getRequestURI().getPath();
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
