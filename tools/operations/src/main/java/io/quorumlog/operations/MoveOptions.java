package io.quorumlog.operations;

import io.quorumlog.common.StartupException;
import io.quorumlog.launcher.JsonFiles;
import java.io.IOException;
import java.time.Duration;
import org.apache.kafka.clients.admin.Admin;
import picocli.CommandLine.Option;

/** The options of the commands that move replicas. Progress goes to the standard error. */
final class MoveOptions {
  @Option(names = "--dry-run", description = "Prints the plan and changes nothing.")
  private boolean isDryRun;

  @Option(names = "--json", description = "Prints the plan as JSON, with every partition.")
  private boolean printsJson;

  @Option(
      names = "--tolerance",
      paramLabel = "PERCENT",
      description =
          "How far a broker may be from its share of replicas and leaders. A smaller value gives brokers more peers (default: ${DEFAULT-VALUE}).")
  private int tolerancePercent = 10;

  @Option(
      names = "--max-moves-per-broker",
      paramLabel = "N",
      description =
          "The most replicas that one broker copies at a time (default: ${DEFAULT-VALUE}).")
  private int maxMovesPerBroker = 100;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "When to stop waiting. Started moves continue (default: never).")
  private int timeoutSeconds = Integer.MAX_VALUE;

  boolean isDryRun() {
    return isDryRun;
  }

  double getTolerance() {
    if (tolerancePercent < 0 || tolerancePercent > 100) {
      throw new StartupException("--tolerance must be from 0 to 100, got " + tolerancePercent);
    }
    return tolerancePercent / 100.0;
  }

  MoveExecutor createExecutor(Admin admin) {
    if (maxMovesPerBroker < 1) {
      throw new StartupException(
          "--max-moves-per-broker must be at least 1, got " + maxMovesPerBroker);
    }
    return new MoveExecutor(
        admin,
        maxMovesPerBroker,
        new Progress(System.err::println, Duration.ofSeconds(timeoutSeconds)));
  }

  void printPlan(MovePlan plan) throws IOException {
    System.out.println(printsJson ? JsonFiles.formatValue(plan) : plan.formatTable());
  }
}
