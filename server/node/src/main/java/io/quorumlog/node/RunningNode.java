package io.quorumlog.node;

import io.quorumlog.broker.BrokerNode;
import io.quorumlog.common.NodeEvent;
import io.quorumlog.common.Release;
import io.quorumlog.common.Timing;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.monitoring.NodeMonitor;
import io.quorumlog.node.logging.LogbackLevels;
import io.quorumlog.node.s3.S3Credentials;
import io.quorumlog.runtime.Node;
import io.quorumlog.runtime.system.NetworkSecurity;
import io.quorumlog.runtime.system.SystemRuntime;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node in this process, and the runtime that owns its threads, sockets and data directory. */
record RunningNode(Node node, SystemRuntime runtime, @Nullable S3Credentials storeCredentials) {
  private static final Logger LOG = LoggerFactory.getLogger(RunningNode.class);

  /**
   * Recovers the node's data directory, which blocks, and starts its event loops. A halt of the
   * node ends the process.
   */
  static RunningNode start(NodeRole role, Settings settings) {
    Path dataDirectory = Path.of(settings.get(NodeSettings.LOG_DIRS));
    LOG.info(
        NodeEvent.NODE_STARTED.getMarker(),
        "Starting {} {} of release {} with data directory {}",
        role,
        settings.get(NodeSettings.NODE_ID),
        Release.NUMBER,
        dataDirectory);
    LogbackLevels.replaceLevels(Map.of(), settings.get(LogbackLevels.LEVELS));
    NetworkSecurity security = NetworkSecurity.load(settings, role.getInternalListenerName());
    SystemRuntime.createDataDirectory(dataDirectory);
    NativeLibraries.selectDirectory(dataDirectory);
    SystemRuntime runtime =
        SystemRuntime.open(
            dataDirectory,
            NodeSettings.getBindEndpoint(settings, role.getInternalListenerName()),
            security,
            cause -> Runtime.getRuntime().halt(ProcessEnvironment.reportFailure(cause)));
    runtime.setLogLevels(new LogbackLevels());
    S3Credentials storeCredentials =
        role == NodeRole.BROKER ? S3Credentials.parseSettings(settings, System.getenv()) : null;
    Node node = role.startNode(runtime, settings, storeCredentials);
    var monitor = new NodeMonitor(node, runtime, settings);
    if (node instanceof BrokerNode broker && Boolean.getBoolean("quorumlog.watchdog")) {
      String cache = System.getProperty("quorumlog.watchdog.cache");
      runtime
          .getWatchdog()
          .startProcess(broker.getLoop(), cache == null ? null : "-XX:AOTCache=" + cache);
    }
    runtime.startLoops();
    monitor.startServing();
    return new RunningNode(node, runtime, storeCredentials);
  }

  /** Runs a controlled shutdown, and returns whether it has completed within its timeout. */
  boolean shutDown() {
    CompletableFuture<Boolean> stopped = new CompletableFuture<>();
    node.shutDown(() -> stopped.complete(true));
    return stopped.completeOnTimeout(false, Timing.STOP_TIMEOUT_NANOS, TimeUnit.NANOSECONDS).join();
  }
}
