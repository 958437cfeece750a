package io.quorumlog.node;

import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.node.config.ConfigReport;
import io.quorumlog.node.config.DataDirectoryCheck;
import io.quorumlog.node.config.DirectorySettings;
import io.quorumlog.node.config.NodeConfigFiles;
import io.quorumlog.node.logging.LoggingConfigurator;
import io.quorumlog.node.warmup.JitWarmup;
import io.quorumlog.node.warmup.WarmupScenario;
import io.quorumlog.runtime.system.AddressSpaceHolder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one node in this process. It uses no picocli type, so the AOT cache can hold it. */
final class NodeProcess {
  private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);

  /** The compilers first serve a restarted node's recovery, catch-up and failback. */
  private static final Duration RESTART_WARMUP_DELAY = Duration.ofSeconds(20);

  private NodeProcess() {}

  /**
   * Runs a node until SIGTERM or SIGINT, which start a controlled shutdown and then end the
   * process.
   *
   * @param directoryIndex null unless this is one of the brokers of a {@link DirectorySupervisor}
   */
  static void runNode(
      NodeRole role,
      @Nullable Path configFile,
      Map<String, String> overrides,
      @Nullable Integer directoryIndex)
      throws InterruptedException {
    // There is nothing to hand over during the start-up.
    var shutdown = new AtomicReference<BooleanSupplier>(() -> true);
    var hook = new Thread(() -> shutDownNode(Objects.requireNonNull(shutdown.get())), "shutdown");
    Runtime.getRuntime().addShutdownHook(hook);
    try {
      startAndWatchNode(role, configFile, overrides, directoryIndex, shutdown::set);
    } finally {
      // The hook would replace the exit status of the failure.
      Runtime.getRuntime().removeShutdownHook(hook);
    }
  }

  private static void startAndWatchNode(
      NodeRole role,
      @Nullable Path configFile,
      Map<String, String> overrides,
      @Nullable Integer directoryIndex,
      Consumer<BooleanSupplier> onStarted)
      throws InterruptedException {
    ConfigReport report = ConfigReport.checkStart(role, configFile, overrides);
    UnaryOperator<Settings> selectDirectory =
        all -> directoryIndex == null ? all : DirectorySettings.deriveSettings(all, directoryIndex);
    Settings settings = selectDirectory.apply(report.getSettings());
    if (directoryIndex == null) {
      report.logRemarks();
    } else {
      DirectorySupervisor.exitWithSupervisor();
      DataDirectoryCheck.requireDirectory(Path.of(settings.get(NodeSettings.LOG_DIRS)));
    }
    if (DirectorySettings.hasSeveralEntries(settings)) {
      var supervisor = new DirectorySupervisor(settings, configFile, overrides);
      onStarted.accept(supervisor::shutDown);
      supervisor.superviseBrokers();
      return;
    }
    if (role == NodeRole.BROKER) {
      CompilerPriority.lowerOptimizerPriority();
    }
    var reloader =
        new FileReloader(
            settings,
            () ->
                selectDirectory.apply(
                    ConfigReport.checkValues(
                            role, NodeConfigFiles.mergeValues(configFile, overrides))
                        .getSettings()),
            configFile);
    boolean isRestart = Files.exists(Path.of(settings.get(NodeSettings.LOG_DIRS), "identity"));
    RunningNode node = RunningNode.start(role, settings);
    onStarted.accept(node::shutDown);
    AddressSpaceHolder.startHolder();
    ClassPreloader.preloadClasses(role);
    if (settings.get(JitWarmup.ENABLED) && Boolean.getBoolean("quorumlog.warmup")) {
      JitWarmup.startWarmup(
          role == NodeRole.BROKER ? WarmupScenario.BROKER : WarmupScenario.CONTROLLER,
          node.runtime(),
          isRestart ? RESTART_WARMUP_DELAY : Duration.ZERO);
    }
    reloader.watchFiles(node);
  }

  private static void shutDownNode(BooleanSupplier shutdown) {
    LOG.info("Shutting down");
    boolean isComplete = shutdown.getAsBoolean();
    LOG.info(isComplete ? "Stopped" : "Stopped without completing the controlled shutdown");
    LoggingConfigurator.flushLogs();
    // Without this the exit status would be the signal's, which service managers report as a
    // failure.
    Runtime.getRuntime().halt(isComplete ? 0 : 1);
  }
}
