package io.quorumlog.node;

import java.nio.file.Path;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point of a broker or controller process. */
public final class NodeMain {
  private NodeMain() {}

  public static void main(String[] arguments) {
    ProcessEnvironment.runMain(() -> runCommand(arguments));
  }

  /**
   * The plain form skips picocli, which builds its model by reflection, from class files that are
   * too old for the AOT cache (journal/restart-time.md).
   */
  private static int runCommand(String[] arguments) throws InterruptedException {
    for (NodeRole role : NodeRole.values()) {
      if (arguments.length == 3
          && arguments[0].equals(role.toString())
          && arguments[1].equals("--config")
          && !arguments[2].startsWith("-")) {
        NodeProcess.runNode(role, Path.of(arguments[2]), Map.of(), null);
        return 0;
      }
    }
    return NodeCommands.runCommand(arguments);
  }

  @Command(
      name = "quorumlog",
      mixinStandardHelpOptions = true,
      version = NodeCommand.VERSION,
      scope = CommandLine.ScopeType.INHERIT,
      subcommands = {NodeCommand.Broker.class, NodeCommand.Controller.class, TrainingHost.class})
  private static final class NodeCommands {
    static int runCommand(String[] arguments) {
      return NodeCommand.createCommandLine(new NodeCommands()).execute(arguments);
    }
  }
}
