package io.quorumlog.bench;

import io.quorumlog.bench.fault.FaultKind;
import io.quorumlog.bench.fault.FaultSchedule;
import io.quorumlog.bench.workload.Shard;
import io.quorumlog.bench.workload.Workload;
import io.quorumlog.common.StartupException;
import io.quorumlog.launcher.JsonFiles;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Selects the load and the faults of a run. */
final class RunOptions {
  @Option(
      names = {"-w", "--workload"},
      paramLabel = "NAME|FILE",
      description =
          "smoke, quarter, standard, dense, fleet, full, another preset of docs/development/benchmark.md, or a JSON file (default: ${DEFAULT-VALUE}).")
  String workloadName = "quarter";

  @Mixin private WorkloadOverrides overrides = new WorkloadOverrides();

  @Option(names = "--warmup", paramLabel = "SECONDS", description = "Overrides warmupSeconds.")
  private @Nullable Integer warmupSeconds;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description = "Overrides durationSeconds, the length of each measured step.")
  private @Nullable Integer durationSeconds;

  @Option(
      names = "--rate",
      paramLabel = "RATE",
      split = ",",
      description =
          "Overrides recordsPerSecond. Several rates are measured in turn. With one shard, no higher rate follows one that overloads the cluster.")
  List<Integer> rates = new ArrayList<>();

  @Option(
      names = "--faults",
      paramLabel = "KIND",
      split = ",",
      description = "The faults to inject after the measured steps: ${COMPLETION-CANDIDATES}.")
  List<FaultKind> faultKinds = new ArrayList<>();

  @Option(
      names = "--repeat",
      paramLabel = "N",
      description = "How often each fault is injected (default: ${DEFAULT-VALUE}).")
  int repeatCount = 5;

  @Option(
      names = "--outage-ms",
      paramLabel = "MS",
      description = "The least time until a fault is undone (default: 0 to 10000, by kind).")
  @Nullable Integer outageMillis;

  @Option(
      names = "--noise-interval-ms",
      paramLabel = "MS",
      description =
          "Pauses a random node for 200 ms during the measured steps, with this time between pauses.")
  @Nullable Integer noiseIntervalMillis;

  @Option(
      names = "--backlog-mib",
      paramLabel = "MIB",
      description =
          "Stores this much in further topics first. After the steps, reads it with a cold page cache, restarts a broker and rebuilds it.")
  int backlogMib;

  @Option(
      names = "--seed",
      description =
          "Determines topic names, data, skew and fault targets (default: random). All shards need the same.")
  private @Nullable Long seed;

  @Option(
      names = "--shard",
      paramLabel = "I/N",
      description =
          "Runs part I of N of the load. Shard 0 only measures the nodes of --dir (default: ${DEFAULT-VALUE}).")
  private String shard = "1/1";

  @Option(
      names = "--start-at",
      paramLabel = "UNIX_SECONDS",
      description = "Starts the warm-up at this time. All shards need the same.")
  @Nullable Long startEpochSeconds;

  @Option(
      names = "--schedule",
      paramLabel = "FILE",
      description =
          "Measures the faults of this schedule, which 'bench inject' or another tool injects on any machine.")
  private @Nullable Path scheduleFile;

  @Option(
      names = "--existing-topics",
      description =
          "Creates only the topics that are missing. The others must come from a run with this seed that wrote no load, such as a run before an upgrade.")
  boolean usesExistingTopics;

  @Option(
      names = "--no-shedding",
      description =
          "Queues every record, however long it waits. Use it if you inject faults during a step yourself.")
  boolean isSheddingDisabled;

  @Option(
      names = "--lean-threads",
      paramLabel = "N",
      description = "The event loops of the lean driver (default: a quarter of the cores).")
  int leanThreadCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 4);

  Workload readWorkload() {
    Map<String, String> fields = new LinkedHashMap<>(overrides.fields);
    if (warmupSeconds != null) {
      fields.put("warmupSeconds", warmupSeconds.toString());
    }
    if (durationSeconds != null) {
      fields.put("durationSeconds", durationSeconds.toString());
    }
    if (!rates.isEmpty()) {
      fields.put("recordsPerSecond", rates.getFirst().toString());
    }
    return Workload.readWorkload(workloadName, fields);
  }

  /** Returns the faults of {@code --schedule}, or none without that option. */
  List<FaultSchedule.Entry> readScheduledFaults(Workload workload) {
    if (scheduleFile == null) {
      return List.of();
    }
    if (startEpochSeconds == null || !faultKinds.isEmpty() || rates.size() > 1) {
      throw new StartupException(
          "--schedule needs --start-at and one rate, and cannot be combined with --faults");
    }
    List<FaultSchedule.Entry> faults =
        JsonFiles.readValue(scheduleFile, FaultSchedule.class).faults();
    int stepEndSeconds = workload.warmupSeconds() + workload.durationSeconds();
    if (faults.getFirst().atSeconds() <= stepEndSeconds) {
      throw new StartupException(
          "the first fault must follow the measured step, which ends at %d s, got atSeconds=%d"
              .formatted(stepEndSeconds, faults.getFirst().atSeconds()));
    }
    return faults;
  }

  Shard getShard() {
    return Shard.parseShard(shard);
  }

  long getSeed() {
    if (seed == null) {
      seed = ThreadLocalRandom.current().nextLong(1_000_000_000);
    }
    return seed;
  }

  void validateOptions(ClusterOptions cluster, Workload workload) {
    if (repeatCount < 1 || leanThreadCount < 1 || rates.stream().anyMatch(rate -> rate < 0)) {
      throw new StartupException(
          "--repeat and --lean-threads must be at least 1, and --rate at least 0");
    }
    if (backlogMib < 0 || (backlogMib > 0 && cluster.isAttached())) {
      throw new StartupException(
          "--backlog-mib must be at least 0. It empties a broker, so it cannot be combined with --dir or --bootstrap-server");
    }
    if (getShard().count() > 1
        && (seed == null || startEpochSeconds == null || !cluster.isAttached())) {
      throw new StartupException(
          "--shard needs --seed, --start-at, and --dir or --bootstrap-server");
    }
    if ((!faultKinds.isEmpty() || noiseIntervalMillis != null) && !cluster.hasLocalNodes()) {
      throw new StartupException(
          "--faults and --noise-interval-ms need local nodes: use --dir instead of --bootstrap-server");
    }
    if (getShard().count() > workload.topics()
        || (!faultKinds.isEmpty() && getShard().number() == 0)) {
      throw new StartupException(
          "a shard with load or faults needs a topic, got --shard %s and topics=%d"
              .formatted(shard, workload.topics()));
    }
  }
}
