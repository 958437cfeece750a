package io.quorumlog.monitoring;

import io.quorumlog.broker.BrokerNode;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controller.ControllerNode;
import io.quorumlog.monitoring.http.HttpEndpoints;
import io.quorumlog.monitoring.http.RequestHandler;
import io.quorumlog.runtime.Node;
import io.quorumlog.runtime.system.SystemRuntime;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The HTTP endpoints of one node. */
public final class NodeMonitor {
  /** The file in a node's data directory that holds the base URL of its latest process. */
  public static final String URL_FILE_NAME = "http-url";

  /** Starts the 503 response of a broker that serves clients, and has yet to catch up. */
  public static final String CATCH_UP_PREFIX = "catching up: ";

  /** That response, while the broker has a replica of an offsets partition without a leader. */
  public static final String LEADERLESS_OFFSETS_RESPONSE =
      CATCH_UP_PREFIX + BrokerReadiness.LEADERLESS_OFFSETS_PROBLEM;

  private static final Logger LOG = LoggerFactory.getLogger(NodeMonitor.class);

  private final SystemRuntime runtime;
  private final Settings settings;
  private final Map<String, RequestHandler> handlersByPath;

  /** Attaches to {@code node}, whose event loops must not have started. */
  public NodeMonitor(Node node, SystemRuntime runtime, Settings settings) {
    this.runtime = runtime;
    this.settings = settings;
    handlersByPath =
        node instanceof BrokerNode broker
            ? new BrokerEndpoints(broker, runtime, settings).getHandlers()
            : new ControllerEndpoints((ControllerNode) node, runtime, settings).getHandlers();
  }

  /**
   * Binds {@code http.listener}. It is a separate step so that it does not delay the node's start.
   */
  public void startServing() {
    String url =
        HttpEndpoints.startServer(
            settings.get(MonitoringSettings.HTTP_LISTENER),
            handlersByPath,
            new HttpEndpoints.Security(
                runtime.getSecurity().findHttpTls(),
                runtime.getSecurity()::getHttpPasswords,
                () -> runtime.countEvent("security.http_request_denied")));
    LOG.info("Serving HTTP at {}", url);
    try {
      writeUrlFile(Path.of(settings.get(NodeSettings.LOG_DIRS), URL_FILE_NAME), url);
    } catch (IOException e) {
      // A node with a full disk still serves reads.
      LOG.warn("Cannot write {}: {}", URL_FILE_NAME, e.getMessage());
    }
  }

  private static void writeUrlFile(Path file, String url) throws IOException {
    try {
      Files.move(
          Files.writeString(file.resolveSibling(URL_FILE_NAME + ".tmp"), url),
          file,
          StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException _) {
      // Overwriting the previous process's URL needs no free block.
      try (FileChannel channel =
          FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
        channel.truncate(channel.write(StandardCharsets.UTF_8.encode(url)));
      }
    }
  }
}
