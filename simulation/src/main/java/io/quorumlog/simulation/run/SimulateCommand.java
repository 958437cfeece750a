package io.quorumlog.simulation.run;

import io.quorumlog.simulated.SimulationFailure;
import io.quorumlog.simulated.Simulator;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point of {@code bin/simulate}. */
@Command(
    name = "simulate",
    mixinStandardHelpOptions = true,
    description =
        "Runs seeded whole-cluster simulations under faults, and exits with 1 if any fails.")
public final class SimulateCommand implements Callable<Integer> {
  static final class Seeds {
    @Option(
        names = "--seed",
        paramLabel = "N",
        description = "Replays one seed and prints its log.")
    @Nullable Long single;

    @Option(
        names = "--seeds",
        paramLabel = "A..B",
        description = "Runs an inclusive range of seeds in parallel.")
    String range = "";
  }

  private record EventTotal(long occurrenceCount, long seedCount) {}

  @ArgGroup(multiplicity = "1")
  Seeds seeds = new Seeds();

  @Option(
      names = "--profile",
      description = "One of ${COMPLETION-CANDIDATES}. By default the seed selects it.")
  @Nullable FaultProfile profile;

  @Option(
      names = "--threads",
      description = "The number of parallel runs (default: ${DEFAULT-VALUE}).")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--log-level",
      description = "The log level for --seed (default: ${DEFAULT-VALUE}).")
  String logLevel = "info";

  private final Map<String, EventTotal> eventTotals = new TreeMap<>();
  private long runCount;
  private long failureCount;
  private long simulatedNanos;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new SimulateCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() {
    long startNanos = System.nanoTime();
    if (seeds.single != null) {
      Simulator simulator = new Simulator(seeds.single);
      SimulatedTimeAppender.install(simulator, logLevel);
      runSeed(simulator).ifPresent(failure -> failure.printStackTrace(System.out));
      System.out.printf(
          "trace hash %016x after %d events%n", simulator.getTraceHash(), simulator.getStepCount());
    } else if (seeds.range.matches("\\d{1,18}\\.\\.\\d{1,18}")) {
      String[] bounds = seeds.range.split("\\.\\.", -1);
      runRange(Long.parseLong(bounds[0]), Long.parseLong(bounds[1]));
    } else {
      System.err.printf("expected --seeds A..B, got '%s'%n", seeds.range);
      return CommandLine.ExitCode.USAGE;
    }
    System.out.printf(
        "%d of %d seeds failed; %.0f simulated seconds took %.1f s%n",
        failureCount, runCount, simulatedNanos / 1e9, (System.nanoTime() - startNanos) / 1e9);
    return failureCount == 0 ? 0 : 1;
  }

  private void runRange(long firstSeed, long lastSeed) {
    try (ExecutorService pool = Executors.newFixedThreadPool(threadCount)) {
      LongStream.rangeClosed(firstSeed, lastSeed)
          .forEach(seed -> pool.execute(() -> runSeed(new Simulator(seed))));
    }
    System.out.printf("%n%-64s %12s %8s%n", "event", "occurrences", "seeds");
    eventTotals.forEach(
        (name, total) ->
            System.out.printf("%-64s %12d %8d%n", name, total.occurrenceCount, total.seedCount));
  }

  private Optional<Throwable> runSeed(Simulator simulator) {
    Optional<Throwable> failure = Optional.empty();
    try {
      new SeededRun(
              simulator,
              profile != null ? profile : FaultProfile.selectForSeed(simulator.getSeed()))
          .execute();
    } catch (RuntimeException | Error e) {
      failure =
          Optional.of(
              e instanceof SimulationFailure ? e : simulator.createFailure(e.toString(), e));
    }
    recordRun(simulator, failure);
    return failure;
  }

  private synchronized void recordRun(Simulator simulator, Optional<Throwable> failure) {
    runCount++;
    simulatedNanos += simulator.getNanos();
    simulator
        .getEventCounts()
        .forEach(
            (name, count) ->
                eventTotals.merge(
                    name,
                    new EventTotal(count, 1),
                    (total, _) ->
                        new EventTotal(total.occurrenceCount + count, total.seedCount + 1)));
    failure.ifPresent(
        cause -> {
          failureCount++;
          System.out.printf(
              "FAILED %s%n  replay at commit %s: bin/simulate --seed %d%s%n",
              cause.getMessage(),
              System.getProperty("quorumlog.commit", "unknown"),
              simulator.getSeed(),
              profile == null ? "" : " --profile " + profile);
        });
  }
}
