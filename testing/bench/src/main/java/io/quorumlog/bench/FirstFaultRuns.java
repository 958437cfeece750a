package io.quorumlog.bench;

import io.quorumlog.bench.fault.FaultKind;
import io.quorumlog.bench.report.BenchResult;
import io.quorumlog.bench.report.FaultResult;
import io.quorumlog.bench.report.FirstFaultTable;
import io.quorumlog.launcher.ClusterProcesses;
import io.quorumlog.launcher.JsonFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParseResult;

/** Runs the benchmark once per fault, each time in a new process with a new cluster. */
final class FirstFaultRuns {
  private static final Set<String> REPLACED_OPTIONS =
      Set.of("--first-faults", "--faults", "--repeat", "--out");

  private final List<String> sharedCommand =
      new ArrayList<>(List.of(ClusterProcesses.getLauncherPath(), "bench"));
  private final Path outputDirectory;

  FirstFaultRuns(ParseResult arguments, Path outputDirectory) {
    this.outputDirectory = outputDirectory;
    for (OptionSpec option : arguments.matchedOptionsSet()) {
      if (REPLACED_OPTIONS.contains(option.longestName())) {
        continue;
      }
      if (option.arity().max() == 0) {
        sharedCommand.add(option.longestName());
      } else {
        option
            .originalStringValues()
            .forEach(value -> sharedCommand.addAll(List.of(option.longestName(), value)));
      }
    }
  }

  /** Returns the exit status of the first run that fails, or 0. */
  int runFaults(List<FaultKind> kinds, int repeatCount) throws IOException, InterruptedException {
    List<FaultResult> faults = new ArrayList<>();
    for (int runNumber = 1; runNumber <= repeatCount; runNumber++) {
      for (FaultKind kind : kinds) {
        Path directory = outputDirectory.resolve(kind + "-" + runNumber);
        int exitStatus = runFault(kind, directory);
        if (exitStatus != 0) {
          return exitStatus;
        }
        faults.addAll(
            JsonFiles.readValue(directory.resolve("result.json"), BenchResult.class).faults());
      }
    }
    System.out.print(FirstFaultTable.renderTable(faults));
    return 0;
  }

  private int runFault(FaultKind kind, Path directory) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(sharedCommand);
    command.addAll(List.of("--faults=" + kind, "--repeat=1", "--out=" + directory));
    Process run = new ProcessBuilder(command).inheritIO().start();
    var shutdownHook = new Thread(run::destroy, "stop-run");
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    int exitStatus = run.waitFor();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    return exitStatus;
  }
}
