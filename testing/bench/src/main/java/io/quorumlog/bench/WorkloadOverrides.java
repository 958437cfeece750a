package io.quorumlog.bench;

import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Option;

/** The {@code --with} option of every command that reads a workload. */
final class WorkloadOverrides {
  @Option(
      names = "--with",
      paramLabel = "FIELD=VALUE",
      split = ",",
      description =
          "Overrides fields of the workload, such as compression=lz4,groupsPerTopic=20,producerConfig.request.timeout.ms=500.")
  Map<String, String> fields = new LinkedHashMap<>();
}
