package io.quorumlog.operations;

import io.quorumlog.launcher.JsonFiles;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints the result of a {@link StopCheck}. */
@Command(
    name = "safe-to-stop",
    description =
        "Says whether brokers or controllers can stop together now. The exit status is 0 only if they can.")
public final class SafeToStopCommand implements Callable<Integer> {
  static final String IGNORE_UNREPLICATED_HELP =
      "Accepts the outage of what needs every replica: such partitions, and a quorum of one or two controllers.";

  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Option(names = "--ignore-unreplicated", description = IGNORE_UNREPLICATED_HELP)
  private boolean ignoresUnreplicated;

  @Option(names = "--json", description = "Prints JSON.")
  private boolean printsJson;

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "Repeats the check for this long, until the stop is safe (default: one check).")
  private int waitSeconds;

  @Parameters(
      paramLabel = "NODE_ID",
      arity = "1..*",
      description = "The brokers and controllers to stop.")
  private List<Integer> nodeIds = new ArrayList<>();

  record StopCheckResult(List<Integer> nodes, boolean safe, List<String> reasons) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<String> reasons;
    try (Admin admin = connection.createAdmin()) {
      var check = new StopCheck(admin, ignoresUnreplicated);
      long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(waitSeconds);
      reasons = check.findUnsafeReasons(new TreeSet<>(nodeIds));
      while (!reasons.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
        Thread.sleep(RETRY_DELAY);
        reasons = check.findUnsafeReasons(new TreeSet<>(nodeIds));
      }
    }
    if (printsJson) {
      System.out.println(
          JsonFiles.formatValue(new StopCheckResult(nodeIds, reasons.isEmpty(), reasons)));
    } else {
      System.out.printf(
          "It is %s to stop %s%s%n",
          reasons.isEmpty() ? "safe" : "not safe", nodeIds, reasons.isEmpty() ? "." : ":");
      reasons.forEach(reason -> System.out.println("  " + reason));
    }
    return reasons.isEmpty() ? 0 : 1;
  }
}
