package io.quorumlog.cli;

import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.launcher.NodeRole;
import io.quorumlog.monitoring.NodeMonitor;
import io.quorumlog.runtime.Node;
import io.quorumlog.runtime.system.NetworkSecurity;
import io.quorumlog.runtime.system.SystemRuntime;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node in this process, and the runtime that owns its threads, sockets and data directory. */
record RunningNode(Node node, SystemRuntime runtime) {
  private static final Logger LOG = LoggerFactory.getLogger(RunningNode.class);

  /**
   * Recovers the node's data directory, which blocks, and starts its event loops. A halt of the
   * node ends the process.
   */
  static RunningNode start(NodeRole role, Settings settings) {
    Path dataDirectory = Path.of(settings.get(NodeSettings.LOG_DIRS));
    LOG.info(
        "Starting {} {} with data directory {}",
        role,
        settings.get(NodeSettings.NODE_ID),
        dataDirectory);
    SystemRuntime runtime =
        SystemRuntime.open(
            dataDirectory,
            NodeSettings.getBindEndpoint(settings, role.getInternalListenerName()),
            NetworkSecurity.load(settings, role.getInternalListenerName()),
            cause -> Runtime.getRuntime().halt(Main.reportFailure(cause)));
    Node node = role.startNode(runtime, settings);
    var monitor = new NodeMonitor(node, runtime, settings);
    runtime.startLoops();
    monitor.startServing();
    return new RunningNode(node, runtime);
  }
}
