package io.quorumlog.verify;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.StartupException;
import io.quorumlog.launcher.ClusterProcesses;
import io.quorumlog.launcher.SettingOverrides;
import io.quorumlog.launcher.Topology;
import io.quorumlog.operations.ConnectionOptions;
import io.quorumlog.verify.check.CheckResult;
import io.quorumlog.verify.fault.ClusterHealth;
import io.quorumlog.verify.fault.FaultKind;
import io.quorumlog.verify.fault.FaultScheduler;
import io.quorumlog.verify.fault.FaultyCluster;
import io.quorumlog.verify.fault.NamespaceNetwork;
import io.quorumlog.verify.fault.OperationKind;
import io.quorumlog.verify.fault.OperationScheduler;
import io.quorumlog.verify.fault.OutageObserver;
import io.quorumlog.verify.fault.UpgradeSequence;
import io.quorumlog.verify.history.Event.FaultEpisode;
import io.quorumlog.verify.history.History;
import io.quorumlog.verify.load.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code verify} command. */
@Command(
    name = "verify",
    description = {
      "Tests a cluster's promises: injects faults under load, records every request and response, and checks that history.",
      "It starts its own cluster in private Linux namespaces, and needs unshare, ip and nft."
    },
    exitCodeListHeading = "Exit status:%n",
    exitCodeList = {"0:No promise was violated.", "1:A promise was violated, or the run failed."})
public final class VerifyCommand implements Callable<Integer> {
  private static final int MIN_NODE_COUNT = 3;
  private static final int MAX_NODE_COUNT = 100;
  private static final int MAX_PADDING_BYTES = 65_536;
  private static final String HISTORY_FILE_NAME = "history.jsonl.gz";

  @Spec private @Nullable CommandSpec spec;

  @Option(
      names = "--faults",
      paramLabel = "N",
      description = "The number of faults (default: one of each kind).")
  private @Nullable Integer faultCount;

  @Option(
      names = "--kinds",
      paramLabel = "KIND",
      split = ",",
      description = "The kinds of fault (default: all): ${COMPLETION-CANDIDATES}.")
  private @Nullable List<FaultKind> kinds;

  @Option(
      names = "--operations",
      paramLabel = "KIND",
      split = ",",
      arity = "0..1",
      description =
          "Injects each fault while one of these operations is in progress (without a list: all): ${COMPLETION-CANDIDATES}.")
  private @Nullable List<OperationKind> operationKinds;

  @Option(
      names = "--seed",
      description =
          "Chooses the targets, durations and later order of the faults (default: random).")
  private long seed = new Random().nextInt(1_000_000);

  @Option(
      names = "--controllers",
      paramLabel = "N",
      description = "The number of controllers (default: ${DEFAULT-VALUE}).")
  private int controllerCount = 5;

  @Option(
      names = "--brokers",
      paramLabel = "M",
      description = "The number of brokers (default: ${DEFAULT-VALUE}).")
  private int brokerCount = 5;

  @Mixin private SettingOverrides overrides = new SettingOverrides();

  @Option(
      names = "--outage-seconds",
      paramLabel = "S",
      description = "How long the controller majority stays lost (default: ${DEFAULT-VALUE}).")
  private int outageSeconds = 20;

