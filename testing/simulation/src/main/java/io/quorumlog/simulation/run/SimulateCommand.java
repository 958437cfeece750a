package io.quorumlog.simulation.run;

import io.quorumlog.simulated.SimulationFailure;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.run.plan.ClusterSize;
import io.quorumlog.simulation.run.plan.FaultProfile;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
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

    @Option(
        names = "--merge",
        paramLabel = "FILE",
        arity = "1..*",
        description = "Adds up the saved outputs of several --seeds runs.")
    @Nullable List<Path> outputFiles;
  }

  @ArgGroup(multiplicity = "1")
  Seeds seeds = new Seeds();

  @Option(
      names = "--profile",
      description = "One of ${COMPLETION-CANDIDATES}. By default the seed selects it.")
  @Nullable FaultProfile profile;

  @Option(
      names = "--size",
      description = "SMALL has 3 to 5 brokers, and LARGE 12 to 48 (default: ${DEFAULT-VALUE}).")
  ClusterSize size = ClusterSize.SMALL;

  @Option(
      names = "--threads",
      description = "The number of parallel runs (default: ${DEFAULT-VALUE}).")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--log-level",
      description = "The log level for --seed (default: ${DEFAULT-VALUE}).")
  String logLevel = "info";

  private static final int SEEDS_PER_PROGRESS_LINE = 100;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final LongAdder cpuNanos = new LongAdder();
  private final RunSummary summary = new RunSummary();

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new SimulateCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    long startNanos = System.nanoTime();
    if (seeds.single != null) {
      Simulator simulator = new Simulator(seeds.single);
      SimulatedTimeAppender.install(simulator, logLevel);
      runSeed(simulator).ifPresent(failure -> failure.printStackTrace(System.out));
      System.out.printf(
          "trace hash %016x after %d events%n", simulator.getTraceHash(), simulator.getStepCount());
    } else if (seeds.outputFiles != null) {
      for (Path outputFile : seeds.outputFiles) {
        Files.readAllLines(outputFile).forEach(summary::addLine);
      }
    } else if (seeds.range.matches("\\d{1,18}\\.\\.\\d{1,18}")) {
      String[] bounds = seeds.range.split("\\.\\.", -1);
      runRange(Long.parseLong(bounds[0]), Long.parseLong(bounds[1]));
    } else {
      System.err.printf("expected --seeds A..B, got '%s'%n", seeds.range);
      return CommandLine.ExitCode.USAGE;
    }
    if (seeds.single == null) {
      summary.formatLines().forEach(System.out::println);
    }
    System.out.printf(
        "%s took %.1f s, and %.1f s of CPU time%n",
        summary, (System.nanoTime() - startNanos) / 1e9, cpuNanos.sum() / 1e9);
    return summary.hasFailure() ? 1 : 0;
  }

  private void runRange(long firstSeed, long lastSeed) {
    try (ExecutorService pool = Executors.newFixedThreadPool(threadCount)) {
      List<CompletableFuture<Void>> runs =
          LongStream.rangeClosed(firstSeed, lastSeed)
              .mapToObj(
                  seed -> CompletableFuture.runAsync(() -> runSeed(new Simulator(seed)), pool))
              .toList();
      for (int index = 0; index < runs.size(); index++) {
        runs.get(index).join();
        if ((index + 1) % SEEDS_PER_PROGRESS_LINE == 0) {
          System.out.printf(
              "seeds %d..%d have ended; %.1f s of CPU time so far%n",
              firstSeed, firstSeed + index, cpuNanos.sum() / 1e9);
        }
      }
    }
  }

  private Optional<Throwable> runSeed(Simulator simulator) {
    long startCpuNanos = THREADS.getCurrentThreadCpuTime();
    Optional<Throwable> failure = Optional.empty();
    try {
      new SeededRun(
              simulator,
              profile != null ? profile : FaultProfile.selectForSeed(simulator.getSeed()),
              size)
          .execute();
    } catch (RuntimeException | Error e) {
      failure =
          Optional.of(
              e instanceof SimulationFailure ? e : simulator.createFailure(e.toString(), e));
    }
    cpuNanos.add(THREADS.getCurrentThreadCpuTime() - startCpuNanos);
    recordRun(simulator, failure);
    return failure;
  }

  private synchronized void recordRun(Simulator simulator, Optional<Throwable> failure) {
    summary.addRun(simulator, failure.isPresent());
    failure.ifPresent(
        cause -> {
          System.out.printf(
              "FAILED %s%n  replay at commit %s: bin/simulate --seed %d%s%s%n",
              cause.getMessage(),
              System.getProperty("quorumlog.commit", "unknown"),
              simulator.getSeed(),
              profile == null ? "" : " --profile " + profile,
              size == ClusterSize.SMALL ? "" : " --size " + size);
        });
  }
}
