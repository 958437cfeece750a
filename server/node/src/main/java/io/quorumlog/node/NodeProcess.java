package io.quorumlog.node;

import io.quorumlog.common.config.Settings;
import io.quorumlog.node.config.ConfigReport;
import io.quorumlog.node.config.NodeConfigFiles;
import io.quorumlog.node.logging.LoggingConfigurator;
import java.nio.file.Path;
import java.util.Map;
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
    Runtime.getRuntime().addShutdownHook(new Thread(() -> shutDownNode(node), "shutdown"));
    ClassPreloader.preloadClasses(role);
    reloader.watchFiles(node);
  }

  private static void shutDownNode(RunningNode node) {
    LOG.info("Shutting down");
    boolean isComplete = node.shutDown();
    LOG.info(isComplete ? "Stopped" : "Stopped without completing the controlled shutdown");
    LoggingConfigurator.flushLogs();
    // Without this the exit status would be the signal's, which service managers report as a
    // failure.
    Runtime.getRuntime().halt(isComplete ? 0 : 1);
  }
}
