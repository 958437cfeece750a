package io.quorumlog.cli;

import io.quorumlog.launcher.NodeRole;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs one node in the foreground until SIGTERM or SIGINT, which start a controlled shutdown. */
abstract class NodeCommand implements Callable<Integer> {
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
    NodeProcess.runNode(role, configFile, overrides);
    return 0;
  }
}
