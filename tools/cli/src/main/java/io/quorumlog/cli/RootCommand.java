package io.quorumlog.cli;

import io.quorumlog.bench.BenchCommand;
import io.quorumlog.cli.demo.DemoCommand;
import io.quorumlog.convert.ConvertCommand;
import io.quorumlog.dump.DumpCommand;
import io.quorumlog.node.NodeCommand;
import io.quorumlog.operations.BalancerCommand;
import io.quorumlog.operations.ConfirmStoppedCommand;
import io.quorumlog.operations.DecommissionCommand;
import io.quorumlog.operations.RaiseFeatureLevelCommand;
import io.quorumlog.operations.RebalanceCommand;
import io.quorumlog.operations.RecoverCommand;
import io.quorumlog.operations.RollingRestartCommand;
import io.quorumlog.operations.SafeToStopCommand;
import io.quorumlog.operations.UpgradeCommand;
import io.quorumlog.recovery.RecoverMetadataCommand;
import io.quorumlog.verify.VerifyCommand;
import io.quorumlog.verify.soak.SoakCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The tree of all commands, with their options and help. */
@Command(
    name = "quorumlog",
    description = "A partitioned, replicated log cluster for Kafka clients.",
    mixinStandardHelpOptions = true,
    version = NodeCommand.VERSION,
    scope = CommandLine.ScopeType.INHERIT,
    subcommands = {
      DemoCommand.class,
      ClusterCommand.class,
      BalancerCommand.class,
      RebalanceCommand.class,
      DecommissionCommand.class,
      SafeToStopCommand.class,
      RollingRestartCommand.class,
      UpgradeCommand.class,
      RaiseFeatureLevelCommand.class,
      RecoverCommand.class,
      RecoverMetadataCommand.class,
      ConfirmStoppedCommand.class,
      ConvertCommand.class,
      DumpCommand.class,
      VerifyCommand.class,
      SoakCommand.class,
      BenchCommand.class,
      NodeCommand.Broker.class,
      NodeCommand.Controller.class,
      CreateSecretCommand.class,
      ConfigReferenceCommand.class,
      CommandLine.HelpCommand.class,
      TrainCommand.class
    })
final class RootCommand {
  private RootCommand() {}

  /** Parses {@code arguments}, runs the command that they name, and returns the exit status. */
  static int runCommand(String[] arguments) {
    return createCommandLine().execute(arguments);
  }

  static CommandLine createCommandLine() {
    return NodeCommand.createCommandLine(new RootCommand());
  }
}