  @Option(
      names = "--failover-bound-ms",
      paramLabel = "MS",
      description =
          "The longest controller failover that is no violation (default: ${DEFAULT-VALUE}).")
  private int failoverBoundMillis = 1000;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description =
          "A new or empty directory for the history and the nodes' logs (default: a temporary one).")
  private @Nullable Path outputDirectory;

  @Option(
      names = "--bootstrap-server",
      paramLabel = "HOST:PORT",
      description =
          "Loads an existing test cluster instead, while you inject the faults. The run's topics are left in it.")
  private @Nullable String bootstrapServers;

  @Option(
      names = "--seconds",
      paramLabel = "S",
      description = "How long to load an existing cluster (default: ${DEFAULT-VALUE}).")
  private int loadSeconds = 60;

  @Option(
      names = "--padding-bytes",
      paramLabel = "N",
      description =
          "Adds N random bytes to each record of the stock producers, which write about 1,000 records/s (default: ${DEFAULT-VALUE}).")
  private int paddingBytes = 0;

  @Option(
      names = "--topic-config",
      paramLabel = "KEY=VALUE",
      description = "Sets a key on the topics of the checked records.")
  private Map<String, String> topicConfig = new LinkedHashMap<>();

  @Option(
      names = "--check",
      paramLabel = "FILE",
      description = "Checks a recorded " + HISTORY_FILE_NAME + " instead of running anything.")
  private @Nullable Path historyFile;

  @Option(
      names = "--upgrade-from",
      paramLabel = "LAUNCHER",
      description =
          "Starts the cluster with this bin/quorumlog, then upgrades, rolls back, upgrades and raises the feature level, with the faults in each step.")
  private @Nullable Path previousLauncher;

  @Option(names = "--inside-sandbox", hidden = true)
  private boolean insideSandbox;

  /** Injects faults while the workload runs. */
  @FunctionalInterface
  private interface FaultSource {
    void runFaults(Workload workload, ClusterHealth health, History history)
        throws IOException, InterruptedException, ExecutionException;
  }

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    if (historyFile != null) {
      return printResults(History.readFrom(historyFile)) ? 0 : 1;
    }
    if (paddingBytes < 0 || paddingBytes > MAX_PADDING_BYTES) {
      throw new StartupException(
          "--padding-bytes %d is outside [0, %d]".formatted(paddingBytes, MAX_PADDING_BYTES));
    }
    if (previousLauncher != null
        && (bootstrapServers != null || !Files.isExecutable(previousLauncher))) {
      throw new StartupException(
          "--upgrade-from %s must name an executable file, and excludes --bootstrap-server"
              .formatted(previousLauncher));
    }
    if (operationKinds != null
        && (bootstrapServers != null || brokerCount < OperationScheduler.MIN_BROKER_COUNT)) {
      throw new StartupException(
          "--operations needs a cluster of its own, with at least %d brokers"
              .formatted(OperationScheduler.MIN_BROKER_COUNT));
    }
    if (bootstrapServers != null) {
      return recordAndCheck(
              bootstrapServers,
              OutputDirectories.createDirectory(outputDirectory, "verify"),
              (_, health, history) ->
                  new OutageObserver(health, history)
                      .observeOutages(Duration.ofSeconds(loadSeconds), VerifyCommand::printOutage))
          ? 0
          : 1;
    }
    if (Math.min(controllerCount, brokerCount) < MIN_NODE_COUNT
        || controllerCount > Topology.MAX_CONTROLLER_COUNT
        || brokerCount > MAX_NODE_COUNT) {
      throw new StartupException(
          "verify needs %d to %d controllers and %d to %d brokers"
              .formatted(
                  MIN_NODE_COUNT, Topology.MAX_CONTROLLER_COUNT, MIN_NODE_COUNT, MAX_NODE_COUNT));
    }
    return insideSandbox ? runOwnCluster() : restartInSandbox();
  }

  private int restartInSandbox() throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(NamespaceNetwork.getSandboxCommand());
    command.add(ClusterProcesses.getLauncherPath());
    command.addAll(Objects.requireNonNull(spec).commandLine().getParseResult().originalArgs());
    command.add("--inside-sandbox");
    Process sandbox = new ProcessBuilder(command).inheritIO().start();
    Runtime.getRuntime().addShutdownHook(new Thread(sandbox::destroyForcibly));
    return sandbox.waitFor();
  }

  private int runOwnCluster() throws IOException, InterruptedException, ExecutionException {
    Path directory = OutputDirectories.createDirectory(outputDirectory, "verify");
    System.out.printf(
        "Starting %d controllers and %d brokers in %s; seed %d.%n",
        controllerCount, brokerCount, directory, seed);
    FaultyCluster cluster =
        new FaultyCluster(
            directory,
            controllerCount,
            brokerCount,
            overrides.applyTo(operationKinds == null ? Map.of() : OperationScheduler.SETTINGS),
            previousLauncher == null
                ? ClusterProcesses.getLauncherPath()
                : previousLauncher.toAbsolutePath().toString());
    boolean passed =
        recordAndCheck(
            cluster.getBootstrapServers(),
            directory,
            (workload, health, history) -> runFaults(cluster, workload, health, history));
    cluster.destroyCluster(/* keepData= */ !passed);
    return passed ? 0 : 1;
  }

  private void runFaults(
      FaultyCluster cluster, Workload workload, ClusterHealth health, History history)
      throws IOException, InterruptedException, ExecutionException {
    List<FaultKind> selectedKinds = Objects.requireNonNullElse(kinds, List.of(FaultKind.values()));
    List<OperationKind> selectedOperations =
        operationKinds == null
            ? List.of()
            : operationKinds.isEmpty() ? List.of(OperationKind.values()) : operationKinds;
    try (Admin admin = ConnectionOptions.connectTo(cluster.getBootstrapServers())) {
      var scheduler =
          new FaultScheduler(
              cluster,
              health,
              workload,
              history,
              seed,
              Duration.ofMillis(failoverBoundMillis),
              Duration.ofSeconds(outageSeconds));
      var operations =
          new OperationScheduler(selectedOperations, cluster, admin, workload, history, seed);
      UpgradeSequence.Faults faults =
          () ->
              scheduler.runFaults(
                  selectedKinds,
                  Objects.requireNonNullElse(faultCount, selectedKinds.size()),
                  operations,
                  VerifyCommand::printEpisode);
      if (previousLauncher == null) {
        faults.runFaults();
      } else {
        new UpgradeSequence(cluster, health, history, faults, VerifyCommand::printEpisode)
            .runSteps(previousLauncher.toAbsolutePath().toString(), admin);
      }
    }
  }

  private boolean recordAndCheck(String servers, Path directory, FaultSource faults)
      throws IOException, InterruptedException, ExecutionException {
    History history = new History();
    SortedMap<Integer, Endpoint> brokers = new TreeMap<>();
    Workload workload;
    try (Admin admin = ConnectionOptions.forServers(servers).createAdmin()) {
      admin
          .describeCluster()
          .nodes()
          .get()
          .forEach(node -> brokers.put(node.id(), new Endpoint(node.host(), node.port())));
      workload = new Workload(history, servers, brokers, admin, paddingBytes, topicConfig);
    }
    ClusterHealth health = new ClusterHealth(brokers);
    if (!health.waitUntilHealthy()) {
      throw new StartupException("the cluster is not healthy before the first fault");
    }
    faults.runFaults(workload, health, history);
    workload.stopClients();
    health.waitUntilHealthy();
    workload.readFinalState();
    history.writeTo(directory.resolve(HISTORY_FILE_NAME));
    System.out.printf("%nThe history is in %s.%n%n", directory.resolve(HISTORY_FILE_NAME));
    return printResults(history);
  }

  private boolean printResults(History history) {
    List<CheckResult> results =
        CheckResult.checkHistory(history, Duration.ofMillis(failoverBoundMillis));
    results.forEach(result -> System.out.println(result.formatReport()));
    return results.stream().allMatch(result -> result.violations().isEmpty());
  }

  private static void printOutage(FaultEpisode outage) {
    System.out.printf(
        "%s %s, at %.3f s of the history%n",
        Instant.now().truncatedTo(ChronoUnit.MILLIS),
        outage.recoveredMicros() < 0
            ? "did not recover from the outage"
            : "healthy again after an outage of %.1f s"
                .formatted((outage.recoveredMicros() - outage.injectedMicros()) / 1e6),
        Math.max(outage.injectedMicros(), outage.recoveredMicros()) / 1e6);
  }

  private static void printEpisode(FaultEpisode episode) {
    String recovery =
        episode.recoveredMicros() < 0
            ? "did not recover"
            : "healthy after %.1f s"
                .formatted((episode.recoveredMicros() - episode.undoneMicros()) / 1e6);
    System.out.printf(
        "%s %-41s %-20s held %4.1f s, %s%n",
        Instant.now().truncatedTo(ChronoUnit.MILLIS),
        episode.name(),
        episode.nodeIds(),
        (episode.undoneMicros() - episode.injectedMicros()) / 1e6,
        recovery);
  }
}
