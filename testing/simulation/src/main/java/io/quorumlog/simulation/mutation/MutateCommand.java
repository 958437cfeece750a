package io.quorumlog.simulation.mutation;

import io.quorumlog.simulation.run.SimulateCommand;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The entry point of {@code bin/mutate}. It runs in the repository root. */
@Command(
    name = "mutate",
    mixinStandardHelpOptions = true,
    description =
        "Simulates clusters with a safety rule disabled, and exits with 1 if no seed fails for some rule.")
public final class MutateCommand implements Callable<Integer> {
  private static final Path REPOSITORY_ROOT = Path.of("");
  private static final Pattern FAILURE_LINE = Pattern.compile("FAILED (seed (\\d+) .{0,220}).*");
  private static final Pattern SUMMARY_LINE = Pattern.compile(".*\\d+ of \\d+ seeds failed.*");

  @Parameters(
      paramLabel = "NAME",
      description =
          "A file in testing/simulation/mutants without its suffix, or A+B for two rules at once (default: all).")
  List<String> names = new ArrayList<>();

  @Option(
      names = "--seed-count",
      description = "The most seeds per mutant (default: ${DEFAULT-VALUE}).")
  long maxSeedCount = 2000;

  @Option(
      names = "--failure-count",
      description = "Ends a mutant after this many failed seeds (default: ${DEFAULT-VALUE}).")
  int maxFailureCount = 3;

  @Option(
      names = "--profile",
      description = "A fault profile of bin/simulate. By default the seed selects it.")
  @Nullable String profile;

  @Option(
      names = "--jobs",
      description = "The number of mutants that run in parallel (default: ${DEFAULT-VALUE}).")
  int jobCount = Runtime.getRuntime().availableProcessors();

  public static void main(String[] arguments) {
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly)));
    System.exit(new CommandLine(new MutateCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    if (names.isEmpty()) {
      for (String name : Mutant.listNames(REPOSITORY_ROOT)) {
        names.add(Mutant.readMutant(REPOSITORY_ROOT, name).getDetectableName());
      }
    }
    List<Callable<Boolean>> jobs = new ArrayList<>();
    for (String name : names) {
      try {
        Mutant mutant = Mutant.readMutant(REPOSITORY_ROOT, name);
        mutant.mutateSources(REPOSITORY_ROOT);
        jobs.add(() -> runMutant(mutant));
      } catch (IOException | IllegalArgumentException e) {
        System.err.printf("cannot apply mutant %s: %s%n", name, e);
        return CommandLine.ExitCode.USAGE;
      }
    }
    int caughtCount = 0;
    try (ExecutorService pool = Executors.newFixedThreadPool(jobCount)) {
      for (Future<Boolean> result : pool.invokeAll(jobs)) {
        caughtCount += result.get() ? 1 : 0;
      }
    }
    System.out.printf("%d of %d mutants were caught%n", caughtCount, jobs.size());
    return caughtCount == jobs.size() ? 0 : 1;
  }

  /** Prints the result of {@code mutant}, and returns whether a seed failed. */
  private boolean runMutant(Mutant mutant) throws IOException {
    Path classDirectory = Files.createTempDirectory("quorumlog-mutant");
    try {
      MutantCompiler.compileMutant(mutant, REPOSITORY_ROOT, classDirectory);
      Process simulation = startSimulation(classDirectory + File.pathSeparator, 1, maxSeedCount);
      try (BufferedReader output = simulation.inputReader()) {
        return reportFailures(mutant, output);
      } finally {
        simulation.destroyForcibly();
      }
    } finally {
      try (Stream<Path> paths = Files.walk(classDirectory)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }

  /** One thread runs the seeds in order, so the last failed seed is also the number of runs. */
  private Process startSimulation(String classPathPrefix, long firstSeed, long lastSeed)
      throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                "-Xmx1g",
                // Most mutants are caught before the optimizing compiler would save more CPU time
                // than it uses.
                "-XX:TieredStopAtLevel=1",
                "-XX:ReservedCodeCacheSize=128m",
                "-Dio.netty.leakDetection.level=disabled",
                "--sun-misc-unsafe-memory-access=allow",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                classPathPrefix + System.getProperty("java.class.path"),
                SimulateCommand.class.getName(),
                "--threads=1",
                "--seeds=%d..%d".formatted(firstSeed, lastSeed)));
    if (profile != null) {
      command.add("--profile=" + profile);
    }
    return new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
  }

  private boolean passesWithoutMutant(long seed) throws IOException {
    Process simulation = startSimulation("", seed, seed);
    try (BufferedReader output = simulation.inputReader()) {
      return output.lines().anyMatch(line -> line.startsWith("0 of 1 seeds failed"));
    } finally {
      simulation.destroyForcibly();
    }
  }

  private boolean reportFailures(Mutant mutant, BufferedReader output) throws IOException {
    List<String> failures = new ArrayList<>();
    long seedCount = 0;
    while (failures.size() < maxFailureCount && seedCount < maxSeedCount) {
      String line = output.readLine();
      if (line == null) {
        throw new IOException(
            "the simulation of mutant %s ended without a result".formatted(mutant.name()));
      }
      Matcher failure = FAILURE_LINE.matcher(line);
      if (failure.matches()) {
        seedCount = Long.parseLong(failure.group(2));
        if (passesWithoutMutant(seedCount)) {
          failures.add("    " + failure.group(1) + System.lineSeparator());
        } else {
          System.out.printf("seed %d fails without a mutant too, and does not count%n", seedCount);
        }
      } else if (SUMMARY_LINE.matcher(line).matches()) {
        seedCount = maxSeedCount;
      }
    }
    System.out.printf(
        "%s %s: %d of %d seeds failed%n%s",
        failures.isEmpty() ? "SURVIVED" : "CAUGHT",
        mutant.name(),
        failures.size(),
        seedCount,
        String.join("", failures));
    return !failures.isEmpty();
  }
}
