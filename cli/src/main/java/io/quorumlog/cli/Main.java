package io.quorumlog.cli;

import io.quorumlog.bench.BenchCommand;
import io.quorumlog.cli.demo.DemoCommand;
import io.quorumlog.common.StartupException;
import io.quorumlog.verify.VerifyCommand;
import java.io.IOException;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point of every Quorumlog process. */
@Command(
    name = "quorumlog",
    description = "A partitioned, replicated log cluster for Kafka clients.",
    mixinStandardHelpOptions = true,
    version = "Quorumlog 0.1.0-SNAPSHOT",
    scope = CommandLine.ScopeType.INHERIT,
    subcommands = {
      DemoCommand.class,
      ClusterCommand.class,
      VerifyCommand.class,
      BenchCommand.class,
      NodeCommand.Broker.class,
      NodeCommand.Controller.class,
      ConfigReferenceCommand.class
    })
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    CommandLine commandLine =
        new CommandLine(new Main())
            .setExpandAtFiles(false)
            .setExecutionExceptionHandler((exception, _, _) -> reportFailure(exception));
    int exitStatus = commandLine.execute(arguments);
    LoggingConfigurator.flushLogs();
    System.exit(exitStatus);
  }

  /**
   * Prints {@code cause} for the operator and returns the exit status. Only a bug prints a stack
   * trace.
   */
  static int reportFailure(Throwable cause) {
    LoggingConfigurator.flushLogs();
    if (cause instanceof StartupException) {
      System.err.println("quorumlog: " + cause.getMessage());
    } else if (cause instanceof IOException) {
      System.err.println("quorumlog: " + cause);
    } else {
      cause.printStackTrace();
    }
    return 1;
  }
}
