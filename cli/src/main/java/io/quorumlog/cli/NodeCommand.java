package io.quorumlog.cli;

import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.launcher.NodeRole;
import io.quorumlog.launcher.PropertiesFiles;
import io.quorumlog.runtime.Node;
import io.quorumlog.runtime.system.SystemRuntime;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs one node in the foreground until SIGTERM or SIGINT, which start a controlled shutdown. */
abstract class NodeCommand implements Callable<Integer> {
  private static final Logger LOG = LoggerFactory.getLogger(NodeCommand.class);
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(30);

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "A properties file with the node's configuration.")
  private @Nullable Path configFile;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Overrides one configuration key.")
  private Map<String, String> overrides = new LinkedHashMap<>();

  private final NodeRole role;

  NodeCommand(NodeRole role) {
    this.role = role;
  }

  @Command(name = "broker", description = "Runs a broker in the foreground.")
  static final class Broker extends NodeCommand {
    Broker() {
      super(NodeRole.BROKER);
    }
  }

  @Command(name = "controller", description = "Runs a controller in the foreground.")
  static final class Controller extends NodeCommand {
    Controller() {
      super(NodeRole.CONTROLLER);
    }
  }

  @Override
  public Integer call() throws InterruptedException {
    Map<String, String> values =
        configFile == null ? new TreeMap<>() : PropertiesFiles.readValues(configFile);
    values.putAll(overrides);
    Settings settings = role.validateSettings(values);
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
            cause -> Runtime.getRuntime().halt(Main.reportFailure(cause)));
    Node node = role.startNode(runtime, settings);
    runtime.startLoops();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> shutDownNode(node), "shutdown"));
    Thread.currentThread().join();
    return 0;
  }

  private static void shutDownNode(Node node) {
    LOG.info("Shutting down");
    CompletableFuture<Boolean> stopped = new CompletableFuture<>();
    node.shutDown(() -> stopped.complete(true));
    boolean completed =
        stopped.completeOnTimeout(false, SHUTDOWN_TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
    LOG.info(completed ? "Stopped" : "Stopped without completing the controlled shutdown");
    LoggingConfigurator.flushLogs();
    // Without this the exit status would be the signal's, which service managers report as a
    // failure.
    Runtime.getRuntime().halt(completed ? 0 : 1);
  }
}
