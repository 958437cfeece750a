package io.quorumlog.node;

import io.quorumlog.common.Release;
import io.quorumlog.node.config.ConfigReport;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs one node in the foreground until SIGTERM or SIGINT, which start a controlled shutdown. */
public abstract class NodeCommand implements Callable<Integer> {
  public static final String VERSION = "Quorumlog " + Release.NUMBER;

  /** Marks the command line of a broker that runs under a supervisor. */
  public static final String DIRECTORY_INDEX_OPTION = "--directory-index";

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

  @Option(
      names = "--check",
      description =
          "Prints whether each key is applied, ignored or refused, and starts nothing. The exit status is 1 if a key is refused.")
  private boolean checksOnly;

  /** Set by {@link DirectorySupervisor} for each of its processes. */
  @Option(names = DIRECTORY_INDEX_OPTION, hidden = true)
  private @Nullable Integer directoryIndex;

  private final NodeRole role;

  NodeCommand(NodeRole role) {
    this.role = role;
  }

  @Command(name = "broker", description = "Runs a broker in the foreground.")
  public static final class Broker extends NodeCommand {
    Broker() {
      super(NodeRole.BROKER);
    }
  }

  @Command(name = "controller", description = "Runs a controller in the foreground.")
  public static final class Controller extends NodeCommand {
    Controller() {
      super(NodeRole.CONTROLLER);
    }
  }

  /** Returns a parser for {@code rootCommand} that reports failures as all commands do. */
  public static CommandLine createCommandLine(Object rootCommand) {
    return new CommandLine(rootCommand)
        .setExpandAtFiles(false)
        .setAllowSubcommandsAsOptionParameters(true)
        .setExecutionExceptionHandler(
            (exception, _, _) -> ProcessEnvironment.reportFailure(exception));
  }

  @Override
  public Integer call() throws InterruptedException {
    if (checksOnly) {
      ConfigReport report = ConfigReport.checkStart(role, configFile, overrides);
      System.out.println(report.formatReport());
      return report.hasRefusedKeys() ? 1 : 0;
    }
    NodeProcess.runNode(role, configFile, overrides, directoryIndex);
    return 0;
  }
}
