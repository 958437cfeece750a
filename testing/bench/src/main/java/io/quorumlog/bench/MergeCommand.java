package io.quorumlog.bench;

import io.quorumlog.bench.report.BenchResult;
import io.quorumlog.launcher.JsonFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Combines the results of the shards of one run. */
@Command(name = "merge", description = "Combines the result.json files of all shards of one run.")
final class MergeCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", arity = "1..*", description = "A shard's result.json.")
  private List<Path> resultFiles = new ArrayList<>();

  @Option(
      names = "--out",
      paramLabel = "DIR",
      required = true,
      description = "The directory for the combined result.")
  private Path outputDirectory = Path.of("");

  @Override
  public Integer call() throws IOException {
    return BenchResult.mergeResults(
            resultFiles.stream().map(file -> JsonFiles.readValue(file, BenchResult.class)).toList())
        .publishResult(outputDirectory);
  }
}
