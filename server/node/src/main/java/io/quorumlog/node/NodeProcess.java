package io.quorumlog.node;

import io.quorumlog.common.config.Settings;
import io.quorumlog.node.config.ConfigReport;
import io.quorumlog.node.config.NodeConfigFiles;
import io.quorumlog.node.logging.LoggingConfigurator;
import io.quorumlog.runtime.system.AddressSpaceHolder;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one node in this process. It uses no picocli type, so the AOT cache can hold it. */
final class NodeProcess {
  private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);

  private NodeProcess() {}

  /**
   * Runs a node until SIGTERM or SIGINT, which start a controlled shutdown and then end the
   * process.
   */
  static void runNode(NodeRole role, @Nullable Path configFile, Map<String, String> overrides)
      throws InterruptedException {
    var startedNode = new AtomicReference<@Nullable RunningNode>();
    var hook = new Thread(() -> shutDownNode(startedNode.get()), "shutdown");
    Runtime.getRuntime().addShutdownHook(hook);
    try {
      startAndWatchNode(role, configFile, overrides, startedNode::set);
    } finally {
      if (startedNode.get() == null) {
        // The hook would replace the exit status of the failed start-up.
        Runtime.getRuntime().removeShutdownHook(hook);
      }
    }
  }

  private static void startAndWatchNode(
      NodeRole role,
      @Nullable Path configFile,
      Map<String, String> overrides,
      Consumer<RunningNode> onStarted)
      throws InterruptedException {
    ConfigReport report = ConfigReport.checkStart(role, configFile, overrides);
    Settings settings = report.getSettings();
    report.logRemarks();
    if (role == NodeRole.BROKER) {
      CompilerPriority.lowerOptimizerPriority();
    }
    var reloader =
        new FileReloader(
            settings,
            () ->
                ConfigReport.checkValues(role, NodeConfigFiles.mergeValues(configFile, overrides))
                    .getSettings(),
            configFile);
    RunningNode node = RunningNode.start(role, settings);
    onStarted.accept(node);
    if (!Boolean.getBoolean("noHolder")) { AddressSpaceHolder.startHolder(); }
    ClassPreloader.preloadClasses(role);
    reloader.watchFiles(node);
  }

  /** {@code node} is null during the start-up, when there is nothing to hand over. */
  private static void shutDownNode(@Nullable RunningNode node) {
    LOG.info("Shutting down");
    boolean isComplete = node == null || node.shutDown();
    LOG.info(isComplete ? "Stopped" : "Stopped without completing the controlled shutdown");
    LoggingConfigurator.flushLogs();
    // Without this the exit status would be the signal's, which service managers report as a
    // failure.
    Runtime.getRuntime().halt(isComplete ? 0 : 1);
  }
}
