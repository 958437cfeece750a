package io.quorumlog.bench.stress;

import io.quorumlog.common.StartupException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutionException;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the loads in turn, and prints each one's row as soon as it is known. */
public final class StressRun {
  /** Work that a load leaves behind, such as replicas that open, counts toward that load. */
  private static final Duration SETTLE_TIME = Duration.ofSeconds(1);

  private static final String ROW_FORMAT = "%-38s %7s %11s %8s %7s  %-24s %s%n";

  /**
   * The outcome of one load.
   *
   * @param maxLatencyMillis the worst latency of the unrelated producer
   * @param longestTask the task of an event loop that took the most CPU time, if any was logged
   */
  public record Result(
      String load,
      double seconds,
      double maxLatencyMillis,
      NodeWatcher.@Nullable LongTask longestTask,
      String summary,
      List<String> failures) {}

  private StressRun() {}

  public static List<StressLoad> selectLoads(Pattern namePattern) {
    StressLoad idle =
        new StressLoad(
            "idle",
            target -> {
              Thread.sleep(target.scaleDuration(Duration.ofSeconds(10)));
              return "the baseline of this machine";
            });
    List<StressLoad> loads =
        Stream.of(
                List.of(idle),
                ClientLoads.ALL,
                GroupLoads.ALL,
                AdminLoads.ALL,
                StorageLoads.ALL,
                LargestRequests.listLoads())
            .flatMap(List::stream)
            .toList();
    List<StressLoad> selected =
        loads.stream().filter(load -> namePattern.matcher(load.name()).matches()).toList();
    if (selected.isEmpty()) {
      throw new StartupException(
          "--loads matches none of " + loads.stream().map(StressLoad::name).toList());
    }
    return selected;
  }

  /** Stops after a load during which a node exited. */
  public static List<Result> runLoads(
      StressTarget target, List<StressLoad> loads, double latencyLimitMillis)
      throws IOException, InterruptedException, ExecutionException {
    target.createGroups();
    List<Result> results = new ArrayList<>();
    try (var producer = new UnrelatedProducer(target)) {
      var watcher = new NodeWatcher(target.getCluster());
      System.out.printf(
          ROW_FORMAT, "load", "s", "producer ms", "task ms", "CPU ms", "longest task", "result");
      for (StressLoad load : loads) {
        results.add(runLoad(target, load, producer, watcher, latencyLimitMillis));
        printResult(results.getLast());
        if (!watcher.listExitedNodes().isEmpty()) {
          break;
        }
      }
    }
    return results;
  }

  private static Result runLoad(
      StressTarget target,
      StressLoad load,
      UnrelatedProducer producer,
      NodeWatcher watcher,
      double latencyLimitMillis)
      throws IOException, InterruptedException {
    List<String> failures = new ArrayList<>();
    String summary = "";
    long startNanos = System.nanoTime();
    try {
      summary = load.action().applyLoad(target);
    } catch (InterruptedException e) {
      throw e;
    } catch (Exception e) {
      failures.add(String.valueOf(e instanceof ExecutionException ? e.getCause() : e));
    }
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    Thread.sleep(target.scaleDuration(SETTLE_TIME));
    double maxLatencyMillis = producer.takeMaxLatencyMillis(failures);
    if (maxLatencyMillis > latencyLimitMillis) {
      failures.add("the producer's latency exceeds --max-latency-ms");
    }
    NodeWatcher.Observations observations = watcher.readNewLogLines();
    failures.addAll(observations.fencings());
    watcher.listExitedNodes().forEach(nodeId -> failures.add("node %d exited".formatted(nodeId)));
    return new Result(
        load.name(), seconds, maxLatencyMillis, observations.longestTask(), summary, failures);
  }

  private static void printResult(Result result) {
    NodeWatcher.LongTask task = result.longestTask();
    System.out.printf(
        ROW_FORMAT,
        result.load(),
        String.format(Locale.ROOT, "%.1f", result.seconds()),
        Math.round(result.maxLatencyMillis()),
        task == null ? "-" : task.elapsedMillis(),
        task == null ? "-" : task.cpuMillis(),
        task == null ? "-" : task.loopName() + "/" + task.taskName(),
        result.failures().isEmpty()
            ? result.summary()
            : "FAILED: " + String.join("; ", result.failures()));
  }
}
